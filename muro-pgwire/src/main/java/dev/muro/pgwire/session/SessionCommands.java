package dev.muro.pgwire.session;

import dev.muro.catalog.access.AccessControl;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.AuditLog;
import dev.muro.pgwire.engine.CachedRoles;
import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.settings.Settings;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Statement;
import dev.muro.types.Identifiers;
import dev.muro.types.SequenceValues;
import dev.muro.types.SessionValues;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes the statements that need no engine: transaction control, SET, SHOW and the like. */
final class SessionCommands {
  private static final List<String> TRANSACTION_MODES =
      List.of(Settings.TRANSACTION_READ_ONLY, Settings.TRANSACTION_DEFERRABLE);

  private final TransactionController transactions;
  private final SessionObjects objects;
  private final ClientNotifier notifier;
  private final Batch batch;
  private final Engine engine;

  /** The values that RESET restores, which include those of the startup message. */
  private final Settings initialSettings;

  SessionCommands(
      Engine engine,
      TransactionController transactions,
      SessionObjects objects,
      ClientNotifier notifier,
      Batch batch) {
    this.engine = engine;
    this.batch = batch;
    this.transactions = transactions;
    this.objects = objects;
    this.notifier = notifier;
    this.initialSettings = transactions.getState().settings();
  }

  static List<ResultColumn> describeShow(Statement.Show show) {
    String name = show.name();
    Stream<String> names =
        name == null
            ? Stream.of("name", "setting", "description")
            : Stream.of(Settings.getDisplayName(name));
    return names.map(columnName -> new ResultColumn(columnName, SqlType.TEXT)).toList();
  }

  StatementResult execute(Statement.SessionStatement statement) {
    return switch (statement) {
      case Statement.Show show -> StatementResult.ofRows(showVariables(show.name()), "SHOW");
      case Statement.Begin begin -> StatementResult.ofTag(beginBlock(begin));
      case Statement.Commit _ -> StatementResult.ofTag(endBlock(true));
      case Statement.Rollback _ -> StatementResult.ofTag(endBlock(false));
      case Statement.Savepoint(String name) ->
          runInBlock("SAVEPOINT", () -> transactions.createSavepoint(name));
      case Statement.ReleaseSavepoint(String name) ->
          runInBlock("RELEASE", () -> transactions.releaseSavepoint(name));
      case Statement.RollbackToSavepoint(String name) ->
          runInBlock("ROLLBACK", () -> rollbackToSavepoint(name));
      case Statement.SetTransaction set -> {
        setTransactionModes(set);
        yield StatementResult.ofTag("SET");
      }
      case Statement.SetSnapshot(String snapshotId) -> {
        importSnapshot(snapshotId);
        yield StatementResult.ofTag("SET");
      }
      case Statement.SetVariable set -> {
        if (set.local() && !batch.isInMultiStatementQuery()) {
          warnOutsideBlock("SET LOCAL can only be used in transaction blocks");
        }
        try {
          setVariable(set.name(), set.value(), set.local());
        } catch (MuroException e) {
          recordDenial(set, e);
          throw e;
        }
        yield StatementResult.ofTag("SET");
      }
      case Statement.Reset reset -> {
        resetVariables(reset.name());
        yield StatementResult.ofTag("RESET");
      }
      case Statement.Deallocate deallocate ->
          StatementResult.ofTag(deallocateStatements(deallocate.name()));
      case Statement.Close close -> StatementResult.ofTag(closeCursors(close.name()));
      case Statement.Prepare _, Statement.Execute _, Statement.Fetch _ ->
          throw new IllegalArgumentException("statement needs the engine: " + statement);
      case Statement.UnlistenAll _ -> StatementResult.ofTag("UNLISTEN");
      case Statement.Discard discard -> StatementResult.ofTag(discardState(discard.target()));
    };
  }

