package dev.muro.pgwire.io;

import java.time.Duration;

/**
 * Tells a lasting overload of a queue of sessions from a pause, a burst and closed-loop clients.
 * For one thread, except {@link #isOverloaded} and the counts, where a lost update is harmless.
 */
final class OverloadDetector {
  /** The wait that a large backlog must exceed. During an overload, no older request starts. */
  static final long MAX_WAIT_NANOS = Duration.ofMillis(20).toNanos();

  /** The backlog is compared with its size this long before. */
  static final long INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** Fewer sessions take turns, as closed-loop clients expect. */
  private static final int MIN_OVERLOAD_COUNT = 1024;

  /** This wait is an overload with any number of sessions. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** The overload ends after this long without a significant share of refusals. */
  private static final long RECOVERY_NANOS = Duration.ofMillis(500).toNanos();

  private static final int MAX_STARTS_PER_REFUSAL = 32;

  private volatile boolean isOverloaded;
  private int startCount;
  private int refusalCount;
  private long lastOverloadNanos;
  private int previousWaitingCount;
  private boolean wasOverdue;

  boolean isOverloaded() {
    return isOverloaded;
  }

  void countRequest(boolean isRefused) {
    if (isRefused) {
      refusalCount++;
    } else if (isOverloaded) {
      startCount++;
    }
  }

  /** Ends an interval, after which the oldest of {@code waitingCount} has waited so long. */
  void endInterval(long nowNanos, int waitingCount, long waitNanos) {
    boolean isOverdue =
        waitNanos >= (waitingCount >= MIN_OVERLOAD_COUNT ? MAX_WAIT_NANOS : TIMEOUT_NANOS);
    // The backlog of a pause or a burst shrinks, unless the clients have more of it.
    boolean isShrinking = waitingCount < previousWaitingCount - previousWaitingCount / 32;
    // Without requests no interval ends, so the counts can be those of an overload long ago.
    boolean isRecent = nowNanos - lastOverloadNanos < RECOVERY_NANOS;
    if ((isOverdue && wasOverdue && !isShrinking)
        || (isRecent && refusalCount * MAX_STARTS_PER_REFUSAL > startCount)) {
      lastOverloadNanos = nowNanos;
      isOverloaded = true;
    } else if (isOverloaded && nowNanos - lastOverloadNanos >= RECOVERY_NANOS) {
      isOverloaded = false;
    }
    startCount = 0;
    refusalCount = 0;
    previousWaitingCount = waitingCount;
    wasOverdue = isOverdue;
  }
}
