package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.table.write.ConstraintChecker;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of one table by the values of some columns, for a known sequence of keys. It reads
 * the rows of later keys in the same round, and keeps them equal to what a read at their turn would
 * find.
 */
final class KeyedRowCache implements AutoCloseable {
  /** The rows of further keys are read again. Without an index, each read scans the table. */
  private static final long MAX_HEAP_BYTES = 32 << 20;

  /** Reads and locks a superset of the rows with {@code keys}. */
  @FunctionalInterface
  interface Loader {
    void loadRows(List<List<Object>> keys, Consumer<@Nullable Object[]> consumer);
  }

  /** The rows of one key, by primary key. */
  private static final class Bucket {
    final Map<Bytes, @Nullable Object[]> rows = new LinkedHashMap<>(2);
    long heapBytes;

    /** The first stage that is written after all changes of these rows. */
    long nextStage;
  }

  private final TableDescriptor table;
  private final List<Integer> columns;
  private final List<List<Object>> keys;
  private final Loader loader;
  private final Runnable pendingRowWriter;
  private final MemoryAccount memory;
  private final SequencedMap<Bytes, Bucket> buckets = new LinkedHashMap<>();

  private long heapBytes;

  /** The number of keys in the next read. */
  private int lookaheadCount;

  private long nestedWriteCount;

  /** {@code pendingRowWriter} writes the changes that {@link #applyChange} has reported. */
  KeyedRowCache(
      TableDescriptor table,
      List<Integer> columns,
      List<List<Object>> keys,
      Loader loader,
      Runnable pendingRowWriter,
      MemoryAccount memory) {
    this.table = table;
    this.columns = columns;
    this.keys = keys;
    this.loader = loader;
    this.pendingRowWriter = pendingRowWriter;
    this.memory = memory;
    this.lookaheadCount = keys.size();
  }

  TableDescriptor getTable() {
    return table;
  }

  /**
   * Passes the rows of the key at {@code keyIndex} to {@code visitor}, which must not write.
   *
   * @param newNestedWriteCount changes whenever a routine writes the table
   */
  void visitRows(int keyIndex, long newNestedWriteCount, Consumer<@Nullable Object[]> visitor) {
    if (newNestedWriteCount != nestedWriteCount && !buckets.isEmpty()) {
      close();
      // The routine will probably write again before the next key.
      lookaheadCount = 1;
    }
    nestedWriteCount = newNestedWriteCount;
    Bytes key = KeyCodec.encode(keys.get(keyIndex).toArray());
    Bucket bucket = buckets.get(key);
    if (bucket == null) {
      pendingRowWriter.run();
      loadBuckets(keyIndex, key, visitor);
      return;
    }
    bucket.rows.values().forEach(visitor);
  }

  /** Returns the first stage in which the rows of the key at {@code keyIndex} can change again. */
  long getNextStage(int keyIndex) {
    Bucket bucket = buckets.get(KeyCodec.encode(keys.get(keyIndex).toArray()));
    return bucket == null ? 0 : bucket.nextStage;
  }

  /**
   * Follows an update that is written in {@code stage}, or a deletion if there is no {@code
   * newRow}.
   */
  void applyChange(@Nullable Object[] oldRow, @Nullable Object @Nullable [] newRow, long stage) {
    Bucket oldBucket = buckets.get(ConstraintChecker.encodeKey(oldRow, columns));
    if (oldBucket != null) {
      oldBucket.rows.remove(ConstraintChecker.encodeKey(oldRow, table.primaryKey()));
    }
    Bucket newBucket =
        newRow == null ? null : buckets.get(ConstraintChecker.encodeKey(newRow, columns));
    if (newRow != null && newBucket != null) {
      newBucket.nextStage = Math.max(newBucket.nextStage, stage + 1);
      addRow(newBucket, newRow);
    }
  }

  @Override
  public void close() {
    buckets.clear();

    memory.free(heapBytes);
    heapBytes = 0;
  }

  /** The rows of {@code firstKey} also go to {@code visitor} at once, since they may not fit. */
  private void loadBuckets(int keyIndex, Bytes firstKey, Consumer<@Nullable Object[]> visitor) {
    close();
    List<List<Object>> loadedKeys = new ArrayList<>();
    for (List<Object> key :
        keys.subList(keyIndex, Math.min(keys.size(), keyIndex + lookaheadCount))) {
      if (buckets.putIfAbsent(KeyCodec.encode(key.toArray()), new Bucket()) == null) {
        loadedKeys.add(key);
      }
    }
    loader.loadRows(
        loadedKeys,
        row -> {
          Bytes key = ConstraintChecker.encodeKey(row, columns);
          if (key.equals(firstKey)) {
            visitor.accept(row);
          }
          Bucket bucket = buckets.get(key);
          if (bucket != null) {
            addRow(bucket, row);
          }
        });
    if (buckets.size() < loadedKeys.size()) {
      lookaheadCount = Math.max(1, buckets.size());
    } else if (heapBytes < MAX_HEAP_BYTES / 2) {
      lookaheadCount = Math.min(keys.size(), 2 * lookaheadCount);
    }
  }

  /** Adds {@code row}, and forgets the last keys while memory is short. */
  private void addRow(Bucket bucket, @Nullable Object[] row) {
    // The entry and its key take about as much again.
    long rowBytes = 2 * MemoryAccount.estimateRowBytes(row);
    while (heapBytes + rowBytes > MAX_HEAP_BYTES || !memory.tryAllocate(rowBytes)) {
      Bucket last = requireNonNull(buckets.pollLastEntry()).getValue();
      memory.free(last.heapBytes);
      heapBytes -= last.heapBytes;
      if (last.equals(bucket)) {
        return;
      }
    }
    bucket.rows.put(ConstraintChecker.encodeKey(row, table.primaryKey()), row);
    bucket.heapBytes += rowBytes;
    heapBytes += rowBytes;
  }
}
