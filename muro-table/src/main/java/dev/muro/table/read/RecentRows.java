package dev.muro.table.read;

import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.table.IndexKeys;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first entries that one execution of a statement has read from a snapshot. A seek of a child
 * table finds its parent's suffix here without a read. Not thread-safe.
 */
public final class RecentRows {
  private static final int MAX_ENTRY_COUNT = 64;
  private static final int MAX_BYTE_COUNT = 256 * 1024;

  private final List<KeyValue> entries = new ArrayList<>();
  private long byteCount;

  void addResults(List<ReadResult> results) {
    for (ReadResult result : results) {
      for (KeyValue entry : result.rows()) {
        byteCount += entry.key().length() + entry.value().length();
        if (entries.size() == MAX_ENTRY_COUNT || byteCount > MAX_BYTE_COUNT) {
          return;
        }
        entries.add(entry);
      }
    }
  }

  /** Returns the suffixes of the retained rows of {@code table}, by encoded primary key. */
  Map<Bytes, Bytes> collectSuffixes(TableDescriptor table) {
    Map<Bytes, Bytes> suffixes = new HashMap<>();
    for (KeyValue entry : entries) {
      if (StorageKeys.getKeySpaceId(entry.key()) == table.id()) {
        suffixes.put(encodePrimaryKey(table, entry), StorageKeys.getSuffix(entry.key()));
      }
    }
    return suffixes;
  }

  /** Encodes the primary key of {@code entry}, which is a row of {@code table}. */
  public static Bytes encodePrimaryKey(TableDescriptor table, KeyValue entry) {
    BitSet projection = new BitSet();
    table.primaryKey().forEach(projection::set);
    @Nullable Object[] row =
        new TableScan(table, table.getClusteredIndex(), projection, false, false).decodeRow(entry);
    return KeyCodec.encode(IndexKeys.selectValues(row, table.primaryKey()).toArray());
  }
}
