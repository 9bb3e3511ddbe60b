package dev.muro.types;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What functions can do to the session that calls them. Used only on the session's thread. */
public interface SessionAccess {
  /** Sends a message with {@code severity}, such as NOTICE, unless the client suppresses it. */
  void sendNotice(String severity, String sqlStateCode, String message);

  /** Returns false if the client suppresses the messages with {@code severity}. */
  boolean admitsSeverity(String severity);

  /** Runs SET, or RESET for a null {@code value}, and returns the new value. */
  String setVariable(String name, @Nullable String value, boolean isLocal);

  /**
   * Returns an action that undoes the calls of {@link #setVariable} from now on, and releases the
   * transaction-level advisory locks from now on.
   */
  Runnable saveSettings();

  /** Returns {@code context} with the settings that the session has now. */
  EvaluationContext refreshSettings(EvaluationContext context);

  SearchPath getSearchPath();

  /** Gives the session its {@link SearchPath#temporarySchema}, unless it has one. */
  default void createTemporarySchema() {
    throw new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED, "temporary objects need a client's session");
  }

  boolean isReadOnly();

  /** Lets the statement continue after a handler has caught its cancellation or timeout. */
  void clearCancellation();

  SequenceValues getSequenceValues();

  default AdvisoryLockAccess getAdvisoryLocks() {
    throw new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED, "advisory locks need a client's session");
  }

  /** Returns the keys that exist for as long as the session has its advisory locks. */
  default Set<Bytes> listLockFenceKeys() {
    return Set.of();
  }

  /**
   * Returns the role that has logged in as {@code processId}, or null if no such session is found.
   */
  @Nullable Integer findUserId(int processId);

  /** Cancels or terminates the session {@code processId}. Returns false if there is none. */
  boolean signalSession(int processId, boolean terminates);

  default SlotAccess getSlots() {
    throw new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED, "replication slots need a client's session");
  }
}
