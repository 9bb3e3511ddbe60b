package dev.muro.exec;

import dev.muro.common.resource.HeapGuard;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.RowBatch;
import org.jspecify.annotations.Nullable;

/**
 * Reports the largest batch of a result to the {@link HeapGuard}. A suspended cursor or an unread
 * result keeps its batch, and no account covers the numbers in it.
 */
final class GuardedBatches implements Operator {
  /** A reference, a boxed number and its element in a column vector. */
  private static final long VALUE_HEAP_BYTES = 40;

  private final Operator input;
  private long checkedBytes;

  GuardedBatches(Operator input) {
    this.input = input;
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    RowBatch batch = input.nextBatch();
    if (batch != null && !batch.isEmpty()) {
      long growthBytes = VALUE_HEAP_BYTES * batch.size() * batch.get(0).length - checkedBytes;
      if (growthBytes > LedgerAccount.FREE_BYTES) {
        checkedBytes += growthBytes;
        HeapGuard.PROCESS.checkRoomFor(growthBytes);
      }
    }
    return batch;
  }
}
