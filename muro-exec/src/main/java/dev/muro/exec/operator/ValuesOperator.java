package dev.muro.exec.operator;

import dev.muro.common.MuroException;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.types.EvaluationContext;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Computes the rows of VALUES, up to {@code maxRowCount} per batch. */
final class ValuesOperator implements Operator {
  private final Iterator<RowProjector> remaining;
  private final int maxRowCount;
  private final EvaluationContext evaluation;
  private @Nullable MuroException failure;

  ValuesOperator(Iterator<RowProjector> remaining, int maxRowCount, EvaluationContext evaluation) {
    this.remaining = remaining;
    this.maxRowCount = maxRowCount;
    this.evaluation = evaluation;
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    RowFailures.throwIfPresent(failure);
    RowBatch batch = new RowBatch();
    long batchBytes = 0;
    try {
      while (remaining.hasNext()
          && batch.size() < maxRowCount
          && batchBytes < RowBatch.TARGET_BYTES) {
        @Nullable Object[] row = remaining.next().project(Rows.EMPTY, evaluation);
        batchBytes += MemoryAccount.estimateRowBytes(row);
        batch.add(row);
      }
    } catch (MuroException error) {
      failure = RowFailures.postponeFailure(error, batch);
    }
    return batch.isEmpty() ? null : batch;
  }
}
