package dev.muro.exec.distributed;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Limits the large queries of a gateway that have yet to return a row. Many of them at once would
 * all end late, instead of most of them early. Thread-safe.
 */
final class LargeQueryGate {
  /** The estimated CPU time from which a query is large. */
  static final double MIN_CPU_SECONDS = 0.25;

  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(15);
  private static final long CANCELLATION_INTERVAL_MILLIS = 100;

  private final int slotCount;
  private final Duration timeout;
  private final PermitQueue slots;

  LargeQueryGate(int slotCount, Duration timeout) {
    this.slotCount = slotCount;
    this.timeout = timeout;
    slots = new PermitQueue(slotCount);
  }

  /** Blocks until the caller has a slot, or fails with 53000 after the timeout. */
  void acquireSlot(Runnable cancellationCheck) {
    long startNanos = System.nanoTime();
    CompletableFuture<Boolean> grant = slots.requestPermit(startNanos, 0);
    try {
      while (!grant
          .copy()
          .completeOnTimeout(false, CANCELLATION_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
          .join()) {
        cancellationCheck.run();
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw new MuroException(
              SqlState.INSUFFICIENT_RESOURCES,
              "this node has run its limit of %d large queries for %d s; retry after a delay"
                  .formatted(slotCount, timeout.toSeconds()));
        }
      }
    } catch (RuntimeException e) {
      slots.withdrawRequest(grant);
      throw e;
    }
  }

  void releaseSlot() {
    slots.releasePermit();
  }
}
