package dev.muro.exec.distributed;

import dev.muro.common.resource.BackgroundBudget;
import dev.muro.common.resource.BackgroundClass;
import java.util.function.LongSupplier;

/** Charges one task's work to the node's {@link BackgroundBudget}. Not thread-safe. */
final class CpuThrottle {
  private final BackgroundBudget budget;
  private final LongSupplier threadCpuClock;
  private long chargedCpuNanos;

  CpuThrottle(BackgroundBudget budget, LongSupplier threadCpuClock) {
    this.budget = budget;
    this.threadCpuClock = threadCpuClock;
  }

  /**
   * Returns how long to pause after {@code workNanos} with a permit, while {@code queryCount}
   * queries compete. The time in which transactions preempted the task is free.
   */
  long computePauseNanos(long workNanos, int queryCount) {
    long cpuNanos = threadCpuClock.getAsLong();
    long usedNanos = Math.min(workNanos, cpuNanos - chargedCpuNanos);
    chargedCpuNanos = cpuNanos;
    // Two queries share the tasks' time, and each further one adds as much again. A fixed share
    // would let their queue grow without a bound.
    return budget.chargeWork(BackgroundClass.QUERIES, usedNanos / Math.max(1, queryCount - 1));
  }
}
