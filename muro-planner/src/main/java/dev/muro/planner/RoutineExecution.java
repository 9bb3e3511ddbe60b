package dev.muro.planner;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.TriggerFunctions;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Authorizer;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.exec.ResultCursor;
import dev.muro.exec.modify.DeferredConstraints;
import dev.muro.exec.modify.ReferentialActionHost;
import dev.muro.exec.modify.ReplacedRowTracker;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.routine.CompiledRoutine;
import dev.muro.exec.routine.EmbeddedStatement;
import dev.muro.exec.routine.RoutineHost;
import dev.muro.exec.routine.SchemaChangeHost;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvSavepoint;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.StatementSnapshot;
import dev.muro.types.AttemptAccess;
import dev.muro.types.ConstraintMode;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import dev.muro.types.FetchMode;
import dev.muro.types.RoutineAccess;
import dev.muro.types.RoutineSearchPath;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionAccess;
import dev.muro.types.SessionHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the routines that one execution of a statement calls. Their statements use its snapshot or
 * transaction and defer checks if it does, so a call that is a transaction of its own commits in
 * one round.
 */
final class RoutineExecution implements RoutineAccess, RoutineHost, ReferentialActionHost {
  private static final int MAX_CALL_DEPTH = 64;

  /** Bounds the blocks, iterations and calls that run on an assumption before it is verified. */
  private static final int MAX_UNVERIFIED_STEP_COUNT = 1024;

  /** Samples of the errors that can leave reads outstanding. They are never thrown. */
  private static final List<MuroException> INTERRUPTIONS =
      List.of(
          new MuroException(SqlState.QUERY_CANCELED, "cancellation"),
          new MuroException(SqlState.OUT_OF_MEMORY, "out of memory"));

  private final QueryEngine engine;
  private final StatementPlan caller;
  private final KvReader source;
  private final @Nullable StatementSnapshot snapshot;
  private final PendingChanges pendingChanges;
  private final boolean deferChecks;
  private final MemoryAccount memory;
  private final Runnable cancellationCheck;

  /** For the catalog of the running routine. */
  private RoutineCache cache;

  /** The execution whose routine contains the calling statement. */
  private final @Nullable RoutineExecution parent;

  private final EvaluationContext evaluation;
  private int callDepth;
  private int triggerDepth;

  /** That of the innermost running routine that has one. */
  private @Nullable RoutineSearchPath searchPath;

  /** The owner of the innermost running SECURITY DEFINER routine of this statement. */
  private @Nullable CurrentRole definer;

  /** Null until the statement first uses a sequence. */
  private @Nullable Catalog sequenceCatalog;

  /**
   * Whether the running routine is volatile, so that each of its statements sees all writes so far.
   */
  private boolean isVolatile;

  /** The innermost running non-volatile routine whose caller was not planned for any write. */
  private @Nullable String readOnlyRoutineName;

  /**
   * False only in procedures and DO blocks that a client has called outside a transaction block.
   */
  private boolean isAtomic;

  /** Counted by the outermost execution. */
  private int unverifiedStepCount;

