package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.engine.feed.SnapshotExports;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.exec.ResultCursor;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.planner.StatementPlan;
import dev.muro.schema.lease.CatalogLease;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.txn.api.BlockSnapshot;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ProvenAge;
import dev.muro.txn.api.UnprovenAgeException;
import dev.muro.types.ExplicitLockAccess;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A transaction that reads one snapshot, and takes no locks but those of LOCK. */
public final class ReadOnlyTransaction extends AbstractTransaction implements ExplicitLockAccess {
  private final TableLocks tableLocks =
      new TableLocks(services.client(), services.catalogStore().getCache());

  /** That of the latest statement, which can outlast the pinned one. */
  private Catalog statementCatalog = Catalog.EMPTY;

  /** Opened by the first statement that reads a table, unless that is the only one and fresh. */
  private @Nullable KvSnapshot snapshot;

  /** Whether an earlier statement has read the snapshot, so that no replay can replace it. */
  private boolean isSnapshotInUse;

  /** Whether an attempt has had an irreversible effect, which must not depend on stale rows. */
  private boolean needsFreshRows;

  private boolean hasReadRows;

  /** Whether a statement has read a system catalog that may lack changes of the snapshot. */
  private boolean hasReadEarlierCatalog;

  public ReadOnlyTransaction(EngineServices services, TransactionOptions options) {
    super(services, options);
    needsFreshRows =
        options.previousAttempt() instanceof ReadOnlyTransaction previous
            && previous.needsFreshRows;
  }

  @Override
  public StatementResult execute(PreparedStatement prepared, StatementContext context) {
    isSnapshotInUse = snapshot != null;
    try {
      StatementResult lookup = tryExecuteTypeLookup(prepared, context);
      if (lookup != null) {
        return lookup;
      }
      CompiledStatement statement = bindStatement(prepared);
      return createResult(
          statement, services.clock().getMonotonicNanos(), openCursor(statement, context));
    } catch (MuroException e) {
      throw translateError(e);
    }
  }

  private ResultCursor openCursor(CompiledStatement statement, StatementContext context) {
    StatementPlan plan = statement.getPlan(false, context.getEvaluationContext());
    boolean readsTables = !plan.getReadSpans().isEmpty();
    boolean isSingleStatement = catalog.isSingleStatement();
    boolean isFresh = options.maxStaleness().isZero();
    if (isSingleStatement && isFresh && readsTables && !plan.getCatalogTables().isEmpty()) {
      catalog.convertToBlock();
      return openCursor(bindStatement(statement), context);
    }
    if (isSingleStatement && plan.needsFixedSnapshot()) {
      statement = catalog.registerLongQuery(statement, context.getEvaluationContext());
      plan = statement.getPlan(false, context.getEvaluationContext());
    }
    boolean hasUnfencedViews = statement.hasUnfencedViews(plan);
    boolean usesSnapshot = hasUnfencedViews || (readsTables && !(isSingleStatement && isFresh));

    boolean fixesDefinitions = !isSingleStatement && plan.readsDefinitions();
    boolean readsCatalog = hasUnfencedViews || !plan.getCatalogTables().isEmpty();
    if (snapshot == null && (usesSnapshot || fixesDefinitions)) {
      catalog.requestTableLeases(statement);
      if (!tryOpenSnapshot(
          statement, tryBeginBlockSnapshot(statement, plan), plan.getReadSpans(), readsCatalog)) {
        return openCursor(bindStatement(statement), context);
      }
    } else if (snapshot != null
        && usesSnapshot
        && !createSnapshotChooser().describesSnapshot(statement, plan.getReadSpans(), snapshot)) {
      throw new MuroException(
          SqlState.CANNOT_CONNECT_NOW,
          "the stale snapshot is older than a definition that is needed for "
              + statement.getRelationNames());
    }
    OptionalLong staleTime =
        (snapshot != null && snapshot.isStale() && (usesSnapshot || dependsOnCatalog(statement)))
            ? OptionalLong.of(snapshot.getEpochNanos())
            : OptionalLong.empty();
    // Without a lease, a routine that meets no fence can be older than a stale snapshot.
    boolean needsCatalogTime =
        !isFresh && fixesDefinitions && !usesSnapshot && !services.leases().catalog().isValid();
    if (snapshot != null && (needsCatalogTime || readsCatalog)) {
      if (!isFresh) {
        OptionalLong catalogTime = findEarlierCatalogTime(snapshot, readsCatalog);
        recordReads(readsTables, readsCatalog && catalogTime.isPresent());
        staleTime = LongStream.concat(staleTime.stream(), catalogTime.stream()).min();
      }
      statement =
          isFresh
              ? catalog.bindToExactCatalog(statement)
              : catalog.bindToSnapshotCatalog(statement);
      plan = statement.getPlan(false, context.getEvaluationContext());
    } else if (!isFresh && !usesSnapshot && staleTime.isEmpty() && dependsOnCatalog(statement)) {
      staleTime = findStaleCatalogTime(statement);
    }
    checkPrivileges(statement, context);
    recordReads(readsTables, false);
    if (staleTime.isPresent()) {
      ProvenAge rowAge = snapshot == null ? ProvenAge.ZERO : snapshot.getProvenAge();
      context.reportStaleRead(
          Instant.EPOCH.plusNanos(staleTime.getAsLong()),
          snapshot != null && snapshot.isStale() && !needsCatalogTime && !readsCatalog
              ? rowAge.formatDetail()
              : services.leases().catalog().describeAge(rowAge));
      return executePlan(plan, usesSnapshot, context);
    }
    StatementPlan finalPlan = plan;
    return catalog.executeWithCurrentRelations(
        statement, () -> executePlan(finalPlan, usesSnapshot, context));
  }

