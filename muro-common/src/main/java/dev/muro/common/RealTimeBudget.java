package dev.muro.common;

import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether the threads that serve transactions may run at real-time priority. They lose it
 * whenever they leave too little CPU time for the others. See journal/real-time-loops.md.
 */
final class RealTimeBudget {
  /** Above this share of a core, one thread would starve the kernel's threads on that core. */
  private static final double MAX_THREAD_SHARE = 0.93;

  /** The rest of the CPUs' time is for the collector, the compilers and the store. */
  private static final double MAX_TOTAL_SHARE = 0.88;

  /** The same while the compiler starves that would make those threads several times faster. */
  private static final double MAX_COLD_TOTAL_SHARE = 0.5;

  /** The loops need their cores most while they drain a backlog, so only a lasting one counts. */
  static final long TOLERATED_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The priority returns after this long within both limits. */
  static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private final int cpuCount;
  private Map<Long, Long> previousCpuNanos = Map.of();
  private long previousNanos;
  private long exceededNanos;
  private long remainingHoldNanos;
  private double maxTotalShare = MAX_TOTAL_SHARE;

  RealTimeBudget(int cpuCount, long nowNanos) {
    this.cpuCount = cpuCount;
    previousNanos = nowNanos;
  }

  void setCodeCold(boolean isCold) {
    maxTotalShare = isCold ? MAX_COLD_TOTAL_SHARE : MAX_TOTAL_SHARE;
  }

  /**
   * Returns whether the threads, with these total CPU times, keep the priority until the next call.
   * The intervals vary, since those threads also starve the caller.
   */
  boolean recordInterval(long nowNanos, Map<Long, Long> cpuNanosByThreadId) {
    long totalNanos = 0;
    long maxNanos = 0;
    for (Map.Entry<Long, Long> entry : cpuNanosByThreadId.entrySet()) {
      long usedNanos =
          entry.getValue() - previousCpuNanos.getOrDefault(entry.getKey(), entry.getValue());
      totalNanos += usedNanos;
      maxNanos = Math.max(maxNanos, usedNanos);
    }
    long intervalNanos = nowNanos - previousNanos;
    previousCpuNanos = cpuNanosByThreadId;
    previousNanos = nowNanos;
    boolean isExceeded =
        maxNanos >= MAX_THREAD_SHARE * intervalNanos
            || totalNanos >= maxTotalShare * cpuCount * intervalNanos;
    exceededNanos = isExceeded ? exceededNanos + intervalNanos : 0;
    remainingHoldNanos =
        exceededNanos >= TOLERATED_NANOS
            ? HOLD_NANOS
            : Math.max(0, remainingHoldNanos - intervalNanos);
    return remainingHoldNanos == 0;
  }
}