  RoutineExecution(
      QueryEngine engine,
      StatementPlan caller,
      KvReader source,
      @Nullable StatementSnapshot snapshot,
      PendingChanges pendingChanges,
      boolean deferChecks,
      MemoryAccount memory,
      Runnable cancellationCheck,
      EvaluationContext callerEvaluation) {
    this.engine = engine;
    this.caller = caller;
    this.source = source;
    this.snapshot = snapshot;
    this.pendingChanges = pendingChanges;
    this.deferChecks = deferChecks;
    this.memory = memory;
    this.cancellationCheck = cancellationCheck;
    this.cache = engine.getRoutineCache(caller.getCatalog());
    this.parent = callerEvaluation.findAttachment(RoutineExecution.class);
    this.searchPath = callerEvaluation.findAttachment(RoutineSearchPath.class);
    this.readOnlyRoutineName = parent == null ? null : parent.readOnlyRoutineName;
    this.callDepth = parent == null ? 0 : parent.callDepth;
    SessionHistory history = callerEvaluation.findAttachment(SessionHistory.class);
    this.isAtomic =
        parent == null ? history == null || history.isInTransactionBlock() : parent.isAtomic;
    this.triggerDepth = parent == null ? 0 : parent.triggerDepth;
    this.evaluation =
        (parent == null
                ? engine
                    .attachSequences(callerEvaluation, this::chooseSequenceCatalog)
                    .attach(
                        new PostgresCatalog(
                            engine.getDescribedCatalog(
                                caller.getCatalog(), callerEvaluation.getSettings()),
                            callerEvaluation.getSettings(),
                            new SessionViewFormatter(caller, callerEvaluation)))
                : callerEvaluation)
            .attach(pendingChanges)
            .attach(this);
  }

  /** Returns the context of the calling statement, in which it can call functions. */
  EvaluationContext getEvaluation() {
    return evaluation;
  }

  @Override
  public @Nullable Object callRoutine(String routineKey, @Nullable Object[] arguments) {
    return callRoutine(routineKey, arguments, false, attachRoutineState());
  }

  @Override
  public @Nullable Object callRoutine(
      String routineKey,
      @Nullable Object[] arguments,
      boolean mayWrite,
      EvaluationContext context) {
    String callerReadOnlyName = readOnlyRoutineName;
    boolean wasVolatile = isVolatile;
    boolean wasAtomic = isAtomic;
    RoutineSearchPath callerPath = searchPath;
    RoutineCache callerCache = cache;
    int callerTriggerDepth = triggerDepth;
    triggerDepth += TriggerFunctions.isTriggerKey(routineKey) ? 1 : 0;
    CurrentRole callerDefiner = definer;
    try {
      if (++callDepth > MAX_CALL_DEPTH) {
        throw SqlErrors.createTooComplex(
            "calls are nested more than " + MAX_CALL_DEPTH + " levels deep");
      }
      CompiledRoutine routine = enterRoutine(routineKey, context);
      Catalog latest = findOwnCatalog();
      if (routine.isVolatile() && latest != null && !cache.belongsTo(latest)) {
        // Its writes must maintain the indexes and constraints that are newer than its cursor.
        cache = engine.getRoutineCache(latest);
        CompiledRoutine replacement = enterRoutine(routineKey, context);
        routine.checkReplacement(replacement);
        routine = replacement;
      }
      isVolatile = routine.isVolatile();
      if (isVolatile && mayWrite && readOnlyRoutineName != null) {
        throw SqlErrors.createUnsupported(
            "writing or locking rows in this call of the non-volatile function "
                + readOnlyRoutineName);
      }
      if (!isVolatile && !mayWrite) {
        readOnlyRoutineName = cache.getHeader(routineKey).descriptor().name();
      }
      return routine.call(arguments, this);
    } catch (StackOverflowError _) {
      // The limits on calls and on the nesting within each of them multiply.
      throw SqlErrors.createTooComplex("stack depth limit exceeded");
    } finally {
      callDepth--;
      triggerDepth = callerTriggerDepth;
      isVolatile = wasVolatile;
      readOnlyRoutineName = callerReadOnlyName;
      isAtomic = wasAtomic;
      searchPath = callerPath;
      cache = callerCache;
      definer = callerDefiner;
    }
  }

  /** Applies the SET clause and SECURITY DEFINER of a routine, and returns it for that path. */
  private CompiledRoutine enterRoutine(String routineKey, EvaluationContext context) {
    RoutineCache.Header header = cache.getHeader(routineKey);
    definer =
        header.definerId() == null
            ? context.findAttachment(CurrentRole.class)
            : describeRole(header.definerId());
    String pathText = header.descriptor().searchPath();
    boolean isCalledAlone =
        header.descriptor().isProcedure() || header.descriptor().name().isEmpty();
    isAtomic |= !isCalledAlone || pathText != null || header.definerId() != null;
    searchPath =
        pathText == null
            ? context.findAttachment(RoutineSearchPath.class)
            : new RoutineSearchPath(pathText);
    return cache.getRoutine(routineKey, caller.getEffects().systemViews(), getSearchPath());
  }