  @Override
  public boolean lacksSnapshot() {
    return snapshot == null;
  }

  @Override
  boolean tryOpenSnapshot(CompiledStatement statement, @Nullable BlockSnapshot guarded) {
    return tryOpenSnapshot(statement, guarded, List.of(), false);
  }

  private boolean tryOpenSnapshot(
      CompiledStatement statement,
      @Nullable BlockSnapshot guarded,
      List<Span> readSpans,
      boolean readsCatalog) {
    KvSnapshot opened =
        guarded != null
            ? guarded
            : createSnapshotChooser().openSnapshot(statement, readSpans, readsCatalog);
    snapshot = opened;
    return catalog.openSnapshot(() -> opened, this::discardSnapshot);
  }

  @Override
  public void importSnapshot(String snapshotId) {
    if (options.maxStaleness().isPositive()) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot import a snapshot with muro.max_staleness");
    }
    SnapshotExports exports = services.feed().getExports();
    long timestamp = exports.findTimestamp(snapshotId);
    StoredCatalog schema = exports.readCatalog(timestamp);
    catalog.requireRegistration().setSchema(schema);
    var _ = catalog.requireRegistration().protectSnapshot(timestamp);
    KvSnapshot imported = services.client().openSnapshotAt(schema.catalog().version(), timestamp);
    snapshot = imported;
    catalog.adoptSnapshot(schema, imported);
    // The exporter must have protected the snapshot until this transaction does.
    var _ = exports.findTimestamp(snapshotId);
  }

  /** Fails with 57P03 if the transaction would show rows beside a catalog that is older. */
  private void recordReads(boolean readsRows, boolean readsEarlierCatalog) {
    if ((hasReadRows || readsRows) && (hasReadEarlierCatalog || readsEarlierCatalog)) {
      throw new MuroException(
          SqlState.CANNOT_CONNECT_NOW,
          "cannot reach a majority for the catalog, and the cached catalog is older than the rows of the snapshot");
    }
    hasReadRows |= readsRows;
    hasReadEarlierCatalog |= readsEarlierCatalog;
  }

  private ResultCursor executePlan(
      StatementPlan plan, boolean usesSnapshot, StatementContext context) {
    statementCatalog = plan.getCatalog();
    Runnable cancellationCheck = context.getCancellation()::throwIfCancelled;
    if (usesSnapshot) {
      return services
          .queries()
          .executeOnSnapshot(
              plan, Objects.requireNonNull(snapshot), createEvaluation(context), cancellationCheck);
    }
    ResultCursor cursor =
        services.queries().executeOnOwnSnapshot(plan, createEvaluation(context), cancellationCheck);
    if (catalog.isSingleStatement()) {
      catalog.recordTimestamp();
    } else if (snapshot == null) {
      catalog.unpinCatalog();
    }
    return cursor;
  }

  private static boolean dependsOnCatalog(CompiledStatement statement) {
    return statement.hasUnfencedObjects() || !statement.listTableNames().isEmpty();
  }

  /** Returns the time of a result that only the cached catalog provides, unless that is current. */
  private OptionalLong findStaleCatalogTime(CompiledStatement statement) {
    CatalogLease lease = services.leases().catalog();
    OptionalLong timestamp = lease.findCacheTimestamp(options.maxStaleness());
    if (timestamp.isPresent() && statement.isCurrent() && !lease.isValid()) {
      return timestamp;
    }
    catalog.confirmUnfencedObjects(statement);
    return OptionalLong.empty();
  }

  /**
   * Brings the cached catalog up to {@code target}, or else returns its earlier time. May block.
   */
  private OptionalLong findEarlierCatalogTime(KvSnapshot target, boolean readsCatalog) {
    CatalogLease lease = services.leases().catalog();
    OptionalLong timestamp = lease.findCacheTimestamp(options.maxStaleness());
    if (timestamp.isPresent() && lease.getConfirmedTimestamp() >= target.getTimestamp()) {
      return OptionalLong.empty();
    }
    if (timestamp.isPresent()
        && (readsCatalog ? lease.isSystemGroupUnavailable() : !lease.isValid())) {
      return timestamp;
    }
    try {
      lease.refreshCache();
      return OptionalLong.empty();
    } catch (GroupUnavailableException e) {
      return OptionalLong.of(timestamp.orElseThrow(() -> e));
    }
  }

  @Override
  boolean isLocking() {
    return false;
  }

  @Override
  public void lockTable(int tableId, boolean isExclusive, boolean mayWait) {
    tableLocks.lockTable(statementCatalog, tableId, isExclusive, mayWait);
  }

  @Override
  public boolean tryLockRow(
      int tableId,
      boolean isExclusive,
      @Nullable Object[] row,
      Predicate<@Nullable Object[]> filter) {
    throw new IllegalStateException("a read-only transaction has run a locking clause");
  }

  @Override
  public boolean hasTableLocks() {
    return !tableLocks.isEmpty();
  }

  @Override
  public void confirmReads() {
    try {
      tableLocks.confirmLocks();
    } catch (MuroException e) {
      throw translateError(e);
    }
  }

  @Override
  public void releaseRowLocks(int processId) {
    tableLocks.yieldLocks(() -> ExplicitLockWaits.isDeadlocked(services, processId));
  }

  @Override
  public void verifyAssumptions() {}

  @Override
  public void prepareIrreversibleEffect() {
    needsFreshRows = true;
    if (snapshot != null && snapshot.isStale()) {
      throw new RetryTransactionException(
          "a function with a lasting effect cannot follow a stale read");
    }
  }

  @Override
  MuroException translateError(MuroException error) {
    return error instanceof UnprovenAgeException && isSnapshotInUse
        ? new MuroException(SqlState.CANNOT_CONNECT_NOW, String.valueOf(error.getMessage()), error)
        : super.translateError(error);
  }

  @Override
  public CopySink beginCopy(PreparedStatement statement, StatementContext context) {
    throw new MuroException(
        SqlState.READ_ONLY_SQL_TRANSACTION, "cannot execute COPY FROM in a read-only transaction");
  }

  @Override
  public void commit() {
    try {
      confirmReads();
    } finally {
      rollback();
    }
  }

  @Override
  public void rollback() {
    isRolledBack = true;
    tableLocks.releaseLocks();
    catalog.close();
    discardSnapshot();
  }

  private SnapshotChooser createSnapshotChooser() {
    return new SnapshotChooser(
        services, options.maxStaleness(), catalog.isSingleStatement(), needsFreshRows);
  }

  private void discardSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }
}
