package dev.muro.pgwire.engine;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the session knows about a transaction when it begins.
 *
 * @param readOnly every statement will be read-only, because the client declared it (the session
 *     enforces that) or because the whole transaction has arrived and has only such statements
 * @param mayStayReadOnly no statement that has arrived writes or locks rows, except that later ones
 *     may write to temporary tables
 * @param singleStatement exactly one statement will execute before the commit; unless it is
 *     read-only, no message between them can fail
 * @param mayDeferChecks the commit has already arrived and the session can replay the transaction,
 *     so constraint checks may wait for the commit, which then reports a violation by throwing
 *     {@link RetryTransactionException}; never true for COPY or in a replay
 * @param maxStaleness the session's {@code muro.max_staleness}; zero unless {@code readOnly}
 * @param isDeferrable whether its snapshot must delay no writer, and so waits for the round to all
 *     leaders
 * @param previousAttempt in a replay, the failed attempt, which is already finished
 */
public record TransactionOptions(
    boolean readOnly,
    boolean mayStayReadOnly,
    boolean singleStatement,
    boolean mayDeferChecks,
    Duration maxStaleness,
    boolean isDeferrable,
    @Nullable EngineTransaction previousAttempt) {
  /** Creates the options of a transaction that is not deferrable. */
  public TransactionOptions(
      boolean readOnly,
      boolean mayStayReadOnly,
      boolean singleStatement,
      boolean mayDeferChecks,
      Duration maxStaleness,
      @Nullable EngineTransaction previousAttempt) {
    this(
        readOnly,
        mayStayReadOnly,
        singleStatement,
        mayDeferChecks,
        maxStaleness,
        false,
        previousAttempt);
  }

  /** Returns these options without the reference to the failed attempt. */
  public TransactionOptions withoutPreviousAttempt() {
    return new TransactionOptions(
        readOnly,
        mayStayReadOnly,
        singleStatement,
        mayDeferChecks,
        maxStaleness,
        isDeferrable,
        null);
  }
}
