package dev.muro.txn.routing;

import dev.muro.txn.api.StatementAge;
import dev.muro.txn.protocol.Timeouts;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * The one deadline and cancellation of a statement, shared by all its calls, retries and replays.
 * {@link RetryPolicy} acts on it. Except for its public methods, it is confined to the node loop.
 */
public final class StatementDeadline {
  /** After the promised time, a stall ends this long after the last failed attempt. */
  private static final long RESET_NANOS = Timeouts.ATTEMPT_NANOS;

  private static final long NEVER = Long.MIN_VALUE;

  private volatile long statementStartNanos = NEVER;
  private volatile BooleanSupplier cancelled = () -> false;
  private volatile long stallStartNanos;
  private volatile boolean confirmsReads;
  private volatile boolean hasUnprovenSnapshot;
  private final AtomicInteger unprovenAgeCount = new AtomicInteger();
  private volatile long lastFailureNanos = NEVER;
  private volatile long lastRefusalNanos = NEVER;

  /** Returns the deadline of a statement that has {@code age} at {@code nowNanos}. */
  public static StatementDeadline continueStatement(StatementAge age, long nowNanos) {
    StatementDeadline deadline = new StatementDeadline();
    if (age.ageNanos() > 0) {
      deadline.statementStartNanos = nowNanos - age.ageNanos();
    }
    if (age.stalledNanos() > 0) {
      deadline.recordFailedAttempt(nowNanos - age.stalledNanos(), nowNanos);
    }
    return deadline;
  }

  /** Starts the deadline of a statement that begins at {@code nowNanos}. Thread-safe. */
  public void startStatement(long nowNanos, BooleanSupplier isCancelled) {
    statementStartNanos = nowNanos;
    cancelled = isCancelled;
    confirmsReads = false;
    hasUnprovenSnapshot = false;
    unprovenAgeCount.set(0);
  }

  /**
   * Records that a group could not prove the age of the statement's stale snapshot. Thread-safe.
   */
  public void recordUnprovenAge() {
    unprovenAgeCount.incrementAndGet();
  }

  /** Thread-safe. */
  public int getUnprovenAgeCount() {
    return unprovenAgeCount.get();
  }

  /** Records that a reachable group could not prove the statement's snapshot fresh. Thread-safe. */
  public void recordUnprovenSnapshot() {
    hasUnprovenSnapshot = true;
  }

  /** Returns whether a new snapshot must wait for the answers of all its groups. Thread-safe. */
  public boolean needsCompleteSnapshot() {
    return confirmsReads || hasUnprovenSnapshot;
  }

  /** See {@link dev.muro.txn.api.KvClient#setReadConfirmation}. Thread-safe. */
  public void setReadConfirmation(boolean isRequired) {
    confirmsReads = isRequired;
  }

  /** Thread-safe. */
  public boolean confirmsReads() {
    return confirmsReads;
  }

  /** Returns whether the last statement was started with {@code isCancelled}. Thread-safe. */
  public boolean hasCancellation(BooleanSupplier isCancelled) {
    return cancelled.equals(isCancelled);
  }

  /** Returns the signal of the last statement, which identifies its session. Thread-safe. */
  public BooleanSupplier getCancellation() {
    return cancelled;
  }

  boolean isCancelled() {
    return cancelled.getAsBoolean();
  }

  /** Records that a call has made no progress since {@code progressNanos}. */
  void recordFailedAttempt(long progressNanos, long nowNanos) {
    if (!isStalled(progressNanos)) {
      stallStartNanos = progressNanos;
    }
    lastFailureNanos = nowNanos;
  }

  void recordRefusedCall(long nowNanos) {
    lastRefusalNanos = nowNanos;
  }

  /** Returns whether a call of the last statement was refused. Thread-safe. */
  public boolean hasRefusedCall() {
    return lastRefusalNanos > statementStartNanos;
  }

  /** Returns how much of {@link Timeouts#UNAVAILABLE_NANOS} earlier calls have used. */
  long computeSpentNanos(long nowNanos) {
    return Math.min(
        getState(nowNanos).stalledNanos(),
        Timeouts.UNAVAILABLE_NANOS - RetryPolicy.MIN_TIMEOUT_NANOS);
  }

  /** Returns whether a refusal at {@code nowNanos} may reach the client late. */
  public boolean isRefusalLate(long nowNanos) {
    return getState(nowNanos).ageNanos() >= RetryPolicy.DELIVERY_DEADLINE_NANOS;
  }

  public StatementAge getState(long nowNanos) {
    long startNanos = statementStartNanos;
    return new StatementAge(
        startNanos == NEVER ? 0 : nowNanos - startNanos,
        isStalled(nowNanos) ? nowNanos - stallStartNanos : 0);
  }

  private boolean isStalled(long nowNanos) {
    long startNanos = statementStartNanos;
    return lastFailureNanos > startNanos
        && (nowNanos - lastFailureNanos <= RESET_NANOS
            || (startNanos != NEVER
                && nowNanos - startNanos < RetryPolicy.STATEMENT_DEADLINE_NANOS));
  }
}
