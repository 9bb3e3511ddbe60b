package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.RewriteInProgressException;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryUse;
import dev.muro.common.resource.Timing;
import dev.muro.engine.EngineServices;
import dev.muro.engine.copy.CopyLoader;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.engine.statement.UnboundStatement;
import dev.muro.exec.ReplacedRowTracker;
import dev.muro.exec.ResultCursor;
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
import dev.muro.schema.BulkLoad;
import dev.muro.schema.SchemaChanger;
import dev.muro.schema.SchemaTransaction;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.DeferredWrites;
import dev.muro.txn.api.KvSavepoint;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A transaction that locks what it reads and buffers what it writes. */
public final class ReadWriteTransaction extends AbstractTransaction
    implements OwnCatalogSource, ReplacedRowTracker.Owner {
  /** Later replays lock what they read, so that writers of leased rows cannot starve them. */
  private static final int MAX_LEASED_ATTEMPT_COUNT = 2;

  /** Two wide-area round trips, within the second in which a cancelled statement must end. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(300);

  private final int attemptCount;
  private @Nullable LedgerAccount copyMemory;
  private final AnalyticReads analyticReads = new AnalyticReads(services.queries());
  private final ReplacedRowTracker replacedRows = new ReplacedRowTracker();

  /** The attempt whose lock priority this one inherits. */
  private final @Nullable KvTransaction previousAttempt;

  /** False while the transaction has run only plain queries, which read a snapshot. */
  private boolean isLocking;

  /** Begun by the first statement, which determines the schema version. */
  private @Nullable KvTransaction transaction;

  /** Begun by the first schema change. */
  private @Nullable SchemaTransaction schemaChanges;

  private boolean hasDeferredChecks;

  private final CatalogReads catalogReads = new CatalogReads();

  /** Whether no statement has used a table or a routine. */
  private boolean hasOnlyReadCatalog = true;

  /** Whether the next statement should begin {@link #deferredWrites}. */
  private boolean beginsDeferredWrites;

  private @Nullable DeferredWrites deferredWrites;

  /** The replay actions that precede {@link #deferredWrites}. */
  private int verifiedActionCount;

  /**
   * Whether a savepoint precedes the first statement, which then creates {@link #initialSavepoint}.
   */
  private boolean needsInitialSavepoint;

  private @Nullable KvSavepoint initialSavepoint;

  /** Set when a COPY, which can't be replayed, leaves its unique checks to the commit. */
  private @Nullable TableWriter copyWriter;

  public ReadWriteTransaction(EngineServices services, TransactionOptions options) {
    super(services, options);
    attemptCount =
        options.previousAttempt() instanceof ReadWriteTransaction previous
            ? previous.attemptCount + 1
            : 1;
    previousAttempt =
        options.previousAttempt() instanceof ReadWriteTransaction previous
            ? previous.transaction
            : null;
    boolean replaysWrites =
        options.previousAttempt() instanceof ReadWriteTransaction previous && previous.isLocking;
    isLocking = !options.mayStayReadOnly() || replaysWrites;
  }

  @Override
  public StatementResult execute(PreparedStatement prepared, StatementContext context) {
    int retainedReadCount = -1;
    try {
      StatementResult lookup = tryExecuteTypeLookup(prepared, context);
      if (lookup != null) {
        return lookup;
      }
      CompiledStatement statement = pinSchema(prepared);
      statement = context.isCursor() ? statement.getCursorForm() : statement;
      if (!statement.isReadOnly()) {
        beginLocking(context);
      }
      if (statement.getAction() instanceof BoundStatement.SchemaChange change) {
        return StatementResult.ofTag(changeSchema(statement, change, context));
      }
      if (statement.getAction() instanceof BoundStatement.Call call) {
        return services.procedures().callProcedure(call, context, options.singleStatement());
      }
      boolean deferChecks = options.mayDeferChecks() && !statement.isReadOnly();
      hasDeferredChecks |= deferChecks;
      long startedAtNanos = services.clock().getMonotonicNanos();
      StatementPlan plan = statement.getPlan(true, context.getEvaluationContext());
      ReadPolicy policy = isLocking ? ReadPolicy.LOCK : ReadPolicy.SNAPSHOT;
      boolean opensSnapshot = policy == ReadPolicy.SNAPSHOT && transaction == null;
      if (opensSnapshot
          && plan.getReadSpans().isEmpty()
          && !statement.hasUnfencedViews(plan)
          && !plan.readsDefinitions()) {
        return createResult(statement, startedAtNanos, executeWithoutTables(statement, context));
      }
      KvTransaction current = beginStatement(statement, context, policy);
      if (opensSnapshot
          && !openProtectedSnapshot(
              () -> Futures.await(current.shareSnapshot(List.of())),
              this::discardUnusedTransaction)) {
        return execute(prepared, context);
      }
      boolean hasUnfencedViews = statement.hasUnfencedViews(plan);
      if (policy == ReadPolicy.SNAPSHOT
          && (hasUnfencedViews || !plan.getCatalogTables().isEmpty())) {
        statement = confirmSystemCatalog(statement);
        plan = statement.getPlan(true, context.getEvaluationContext());
      } else if (hasUnfencedViews && schemaChanges == null) {
        // A transaction with schema changes has locked the catalog, and may have views of its own.
        var _ = services.catalogStore().readVersion(current);
        confirmViews(statement);
      }
      catalogReads.addStatement(statement, plan, services, context.getEvaluationContext());
      hasOnlyReadCatalog &=
          !isLocking && !plan.callsRoutines() && statement.getRelationNames().isEmpty();
      // An open locking cursor goes on reading after this statement.
      current.setLeasedReads(
          attemptCount <= MAX_LEASED_ATTEMPT_COUNT
              && schemaChanges == null
              && !plan.sharesLocks()
              && !replacedRows.isActive());
      if (deferChecks && schemaChanges == null) {
        current.allowSpeculativeReads();
      }
      if (plan.callsRoutines()) {
        // A routine's notices can reach the client while it runs, and then no replay is possible.
        verifyDeferredWrites();
      } else if (beginsDeferredWrites && schemaChanges == null) {
        verifiedActionCount = replayActions.getActionCount();
        deferredWrites = current.beginDeferredWrites();
      }
      beginsDeferredWrites = false;
      current.setChecksOnly(plan.isBlindInsert());
      // A function can report what it has read before its statement ends.
      retainedReadCount = statement.needsGateway() ? -1 : current.getReadCount();
      ResultCursor cursor = executePlan(statement, plan, current, deferChecks, context);
      current.setChecksOnly(false);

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

  private ResultCursor executePlan(
      CompiledStatement statement,
      StatementPlan plan,
      KvTransaction current,
      boolean deferChecks,
      StatementContext context) {
    return executeWithCurrentRelations(
        statement,
        () ->
            (!isLocking && plan.isAnalyticQuery())
                ? executeOnSnapshot(statement, plan, current, context)
                : services
                    .queries()
                    .executeInTransaction(
                        plan,
                        current,
                        deferChecks || deferredWrites != null,
                        createEvaluation(context),
                        context.getCancellation()::throwIfCancelled));
  }

  private ResultCursor executeWithoutTables(CompiledStatement statement, StatementContext context) {
    return executeWithCurrentRelations(
        statement,
        () -> {
          unpinSchema();
          return executeAlone(statement, context);
        });
  }

  private void discardUnusedTransaction() {
    Optional.ofNullable(transaction).ifPresent(KvTransaction::rollback);
    transaction = null;
    initialSavepoint = null;
  }

  /**
   * Runs an analytic query as a read-only transaction does: distributed, and streaming its rows.
   */
  private ResultCursor executeOnSnapshot(
      CompiledStatement statement,
      StatementPlan gatewayPlan,
      KvTransaction current,
      StatementContext context) {
    return analyticReads.executeQuery(
        statement.getPlan(false, context.getEvaluationContext()),
        gatewayPlan,
        current,
        createEvaluation(context),
        context.getCancellation()::throwIfCancelled);
  }

  /** Completes the read set, which only a transaction that locks or writes needs. */
  private void beginLocking(StatementContext context) {
    analyticReads.addToReadSet(context.getTimeout(), context.getCancellation()::throwIfCancelled);
    isLocking = true;
  }

  private String changeSchema(
      CompiledStatement statement, BoundStatement.SchemaChange change, StatementContext context) {
    if (change instanceof BoundStatement.Maintenance(var commandTag, var tableNames)) {
      services.statistics().analyzeTables(tableNames);
      return commandTag;
    }
    recordExactSchema();
    try {
      if (options.singleStatement() && SchemaChanger.canRunOnline(change)) {
        services
            .schemaChanger()
            .changeOnline(
                stored -> statement.bindChange(stored, context.getEvaluationContext()),
                change.getCommandTag(),
                context);
      } else {
        changeOwnSchema(statement, context);
      }
    } catch (RewriteInProgressException e) {
      // The rewrite needs the catalog's lock to go on.
      rollback();
      services
          .rewrites()
          .awaitConflictingJob(e.getRewriteId(), options.singleStatement() ? change : null);
      throw new RetryTransactionException(String.valueOf(e.getMessage()));
    }
    return change.getCommandTag();
  }

  private void changeOwnSchema(CompiledStatement statement, StatementContext context) {
    KvTransaction current = beginStatement(statement, context, ReadPolicy.LOCK);
    SchemaTransaction changes = schemaChanges;
    if (changes == null) {
      changes = services.schemaChanger().beginChanges(current);
      long lockedVersion = changes.getSchema().catalog().version();
      if (lockedVersion != statement.getSchema().catalog().version()
          && !(hasOnlyReadCatalog
              && catalogReads.areUnchanged(statement.getSchema().catalog(), changes.getSchema()))) {
        services.catalogStore().refreshCache();
        throw new RetryTransactionException("the schema changed during the transaction");
      }
      schemaChanges = changes;
    }
    changes.applyChange(
        statement.bindChange(changes.getSchema(), context.getEvaluationContext()), context);
    schema = changes.getSchema();
  }

  @Override
  Optional<PreparedStatement> bindToOwnSchema(UnboundStatement statement) {
    return isLocking
        ? Optional.ofNullable(schemaChanges)
            .map(changes -> new CompiledStatement(services, statement, changes.getSchema()))
        : super.bindToOwnSchema(statement);
  }

  @Override
  public CopySink beginCopy(PreparedStatement prepared, StatementContext context) {
    if (schema == null) {
      registerTransaction();
    }
    CompiledStatement statement = pinSchema(prepared);
    hasOnlyReadCatalog = false;
    beginLocking(context);
    Catalog catalog = statement.getSchema().catalog();

    TableWriter writer =
        new TableWriter(
            catalog,
            beginStatement(statement, context, ReadPolicy.LOCK),
            services.hints(),
            context.getEvaluationContext(),
            options.singleStatement() ? DeferredChecks.UNIQUE_KEYS : DeferredChecks.NONE);
    copyWriter = options.singleStatement() ? writer : null;
    if (copyMemory == null) {
      copyMemory = new LedgerAccount(services.controls().memory(), MemoryUse.SESSIONS);
    }
    return new CopyLoader(
        (BoundStatement.CopyFrom) statement.getAction(),
        writer,
        services.queries().attachSequences(context.getEvaluationContext(), () -> catalog),
        copyMemory,
        this::beginBulkLoad,
        this::translateError);
  }

  private @Nullable BulkLoad beginBulkLoad(TableDescriptor table) {
    if (schemaChanges == null) {
      return null;
    }
    BulkLoad load = schemaChanges.beginBulkLoad(table);
    schema = schemaChanges.getSchema();
    return load;
  }

  private KvTransaction beginStatement(
      CompiledStatement statement, StatementContext context, ReadPolicy policy) {
    if (transaction == null) {
      transaction =
          services.client().begin(statement.getSchema().catalog().version(), previousAttempt);
    }
    transaction.setReadPolicy(policy);
    transaction.setLeasedReads(false);
    updateRegistration(registration -> registration.recordRelations(statement.getRelationNames()));
    if (policy == ReadPolicy.LOCK) {
      recordLocks();
    }
    if (needsInitialSavepoint && initialSavepoint == null) {
      initialSavepoint = transaction.createSavepoint();
    }
    transaction.setLockTimeout(context.getLockTimeout());

    return transaction;
  }

  @Override
  public ReplacedRowTracker getReplacedRowTracker() {
    return replacedRows;
  }

  @Override
  public void confirmReads() {
    awaitConfirmation(KvTransaction::confirmReads);
  }

  @Override
  public boolean tryConfirmReads() {
    return transaction == null || transaction.tryConfirmReads(CONFIRMATION_TIMEOUT).join();
  }

  @Override
  public int getReplayActionCount() {
    return replayActions.getActionCount();
  }

  @Override
  public void runReplayActions(int firstIndex) {
    replayActions.runActions(firstIndex);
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
    needsInitialSavepoint |= transaction == null;
    KvSavepoint own = transaction == null ? null : transaction.createSavepoint();
    StoredCatalog ownSchema = schemaChanges == null ? null : schemaChanges.getSchema();
    Runnable trackerRestorer = replacedRows.createUndoAction();
    return new EngineSavepoint() {
      @Override
      public void undoChanges() {
        KvSavepoint savepoint = own == null ? initialSavepoint : own;
        if (savepoint != null) {
          savepoint.undoWrites();
        }
        trackerRestorer.run();
        if (schemaChanges != null) {
          schemaChanges.restoreSchema(ownSchema);
          schema = schemaChanges.getSchema();
        }
      }

      @Override
      public void releaseLocks() {
        Optional.ofNullable(own == null ? initialSavepoint : own)
            .ifPresent(KvSavepoint::releaseLocks);
      }

      @Override
      public void release() {
        if (own != null) {
          own.release();
        }
      }
    };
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
    return schemaChanges == null ? null : schemaChanges.getSchema().catalog();
  }

  @Override
  public Catalog awaitNewestCatalog() {
    Futures.await(services.rewrites().getCatalogLease().findRequiredVersion());
    return services.catalogStore().getCache().getCatalog();
  }

  @Override
  public void verifyAssumptions() {
    if (hasDeferredChecks && transaction != null) {
      transaction.verifyAssumptions();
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
  public boolean hasDeferredChecks() {
    return hasDeferredChecks;
  }

  @Override
  public void commit() {
    releaseMemory();
    long startNanos = services.clock().getMonotonicNanos();
    try {
      if (schemaChanges != null) {
        schemaChanges.commit();
      } else if (transaction != null) {
        validateCatalogReads(transaction);
        Futures.await(transaction.commit());
      }
    } catch (MuroException e) {
      throw translateError(e);
    } finally {
      unregisterTransaction();
      services
          .controls()
          .metrics()
          .recordDuration(Timing.COMMIT, services.clock().getMonotonicNanos() - startNanos);
    }
  }

  private void validateCatalogReads(KvTransaction current) {
    try {
      if (isLocking) {
        catalogReads.validateReads(
            current, Objects.requireNonNull(schema).catalog(), services.catalogStore());
      }
    } catch (MuroException e) {
      rollback();
      throw e;
    }
  }

  @Override
  public void recordStatementError(MuroException error) {
    recordCaughtError(error);
  }

  @Override
  public void recordCaughtError(MuroException error) {
    catalogReads.addError(error);
  }

  @Override
  public void rollback() {
    isRolledBack = true;
    releaseMemory();
    unregisterTransaction();
    if (schemaChanges != null) {
      schemaChanges.discardLoadedRows();
    }
    if (transaction != null) {
      transaction.rollback();
    }
  }

  @Override
  MuroException translateError(MuroException error) {
    if (error instanceof ConditionFailedException failed) {
      return copyWriter == null
          ? new RetryTransactionException("a deferred check failed")
          : copyWriter.createUniqueViolation(failed.getKey());
    }
    // A deferred check may fail too, and that violation needs no wait.
    if (error instanceof PendingRewriteException && hasDeferredChecks) {
      return new RetryTransactionException("a write with deferred checks conflicts with a rewrite");
    }
    // A value can be rejected by an old type or constraint before any request has met a fence.
    if (isLocking
        && Stream.of("22", "23").anyMatch(error.getSqlState().getCode()::startsWith)
        && isSchemaOutdated()) {
      return createOutdatedSchemaError();
    }
    return super.translateError(error);
  }

  private void releaseMemory() {
    catalogReads.releaseMemory();
    if (copyMemory != null) {
      copyMemory.close();
    }
  }
}
