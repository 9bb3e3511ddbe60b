package dev.muro.exec.operator;

import dev.muro.common.MuroException;
import dev.muro.exec.operator.memory.MemoryAccount;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Projects rows whose computed strings, or many columns, can be far larger than their input.
 * Batches end at a byte limit, so that the consumer accounts for them before the heap is full.
 */
final class ProjectOperator implements Operator {
  private final TaskContext context;
  private final Operator input;
  private final RowProjector projector;
  private Iterator<@Nullable Object[]> inputRows = Collections.emptyIterator();
  private @Nullable MuroException failure;

  ProjectOperator(TaskContext context, Operator input, RowProjector projector) {
    this.context = context;
    this.input = input;
    this.projector = projector;
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    RowFailures.throwIfPresent(failure);
    if (inputRows.hasNext()) {
      context.checkpoint();
    } else {
      RowBatch batch = input.nextBatch();
      if (batch == null) {
        return null;
      }
      inputRows = batch.iterator();
    }
    RowBatch output = new RowBatch();
    long outputBytes = 0;
    try {
      while (inputRows.hasNext() && outputBytes < RowBatch.TARGET_BYTES) {
        @Nullable Object[] row = projector.project(inputRows.next(), context.evaluation());
        outputBytes += MemoryAccount.estimateRowBytes(row);
        output.add(row);
      }
    } catch (MuroException error) {
      failure = RowFailures.postponeFailure(error, output);
    }
    // A suspended cursor or an unread result keeps the batch, and has no other account for it.
    context.memory().recordComputedBatch(outputBytes);
    return output;
  }
}
