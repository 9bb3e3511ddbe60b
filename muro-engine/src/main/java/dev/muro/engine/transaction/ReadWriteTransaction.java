package dev.muro.engine.transaction;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.exec.ResultCursor;
import dev.muro.exec.modify.DeferredConstraints;
import dev.muro.exec.modify.ReplacedRowTracker;
import dev.muro.exec.routine.SchemaChangeHost;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.pgwire.engine.EngineSavepoint;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.planner.AnalyticReads;
import dev.muro.planner.OwnCatalogSource;
import dev.muro.planner.StatementPlan;
import dev.muro.schema.SchemaTransaction;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.txn.api.BlockSnapshot;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.DeferredWrites;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadOptions;
import dev.muro.txn.api.ReadPolicy;
import dev.muro.types.EvaluationContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A transaction that locks what it reads and buffers what it writes. */
public final class ReadWriteTransaction extends AbstractTransaction
    implements OwnCatalogSource,
        ReplacedRowTracker.Owner,
        DeferredConstraints.Owner,
        SchemaChangeHost {
  /** Later replays lock what they read, so that writers of leased rows cannot starve them. */
  private static final int MAX_LEASED_ATTEMPT_COUNT = 2;

  /** Two wide-area round trips, within the second in which a cancelled statement must end. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(300);

  private final int attemptCount;
  final AnalyticReads analyticReads = new AnalyticReads(services.queries());
  final BlockReads blockReads = new BlockReads(services);
  private final ReplacedRowTracker replacedRows = new ReplacedRowTracker();
  final ValidationLocks validationLocks = new ValidationLocks(services.snapshotConflicts());
  private final TransactionSavepoints savepoints =
      new TransactionSavepoints(catalog, replacedRows, validationLocks);
  final TemporaryWrites temporaryWrites = new TemporaryWrites(services.snapshotConflicts());

  /** The attempt whose lock priority this one inherits. */
  private final @Nullable KvTransaction previousAttempt;

  /** False while the transaction has run only plain queries, which read a snapshot. */
  private boolean isLocking;

  /** Begun by the first statement, which determines the schema version. */
  private @Nullable KvTransaction transaction;

  private boolean hasDeferredChecks;

  /** Whether the snapshot precedes an advisory lock or an error's catalog. Queries then lock. */
  private boolean hasOutdatedSnapshot;

  /** Whether the next statement should begin {@link #deferredWrites}. */
  private boolean beginsDeferredWrites;

  private @Nullable DeferredWrites deferredWrites;

  /** The replay actions that precede {@link #deferredWrites}. */
  private int verifiedActionCount;

  /** Created by the first COPY. */
  private @Nullable CopyExecutor copies;

  private @Nullable TransactionTriggers triggers;

  /** That of the latest statement with access to {@link #transaction}. */
  private @Nullable StatementContext lastContext;

  public ReadWriteTransaction(EngineServices services, TransactionOptions options) {
    super(services, options);
    ReadWriteTransaction previous =
        options.previousAttempt() instanceof ReadWriteTransaction attempt ? attempt : null;
    attemptCount = previous == null ? 1 : previous.attemptCount + 1;
    previousAttempt = previous == null ? null : previous.transaction;
    isLocking = !options.mayStayReadOnly() || (previous != null && previous.isLocking);
  }

  @Override
  public StatementResult execute(PreparedStatement prepared, StatementContext context) {
    int retainedReadCount = -1;
    try {
      StatementResult lookup = tryExecuteTypeLookup(prepared, context);
      if (lookup != null) {
        return lookup;
      }
      if (transaction != null && (locksNextQuery() || !prepared.isReadOnly())) {
        catalog.skipUnrelatedFences(transaction, () -> beginLocking(context));
      }
      CompiledStatement bound = bindStatement(prepared);
      CompiledStatement statement = context.isCursor() ? bound.getCursorForm() : bound;
      checkPrivileges(statement, context);
      boolean mayHaveWrites = isLocking && transaction != null;
      if (!statement.isReadOnly() || hasOutdatedSnapshot || statement.readsAfterLock()) {
        beginLocking(context);
      }
      if (statement.getAction() instanceof BoundStatement.SchemaChange
          || statement.getAction() instanceof BoundStatement.Call) {
        return new SchemaChangeExecutor(this, statement, context)
            .executeStatement(() -> beginStatement(bound, context, ReadPolicy.LOCK));
      }
      boolean deferChecks = options.mayDeferChecks() && !statement.isReadOnly();
      hasDeferredChecks |= deferChecks;
      long startedAtNanos = services.clock().getMonotonicNanos();
      StatementPlan plan = statement.getPlan(true, context.getEvaluationContext());
      WriteSizeCheck sizeCheck =
          mayHaveWrites
              ? null
              : WriteSizeCheck.createIfLarge(
                  statement, plan, context, services.client().getMaxTransactionBytes());
      if (sizeCheck != null) {
        sizeCheck.checkSize(
            services.queries(),
            createEvaluation(context),
            context.getCancellation()::throwIfCancelled);
      }
      ReadPolicy policy = isLocking ? ReadPolicy.LOCK : ReadPolicy.SNAPSHOT;
      boolean opensSnapshot = policy == ReadPolicy.SNAPSHOT && transaction == null;
      if (opensSnapshot
          && plan.getReadSpans().isEmpty()
          && !statement.hasUnfencedViews(plan)
          && !plan.readsDefinitions()) {
        return createResult(statement, startedAtNanos, executeWithoutTables(statement, context));
      }
      KvTransaction current = beginStatement(statement, context, policy);
      if (opensSnapshot && !tryOpenSnapshot(statement, tryBeginBlockSnapshot(statement, plan))) {
        return execute(prepared, context);
      }
      boolean hasUnfencedViews = statement.hasUnfencedViews(plan);
      if (policy == ReadPolicy.SNAPSHOT
          && (hasUnfencedViews || !plan.getCatalogTables().isEmpty())) {
        statement = catalog.bindToExactCatalog(statement);
        checkPrivileges(statement, context);
        plan = statement.getPlan(true, context.getEvaluationContext());
      } else if (hasUnfencedViews) {
        catalog.lockViews(statement, current);
      }
      catalog.recordExecution(statement, context.getEvaluationContext());
      boolean hasSchemaChanges = catalog.findChanges() != null;
      // An open locking cursor goes on reading after this statement.
      boolean allowsLeases =
          attemptCount <= MAX_LEASED_ATTEMPT_COUNT
              && !hasSchemaChanges
              && !plan.sharesLocks()
              && !replacedRows.isActive();
      ReadOptions reads = current.getReadOptions().withLeases(allowsLeases);
      current.setReadOptions(deferChecks && !hasSchemaChanges ? reads.withSpeculation() : reads);
      if (plan.callsRoutines()) {
        // A routine's notices can reach the client while it runs, and then no replay is possible.
        verifyDeferredWrites();
      } else if (beginsDeferredWrites && !hasSchemaChanges) {
        verifiedActionCount = replayActions.getActionCount();
        deferredWrites = current.beginDeferredWrites();
      }
      beginsDeferredWrites = false;
      current.setReadOptions(current.getReadOptions().withChecksOnly(plan.isBlindInsert()));
      // A function can report what it has read before its statement ends.
      retainedReadCount = statement.needsGateway() ? -1 : current.getReadCount();
      ResultCursor cursor;
      try {
        cursor = executePlan(statement, plan, current, deferChecks, context);
      } finally {
        current.setReadOptions(current.getReadOptions().withChecksOnly(false));
      }

      return createResult(statement, startedAtNanos, cursor);
    } catch (MuroException e) {
      if (transaction != null
          && retainedReadCount >= 0
          && (e.getSqlState() == SqlState.QUERY_CANCELED
              || e.getSqlState() == SqlState.LOCK_NOT_AVAILABLE)) {
        transaction.discardReads(retainedReadCount);
      }
      throw translateError(e);
    }
  }

  /** An analytic query before the first lock is distributed, and streams its rows. */
  private ResultCursor executePlan(
      CompiledStatement statement,
      StatementPlan plan,
      KvTransaction current,
      boolean deferChecks,
      StatementContext context) {
    ResultCursor rows =
        isLocking ? null : blockReads.tryRunProgram(statement, createEvaluation(context));
    return rows != null
        ? rows
        : catalog.executeWithCurrentRelations(
            statement,
            () ->
                (!isLocking && plan.isAnalyticQuery())
                    ? analyticReads.executeQuery(
                        statement.getPlan(false, context.getEvaluationContext()),
                        plan,
                        current,
                        createEvaluation(context),
                        context.getCancellation()::throwIfCancelled)
                    : services
                        .queries()
                        .executeInTransaction(
                            plan,
                            current,
                            deferChecks || deferredWrites != null,
                            createEvaluation(context),
                            context.getCancellation()::throwIfCancelled));
  }

  @Override
  public void lockAhead(
      PreparedStatement prepared, StatementContext context, List<EvaluationContext> executions) {
    resumeStatement().lockUpserts(bindStatement(prepared), executions);
  }

  @Override
  public boolean lacksSnapshot() {
    return !isLocking && transaction == null;
  }

  @Override
  boolean tryOpenSnapshot(CompiledStatement statement, @Nullable BlockSnapshot guarded) {
    KvTransaction current = beginAccess(statement, ReadPolicy.SNAPSHOT);
    return catalog.openSnapshot(
        () -> blockReads.openSnapshot(current, guarded), this::discardUnusedTransaction);
  }

  private void discardUnusedTransaction() {
    blockReads.close();
    Optional.ofNullable(transaction).ifPresent(KvTransaction::rollback);
    transaction = null;
    savepoints.setTransaction(null);
  }

  /** Completes the read set, which only a transaction that locks or writes needs. */
  private void beginLocking(StatementContext context) {
    analyticReads.addToReadSet(context.getTimeout(), context.getCancellation()::throwIfCancelled);
    isLocking = true;
  }

  @Override
  boolean isLocking() {
    return isLocking;
  }

  @Override
  boolean locksNextQuery() {
    return isLocking || hasOutdatedSnapshot;
  }

  @Override
  public CopySink beginCopy(PreparedStatement prepared, StatementContext context) {
    CopyExecutor.Access access = beginCopyAccess(prepared, context);
    if (access.getCopy().insertion() != null) {
      return getTriggers().beginCopy(access, context);
    }
    if (copies == null) {
      copies = new CopyExecutor(this);
    }
    return copies.beginCopy(
        access,
        context.getEvaluationContext(),
        layoutChange -> {
          requireNonNull(transaction).rollback();
          transaction = null;
          catalog.unpinCatalog();
          layoutChange.run();
          return beginCopyAccess(prepared, context);
        });
  }

  private CopyExecutor.Access beginCopyAccess(
      PreparedStatement prepared, StatementContext context) {
    // A COPY cannot be replayed, so rewrites must wait for it.
    catalog.convertToBlock();
    CompiledStatement statement = bindStatement(prepared);
    checkPrivileges(statement, context);
    catalog.recordExecution(statement, context.getEvaluationContext());
    beginLocking(context);
    return new CopyExecutor.Access(statement, beginStatement(statement, context, ReadPolicy.LOCK));
  }

  /**
   * Runs {@code access}, which reads and writes keys that belong to no table, with the schema
   * version of {@code prepared}.
   */
  public <T extends @Nullable Object> T accessKeys(
      PreparedStatement prepared, StatementContext context, Function<KvTransaction, T> access) {
    try {
      return access.apply(beginStatement(bindStatement(prepared), context, ReadPolicy.LOCK));
    } catch (MuroException e) {
      throw translateError(e);
    }
  }

  private KvTransaction beginStatement(
      CompiledStatement statement, StatementContext context, ReadPolicy policy) {
    KvTransaction current = beginAccess(statement, policy);
    current.setLockTimeout(context.getLockTimeout());
    lastContext = context;
    if (policy == ReadPolicy.LOCK) {
      validationLocks.beginStatement(statement);
      temporaryWrites.beginStatement(statement, current.getPrivateScope());
      blockReads.releaseUnneededGuards();
    }
    return current;
  }

  /** Continues the latest statement, with locking reads at the leaders. */
  NestedAccess resumeStatement() {
    blockReads.recordReads();
    requireNonNull(transaction)
        .setReadOptions(transaction.getReadOptions().withPolicy(ReadPolicy.LOCK).withLeases(false));
    return new NestedAccess(this, transaction, requireNonNull(lastContext));
  }

  private KvTransaction beginAccess(CompiledStatement statement, ReadPolicy policy) {
    if (transaction == null) {
      transaction =
          services.client().begin(statement.getSchema().catalog().version(), previousAttempt);
      savepoints.setTransaction(transaction);
    }
    if (policy == ReadPolicy.LOCK) {
      blockReads.recordReads();
    }
    transaction.setReadOptions(transaction.getReadOptions().withPolicy(policy).withLeases(false));
    catalog.recordAccess(statement, transaction, policy == ReadPolicy.LOCK);

    return transaction;
  }

  @Override
  public ReplacedRowTracker getReplacedRowTracker() {
    return replacedRows;
  }

  @Override
  public DeferredConstraints getDeferredConstraints() {
    return getTriggers().getDeferredConstraints();
  }

  @Override
  public SchemaChangeHost.Result changeSchema(
      Function<Catalog, BoundStatement.SchemaChange> binder, EvaluationContext evaluation) {
    return resumeStatement().applyRoutineChange(binder, evaluation);
  }

  @Override
  public Runnable createUndoAction() {
    return savepoints.createUndoAction(getDeferredConstraints());
  }

  TransactionTriggers getTriggers() {
    if (triggers == null) {
      triggers = new TransactionTriggers(this);
    }
    return triggers;
  }

  @Override
  public void confirmReads() {
    awaitConfirmation(KvTransaction::confirmReadsAtBoundedCost);
  }

  @Override
  public boolean tryConfirmReads() {
    return transaction == null || transaction.tryConfirmReads(CONFIRMATION_TIMEOUT).join();
  }

  @Override
  public boolean abandonStatement() {
    if (transaction != null) {
      Futures.await(transaction.interruptReads());
    }
    return super.abandonStatement();
  }

  private void awaitConfirmation(Function<KvTransaction, CompletableFuture<Void>> confirmation) {
    if (transaction != null) {
      try {
        Futures.await(confirmation.apply(transaction));
      } catch (MuroException e) {
        throw translateError(e);
      }
    }
  }

  @Override
  public EngineSavepoint createSavepoint() {
    return savepoints.createSavepoint(transaction, getDeferredConstraints());
  }

  @Override
  public void beginDeferredWrites() {
    beginsDeferredWrites = true;
  }

  @Override
  public void verifyDeferredWrites() {
    DeferredWrites writes = deferredWrites;
    if (writes != null) {
      awaitConfirmation(_ -> writes.verifyWrites());
      deferredWrites = null;
    }
  }

  @Override
  public boolean defersWrites() {
    return deferredWrites != null || (hasDeferredChecks && !options.singleStatement());
  }

  @Override
  public boolean undoDeferredWrites() {
    DeferredWrites writes = deferredWrites;
    deferredWrites = null;
    boolean isUndone = writes != null && writes.undoWrites();
    if (isUndone) {
      replayActions.runActions(verifiedActionCount);
    }
    return isUndone;
  }

  @Override
  public @Nullable Catalog findOwnCatalog() {
    SchemaTransaction changes = catalog.findChanges();
    return changes == null ? null : changes.getSchema().catalog();
  }

  @Override
  public Catalog awaitNewestCatalog() {
    Futures.await(services.leases().catalog().findRequiredVersion());
    return services.catalogStore().getCache().getCatalog();
  }

  @Override
  public void verifyAssumptions() {
    if (hasDeferredChecks && transaction != null) {
      transaction.verifyAssumptions();
    }
  }

  @Override
  public void enforceLockOrder() {
    if (transaction != null) {
      transaction.enforceLockOrder();
    }
  }

  @Override
  public void prepareIrreversibleEffect() {
    // A later statement's deferred check would repeat the effect too.
    if (options.mayDeferChecks() || deferredWrites != null) {
      throw new RetryTransactionException(
          "a function with a lasting effect needs immediate checks");
    }
    confirmReads();
  }

  @Override
  public void releaseRowLocks(int processId) {
    if (transaction != null) {
      transaction.releaseLocks(() -> ExplicitLockWaits.isDeadlocked(services, processId));
    }
  }

  @Override
  public void recordAdvisoryLock() {
    hasOutdatedSnapshot = transaction != null;
    if (hasOutdatedSnapshot) {
      temporaryWrites.closeScope();
    }
    catalog.recordAdvisoryLock(this::awaitNewestCatalog);
  }

  @Override
  public void requireFenceKeys(Set<Bytes> keys) {
    if (transaction != null && isLocking) {
      keys.forEach(transaction::requirePresent);
    }
  }

  @Override
  public boolean hasDeferredChecks() {
    return hasDeferredChecks;
  }

  @Override
  public void runDeferredTriggers() {
    if (triggers != null) {
      triggers.runDeferredChecks();
    }
  }

  @Override
  public void commit() {
    new CommitExecutor(this, transaction).commitTransaction();
  }

  @Override
  public void recordStatementError(MuroException error) {
    recordCaughtError(error);
    if (transaction != null && catalog.showsNewerCatalog(error)) {
      isLocking = true;
      hasOutdatedSnapshot = true;
      temporaryWrites.closeScope();
    }
  }

  @Override
  public void recordCaughtError(MuroException error) {
    catalog.recordError(error);
  }

  @Override
  public void rollback() {
    isRolledBack = true;
    try {
      audit.recordOutcome("rollback");
    } finally {
      releaseResources();
    }
    Optional.ofNullable(catalog.findChanges()).ifPresent(SchemaTransaction::restoreSequences);
  }

  /** Releases all that the transaction holds, and undoes it unless its commit was sent. */
  void releaseResources() {
    blockReads.close();
    if (transaction != null) {
      transaction.rollback();
    }
    catalog.close();
    Optional.ofNullable(catalog.findChanges()).ifPresent(SchemaTransaction::discardLoadedRows);
    releaseMemory();
  }

  @Override
  MuroException translateError(MuroException error) {
    temporaryWrites.recordError(error);
    validationLocks.recordError(error);
    if (error instanceof ConditionFailedException failed) {
      MuroException violation = copies == null ? null : copies.findUniqueViolation(failed);
      return violation == null
          ? new RetryTransactionException("a deferred check failed")
          : super.translateError(violation);
    }
    // A deferred check may fail too, and that violation needs no wait.
    if (error instanceof PendingRewriteException && hasDeferredChecks) {
      return new RetryTransactionException("a write with deferred checks conflicts with a rewrite");
    }
    // A value can be rejected by an old type or constraint before any request has met a fence.
    if (isLocking && Stream.of("22", "23").anyMatch(error.getSqlState().getCode()::startsWith)) {
      try {
        return catalog.isOutdated()
            ? TransactionCatalog.createOutdatedError()
            : super.translateError(error);
      } catch (GroupUnavailableException unavailable) {
        return super.translateError(unavailable);
      }
    }
    return super.translateError(error);
  }

  void releaseMemory() {
    if (triggers != null) {
      triggers.releaseMemory();
    }
    if (copies != null) {
      copies.releaseMemory();
    }
  }
}
