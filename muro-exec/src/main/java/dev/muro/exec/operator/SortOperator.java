package dev.muro.exec.operator;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryReservation;
import dev.muro.exec.operator.spill.SpillFile;
import dev.muro.exec.plan.OrderKey;
import dev.muro.types.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A stable sort that retains at most about twice {@code keptRowCount} rows. When they exceed its
 * memory it writes them as a sorted run, and merges the runs at the end.
 */
public final class SortOperator implements Operator {
  /** The merge holds one page of each run. */
  private static final long PAGE_BYTES = 16 * 1024;

  private record Run(int index, RowIterator rows) {}

  private final TaskContext context;
  private final Operator input;
  private final List<OrderKey> keys;
  private final Comparator<@Nullable Object[]> comparator;
  private final long keptRowCount;
  private final MemoryReservation memory;
  private List<@Nullable Object[]> rows = new ArrayList<>();
  private long rowBytes;

  /** The last row kept by the previous truncation; no row after it can be in the result. */
  private @Nullable Object @Nullable [] threshold;

  private @Nullable SpillFile spillFile;
  private int runCount;
  private long maxRunBytes;
  private @Nullable Operator output;

  SortOperator(
      TaskContext context,
      Operator input,
      List<OrderKey> keys,
      Comparator<@Nullable Object[]> comparator,
      long keptRowCount) {
    this.context = context;
    this.input = input;
    this.keys = keys;
    this.comparator = comparator;
    this.keptRowCount = keptRowCount;
    this.memory = new MemoryReservation(context.memory());
  }

  public static Comparator<@Nullable Object[]> createComparator(List<OrderKey> keys) {
    OrderKey[] keyArray = keys.toArray(OrderKey[]::new);
    return (left, right) -> {
      for (OrderKey key : keyArray) {
        Object leftValue = left[key.columnIndex()];
        Object rightValue = right[key.columnIndex()];
        int order =
            applyDirection(
                Values.compare(leftValue, rightValue),
                leftValue == null || rightValue == null,
                key);
        if (order != 0) {
          return order;
        }
      }
      return 0;
    };
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    if (output == null) {
      output = sortInput();
    }
    RowBatch batch = output.nextBatch();
    if (batch == null) {
      output = () -> null;
      rows = List.of();
      memory.resize(0);
      if (spillFile != null) {
        spillFile.close();
      }
    }
    return batch;
  }

  /** Converts an ascending order with NULL last to the order of {@code key}. */
  private static int applyDirection(int order, boolean hasNull, OrderKey key) {
    return (hasNull ? key.nullsFirst() : key.descending()) ? -Integer.signum(order) : order;
  }

  private Operator sortInput() {
    if (input instanceof ColumnOperator columns) {
      for (ColumnBatch batch = columns.nextColumns();
          batch != null;
          batch = columns.nextColumns()) {
        addColumns(batch);
      }
    } else {
      for (RowBatch batch = input.nextBatch(); batch != null; batch = input.nextBatch()) {
        for (@Nullable Object[] row : batch) {
          addRow(row);
        }
      }
    }
    if (spillFile != null) {
      writeRun();
      return mergeAllRuns(spillFile);
    }
    sortAndTruncate();
    Iterator<@Nullable Object[]> sortedRows = rows.iterator();
    return () -> Rows.takeBatch(sortedRows);
  }

