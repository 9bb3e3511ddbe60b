package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.Cancellation;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Enforces {@code statement_timeout}. A deferred write waits for its locks in the commit, so a
 * statement's deadline also covers the implicit commit that follows it.
 */
final class StatementTimer {
  private final ScheduledExecutorService scheduler;
  private final Cancellation cancellation;

  /** The expiry of the running statement. */
  private @Nullable Future<?> expiry;

  /** Whether the deadline has started at a Parse or Bind whose Execute is still to come. */
  private boolean awaitsExecution;

  private long statementNumber;
  private @Nullable MuroException timeoutError;

  StatementTimer(ScheduledExecutorService scheduler, Cancellation cancellation) {
    this.scheduler = scheduler;
    this.cancellation = cancellation;
  }

  /**
   * Replaces the previous statement's deadline with one in {@code timeoutMillis}; 0 for none.
   * Further calls have no effect until {@link #recordLastMessage}.
   */
  void startStatement(int timeoutMillis) {
    if (awaitsExecution) {
      return;
    }
    endStatement();
    awaitsExecution = true;
    if (timeoutMillis > 0) {
      long number = statementNumber;
      expiry =
          scheduler.schedule(() -> expireStatement(number), timeoutMillis, TimeUnit.MILLISECONDS);
    }
  }

  /** Lets the next message start a new deadline. The present one runs until then. */
  void recordLastMessage() {
    awaitsExecution = false;
  }

  /** Ends the deadline. An expiry that came too late for its statement affects no other. */
  void endStatement() {
    awaitsExecution = false;
    if (expiry == null) {
      return;
    }
    expiry.cancel(false);
    expiry = null;
    synchronized (this) {
      statementNumber++;
      if (timeoutError != null && timeoutError.equals(cancellation.getCause())) {
        cancellation.reset();
      }
    }
  }

  private synchronized void expireStatement(long number) {
    if (number == statementNumber) {
      timeoutError =
          new MuroException(
              SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
      cancellation.cancel(timeoutError);
    }
  }
}
