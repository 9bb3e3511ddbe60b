package dev.muro.exec.operator;

import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryReservation;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Reads up to 8 MiB of its input before it outputs a row, and then streams. It never spills. */
public final class ReadAheadOperator implements Operator {
  private static final long MAX_HEAP_BYTES = 8 << 20;

  private final Operator input;
  private final MemoryReservation memory;
  private final Deque<RowBatch> batches = new ArrayDeque<>();
  private boolean hasStarted;
  private boolean isInputComplete;

  public ReadAheadOperator(TaskContext context, Operator input) {
    this.input = input;
    this.memory = new MemoryReservation(context.memory());
  }

  public boolean isInputComplete() {
    return isInputComplete;
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    if (!hasStarted) {
      hasStarted = true;
      fillBuffer();
    }
    if (!batches.isEmpty()) {
      return batches.remove();
    }
    memory.resize(0);
    return isInputComplete ? null : input.nextBatch();
  }

  private void fillBuffer() {
    long heapBytes = 0;
    while (memory.tryResize(heapBytes) && heapBytes < MAX_HEAP_BYTES) {
      RowBatch batch = input.nextBatch();
      if (batch == null) {
        isInputComplete = true;
        return;
      }
      if (!batch.isEmpty()) {
        batches.add(batch);
        heapBytes += batch.getRows().stream().mapToLong(MemoryAccount::estimateRowBytes).sum();
      }
    }
  }
}