  /** Converts only the rows whose first key does not already exclude them. */
  private void addColumns(ColumnBatch batch) {
    OrderKey key = keys.isEmpty() ? null : keys.getFirst();
    Vector bound = new Vector();
    if (threshold != null && key != null) {
      bound.appendValue(threshold[key.columnIndex()]);
    }
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (key != null && bound.size() > 0) {
        Vector values = batch.getColumn(key.columnIndex());
        if (applyDirection(
                values.compare(row, bound, 0), values.isNull(row) || bound.isNull(0), key)
            > 0) {
          continue;
        }
      }
      addRow(batch.getRow(row));
    }
  }

  private void addRow(@Nullable Object[] row) {
    if (threshold != null && comparator.compare(row, threshold) >= 0) {
      return;
    }
    rows.add(row);
    rowBytes += MemoryAccount.estimateRowBytes(row);
    if (rows.size() / 2 > keptRowCount) {
      sortAndTruncate();
      threshold = rows.isEmpty() ? null : rows.getLast();
    }
    if (!memory.tryResize(rowBytes)) {
      writeRun();
    }
  }

  private void sortAndTruncate() {
    if (rows.size() <= RowBatch.TARGET_ROW_COUNT) {
      rows.sort(comparator);
    } else {
      int[] comparisonCount = {0};
      rows.sort(
          (left, right) -> {
            if (++comparisonCount[0] % (16 * RowBatch.TARGET_ROW_COUNT) == 0) {
              context.checkpoint();
            }
            return comparator.compare(left, right);
          });
    }
    while (rows.size() > keptRowCount) {
      rowBytes -= MemoryAccount.estimateRowBytes(rows.removeLast());
    }
  }

  private void writeRun() {
    if (rows.isEmpty()) {
      return;
    }
    sortAndTruncate();
    spillFile = spillFile == null ? new SpillFile(context) : spillFile;
    Iterator<@Nullable Object[]> sortedRows = rows.iterator();
    writeRows(() -> Rows.takeBatch(sortedRows), spillFile, runCount);
    maxRunBytes = Math.max(maxRunBytes, rowBytes);
    runCount++;
    rows = new ArrayList<>();
    rowBytes = 0;
    memory.resize(0);
  }

  private static void writeRows(Operator source, SpillFile file, int runIndex) {
    RowIterator sortedRows = new RowIterator(source);
    ColumnBatch page = new ColumnBatch(sortedRows.hasRow() ? sortedRows.peekRow().length : 0);
    long pageBytes = 0;
    while (sortedRows.hasRow()) {
      pageBytes += MemoryAccount.estimateRowBytes(sortedRows.peekRow());
      page.appendRow(sortedRows.takeRow());
      if (pageBytes >= PAGE_BYTES || !sortedRows.hasRow()) {
        file.writeBatch(runIndex, page);
        page.clear();
        pageBytes = 0;
      }
    }
  }

  /** Merges in several passes if one page of every run needs more memory than a run had. */
  private Operator mergeAllRuns(SpillFile firstFile) {
    int fanIn = Math.clamp(maxRunBytes / PAGE_BYTES, 2, Math.max(2, runCount));
    memory.resize(fanIn * PAGE_BYTES);
    SpillFile file = firstFile;
    for (; runCount > fanIn; runCount = Math.ceilDiv(runCount, fanIn)) {
      SpillFile merged = new SpillFile(context);
      for (int start = 0; start < runCount; start += fanIn) {
        writeRows(mergeRuns(file, start, Math.min(runCount, start + fanIn)), merged, start / fanIn);
      }
      file.close();
      file = merged;
      spillFile = merged;
    }
    return mergeRuns(file, 0, runCount);
  }

  private Operator mergeRuns(SpillFile file, int startRun, int endRun) {
    PriorityQueue<Run> runs =
        new PriorityQueue<>(
            Comparator.comparing((Run run) -> run.rows().peekRow(), comparator)
                .thenComparingInt(Run::index));
    for (int index = startRun; index < endRun; index++) {
      Run run = new Run(index, new RowIterator(file.readStream(index)));
      if (run.rows().hasRow()) {
        runs.add(run);
      }
    }
    return new Operator() {
      private long remainingRowCount = keptRowCount;

      @Override
      public @Nullable RowBatch nextBatch() {
        RowBatch batch = new RowBatch();
        long batchBytes = 0;
        while (!runs.isEmpty()
            && remainingRowCount > 0
            && !batch.isFull()
            && batchBytes < RowBatch.TARGET_BYTES) {
          Run run = runs.remove();
          batchBytes += MemoryAccount.estimateRowBytes(run.rows().peekRow());
          batch.add(run.rows().takeRow());
          remainingRowCount--;
          if (run.rows().hasRow()) {
            runs.add(run);
          }
        }
        return batch.isEmpty() ? null : batch;
      }
    };
  }
}
