package dev.muro.exec.distributed;

import dev.muro.txn.api.KvReader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One task's access to the node's permits to compute. A loaded node has fewer permits than cores,
 * so analytic queries leave cores to short transactions however many tasks they have. Not
 * thread-safe.
 */
final class CpuPermit {
  /** How long a task computes before it lets a waiting task run. */
  private static final long TIME_SLICE_NANOS = 10_000_000;

  /**
   * How long a task keeps its permit during a read. A local read uses a core on the task's behalf
   * and ends sooner; a wide-area read only waits.
   */
  private static final long READ_HOLD_MILLIS = 10;

  /** Exceeds the delay of any other waiter. The task cannot see a cancellation meanwhile. */
  private static final long DEFERRAL_NANOS = 1_000_000_000;

  /** Bounds the delay of a task that defers to tasks which do not free what it needs. */
  private static final long MAX_TOTAL_DEFERRAL_NANOS = 5 * DEFERRAL_NANOS;

  /** Null for the root stage, which runs on the session's thread without a permit. */
  private final @Nullable PermitQueue permits;

  private final @Nullable CpuThrottle throttle;

  private final IntSupplier queryCount;
  private final LongSupplier clock;
  private long acquiredAtNanos;

  /** The time with the permit since the last pause, up to {@link #resumedAtNanos}. */
  private long earlierWorkNanos;

  private long resumedAtNanos;

  /** The time with the permit before the last pause. */
  private long settledWorkNanos;

  /** The total time with the permit when this task last let shorter ones overtake it. */
  private long overtakenAtWorkNanos;

  private long totalDeferralNanos;

  CpuPermit(
      @Nullable PermitQueue permits,
      @Nullable CpuThrottle throttle,
      IntSupplier queryCount,
      LongSupplier clock) {
    this.queryCount = queryCount;
    this.clock = clock;
    this.permits = permits;
    this.throttle = throttle;
  }

  /** Returns a permit for the root stage. */
  static CpuPermit createUnlimited() {
    return new CpuPermit(null, null, () -> 1, System::nanoTime);
  }

  void acquire() {
    if (permits != null) {
      long workNanos = settledWorkNanos + earlierWorkNanos;
      // Otherwise a task that often waits for reads would be overtaken after each of them.
      boolean hasUsedSlice = workNanos - overtakenAtWorkNanos > TIME_SLICE_NANOS;
      overtakenAtWorkNanos = hasUsedSlice ? workNanos : overtakenAtWorkNanos;
      awaitGrant(permits.requestPermit(clock.getAsLong(), hasUsedSlice ? workNanos : 0));
    }
  }

  private void awaitGrant(CompletableFuture<Boolean> grant) {
    grant.join();
    acquiredAtNanos = clock.getAsLong();
    resumedAtNanos = acquiredAtNanos;
  }

  /** Passes the permit on if another task waits, and queues behind the tasks that do not defer. */
  void deferToWaiters() {
    if (permits != null && permits.isContended() && totalDeferralNanos < MAX_TOTAL_DEFERRAL_NANOS) {
      long startNanos = clock.getAsLong();
      release();
      awaitGrant(permits.requestPermit(startNanos + DEFERRAL_NANOS, 0));
      totalDeferralNanos += acquiredAtNanos - startNanos;
    }
  }

  void release() {
    if (permits != null) {
      earlierWorkNanos += clock.getAsLong() - resumedAtNanos;
      permits.releasePermit();
    }
  }

  /** Passes the permit on if the time slice has ended and another task waits. */
  void yieldIfExpired() {
    pauseIfBusy();
    if (permits != null
        && permits.isContended()
        && clock.getAsLong() - acquiredAtNanos > TIME_SLICE_NANOS) {
      release();
      acquire();
    }
  }

  /** Keeps the permit, so that no other task uses the cores that the pause frees. */
  private void pauseIfBusy() {
    long nowNanos = clock.getAsLong();
    // A wait for the permit is not work: tasks would otherwise pause for each other's pauses.
    long workNanos = earlierWorkNanos + nowNanos - resumedAtNanos;
    if (throttle != null && permits != null && workNanos > TIME_SLICE_NANOS) {

      // A longer time was mostly spent descheduled or in reads.
      LockSupport.parkNanos(
          throttle.computePauseNanos(
              Math.min(workNanos, 3 * TIME_SLICE_NANOS),
              Math.min(queryCount.getAsInt(), permits.getWaiterCount() + 1)));
      settledWorkNanos += workNanos;
      earlierWorkNanos = 0;
      resumedAtNanos = clock.getAsLong();
    }
  }

  /** Runs {@code blockingAction} without the permit. */
  void runReleased(Runnable blockingAction) {
    release();
    try {
      blockingAction.run();
    } finally {
      acquire();
    }
  }

  /** Returns a reader that blocks, and releases the permit while a read is slow. */
  KvReader wrapReader(KvReader reader) {
    return requests -> awaitRead(reader.read(requests));
  }

  /**
   * Blocks until {@code read} is complete and returns it. The permit is released while it is slow.
   */
  <T> CompletableFuture<T> awaitRead(CompletableFuture<T> read) {
    if (permits == null) {
      // The caller's own wait observes the session's cancellation.
      return read;
    }
    CompletableFuture<Boolean> completion = read.handle((_, _) -> true);
    if (!completion
        .copy()
        .completeOnTimeout(false, READ_HOLD_MILLIS, TimeUnit.MILLISECONDS)
        .join()) {
      runReleased(completion::join);
    }
    return read;
  }
}
