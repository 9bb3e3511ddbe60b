package dev.muro.table.write;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.table.IndexExpressions;
import dev.muro.table.read.IndexRange;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the stored rows that new rows would conflict with. */
public final class UniqueKeys {
  /** The keys of one round of reads. */
  private static final int MAX_CHECKED_KEY_COUNT = 4096;

  private UniqueKeys() {}

  /**
   * Returns a value that is equal for two rows exactly if they conflict in the unique {@code
   * index}, or null if {@code row} conflicts with none.
   */
  public static @Nullable Bytes encodeKey(IndexDescriptor index, @Nullable Object[] row) {
    List<Object> values = selectKey(index, row);
    return values == null
        ? null
        : StorageKeys.createKey(index.keySpaceId(), KeyCodec.encode(values.toArray()));
  }

  /**
   * Locks the keys of {@code rows} in {@code index} exclusively, and returns the stored rows by
   * {@link #encodeKey}.
   */
  public static Map<Bytes, @Nullable Object[]> lockRows(
      TableReader reader,
      TableDescriptor table,
      IndexDescriptor index,
      List<@Nullable Object[]> rows) {
    if (InvalidIndexScanner.needsScan(index)) {
      return new InvalidIndexScanner(reader, table, index).lockRows(rows);
    }
    List<IndexRange> ranges = new ArrayList<>();
    for (@Nullable Object[] row : rows) {
      List<Object> values = selectKey(index, row);
      if (values != null) {
        ranges.add(IndexRange.of(values));
      }
    }
    TableScan scan =
        new TableScan(table, index, TableScan.ofWholeRows(table, true).projection(), false, true);
    Map<Bytes, @Nullable Object[]> storedRows = new HashMap<>();
    for (@Nullable Object[] stored : reader.seek(scan, ranges).readAllRows()) {
      Bytes key = encodeKey(index, stored);
      if (key == null) {
        // Only a transaction that has lost its lock on an entry can see its row without that key.
        throw new MuroException(
            SqlState.SERIALIZATION_FAILURE, "index " + index.name() + " changed concurrently");
      }
      storedRows.put(key, stored);
    }
    return storedRows;
  }

  private static @Nullable List<Object> selectKey(IndexDescriptor index, @Nullable Object[] row) {
    if (!IndexExpressions.satisfiesPredicate(index, row)) {
      return null;
    }
    List<Object> values = new ArrayList<>();
    for (Object value : IndexExpressions.computeKey(index, row)) {
      if (value == null) {
        return null;
      }
      values.add(value);
    }
    return values;
  }

  /**
   * Checks now the deferred unique keys of a transaction that has only inserted rows of {@code
   * table}.
   *
   * @throws ConditionFailedException if one of them is stored
   */
  public static void checkWrittenKeysAreNew(KvTransaction transaction, TableDescriptor table) {
    List<Span> spans =
        table.indexes().stream()
            .filter(IndexDescriptor::unique)
            .flatMap(index -> table.listKeySpaces(index).stream())
            .filter(id -> id != table.id() || !table.layout().mayHaveStaleKeys())
            .map(StorageKeys::createSpan)
            .toList();
    for (Span span : spans) {
      List<Bytes> keys = transaction.listWrittenKeys(span);
      while (!keys.isEmpty()) {
        List<ReadRequest> reads =
            keys.stream()
                .limit(MAX_CHECKED_KEY_COUNT)
                .<ReadRequest>map(ReadRequest.Get::new)
                .toList();
        for (ReadResult result :
            Futures.await(transaction.lockSpans(reads, false, ReadMode.DEFAULT))) {
          if (!result.rows().isEmpty()) {
            throw new ConditionFailedException(result.rows().getFirst().key());
          }
        }
        keys =
            transaction.listWrittenKeys(
                new Span(keys.get(reads.size() - 1).successor(), span.end()));
      }
    }
  }
}
