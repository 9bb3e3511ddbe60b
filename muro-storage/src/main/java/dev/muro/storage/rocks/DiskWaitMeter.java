package dev.muro.storage.rocks;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Tells from the durations of reads whether they wait for the disk. RocksDB can't tell that from a
 * read of the page cache, which costs less than a hand-off to another thread. Thread-safe.
 */
final class DiskWaitMeter {
  /** A read of the page cache takes less than this. */
  private static final long ALLOWANCE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  /** One read counts for at most this, since it may have been preempted. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Reads may wait for the time divided by this, and for {@link #BURST_NANOS} beyond that. */
  private static final long WAIT_DIVISOR = 25;

  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(6);
  private static final long MIN_DISK_BYTES = 16 << 10;
  private static final long COLD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** When the waits so far will have been within their share. */
  private final AtomicLong paidOffNanos;

  private volatile long coldUntilNanos;

  private final LongSupplier diskReadBytes;
  private final AtomicLong lastDiskReadBytes;

  /** {@code diskReadBytes} counts what the measured threads have read from the disk itself. */
  DiskWaitMeter(long nowNanos, LongSupplier diskReadBytes) {
    this.diskReadBytes = diskReadBytes;
    lastDiskReadBytes = new AtomicLong(diskReadBytes.getAsLong());
    paidOffNanos = new AtomicLong(nowNanos);
    coldUntilNanos = nowNanos;
  }

  void recordRead(long startNanos, long endNanos) {
    long waitNanos = Math.min(endNanos - startNanos - ALLOWANCE_NANOS, MAX_WAIT_NANOS);
    if (waitNanos > 0
        && paidOffNanos.updateAndGet(
                    nanos -> Math.max(nanos, startNanos) + waitNanos * WAIT_DIVISOR)
                - endNanos
            > BURST_NANOS * WAIT_DIVISOR) {
      paidOffNanos.set(endNanos);
      long byteCount = diskReadBytes.getAsLong();
      // On a saturated machine, reads of the page cache are slow too.
      if (byteCount - lastDiskReadBytes.getAndSet(byteCount) >= MIN_DISK_BYTES) {
        markCold(endNanos);
      }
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
