package dev.muro.exec.operator;

import dev.muro.common.Bytes;
import dev.muro.exec.column.ColumnBatch;
import org.jspecify.annotations.Nullable;

/** Counts the rows and the time of another operator, in whichever form its consumer reads. */
final class CountingOperator implements ColumnOperator {
  private final Operator input;
  private final ColumnOperator inputColumns;
  private final PlanCounters counters;
  private final int nodeId;

  CountingOperator(Operator input, PlanCounters counters, int nodeId) {
    this.input = input;
    this.inputColumns = ColumnOperator.from(input);
    this.counters = counters;
    this.nodeId = nodeId;
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    long startedAtNanos = System.nanoTime();
    RowBatch batch = input.nextBatch();
    countBatch(batch == null ? 0 : batch.size(), startedAtNanos);
    return batch;
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    long startedAtNanos = System.nanoTime();
    ColumnBatch batch = inputColumns.nextColumns();
    countBatch(batch == null ? 0 : batch.getRowCount(), startedAtNanos);
    return batch;
  }

  @Override
  public void allowSkipTo(Bytes suffix) {
    inputColumns.allowSkipTo(suffix);
  }

  @Override
  public void allowOneRowPerPrefix(int valueCount) {
    inputColumns.allowOneRowPerPrefix(valueCount);
  }

  private void countBatch(int rowCount, long startedAtNanos) {
    counters.add(nodeId, Counter.ROWS, rowCount);
    counters.add(nodeId, Counter.NANOS, System.nanoTime() - startedAtNanos);
  }
}
