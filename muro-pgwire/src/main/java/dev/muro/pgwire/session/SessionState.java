package dev.muro.pgwire.session;

import dev.muro.pgwire.settings.Settings;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The part of a session that transaction control and SET change. It is immutable so that a
 * checkpoint is one reference.
 *
 * @param settings the values in effect
 * @param settingsAfterCommit the same without the changes of SET LOCAL
 * @param settingsAfterRollback the values when the transaction started
 * @param savepoint the newest one
 */
record SessionState(
    Status status,
    boolean readOnly,
    boolean isDeferrable,
    Settings settings,
    Settings settingsAfterCommit,
    Settings settingsAfterRollback,
    @Nullable Savepoint savepoint) {

  /** BEGIN leads to IN_BLOCK, an error from there to FAILED_BLOCK, COMMIT or ROLLBACK back. */
  enum Status {
    /** Idle, or in an implicit transaction that ends with the query or at the next Sync. */
    NO_BLOCK('I'),
    IN_BLOCK('T'),
    FAILED_BLOCK('E');

    private final char indicator;

    Status(char indicator) {
      this.indicator = indicator;
    }

    /** Returns the byte of ReadyForQuery. */
    char getIndicator() {
      return indicator;
    }
  }

  /** Returns the state between transactions. */
  static SessionState createIdle(Settings settings) {
    return new SessionState(
        Status.NO_BLOCK,
        settings.isDefaultReadOnly(),
        settings.isDefaultDeferrable(),
        settings,
        settings,
        settings,
        null);
  }

  /** Returns whether the transaction is read-only, and no savepoint can restore another mode. */
  boolean isAlwaysReadOnly() {
    return readOnly && (savepoint == null || savepoint.isAlwaysReadOnly);
  }

  SessionState withStatus(Status newStatus) {
    return new SessionState(
        newStatus,
        readOnly,
        isDeferrable,
        settings,
        settingsAfterCommit,
        settingsAfterRollback,
        savepoint);
  }

  SessionState withReadOnly(boolean newReadOnly) {
    return new SessionState(
        status,
        newReadOnly,
        isDeferrable,
        settings,
        settingsAfterCommit,
        settingsAfterRollback,
        savepoint);
  }

  SessionState withDeferrable(boolean newDeferrable) {
    return new SessionState(
        status,
        readOnly,
        newDeferrable,
        settings,
        settingsAfterCommit,
        settingsAfterRollback,
        savepoint);
  }

  /** Applies {@code change} until the end of the transaction if {@code local}, else beyond it. */
  SessionState withSettings(UnaryOperator<Settings> change, boolean local) {
    return new SessionState(
        status,
        readOnly,
        isDeferrable,
        change.apply(settings),
        local ? settingsAfterCommit : change.apply(settingsAfterCommit),
        settingsAfterRollback,
        savepoint);
  }

  /** Returns this state with the settings and the access mode of {@code earlier}. */
  SessionState withSettingsOf(SessionState earlier) {
    return new SessionState(
        status,
        earlier.readOnly,
        earlier.isDeferrable,
        earlier.settings.withNamesOf(settings),
        earlier.settingsAfterCommit,
        settingsAfterRollback,
        savepoint);
  }

  SessionState withSavepoint(@Nullable Savepoint newSavepoint) {
    return new SessionState(
        status,
        readOnly,
        isDeferrable,
        settings,
        settingsAfterCommit,
        settingsAfterRollback,
        newSavepoint);
  }
}