  private StatementResult runInBlock(String commandTag, Runnable command) {
    if (!isInBlock()) {
      throw new MuroException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "savepoints can only be used in transaction blocks");
    }
    command.run();
    return StatementResult.ofTag(commandTag);
  }

  private void rollbackToSavepoint(String name) {
    transactions.rollbackToSavepoint(name);
    MuroException abortError = transactions.findAbortError();
    if (abortError != null) {
      notifier.writeNotice("WARNING", abortError.getSqlState().getCode(), abortError.getMessage());
    }
  }

  private String beginBlock(Statement.Begin begin) {
    if (isInBlock()) {
      notifier.writeNotice(
          "WARNING",
          SqlState.ACTIVE_SQL_TRANSACTION.getCode(),
          "there is already a transaction in progress");
    }
    transactions.getStartTime();
    transactions.setState(transactions.getState().withStatus(SessionState.Status.IN_BLOCK));
    setReadOnly(begin.modes().readOnly());
    setDeferrable(begin.modes().isDeferrable());
    return begin.commandTag();
  }

  private String endBlock(boolean isCommit) {
    warnOutsideBlock("there is no transaction in progress");
    if (isCommit && transactions.getState().status() != SessionState.Status.FAILED_BLOCK) {
      transactions.commit();
      return "COMMIT";
    }
    MuroException abortError = transactions.findAbortError();
    transactions.rollback();
    if (isCommit && abortError != null) {
      // Drivers ignore the tag of COMMIT.
      throw abortError;
    }
    return "ROLLBACK";
  }

  private void setTransactionModes(Statement.SetTransaction set) {
    Boolean readOnly = set.modes().readOnly();
    Boolean isDeferrable = set.modes().isDeferrable();
    if (!set.sessionDefault()) {
      if (!batch.isInMultiStatementQuery()) {
        warnOutsideBlock("SET TRANSACTION can only be used in transaction blocks");
      }
      setReadOnly(readOnly);
      setDeferrable(isDeferrable);
      return;
    }
    if (readOnly != null) {
      setVariable(Settings.DEFAULT_READ_ONLY, readOnly.toString(), false);
    }
    if (isDeferrable != null) {
      setVariable(Settings.DEFAULT_DEFERRABLE, isDeferrable.toString(), false);
    }
  }

  /** Makes the transaction read-only, since no lock protects what it reads. */
  private void importSnapshot(String snapshotId) {
    if (transactions.hasEngineTransaction() || transactions.getState().savepoint() != null) {
      throw new MuroException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION SNAPSHOT must be called before any query or savepoint");
    }
    if (!batch.isInMultiStatementQuery()) {
      warnOutsideBlock("SET TRANSACTION can only be used in transaction blocks");
    }
    setReadOnly(true);
    transactions.getOrBeginOpenTransaction().importSnapshot(snapshotId);
  }

  private void setDeferrable(@Nullable Boolean isDeferrable) {
    if (isDeferrable == null) {
      return;
    }
    if (transactions.hasEngineTransaction()) {
      throw new MuroException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION [NOT] DEFERRABLE must be called before any query");
    }
    transactions.setState(transactions.getState().withDeferrable(isDeferrable));
  }

  private void setReadOnly(@Nullable Boolean readOnly) {
    if (readOnly == null) {
      return;
    }
    if (!readOnly
        && transactions.getState().readOnly()
        && (transactions.hasEngineTransaction() || transactions.getState().savepoint() != null)) {
      throw new MuroException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "transaction read-write mode must be set before any query");
    }
    transactions.setState(transactions.getState().withReadOnly(readOnly));
  }

  /** A null {@code value} is the default, which is empty for a parameter that the client added. */
  void setVariable(String name, @Nullable String value, boolean local) {
    String newValue = value != null ? value : initialSettings.getValues().getOrDefault(name, "");
    SessionState changed =
        transactions
            .getState()
            .withSettings(
                settings ->
                    switch (name) {
                      case SessionValues.ROLE -> settings.withRole(newValue, this::awaitRoles);
                      case SessionValues.USER -> settings.withUser(newValue, this::awaitRoles);
                      default -> settings.withValue(name, newValue);
                    },
                local);
    if (name.equals(Settings.TRANSACTION_READ_ONLY)) {
      setReadOnly(changed.settings().getValue(name).equals("on"));
    } else if (name.equals(Settings.TRANSACTION_DEFERRABLE)) {
      setDeferrable(changed.settings().getValue(name).equals("on"));
    } else {
      transactions.setState(changed);
    }
    if (value == null && name.equals(SessionValues.USER)) {
      // The role returns to that of the startup message.
      setVariable(SessionValues.ROLE, null, local);
    }
  }

  /** No transaction of the engine sees the errors of SET. */
  private void recordDenial(Statement.SetVariable set, MuroException error) {
    if (error.getSqlState() == SqlState.INSUFFICIENT_PRIVILEGE) {
      engine
          .getAuditLog()
          .recordFailure(
              "failure",
              AuditLog.describeStatement(
                  transactions.getState().settings().getValues(),
                  "SET "
                      + set.name()
                      + " = "
                      + Identifiers.quoteIfNeeded(String.valueOf(set.value()))),
              error);
    }
  }

  private CachedRoles awaitRoles() {
    return (transactions.hasEngineTransaction()
            ? transactions.getEngineTransaction().findOwnAccessControl()
            : Optional.<AccessControl>empty())
        .map(access -> new CachedRoles(access, true))
        .orElseGet(engine::awaitRoles);
  }

  private void resetVariables(@Nullable String name) {
    if (name == null) {
      transactions.setState(
          transactions
              .getState()
              .withSettings(
                  settings -> initialSettings.withNamesOf(settings).withRoleOf(settings), false));
    } else {
      setVariable(name, null, false);
    }
  }

  private List<@Nullable Object[]> showVariables(@Nullable String name) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    if (name != null) {
      rows.add(new @Nullable Object[] {getVariable(name)});
      return rows;
    }
    for (String key : new TreeSet<>(transactions.getState().settings().getValues().keySet())) {
      rows.add(new @Nullable Object[] {Settings.getDisplayName(key), getVariable(key), null});
    }
    return rows;
  }

  SessionLocks getLocks() {
    return objects.getLocks();
  }

  SequenceValues getSequenceValues() {
    return objects.getSequenceValues();
  }

  /** Returns the settings for {@code current_setting}, with the transaction's access mode. */
  Map<String, String> getVariables() {
    SessionState state = transactions.getState();
    Map<String, String> values = state.settings().getValues();
    if (state.settings().hasDefaultModes() && !state.readOnly() && !state.isDeferrable()) {
      return values;
    }
    for (String mode : TRANSACTION_MODES) {
      String value = getVariable(mode);
      if (!value.equals(values.get(mode))) {
        values = new HashMap<>(values);
        values.put(mode, value);
      }
    }
    return values;
  }

  String getVariable(String name) {
    return switch (name) {
      case Settings.READ_TIMESTAMP -> notifier.getReadTimestamp();
      case Settings.TRANSACTION_DEFERRABLE -> transactions.getState().isDeferrable() ? "on" : "off";
      case Settings.TRANSACTION_READ_ONLY -> transactions.getState().readOnly() ? "on" : "off";
      default -> transactions.getState().settings().getValue(name);
    };
  }

  private String closeCursors(@Nullable String name) {
    if (name == null) {
      objects.closeAllCursors();
      return "CLOSE CURSOR ALL";
    }
    objects.getPortal(name);
    objects.closeCursor(name);
    return "CLOSE CURSOR";
  }

  private String deallocateStatements(@Nullable String name) {
    if (name == null) {
      objects.getStatements().clear();
      return "DEALLOCATE ALL";
    }
    objects.getStatements().get(name);
    objects.getStatements().remove(name);
    return "DEALLOCATE";
  }

  private String discardState(String target) {
    if (target.equals("ALL")) {
      if (isInBlock() || transactions.hasEngineTransaction()) {
        throw new MuroException(
            SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
      }
      objects.closeAllCursors();
      objects.getLocks().releaseSessionLocks();
      objects.getStatements().clear();
      notifier.clearReadTimestamp();
      transactions.setState(
          transactions.getState().withSettings(initialSettings::withNamesOf, false));
    }
    if (target.equals("ALL") || target.equals("PLANS")) {
      objects.getRoutineLiterals().clear();
    }
    if (target.equals("ALL") || target.equals("SEQUENCES")) {
      objects.getSequenceValues().clear();
    }
    if ((target.equals("ALL") || target.equals("TEMP"))
        && objects.getSearchPath(transactions.getState()).temporarySchema() != null) {
      if (isInBlock() || transactions.hasEngineTransaction()) {
        throw SqlErrors.createUnsupported("DISCARD TEMP inside a transaction");
      }
      objects.getTemporarySchema().discardSchema();
    }
    if (target.equals("ALL")) {
      // As in PostgreSQL, no later error of the batch can undo it.
      transactions.commit();
    }
    return "DISCARD " + target;
  }

  private boolean isInBlock() {
    return transactions.getState().status() != SessionState.Status.NO_BLOCK;
  }

  private void warnOutsideBlock(String message) {
    if (!isInBlock()) {
      notifier.writeNotice("WARNING", SqlState.NO_ACTIVE_SQL_TRANSACTION.getCode(), message);
    }
  }
}
