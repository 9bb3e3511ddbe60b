package dev.muro.table.read;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SliceLocator;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.txn.api.KeyValue;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds which keys exist, among which are storage keys of rows in whole slices. */
final class SlicedKeys {
  private SlicedKeys() {}

  /** Locks {@code keys} exclusively, and returns those that exist, in the same order. */
  static List<Bytes> lockStoredKeys(Catalog catalog, TableReader reader, Collection<Bytes> keys) {
    Map<Bytes, Bytes> keysByProbe = new LinkedHashMap<>();
    for (Bytes key : keys) {
      TableDescriptor table = findSlicedTable(catalog, key);
      if (table == null) {
        keysByProbe.put(key, key);
        continue;
      }
      Bytes suffix = StorageKeys.getSuffix(key);
      SliceLocator locator = new SliceLocator(table, suffix);
      if (locator.usesDirectory()) {
        keysByProbe.put(key, key);
      }
      for (int slice : locator.listProbedSlices()) {
        keysByProbe.put(StorageKeys.createKey(table.layout().getKeySpaceId(slice, 0), suffix), key);
      }
    }
    Set<Bytes> foundKeys = new HashSet<>();
    reader.visitLockedEntries(
        keysByProbe.keySet(), (probe, _) -> foundKeys.add(requireNonNull(keysByProbe.get(probe))));
    return foundKeys.isEmpty()
        ? List.of()
        : keys.stream()
            .filter(key -> foundKeys.contains(key) && isConfirmed(catalog, reader, key))
            .toList();
  }

  private static @Nullable TableDescriptor findSlicedTable(Catalog catalog, Bytes key) {
    TableDescriptor table = catalog.tables().get(StorageKeys.getKeySpaceId(key));
    return table != null && table.layout().hasWholeSlices() ? table : null;
  }

  /** A stale directory entry, or a row of a shadow, proves nothing. Both are rare. */
  private static boolean isConfirmed(Catalog catalog, TableReader reader, Bytes key) {
    TableDescriptor table = findSlicedTable(catalog, key);
    if (table == null || !(table.layout().mayHaveStaleKeys() || table.isBeingRewritten())) {
      return true;
    }
    TableScan scan = new TableScan(table, table.getClusteredIndex(), new BitSet(), false, true);
    List<KeyValue> entries = List.of(new KeyValue(key, StorageKeys.getSuffix(key)));
    return reader.readRows(scan, entries, false).getFirst() != null;
  }
}
