package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.RetryTransactionException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Lets {@code lock_timeout} fail the statement that waits. Deferred writes wait for their locks
 * together, so they get only a part of the timeout, and are then replayed one at a time.
 */
final class DeferredLockWaits {
  private static final int TIMEOUT_DIVISOR = 10;

  /** A timeout must release the transaction's locks within 1 s. */
  private static final Duration MAX_TIMEOUT = Duration.ofMillis(500);

  private DeferredLockWaits() {}

  /** Returns the timeout of the next lock wait, or zero for none. */
  static Duration getLockTimeout(TransactionController transactions) {
    Duration timeout = transactions.getState().settings().getLockTimeout();
    return timeout.isZero() || !transactions.defersWrites()
        ? timeout
        : Collections.min(List.of(timeout.dividedBy(TIMEOUT_DIVISOR), MAX_TIMEOUT));
  }

  /** Returns {@code error}, or the request for a replay if it ends a deferred wait. */
  static MuroException translateError(TransactionController transactions, MuroException error) {
    return error.getSqlState() == SqlState.LOCK_NOT_AVAILABLE && transactions.defersWrites()
        ? new RetryTransactionException("a deferred write waits for a lock")
        : error;
  }
}
