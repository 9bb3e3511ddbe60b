package dev.muro.common;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * Decides whether the threads that serve tellers run at real-time priority. Under the fair policy,
 * even an idle-priority thread can keep their core for a whole tick. They give the priority up
 * whenever it could starve other threads. See journal/session-thread-cost.md.
 */
final class RealTimeThreads {
  /** Above this share of a core, the kernel's own threads on that core would starve. */
  private static final double MAX_CORE_SHARE = 0.95;

  /** The priority returns after this many intervals without starvation. */
  static final int HOLD_INTERVAL_COUNT = 3;

  private final Map<Long, Long> cpuNanosByThreadId = new HashMap<>();
  private int remainingHoldCount;

  /** Returns whether the threads should have real-time priority now. */
  boolean isEnabled() {
    return remainingHoldCount == 0;
  }

  /**
   * Records an interval of {@code intervalNanos}.
   *
   * @param cpuNanos returns the total CPU time of a thread
   * @param isBackgroundStarved whether other threads need the fair policy's share
   */
  void recordInterval(
      Iterable<Long> threadIds,
      LongUnaryOperator cpuNanos,
      long intervalNanos,
      boolean isBackgroundStarved) {
    Map<Long, Long> previous = Map.copyOf(cpuNanosByThreadId);
    cpuNanosByThreadId.clear();
    boolean isSaturated = false;
    for (long threadId : threadIds) {
      long totalNanos = cpuNanos.applyAsLong(threadId);
      cpuNanosByThreadId.put(threadId, totalNanos);
      isSaturated |=
          totalNanos - previous.getOrDefault(threadId, totalNanos) > MAX_CORE_SHARE * intervalNanos;
    }
    remainingHoldCount =
        isSaturated || isBackgroundStarved
            ? HOLD_INTERVAL_COUNT
            : Math.max(0, remainingHoldCount - 1);
  }
}