  private CurrentRole describeRole(int roleId) {
    return new CurrentRole(
        roleId, AccessControl.of(cache.getCatalog()).getRoleName(roleId, evaluation.getSettings()));
  }

  @Override
  public List<Span> getStableReadSpans() {
    return caller.getEffects().stableReadSpans();
  }

  @Override
  public EvaluationContext createActionEvaluation(
      CurrentRole owner, @Nullable StatementSnapshot actionSnapshot) {
    RoutineExecution action =
        new RoutineExecution(
            engine,
            caller,
            source,
            actionSnapshot,
            pendingChanges,
            deferChecks,
            memory,
            cancellationCheck,
            evaluation.attach(owner));
    action.triggerDepth++;
    return action.evaluation;
  }

  @Override
  public Catalog getCatalog() {
    Catalog latest = isVolatile ? findOwnCatalog() : null;
    if (latest != null && !cache.belongsTo(latest)) {
      cache = engine.getRoutineCache(latest);
    }
    return cache.getCatalog();
  }

  @Override
  public long changeSchema(
      BiFunction<Catalog, EvaluationContext, BoundStatement.SchemaChange> binder,
      @Nullable Object[] values) {
    SchemaChangeHost host = evaluation.findAttachment(SchemaChangeHost.class);
    SessionAccess session = evaluation.findAttachment(SessionAccess.class);
    if (host == null || (session != null && session.isReadOnly())) {
      throw new MuroException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot change the schema in a read-only transaction");
    }
    EvaluationContext arguments = createEvaluation(values);
    SchemaChangeHost.Result result =
        host.changeSchema(catalog -> binder.apply(catalog, arguments), arguments);
    for (RoutineExecution execution = this; execution != null; execution = execution.parent) {
      execution.caller.checkCanContinueIn(result.before(), getCatalog());
    }
    return result.rowCount();
  }

  @Override
  public int getTriggerDepth() {
    return triggerDepth;
  }

  @Override
  public void setConstraints(List<String> constraintNames, ConstraintMode mode) {
    DeferredConstraints.Owner owner = evaluation.findAttachment(DeferredConstraints.Owner.class);
    if (owner == null) {
      return;
    }
    if (mode == ConstraintMode.COMMIT) {
      owner.getDeferredConstraints().runAllChecks(this);
    } else {
      owner
          .getDeferredConstraints()
          .setMode(constraintNames, mode == ConstraintMode.DEFERRED, this);
    }
  }

  @Override
  public SearchPath getSearchPath() {
    return SearchPath.of(attachRoutineState());
  }

  private EvaluationContext attachRoutineState() {
    EvaluationContext context = searchPath == null ? evaluation : evaluation.attach(searchPath);
    return definer == null ? context : context.attach(definer);
  }

  @Override
  public EvaluationContext createEvaluation(@Nullable Object[] values) {
    SessionAccess session = evaluation.findAttachment(SessionAccess.class);
    EvaluationContext context = attachRoutineState();
    return (session == null ? context : session.refreshSettings(context))
        .attach(FetchMode.ON_DEMAND)
        .withParameters(values)
        .withCancellation(cancellationCheck::run);
  }

