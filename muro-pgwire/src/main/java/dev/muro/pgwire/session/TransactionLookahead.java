package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.pgwire.protocol.FrontendMessage;
import dev.muro.pgwire.settings.Settings;
import dev.muro.sql.BindException;
import dev.muro.sql.ast.Statement;
import dev.muro.types.SearchPath;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the rest of a transaction from the steps that follow its first statement in the batch. A
 * step that will fail aborts the transaction, so what is predicted after it does not matter.
 */
final class TransactionLookahead {
  private final Batch batch;
  private final SessionObjects objects;
  private final StatementCache cache;

  // What the scanned Parse and Bind messages will define.
  private final Map<String, FrontendMessage.Parse> pendingStatements = new HashMap<>();
  private final Map<String, Prediction> pendingPortals = new HashMap<>();

  /** The path of the next scanned statement. */
  private SearchPath searchPath = SearchPath.DEFAULT;

  /** Whether an attempt of this transaction has met a write that was not predicted. */
  private boolean hasUnpredictedWrite;

  private boolean isInBlock;
  private boolean isReadOnly;

  /** Whether no scanned statement changes or locks the rows of a permanent table. */
  private boolean writesOnlyTemporaryTables;

  private boolean hasCopy;

  /** Whether a scanned statement may acquire an advisory lock. */
  private boolean hasAdvisoryLock;

  /** Whether a read can follow that lock, and so cannot share the snapshot. */
  private boolean readsAfterLock;

  /** Whether the commit would wait for a deferred write's locks under other timeouts. */
  private boolean changesTimeout;

  private int statementCount;

  /** Whether a step before the commit can fail after the first statement has succeeded. */
  private boolean hasFallibleStep;

  private boolean hasClose;

  /** The INSERT, UPDATE and DELETE statements that directly follow the running step. */
  private int followingWriteCount;

  private boolean hasOtherStatement;
  private Ending ending = Ending.UNKNOWN;

  /** How the transaction ends. */
  private enum Ending {
    /** The scan continues. */
    UNKNOWN,
    COMMIT,
    ROLLBACK,
    /** The client decides in a later batch. */
    OPEN
  }

  /** A statement that will run; it is bound only if needed, since it may depend on earlier DDL. */
  private record Prediction(@Nullable Statement syntax, Supplier<PreparedStatement> prepared) {}

  TransactionLookahead(Batch batch, SessionObjects objects, StatementCache cache) {
    this.batch = batch;
    this.objects = objects;
    this.cache = cache;
  }

  /** Returns the options of the transaction that the running step begins with {@code first}. */
  TransactionOptions predictOptions(
      ClientStatement first,
      PreparedStatement prepared,
      boolean hasArgumentQuery,
      SessionState state,
      boolean needsImmediateChecks,
      @Nullable EngineTransaction previousAttempt) {
    isInBlock = state.status() == SessionState.Status.IN_BLOCK;
    hasUnpredictedWrite &= previousAttempt != null;
    isReadOnly = prepared.isReadOnly() && !hasUnpredictedWrite;
    writesOnlyTemporaryTables = isReadOnly;
    searchPath = objects.getSearchPath(state);
    hasCopy = first.getSyntax() instanceof Statement.CopyFrom;
    statementCount =
        hasArgumentQuery || first.getSyntax() instanceof Statement.DeclareCursor ? 2 : 1;
    hasAdvisoryLock = prepared.acquiresAdvisoryLock();
    readsAfterLock = prepared.readsAfterLock();
    changesTimeout = false;
    hasFallibleStep = false;
    hasClose = false;
    scanSteps();
    // The Sync after an extended COPY is ignored, so it ends no transaction.
    if (state.savepoint() != null
        || (hasCopy && batch.getStep(batch.getPosition()) instanceof Step.Message)) {
      ending = Ending.OPEN;
    }
    boolean isComplete = ending == Ending.COMMIT || ending == Ending.ROLLBACK;
    boolean readOnly = cannotWrite(state) || (isComplete && isReadOnly && !readsAfterLock);
    return new TransactionOptions(
        readOnly,
        writesOnlyTemporaryTables && (isReadOnly || !readsAfterLock),
        ending == Ending.COMMIT && statementCount == 1 && (readOnly || !hasFallibleStep),
        ending == Ending.COMMIT
            && !readOnly
            && !isReadOnly
            && !hasCopy
            && !changesTimeout
            && !needsImmediateChecks,
        readOnly ? state.settings().getMaxStaleness() : Duration.ZERO,
        state.readOnly() && state.isDeferrable(),
        previousAttempt);
  }

