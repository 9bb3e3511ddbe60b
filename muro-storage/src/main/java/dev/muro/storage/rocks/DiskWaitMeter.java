package dev.muro.storage.rocks;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Tells whether reads wait for the disk so much that a pool should make them. That repeats every
 * read of a file, also of the page cache, so a few waits among many reads don't justify it.
 * Thread-safe. See journal/full-bank-on-41-sites.md.
 */
final class DiskWaitMeter {
  /** A read of the page cache takes less than this, unless it is preempted. */
  private static final long ALLOWANCE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  /** One read counts for at most this, so that a single stall does not make the store cold. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Reads may wait for the time divided by this, and for {@link #BURST_NANOS} beyond that. */
  private static final long WAIT_DIVISOR = 25;

  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Each read without a wait allows this much more, about a fifth of the cost of a hand-off. */
  private static final long CREDIT_NANOS = TimeUnit.MICROSECONDS.toNanos(25);

  private static final long COLD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** When the waits so far will have been within their share. */
  private final AtomicLong paidOffNanos;

  private volatile long coldUntilNanos;

  private final LongSupplier diskBlockCounter;

  /** {@code diskBlockCounter} returns what the calling thread has read from the disk itself. */
  DiskWaitMeter(long nowNanos, LongSupplier diskBlockCounter) {
    this.diskBlockCounter = diskBlockCounter;
    paidOffNanos = new AtomicLong(nowNanos);
    coldUntilNanos = nowNanos;
  }

  /** Measures the steps of one read. Not thread-safe. */
  final class Measurement {
    private long blockCount = diskBlockCounter.getAsLong();
    private boolean isFirstStep = true;

    void recordStep(long startNanos, long endNanos) {
      long waitNanos = Math.min(endNanos - startNanos - ALLOWANCE_NANOS, MAX_WAIT_NANOS);
      if (waitNanos > 0 && hasReadDisk()) {
        recordWait(waitNanos, startNanos, endNanos);
      } else if (isFirstStep && paidOffNanos.get() - endNanos > 0) {
        paidOffNanos.addAndGet(-CREDIT_NANOS * WAIT_DIVISOR);
      }
      isFirstStep = false;
    }

    private boolean hasReadDisk() {
      long previousCount = blockCount;
      blockCount = diskBlockCounter.getAsLong();
      return blockCount > previousCount;
    }
  }

  Measurement beginRead() {
    return new Measurement();
  }

  private void recordWait(long waitNanos, long startNanos, long endNanos) {
    long nanos =
        paidOffNanos.updateAndGet(
            previous -> Math.max(previous, startNanos) + waitNanos * WAIT_DIVISOR);
    if (nanos - endNanos > BURST_NANOS * WAIT_DIVISOR) {
      paidOffNanos.set(endNanos);
      markCold(endNanos);
    }
  }

  void markCold(long nowNanos) {
    coldUntilNanos = nowNanos + COLD_NANOS;
  }

  /** Returns whether a read of a file is expected to wait. */
  boolean isCold(long nowNanos) {
    return nowNanos - coldUntilNanos < 0;
  }
}
