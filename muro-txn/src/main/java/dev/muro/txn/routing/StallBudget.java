package dev.muro.txn.routing;

import dev.muro.txn.protocol.Timeouts;

/**
 * The one deadline of a statement, shared by all its calls, retries and replays. Each call may wait
 * for another group, and 57P03 is due 5 s after the statement began. Except for {@link
 * #startStatement}, it is confined to the node loop.
 */
public final class StallBudget {
  /** What a call gets after the budget is spent. A planned leader change takes less. */
  static final long MIN_TIMEOUT_NANOS = 600 * Timeouts.MILLISECOND;

  /** The age at which a stalled statement starts no further attempt. */
  private static final long DEADLINE_NANOS = 4200 * Timeouts.MILLISECOND;

  /** The timeout of its last attempt: a held request and a wide-area round trip. */
  private static final long LAST_ATTEMPT_NANOS = Timeouts.HOLD_NANOS + 150 * Timeouts.MILLISECOND;

  /** A failover that begins shortly before the deadline must not fail a long statement. */
  private static final long FAILOVER_NANOS = 1600 * Timeouts.MILLISECOND;

  private static final long PROMISED_NANOS = 5000 * Timeouts.MILLISECOND;

  /** After the promised time, the budget is whole again this long after the last failed attempt. */
  private static final long RESET_NANOS = Timeouts.ATTEMPT_NANOS;

  private static final long NEVER = Long.MIN_VALUE;

  private volatile long statementStartNanos = NEVER;
  private long stallStartNanos;
  private long lastFailureNanos = NEVER;

  /** Makes the budget whole for a statement that begins at {@code nowNanos}. Thread-safe. */
  public void startStatement(long nowNanos) {
    statementStartNanos = nowNanos;
  }

  /** Records that a call has made no progress since {@code progressNanos}. */
  void recordFailedAttempt(long progressNanos, long nowNanos) {
    if (!isStalled(progressNanos)) {
      stallStartNanos = progressNanos;
    }
    lastFailureNanos = nowNanos;
  }

  /** Returns how much of {@link Timeouts#UNAVAILABLE_NANOS} earlier calls have used. */
  long computeSpentNanos(long nowNanos) {
    return isStalled(nowNanos)
        ? Math.min(nowNanos - stallStartNanos, Timeouts.UNAVAILABLE_NANOS - MIN_TIMEOUT_NANOS)
        : 0;
  }

  /** Returns whether a refusal is due now, and would still be in time. */
  boolean isDeadlineReached(long nowNanos) {
    return isWithinPromise(nowNanos) && nowNanos - statementStartNanos >= DEADLINE_NANOS;
  }

  /** Returns whether the statement first stalled longer ago than a failover takes. */
  boolean hasOutlastedFailover(long nowNanos) {
    return isStalled(nowNanos) && nowNanos - stallStartNanos >= FAILOVER_NANOS;
  }

  /**
   * Shortens {@code timeoutNanos} so that a stalled statement's attempt ends within the promise.
   */
  long limitAttemptNanos(long nowNanos, long timeoutNanos) {
    if (!isStalled(nowNanos) || !isWithinPromise(nowNanos)) {
      return timeoutNanos;
    }
    long remainingNanos = Math.max(0, statementStartNanos + DEADLINE_NANOS - nowNanos);
    return Math.min(timeoutNanos, remainingNanos + LAST_ATTEMPT_NANOS);
  }

  private boolean isStalled(long nowNanos) {
    return isRecent(nowNanos)
        || (lastFailureNanos > statementStartNanos && isWithinPromise(nowNanos));
  }

  private boolean isRecent(long nowNanos) {
    return lastFailureNanos > statementStartNanos && nowNanos - lastFailureNanos <= RESET_NANOS;
  }

  private boolean isWithinPromise(long nowNanos) {
    long startNanos = statementStartNanos;
    return startNanos != NEVER && nowNanos - startNanos < PROMISED_NANOS;
  }
}