  @Override
  public Result runStatement(
      EmbeddedStatement statement, @Nullable Object[] values, int maxRowCount) {
    EvaluationContext arguments = statement.applyLiterals(createEvaluation(values));
    statement.checkPrivileges(arguments);
    StatementPlan plan = cache.getPlan(statement, engine, arguments);
    try (ResultCursor cursor = openCursor(plan, arguments)) {
      List<@Nullable Object[]> rows = new ArrayList<>();
      long heapBytes = 0;
      for (var row = cursor.nextRow();
          row != null;
          row = rows.size() < maxRowCount ? cursor.nextRow() : null) {
        rows.add(row);
        heapBytes += MemoryAccount.estimateRowBytes(row);
        memory.allocate(MemoryAccount.estimateRowBytes(row));
      }
      memory.free(heapBytes);
      return new Result(rows, Math.max(rows.size(), cursor.getAffectedRowCount()));
    } catch (MuroException error) {
      throw verifyBranchOf(error);
    }
  }

  /**
   * Returns {@code error}. The session does not replay after some, although the branch may be
   * wrong.
   */
  private MuroException verifyBranchOf(MuroException error) {
    if (error.getSqlState() == SqlState.LOCK_NOT_AVAILABLE
        || error.getSqlState() == SqlState.OUT_OF_MEMORY) {
      verifyAssumptions();
    }
    return error;
  }

  @Override
  public ResultCursor openCursor(EmbeddedStatement statement, @Nullable Object[] values) {
    EvaluationContext arguments =
        statement
            .applyLiterals(createEvaluation(values))
            .attach(
                statement.getBound().action() instanceof BoundStatement.Query
                    ? FetchMode.CURSOR
                    : FetchMode.ON_DEMAND);
    statement.checkPrivileges(arguments);
    ResultCursor cursor;
    try {
      cursor = openCursor(cache.getPlan(statement, engine, arguments), arguments);
    } catch (MuroException error) {
      throw verifyBranchOf(error);
    }
    Operator rows =
        () -> {
          try {
            @Nullable Object[] row = cursor.nextRow();
            return row == null ? null : new RowBatch(Collections.singletonList(row));
          } catch (MuroException error) {
            throw verifyBranchOf(error);
          }
        };
    return new ResultCursor(rows, 0, cursor::close);
  }

  @Override
  public boolean isAtomic() {
    return isAtomic;
  }

  private ResultCursor openCursor(StatementPlan plan, EvaluationContext arguments) {
    if (!(source instanceof KvTransaction transaction)) {
      return engine.executeOnSnapshot(plan, (KvSnapshot) source, arguments, cancellationCheck);
    }
    StatementExecution.checkAccessMode(plan, evaluation);
    if (plan.needsFixedSnapshot()) {
      // On a wrong branch, a long statement could exhaust the memory or the timeout.
      verifyAssumptions();
    }
    if (isVolatile) {
      for (RoutineExecution execution = this; execution != null; execution = execution.parent) {
        execution.pendingChanges.writeIfVisibleTo(plan);
      }
    } else if (snapshot != null) {
      return engine
          .createExecution(plan, arguments, cancellationCheck)
          .runInTransaction(transaction, snapshot, deferChecks);
    }
    return engine.executeInTransaction(
        plan, transaction, deferChecks, arguments, cancellationCheck);
  }

  /**
   * Sequences are outside a transaction's snapshot, so an old catalog's counters may be replaced. A
   * default needs no newer catalog, since such a change fences its table.
   */
  private Catalog chooseSequenceCatalog() {
    Catalog own = findOwnCatalog();
    if (own != null) {
      return own;
    }
    if (sequenceCatalog == null) {
      OwnCatalogSource catalogs = evaluation.findAttachment(OwnCatalogSource.class);
      Catalog newest =
          (catalogs != null && caller.getEffects().readsCatalog())
              ? catalogs.awaitNewestCatalog()
              : caller.getCatalog();
      sequenceCatalog =
          newest.version() > caller.getCatalog().version() ? newest : caller.getCatalog();
    }
    return sequenceCatalog;
  }

  private @Nullable Catalog findOwnCatalog() {
    OwnCatalogSource access = evaluation.findAttachment(OwnCatalogSource.class);
    return access == null ? null : access.findOwnCatalog();
  }

