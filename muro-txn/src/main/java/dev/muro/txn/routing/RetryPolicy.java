package dev.muro.txn.routing;

import dev.muro.txn.api.StatementAge;
import dev.muro.txn.protocol.Timeouts;

/** Decides whether a call that was not served makes another attempt. It has no state or clock. */
final class RetryPolicy {
  /** 57P03 is due within this time of a statement's start. */
  static final long STATEMENT_DEADLINE_NANOS = 5000 * Timeouts.MILLISECOND;

  /** The shortest timeout of a call. A planned leader change takes less. */
  static final long MIN_TIMEOUT_NANOS = 600 * Timeouts.MILLISECOND;

  static final long MAX_BACKOFF_NANOS = 60 * Timeouts.MILLISECOND;
  private static final long BACKOFF_STEP_NANOS = 4 * Timeouts.MILLISECOND;

  /** The voters of a group without a leader get the retries of at most about this many nodes. */
  private static final int MAX_EAGER_CALLER_COUNT = 128;

  /** The age at which a stalled statement starts no further attempt. */
  private static final long DEADLINE_NANOS = 4200 * Timeouts.MILLISECOND;

  /** The age at which its running attempt ends, if that has had {@link #LAST_ATTEMPT_NANOS}. */
  private static final long ATTEMPT_DEADLINE_NANOS = 4300 * Timeouts.MILLISECOND;

  /**
   * From this age on, a refusal may arrive late. A node that has just started takes up to 0.4 s to
   * read a statement and to send its error.
   */
  static final long DELIVERY_DEADLINE_NANOS = 4500 * Timeouts.MILLISECOND;

  /** The timeout of its last attempt: a held request and a wide-area round trip. */
  private static final long LAST_ATTEMPT_NANOS = Timeouts.HOLD_NANOS + 150 * Timeouts.MILLISECOND;

  /** A failover that begins shortly before the deadline must not fail a long statement. */
  private static final long FAILOVER_NANOS = 1600 * Timeouts.MILLISECOND;

  /** What a call has left after an ordinary wait. It covers a lost message or a leader transfer. */
  private static final long WAIT_GRACE_NANOS = 1200 * Timeouts.MILLISECOND;

  /** The wait for a group that was just refused. */
  private static final long REPEATED_REFUSAL_NANOS = 100 * Timeouts.MILLISECOND;

  /** A large commit that keeps waiting is sent again at 500 KB/s. */
  private static final long RESEND_NANOS_PER_BYTE = 2_000;

  private static final long MAX_RESEND_DELAY_NANOS = 5 * Timeouts.HOLD_NANOS;

  /** A call follows a redirection to a new leader within this time. */
  private static final long REDIRECTION_NANOS = 150 * Timeouts.MILLISECOND;

  /** Another attempt, or the reason for 57P03. */
  enum Decision {
    RETRY,
    MAJORITY_UNREACHABLE,
    CALL_TIMED_OUT,
    STATEMENT_OVERDUE
  }

  /**
   * The state of a call.
   *
   * @param stalledNanos since it began, or a replica reported an ordinary wait
   * @param leaderlessNanos since it began, or a replica reported any wait
   * @param remainingNanos until its timeout, which is negative afterwards
   * @param leaderTimeoutNanos see {@link #computeLeaderTimeoutNanos}
   * @param followsRefusal whether its statement has continued after another call was refused
   * @param hasNewLeader whether another node has replaced the leader of its last ordinary wait
   */
  record CallState(
      long stalledNanos,
      long leaderlessNanos,
      long remainingNanos,
      long leaderTimeoutNanos,
      boolean followsRefusal,
      boolean hasNewLeader) {}

  /**
   * What the node knows about the call's group and the cluster.
   *
   * @param groupOutageNanos for how long all of this node's attempts at the group have failed
   * @param longestOutageNanos the highest such time of any group
   */
  record ClusterState(
      boolean majorityUnreachable,
      boolean justRefused,
      boolean anyVoterUnreachable,
      long groupOutageNanos,
      long longestOutageNanos) {
    /** Otherwise an old prepare waits for a lock or a planned change, which is no stall. */
    boolean isDegraded() {
      return anyVoterUnreachable || longestOutageNanos >= FAILOVER_NANOS;
    }
  }

  private RetryPolicy() {}

  /** Returns the delay of a retry at a group that {@code callerCount} nodes may call at once. */
  static long computeBackoffNanos(int failureCount, int callerCount) {
    return Math.min(MAX_BACKOFF_NANOS, failureCount * BACKOFF_STEP_NANOS)
        * Math.max(1, callerCount / MAX_EAGER_CALLER_COUNT);
  }

  /**
   * Returns the delay of a commit of {@code sizeBytes} that was held {@code heldCount} times
   * before.
   */
  static long computeResendDelayNanos(long sizeBytes, int heldCount) {
    long maxDelayNanos = Math.min(MAX_RESEND_DELAY_NANOS, sizeBytes * RESEND_NANOS_PER_BYTE);
    return Math.min(maxDelayNanos, heldCount * Timeouts.HOLD_NANOS / 2);
  }