  /** Returns the options of a block that begins without a statement, and whose end is unknown. */
  TransactionOptions createOpenOptions(
      SessionState state, @Nullable EngineTransaction previousAttempt) {
    boolean readOnly = cannotWrite(state);
    Duration maxStaleness = readOnly ? state.settings().getMaxStaleness() : Duration.ZERO;
    return new TransactionOptions(
        readOnly,
        true,
        false,
        false,
        maxStaleness,
        state.readOnly() && state.isDeferrable(),
        previousAttempt);
  }

  /** A read-only transaction may write to temporary tables, unless it may read stale data. */
  private boolean cannotWrite(SessionState state) {
    return state.isAlwaysReadOnly()
        && (objects.getSearchPath(state).temporarySchema() == null
            || !state.settings().getMaxStaleness().isZero());
  }

  /**
   * Returns the error that replays the transaction as a read-write one. A statement can bind
   * differently than predicted after a schema change, or after {@code set_config} of the path.
   */
  MuroException recordUnpredictedWrite() {
    hasUnpredictedWrite = true;
    return new RetryTransactionException("a statement that was predicted to be read-only writes");
  }

  /** Returns how many consecutive INSERT, UPDATE and DELETE statements begin with {@code first}. */
  int countConsecutiveWrites(ClientStatement first) {
    if (!isRowChange(first.getSyntax())) {
      return 0;
    }
    isReadOnly = false;
    writesOnlyTemporaryTables = false;
    scanSteps();
    return 1 + followingWriteCount;
  }

  static boolean isRowChange(@Nullable Statement syntax) {
    return syntax instanceof Statement.Insert
        || syntax instanceof Statement.Update
        || syntax instanceof Statement.Delete
        || syntax instanceof Statement.Merge;
  }

  private void scanSteps() {
    followingWriteCount = 0;
    hasOtherStatement = false;
    ending = Ending.UNKNOWN;
    try {
      for (int index = batch.getPosition() + 1;
          index < batch.getStepCount() && ending == Ending.UNKNOWN;
          index++) {
        switch (batch.getStep(index)) {
          case Step.Message(FrontendMessage message) -> scanMessage(message);
          case Step.QueryStatement(ParsedStatement statement) ->
              scanStatement(predictParsed(statement, List.of()));
          case Step.QueryEnd _ -> scanSynchronizationPoint();
        }
      }
    } catch (MuroException _) {
      // The step reports the error itself when it runs, unless DDL before it removes the cause.
      ending = Ending.OPEN;
    }
    pendingStatements.clear();
    pendingPortals.clear();
  }

  private void scanMessage(FrontendMessage message) {
    hasFallibleStep = hasFallibleStep || canFail(message);
    switch (message) {
      case FrontendMessage.Parse parse -> pendingStatements.put(parse.statementName(), parse);
      case FrontendMessage.Bind bind ->
          pendingPortals.put(bind.portalName(), predictStatement(bind.statementName()));
      case FrontendMessage.Execute execute -> {
        Prediction pending = pendingPortals.get(execute.portalName());
        scanStatement(
            pending != null
                ? pending
                : predictPrepared(objects.getPortal(execute.portalName()).getStatement()));
      }
      case FrontendMessage.Describe _ -> {}
      case FrontendMessage.Close _ -> hasClose = true;
      case FrontendMessage.Sync _ -> scanSynchronizationPoint();
      default -> ending = Ending.OPEN;
    }
  }

  /** Returns false only for Close, Sync and the messages with which drivers send COMMIT. */
  private boolean canFail(FrontendMessage message) {
    return switch (message) {
      case FrontendMessage.Parse parse -> {
        List<ParsedStatement> statements = cache.parseMessage(parse);
        String name = parse.statementName();
        yield statements.size() != 1
            || !(statements.getFirst().getSyntax() instanceof Statement.Commit)
            || !parse.parameterOids().isEmpty()
            || (!name.isEmpty()
                && (pendingStatements.containsKey(name) || !objects.getStatements().canAdd(name)));
      }
      case FrontendMessage.Bind bind ->
          hasClose
              || !bind.portalName().isEmpty()
              || !bind.parameters().isEmpty()
              || !bind.parameterFormats().appliesTo(0)
              || !(predictStatement(bind.statementName()).syntax() instanceof Statement.Commit)
              || !(pendingStatements.containsKey(bind.statementName())
                  || objects
                      .getStatements()
                      .get(bind.statementName())
                      .getParameterTypes()
                      .isEmpty());
      case FrontendMessage.Describe describe ->
          hasClose
              || !(describe.isPortal() ? pendingPortals : pendingStatements)
                  .containsKey(describe.name());
      case FrontendMessage.Execute _ -> hasClose;
      default ->
          !(message instanceof FrontendMessage.Close || message instanceof FrontendMessage.Sync);
    };
  }

