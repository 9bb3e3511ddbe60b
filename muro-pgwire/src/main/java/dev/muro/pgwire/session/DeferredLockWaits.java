package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.RetryTransactionException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Lets {@code lock_timeout} and {@code statement_timeout} fail the statement that waits. Deferred
 * writes wait for their locks together, so they get only a part of the timeout, and are then
 * replayed one at a time.
 */
final class DeferredLockWaits {
  private static final int TIMEOUT_DIVISOR = 10;

  /** A timeout must release the transaction's locks within 1 s. */
  private static final Duration MAX_TIMEOUT = Duration.ofMillis(500);

  /** Lets a replay reach the waiting write across several wide-area round trips. */
  private static final Duration MAX_REPLAY_TIME = Duration.ofSeconds(3);

  private DeferredLockWaits() {}

  /** Returns the timeout of the next lock wait, or zero for none. */
  static Duration getLockTimeout(TransactionController transactions) {
    Duration timeout = transactions.getState().settings().getLockTimeout();
    if (!transactions.defersWrites()) {
      return timeout;
    }
    Duration statementTimeout = getStatementTimeout(transactions);
    Duration untilReplay = statementTimeout.minus(computeReplayTime(statementTimeout));
    if (timeout.isZero()) {
      return untilReplay;
    }
    Duration part = Collections.min(List.of(timeout.dividedBy(TIMEOUT_DIVISOR), MAX_TIMEOUT));
    return untilReplay.isZero() ? part : Collections.min(List.of(part, untilReplay));
  }

  private static Duration getStatementTimeout(TransactionController transactions) {
    return Duration.ofMillis(transactions.getState().settings().getStatementTimeoutMillis());
  }

  /** Returns the end of {@code statementTimeout} that is left to a replay. */
  private static Duration computeReplayTime(Duration statementTimeout) {
    return Collections.min(List.of(statementTimeout.dividedBy(2), MAX_REPLAY_TIME));
  }

  /** Returns {@code error}, or the request for a replay if it ends a deferred wait. */
  static MuroException translateError(
      TransactionController transactions, StatementTimer timer, MuroException error) {
    if (error.getSqlState() != SqlState.LOCK_NOT_AVAILABLE || !transactions.defersWrites()) {
      return error;
    }
    timer.keepDeadline(computeReplayTime(getStatementTimeout(transactions)));
    return new RetryTransactionException("a deferred write waits for a lock");
  }
}