  static Decision decide(CallState call, StatementAge statement, ClusterState cluster) {
    boolean isDue = statement.ageNanos() >= DEADLINE_NANOS;
    if (cluster.majorityUnreachable()
        && (call.stalledNanos()
                >= (cluster.justRefused() ? REPEATED_REFUSAL_NANOS : MIN_TIMEOUT_NANOS)
            || (isDue && statement.ageNanos() < STATEMENT_DEADLINE_NANOS))) {
      return Decision.MAJORITY_UNREACHABLE;
    }
    // A refusal that earlier stalls bring forward gains nothing if it arrives late. That risk is
    // taken only for a group that is unlikely to answer.
    boolean isInOutage =
        call.followsRefusal()
            || Math.max(call.stalledNanos(), cluster.groupOutageNanos()) >= FAILOVER_NANOS;
    if (statement.ageNanos() >= (isInOutage ? STATEMENT_DEADLINE_NANOS : DELIVERY_DEADLINE_NANOS)
        && (statement.stalledNanos() > call.stalledNanos()
            || statement.ageNanos() - call.stalledNanos() >= STATEMENT_DEADLINE_NANOS)
        && call.stalledNanos() < Timeouts.UNAVAILABLE_NANOS
        && !cluster.majorityUnreachable()) {
      return Decision.RETRY;
    }
    // The rest of the promised time is for the statement's fallbacks and replays.
    if (call.followsRefusal()
        && statement.ageNanos() < STATEMENT_DEADLINE_NANOS
        && statement.stalledNanos() >= Timeouts.UNAVAILABLE_NANOS
        && cluster.groupOutageNanos() >= FAILOVER_NANOS) {
      return Decision.CALL_TIMED_OUT;
    }
    boolean isDegraded = cluster.isDegraded();
    if (call.remainingNanos() <= 0
        && (isDegraded || call.leaderlessNanos() >= call.leaderTimeoutNanos())) {
      return Decision.CALL_TIMED_OUT;
    }
    // A statement that has waited for a lock meets an outage late, but need not outlast it anew.
    long outageNanos = call.leaderlessNanos() > 0 ? cluster.groupOutageNanos() : 0;
    long stalledNanos = Math.max(statement.stalledNanos(), outageNanos);
    long failingNanos =
        Math.max(outageNanos, isDegraded ? call.stalledNanos() : call.leaderlessNanos());
    boolean stalledInTime =
        statement.ageNanos() - stalledNanos <= STATEMENT_DEADLINE_NANOS - FAILOVER_NANOS;
    // After a stall that has ended, a planned leader change is no outage.
    boolean mayBePlanned =
        call.leaderlessNanos() >= call.stalledNanos()
            && cluster.longestOutageNanos() < FAILOVER_NANOS;
    // A waiter's stall counts from the last answer, up to a hold before the fault. So an ordinary
    // failover can use up FAILOVER_NANOS, and only its new leader tells it from an outage.
    return isDue
            && !call.hasNewLeader()
            && stalledInTime
            && stalledNanos >= FAILOVER_NANOS
            && failingNanos >= (mayBePlanned ? MIN_TIMEOUT_NANOS : REDIRECTION_NANOS)
        ? Decision.STATEMENT_OVERDUE
        : Decision.RETRY;
  }

  /** Returns whether a statement stops waiting for another caller's request to a group. */
  static boolean isSharedWaitOverdue(
      StatementAge statement, boolean majorityUnreachable, long groupOutageNanos) {
    return statement.ageNanos() >= DEADLINE_NANOS
        && statement.ageNanos() < STATEMENT_DEADLINE_NANOS
        && (majorityUnreachable
            || groupOutageNanos
                >= (statement.stalledNanos() >= FAILOVER_NANOS
                    ? MIN_TIMEOUT_NANOS
                    : FAILOVER_NANOS));
  }

  /** Returns how long a call waits for a leader in a healthy cluster, after earlier stalls. */
  static long computeLeaderTimeoutNanos(long timeoutNanos, long spentNanos) {
    return Math.max(timeoutNanos - spentNanos, Math.min(timeoutNanos, WAIT_GRACE_NANOS));
  }

  /** Returns the least time that a call has left after an ordinary wait, which may yet be stuck. */
  static long computeWaitGraceNanos(long timeoutNanos, long spentNanos) {
    return Math.max(Timeouts.TICK_NANOS, WAIT_GRACE_NANOS - spentNanos)
        + Math.max(0, timeoutNanos - Timeouts.UNAVAILABLE_NANOS);
  }

  /**
   * Shortens {@code timeoutNanos} so that a stalled statement's attempt ends within the promise.
   */
  static long limitAttemptNanos(long timeoutNanos, StatementAge statement, long groupOutageNanos) {
    boolean isStalled = statement.stalledNanos() > 0 || groupOutageNanos >= FAILOVER_NANOS;
    long ageNanos = statement.ageNanos();
    long stalledNanos = Math.max(statement.stalledNanos(), groupOutageNanos);
    long remainingNanos =
        Math.max(ATTEMPT_DEADLINE_NANOS - ageNanos, FAILOVER_NANOS - stalledNanos);
    return isStalled && ageNanos > 0 && ageNanos + LAST_ATTEMPT_NANOS < STATEMENT_DEADLINE_NANOS
        ? Math.min(timeoutNanos, Math.max(LAST_ATTEMPT_NANOS, remainingNanos))
        : timeoutNanos;
  }
}
