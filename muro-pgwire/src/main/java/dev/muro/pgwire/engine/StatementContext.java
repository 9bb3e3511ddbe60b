package dev.muro.pgwire.engine;

import dev.muro.common.Bytes;
import dev.muro.types.EvaluationContext;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;

/** The session's side of one execution. Call the report methods on the session's thread. */
public interface StatementContext {
  /** Returns the parameter values, the transaction's time and the session's settings. */
  EvaluationContext getEvaluationContext();

  /** Returns the signal that a cancel request or {@code statement_timeout} sets. */
  Cancellation getCancellation();

  /** Sends a notice, such as "relation "t" already exists, skipping" with the code 42P07. */
  void reportNotice(String sqlStateCode, String message);

  /**
   * Sends the stale-read notice and sets {@code muro.read_timestamp}. Call it once for each
   * statement that reads a stale snapshot, before its first row is fetched.
   */
  void reportStaleRead(Instant readTimestamp, String ageDetail);

  /** Returns whether other statements can run before the last row is fetched. */
  default boolean isCursor() {
    return false;
  }

  /** Returns the session's {@code statement_timeout}, or zero for none. */
  default Duration getTimeout() {
    return Duration.ZERO;
  }

  /** Returns the session's {@code lock_timeout}, or zero for none. */
  default Duration getLockTimeout() {
    return Duration.ZERO;
  }

  /** Returns {@link AdvisoryLockHolder#listFenceKeys}, for a statement that commits on its own. */
  default Set<Bytes> listFenceKeys() {
    return Set.of();
  }
}
