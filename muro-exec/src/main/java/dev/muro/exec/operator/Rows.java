package dev.muro.exec.operator;

import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.spill.SpillingRowList;
import dev.muro.types.Values;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Operations on rows that several operators share. */
public final class Rows {
  /** The input of expressions that read no column. */
  public static final @Nullable Object[] EMPTY = new Object[0];

  private static final Object NULL_KEY = new Object();

  private Rows() {}

  /** Returns a hash key that is equal for rows whose values are pairwise not distinct. */
  public static Object toGroupKey(@Nullable Object[] values) {
    if (values.length == 1) {
      return toKeyElement(values[0]);
    }
    Object[] elements = new Object[values.length];
    for (int index = 0; index < values.length; index++) {
      elements[index] = toKeyElement(values[index]);
    }
    return Arrays.asList(elements);
  }

  public static boolean containsNull(@Nullable Object[] values) {
    for (Object value : values) {
      if (value == null) {
        return true;
      }
    }
    return false;
  }

  public static @Nullable Object[] selectColumns(@Nullable Object[] row, int[] columnIndexes) {
    @Nullable Object[] selected = new Object[columnIndexes.length];
    for (int index = 0; index < selected.length; index++) {
      selected[index] = row[columnIndexes[index]];
    }
    return selected;
  }

  public static int[] toIntArray(List<Integer> indexes) {
    return indexes.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Returns the next batch of {@code rows}, or null if there is none. */
  public static @Nullable RowBatch takeBatch(Iterator<@Nullable Object[]> rows) {
    return fillBatch(() -> rows.hasNext() ? rows.next() : null);
  }

  /** Returns a batch of the rows of {@code source}, which ends with null; null if there is none. */
  public static @Nullable RowBatch fillBatch(Supplier<@Nullable Object @Nullable []> source) {
    RowBatch batch = new RowBatch();
    long batchBytes = 0;
    while (!batch.isFull() && batchBytes < RowBatch.TARGET_BYTES) {
      @Nullable Object[] row = source.get();
      if (row == null) {
        break;
      }
      batch.add(row);
      batchBytes += MemoryAccount.estimateRowBytes(row);
    }
    return batch.isEmpty() ? null : batch;
  }

  /** Returns the rows of {@code source} in batches of one. */
  static Operator splitBatches(Operator source) {
    RowIterator rows = new RowIterator(source);
    return () -> rows.hasRow() ? RowBatch.ofRow(rows.takeRow()) : null;
  }

  /** Returns the rows of {@code source} in full batches. */
  public static Operator mergeBatches(Operator source) {
    RowIterator rows = new RowIterator(source);
    return () -> fillBatch(() -> rows.hasRow() ? rows.takeRow() : null);
  }

  /**
   * Returns all rows of {@code source}, which are readable until the memory of {@code context} is
   * closed.
   */
  public static List<@Nullable Object[]> readAll(Operator source, TaskContext context) {
    List<@Nullable Object[]> rows = new SpillingRowList(context, 1);
    for (RowBatch batch = source.nextBatch(); batch != null; batch = source.nextBatch()) {
      rows.addAll(batch.getRows());
    }
    return rows;
  }

  public static Object toKeyElement(@Nullable Object value) {
    return Objects.requireNonNullElse(Values.toEqualityKey(value), NULL_KEY);
  }
}
