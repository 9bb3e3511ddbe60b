package dev.muro.table.read;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.table.IndexKeys;
import dev.muro.table.hint.KeyHints;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A seek of a whole unique key that takes one read of one entry. Thread-safe. */
public final class PointLookup {
  private final TableScan scan;

  private PointLookup(TableScan scan) {
    this.scan = scan;
  }

  /** Returns null if a seek of {@code scan} needs a parent row, or several parts of its own. */
  public static @Nullable PointLookup compile(TableScan scan) {
    if (!scan.index().unique() || scan.index().requiredEqualityColumns() > 0) {
      return null;
    }
    TableScan decoded = isHinted(scan) ? scan.withKeyColumns() : scan;
    return decoded.readsParts() || scan.table().layout().isSliced()
        ? null
        : new PointLookup(decoded);
  }

  /** Returns the rows with {@code keyValues}, one or none; or null without a right hint. */
  public @Nullable List<@Nullable Object[]> findRows(
      List<Object> keyValues, KvSnapshot snapshot, KeyHints hints) {
    Bytes indexKey = IndexKeys.encodePrefix(scan.index(), Bytes.EMPTY, keyValues);
    if (!isHinted(scan)) {
      return readRows(indexKey, snapshot);
    }
    Bytes suffix = hints.findSuffix(indexKey);
    if (suffix == null) {
      return null;
    }
    List<@Nullable Object[]> rows =
        readRows(StorageKeys.createKey(scan.table().id(), suffix), snapshot);
    return !rows.isEmpty() && scan.hasGlobalKey(rows.getFirst(), indexKey) ? rows : null;
  }

  private List<@Nullable Object[]> readRows(Bytes rowKey, KvSnapshot snapshot) {
    List<KeyValue> entries =
        Futures.await(snapshot.read(List.of(new ReadRequest.Get(rowKey)))).getFirst().rows();
    return entries.isEmpty()
        ? List.of()
        : Collections.singletonList(scan.decodeRow(entries.getFirst()));
  }

  private static boolean isHinted(TableScan scan) {
    return scan.index().kind() == IndexDescriptor.Kind.GLOBAL;
  }
}
