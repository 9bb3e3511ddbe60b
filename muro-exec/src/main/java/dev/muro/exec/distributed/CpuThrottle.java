package dev.muro.exec.distributed;

import java.util.function.LongSupplier;

/**
 * Decides how long analytic tasks pause, so that a busy node's cores go to short transactions.
 * Permits alone can't: a node may need more than its other cores. Thread-safe.
 */
final class CpuThrottle {
  /** Tellers preempt tasks, so the rest of the cores is for the collector and compactions. */
  private static final double TARGET_UTILIZATION = 0.8;

  /**
   * A query alone exceeds the target on one core, and also causes compilation and collection. So
   * tasks pause only while other work uses this share of the cores.
   */
  private static final double MIN_OTHER_UTILIZATION = 0.3;

  /** Tasks always get a sixth of their time, so a query ends even on a saturated node. */
  private static final double MAX_PAUSE_RATIO = 5;

  private static final double PAUSE_RATIO_STEP = 1;

  /** The process's CPU time advances in ticks of up to 10 ms. */
  private static final long INTERVAL_NANOS = 100_000_000;

  private final LongSupplier cpuClock;
  private final LongSupplier queryCpuClock;
  private final int coreCount;
  private long intervalStartNanos;
  private long intervalStartCpuNanos;
  private long intervalStartQueryNanos;
  private double pauseRatio;

  /** {@code queryCpuClock} is the part of {@code cpuClock} that queries have used. */
  CpuThrottle(LongSupplier cpuClock, LongSupplier queryCpuClock, int coreCount, long nowNanos) {
    this.queryCpuClock = queryCpuClock;
    this.intervalStartQueryNanos = queryCpuClock.getAsLong();
    this.cpuClock = cpuClock;
    this.coreCount = coreCount;
    this.intervalStartNanos = nowNanos;
    this.intervalStartCpuNanos = cpuClock.getAsLong();
  }

  /**
   * Returns how long to pause after {@code workNanos} of work, while {@code queryCount} queries
   * compete.
   */
  synchronized long computePauseNanos(long workNanos, int queryCount, long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      long cpuNanos = cpuClock.getAsLong();
      long queryNanos = queryCpuClock.getAsLong();
      double capacityNanos = (double) coreCount * elapsedNanos;
      double utilization = (cpuNanos - intervalStartCpuNanos) / capacityNanos;
      double otherUtilization =
          utilization - (queryNanos - intervalStartQueryNanos) / capacityNanos;
      boolean isBusy = utilization > TARGET_UTILIZATION && otherUtilization > MIN_OTHER_UTILIZATION;
      pauseRatio =
          Math.clamp(
              pauseRatio + (isBusy ? PAUSE_RATIO_STEP : -PAUSE_RATIO_STEP), 0, MAX_PAUSE_RATIO);
      intervalStartNanos = nowNanos;
      intervalStartCpuNanos = cpuNanos;
      intervalStartQueryNanos = queryNanos;
    }
    // Two queries share the tasks' time, and each further one adds as much again. A fixed share
    // would let their queue grow without a bound.
    return (long) (Math.max(0, (1 + pauseRatio) / Math.max(1, queryCount - 1) - 1) * workNanos);
  }
}
