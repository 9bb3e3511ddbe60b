package dev.muro.pgwire.engine;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/**
 * Asks the session to replay the transaction without a backoff and without deferred checks. Nothing
 * was applied. If a replay is impossible, the client gets {@link #getClientError}.
 */
public final class RetryTransactionException extends MuroException {
  private static final long serialVersionUID = 1L;

  public RetryTransactionException(String message) {
    super(SqlState.SERIALIZATION_FAILURE, message);
  }

  /** Creates the request for a replay that may avoid {@code clientError}. */
  public RetryTransactionException(MuroException clientError) {
    super(SqlState.SERIALIZATION_FAILURE, String.valueOf(clientError.getMessage()), clientError);
  }

  /** Returns the error for a session that cannot replay. By default it is this 40001. */
  public MuroException getClientError() {
    return getCause() instanceof MuroException clientError ? clientError : this;
  }
}