  private void verifyAssumptions() {
    AttemptAccess attempt = evaluation.findAttachment(AttemptAccess.class);
    if (attempt != null) {
      attempt.verifyAssumptions();
    }
  }

  @Override
  public @Nullable MuroException runAtomically(Runnable body, Predicate<MuroException> isHandled) {
    if (deferChecks) {
      if (INTERRUPTIONS.stream().anyMatch(isHandled)
          || (CancellationScope.getLockTimeout().isPositive()
              && isHandled.test(new MuroException(SqlState.LOCK_NOT_AVAILABLE, "lock timeout")))) {
        // No replay follows these, and a deferred write would wait in the commit, outside the
        // block.
        evaluation.getAttachment(AttemptAccess.class).prepareIrreversibleEffect();
      }
      // An earlier, deferred check may be the first to fail. Any error replays the transaction
      // without deferring.
      body.run();
      return null;
    }
    // The handler must neither undo the calling statements' rows nor catch their violations.
    for (RoutineExecution execution = this; execution != null; execution = execution.parent) {
      execution.pendingChanges.writeAll();
    }
    SessionAccess session = evaluation.findAttachment(SessionAccess.class);
    Runnable settingsRestorer = session == null ? () -> {} : session.saveSettings();
    Runnable pathRestorer = searchPath == null ? () -> {} : searchPath.createUndoAction();
    ReplacedRowTracker tracker = ReplacedRowTracker.findTracker(evaluation);
    Runnable trackerRestorer = tracker == null ? () -> {} : tracker.createUndoAction();
    SchemaChangeHost host = evaluation.findAttachment(SchemaChangeHost.class);
    Runnable schemaRestorer = host == null ? () -> {} : host.createUndoAction();
    KvSavepoint savepoint =
        source instanceof KvTransaction transaction ? transaction.createSavepoint() : null;
    try {
      body.run();
      return null;
    } catch (MuroException error) {
      if (!isHandled.test(error)) {
        throw error;
      }
      AttemptAccess attempt = evaluation.findAttachment(AttemptAccess.class);
      if (attempt != null) {
        attempt.recordCaughtError(error);
      }
      if (error.getSqlState() == SqlState.QUERY_CANCELED && session != null) {
        session.clearCancellation();
      }
      if (INTERRUPTIONS.stream().anyMatch(sample -> sample.getSqlState() == error.getSqlState())
          && !evaluation.getAttachment(AttemptAccess.class).abandonStatement()) {
        throw error;
      }
      if (savepoint != null) {
        savepoint.undoWrites();
      }
      trackerRestorer.run();
      schemaRestorer.run();
      settingsRestorer.run();
      pathRestorer.run();
      return error instanceof ConstraintViolationException violation
          ? hideUnreadableValues(violation)
          : error;
    } finally {
      if (savepoint != null) {
        savepoint.release();
      }
    }
  }

  /** Uses the newest grants, since a REVOKE also holds in an open transaction. */
  private MuroException hideUnreadableValues(ConstraintViolationException violation) {
    int roleId = CurrentRole.getId(createEvaluation(Rows.EMPTY));
    Authorizer authorizer = evaluation.findAttachment(Authorizer.class);
    Catalog grants =
        (authorizer == null || roleId == CurrentRole.BOOTSTRAP_ID)
            ? caller.getCatalog()
            : authorizer.awaitUnrevokedCatalog();
    return AccessControl.of(grants).hideUnreadableValues(violation, roleId);
  }

  @Override
  public void checkCancellation() {
    if (parent != null) {
      parent.checkCancellation();
      return;
    }
    cancellationCheck.run();
    if (++unverifiedStepCount == MAX_UNVERIFIED_STEP_COUNT) {
      unverifiedStepCount = 0;
      verifyAssumptions();
    }
  }

  @Override
  public MemoryAccount getMemory() {
    return memory;
  }
}
