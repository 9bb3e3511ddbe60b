package dev.muro.common;

import java.util.Map;

/**
 * Decides whether the threads that serve transactions may run at real-time priority. They lose it
 * whenever they leave too little CPU time for the others. See journal/real-time-loops.md.
 */
final class RealTimeBudget {
  /** Above this share of a core, one thread would starve the kernel's threads on that core. */
  private static final double MAX_THREAD_SHARE = 0.95;

  /** The rest of the CPUs' time is for the collector, the compilers and the store. */
  private static final double MAX_TOTAL_SHARE = 0.88;

  /** The loops need their cores most while they drain a backlog, so only a lasting one counts. */
  static final int TOLERATED_INTERVAL_COUNT = 10;

  /** The priority returns after this many intervals within both limits. */
  static final int HOLD_INTERVAL_COUNT = 3;

  private final long intervalNanos;
  private final int cpuCount;
  private Map<Long, Long> previousCpuNanos = Map.of();
  private int exceededCount;
  private int remainingHoldCount;

  RealTimeBudget(long intervalNanos, int cpuCount) {
    this.intervalNanos = intervalNanos;
    this.cpuCount = cpuCount;
  }

  /** Returns whether the threads, with these total CPU times, keep the priority for an interval. */
  boolean recordInterval(Map<Long, Long> cpuNanosByThreadId) {
    long totalNanos = 0;
    long maxNanos = 0;
    for (Map.Entry<Long, Long> entry : cpuNanosByThreadId.entrySet()) {
      long usedNanos =
          entry.getValue() - previousCpuNanos.getOrDefault(entry.getKey(), entry.getValue());
      totalNanos += usedNanos;
      maxNanos = Math.max(maxNanos, usedNanos);
    }
    previousCpuNanos = cpuNanosByThreadId;
    boolean isExceeded =
        maxNanos >= MAX_THREAD_SHARE * intervalNanos
            || totalNanos >= MAX_TOTAL_SHARE * cpuCount * intervalNanos;
    exceededCount = isExceeded ? Math.min(exceededCount, TOLERATED_INTERVAL_COUNT) + 1 : 0;
    remainingHoldCount =
        exceededCount > TOLERATED_INTERVAL_COUNT
            ? HOLD_INTERVAL_COUNT
            : Math.max(0, remainingHoldCount - 1);
    return remainingHoldCount == 0;
  }
}
