package dev.muro.jobs;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Decides how long the cluster keeps old versions and dropped tables for a job or a replication
 * slot. Thread-safe.
 */
public final class StallPolicy {
  /** They are kept for this long even if a disk has no spare space. */
  public static final Duration MIN_RETENTION = Duration.ofMinutes(15);

  /** Old versions also slow down reads, so they are not kept without a limit. */
  private static final Duration MAX_RETENTION = Duration.ofDays(1);

  private static final Duration MEASUREMENT_INTERVAL = Duration.ofSeconds(30);

  private record Measurement(long monotonicNanos, boolean hasSpareSpace) {}

  private final LongSupplier monotonicClock;
  private final BooleanSupplier spareSpaceCheck;
  private volatile Measurement measurement;

  /** {@code spareSpaceCheck} asks whether all disks have spare space, and blocks. */
  public StallPolicy(LongSupplier monotonicClock, BooleanSupplier spareSpaceCheck) {
    this.monotonicClock = monotonicClock;
    this.spareSpaceCheck = spareSpaceCheck;
    measurement = new Measurement(monotonicClock.getAsLong(), true);
  }

  /** Returns whether a job whose last progress was at {@code progressNanos} loses them. Blocks. */
  public boolean shouldReleaseData(long progressNanos) {
    long nowNanos = monotonicClock.getAsLong();
    if (nowNanos - progressNanos <= MIN_RETENTION.toNanos()) {
      return false;
    }
    if (nowNanos - measurement.monotonicNanos() > MEASUREMENT_INTERVAL.toNanos()) {
      measurement = new Measurement(nowNanos, spareSpaceCheck.getAsBoolean());
    }
    return !measurement.hasSpareSpace() || nowNanos - progressNanos > MAX_RETENTION.toNanos();
  }
}
