package dev.muro.exec.distributed;

import java.util.function.LongSupplier;

/**
 * Decides how long analytic tasks pause, so that a busy node's cores go to short transactions.
 * Permits alone can't: a node may need more than its other cores. Thread-safe.
 */
final class CpuThrottle {
  /** Above this share of the node's cores, requests queue noticeably. */
  private static final double TARGET_UTILIZATION = 0.65;

  /** Tasks always get a sixth of their time, so a query ends even on a saturated node. */
  private static final double MAX_PAUSE_RATIO = 5;

  private static final double PAUSE_RATIO_STEP = 1;

  /** The process's CPU time advances in ticks of up to 10 ms. */
  private static final long INTERVAL_NANOS = 100_000_000;

  private final LongSupplier cpuClock;
  private final int coreCount;
  private long intervalStartNanos;
  private long intervalStartCpuNanos;
  private double pauseRatio;

  CpuThrottle(LongSupplier cpuClock, int coreCount, long nowNanos) {
    this.cpuClock = cpuClock;
    this.coreCount = coreCount;
    this.intervalStartNanos = nowNanos;
    this.intervalStartCpuNanos = cpuClock.getAsLong();
  }

  /** Returns how long to pause after {@code workNanos} of work. */
  synchronized long computePauseNanos(long workNanos, long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      long cpuNanos = cpuClock.getAsLong();
      boolean isBusy =
          cpuNanos - intervalStartCpuNanos > TARGET_UTILIZATION * coreCount * elapsedNanos;
      pauseRatio =
          Math.clamp(
              pauseRatio + (isBusy ? PAUSE_RATIO_STEP : -PAUSE_RATIO_STEP), 0, MAX_PAUSE_RATIO);
      intervalStartNanos = nowNanos;
      intervalStartCpuNanos = cpuNanos;
    }
    return (long) (pauseRatio * workNanos);
  }
}