  private void scanSynchronizationPoint() {
    ending = isInBlock ? Ending.OPEN : Ending.COMMIT;
  }

  private void scanStatement(Prediction statement) {
    hasFallibleStep |= !(statement.syntax() instanceof Statement.Commit);
    hasOtherStatement |= !isRowChange(statement.syntax());
    followingWriteCount += hasOtherStatement ? 0 : 1;
    switch (statement.syntax()) {
      case Statement.Begin _ -> isInBlock = true;
      case Statement.Commit _ -> ending = Ending.COMMIT;
      case Statement.Rollback _ -> ending = Ending.ROLLBACK;
      case Statement.SetVariable set -> scanSetting(set.name(), set.value());
      case Statement.Reset reset -> scanSetting(reset.name(), null);
      // After an error, the client can continue from a savepoint with other statements.
      case Statement.Savepoint _ -> ending = Ending.OPEN;
      case Statement.Execute execute ->
          scanStatement(predictPrepared(objects.getExecutedStatement(execute)));
      // A later EXECUTE may run a statement that does not exist yet.
      case Statement.Prepare _ -> ending = Ending.OPEN;
      case Statement.SessionStatement _ -> {}
      case null -> {}
      default -> {
        statementCount++;
        hasCopy |= statement.syntax() instanceof Statement.CopyFrom;
        if (writesOnlyTemporaryTables) {
          PreparedStatement prepared = statement.prepared().get();
          isReadOnly &= prepared.isReadOnly();
          writesOnlyTemporaryTables = prepared.isReadOnly() || prepared.writesOnlyTemporaryTables();
          readsAfterLock |= hasAdvisoryLock || prepared.readsAfterLock();
          hasAdvisoryLock |= prepared.acquiresAdvisoryLock();
        }
      }
    }
  }

  /** Scans a change of {@code name}, or of all settings, to {@code value} or the default. */
  private void scanSetting(@Nullable String name, @Nullable String value) {
    changesTimeout |=
        name == null
            || name.equals(Settings.STATEMENT_TIMEOUT)
            || name.equals(Settings.LOCK_TIMEOUT);
    if (name == null || name.equals(SearchPath.SETTING_NAME)) {
      searchPath =
          new SearchPath(
              (value == null ? SearchPath.DEFAULT : SearchPath.parse(value)).schemas(),
              searchPath.temporarySchema(),
              searchPath.roleId());
    }
  }

  private Prediction predictStatement(String name) {
    FrontendMessage.Parse parse = pendingStatements.get(name);
    if (parse == null) {
      return predictPrepared(objects.getStatements().get(name));
    }
    List<ParsedStatement> statements = cache.parseMessage(parse);
    return statements.isEmpty()
        ? new Prediction(
            null,
            () -> {
              throw new IllegalStateException("an empty query has no prepared statement");
            })
        : predictParsed(statements.getFirst(), parse.parameterOids());
  }

  private Prediction predictParsed(ParsedStatement statement, List<Integer> oids) {
    return new Prediction(statement.getSyntax(), () -> prepareParsed(statement, oids));
  }

  private PreparedStatement prepareParsed(ParsedStatement statement, List<Integer> oids) {
    QueryTemplate.Arguments arguments = statement.findArguments();
    if (arguments != null) {
      try {
        return arguments.member().parsed.prepare(arguments.member().declaredTypes, searchPath);
      } catch (BindException _) {
        // The statement may need its literals.
      }
    }
    return statement.prepare(ParameterCodec.resolveTypes(oids), searchPath);
  }

  private Prediction predictPrepared(ClientStatement statement) {
    return new Prediction(statement.getSyntax(), () -> statement.getCurrentPrepared(searchPath));
  }
}
