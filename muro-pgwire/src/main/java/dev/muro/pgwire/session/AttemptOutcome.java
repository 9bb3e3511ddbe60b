package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.EngineTransaction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The outcome of one engine transaction. */
final class AttemptOutcome {
  private static final Logger LOGGER = LoggerFactory.getLogger(AttemptOutcome.class);

  /** The outcome of a query that has run without an engine transaction. */
  static final AttemptOutcome COMMITTED = new AttemptOutcome();

  static {
    COMMITTED.isCommitted = true;
  }

  private boolean isCommitRequested;
  private boolean isCommitted;

  /** Commits {@code transaction}. An internal error becomes 40003. */
  void commitTransaction(EngineTransaction transaction) {
    isCommitRequested = true;
    try {
      transaction.commit();
    } catch (MuroException error) {
      throw error;
    } catch (RuntimeException bug) {
      LOGGER.error("Commit failed with an internal error", bug);
      throw new MuroException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN, "commit outcome is unknown after " + bug, bug);
    }
    isCommitted = true;
  }

  boolean isCommitRequested() {
    return isCommitRequested;
  }

  boolean isCommitted() {
    return isCommitted;
  }
}
