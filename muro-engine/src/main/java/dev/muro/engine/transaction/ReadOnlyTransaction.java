package dev.muro.engine.transaction;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.engine.statement.NamedRelations;
import dev.muro.exec.ResultCursor;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.planner.StatementPlan;
import dev.muro.schema.lease.CatalogLease;
import dev.muro.schema.lease.OpenTransactions;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.UnprovenAgeException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A transaction that reads one snapshot and takes no locks. */
public final class ReadOnlyTransaction extends AbstractTransaction {
  /** How much older a block's rows may be so that it can still read the cached catalog later. */
  private static final Duration MAX_CATALOG_LAG = Duration.ofSeconds(10);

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
      CompiledStatement statement = pinSchema(prepared);
      return createResult(
          statement, services.clock().getMonotonicNanos(), openCursor(statement, context));
    } catch (MuroException e) {
      throw translateError(e);
    }
  }

  private ResultCursor openCursor(CompiledStatement statement, StatementContext context) {
    StatementPlan plan = statement.getPlan(false, context.getEvaluationContext());
    boolean readsTables = !plan.getReadSpans().isEmpty();
    boolean isFresh = options.maxStaleness().isZero();
    if (isSingleStatement && isFresh && readsTables && !plan.getCatalogTables().isEmpty()) {
      isSingleStatement = false;
      unpinSchema();
      return openCursor(pinSchema(statement), context);
    }
    if (isSingleStatement && plan.needsFixedSnapshot()) {
      statement = statement.rebind(registerTransaction());
      plan = statement.getPlan(false, context.getEvaluationContext());
      restrictRegistration(plan.getReadSpans());
    }
    boolean hasUnfencedViews = statement.hasUnfencedViews(plan);
    boolean usesSnapshot = hasUnfencedViews || (readsTables && !(isSingleStatement && isFresh));

    boolean fixesDefinitions = !isSingleStatement && plan.readsDefinitions();
    boolean readsCatalog = hasUnfencedViews || !plan.getCatalogTables().isEmpty();
    if (snapshot == null && (usesSnapshot || fixesDefinitions)) {
      requestTableLeases(statement);
      KvSnapshot opened = openSnapshot(statement, plan.getReadSpans(), readsCatalog);
      snapshot = opened;
      if (!openProtectedSnapshot(() -> opened, this::discardSnapshot)) {
        return openCursor(pinSchema(statement), context);
      }
    } else if (snapshot != null
        && usesSnapshot
        && !describesSnapshot(statement, plan.getReadSpans(), snapshot)) {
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
        !isFresh
            && fixesDefinitions
            && !usesSnapshot
            && !services.rewrites().getCatalogLease().isValid();
    if (snapshot != null && (needsCatalogTime || readsCatalog)) {
      if (!isFresh) {
        OptionalLong catalogTime = findEarlierCatalogTime(snapshot, readsCatalog);
        recordReads(readsTables, readsCatalog && catalogTime.isPresent());
        staleTime = LongStream.concat(staleTime.stream(), catalogTime.stream()).min();
      }
      statement = isFresh ? confirmSystemCatalog(statement) : bindToSnapshotSchema(statement);
      plan = statement.getPlan(false, context.getEvaluationContext());
    } else if (!isFresh && !usesSnapshot && staleTime.isEmpty() && dependsOnCatalog(statement)) {
      staleTime = findStaleCatalogTime(statement);
    }
    recordReads(readsTables, false);
    if (staleTime.isPresent()) {
      context.reportStaleRead(Instant.EPOCH.plusNanos(staleTime.getAsLong()));
      return executePlan(plan, usesSnapshot, context);
    }
    StatementPlan finalPlan = plan;
    return executeWithCurrentRelations(
        statement, () -> executePlan(finalPlan, usesSnapshot, context));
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
    Runnable cancellationCheck = context.getCancellation()::throwIfCancelled;
    if (usesSnapshot) {
      return services
          .queries()
          .executeOnSnapshot(
              plan, Objects.requireNonNull(snapshot), createEvaluation(context), cancellationCheck);
    }
    ResultCursor cursor =
        services.queries().executeAlone(plan, createEvaluation(context), cancellationCheck);
    if (isSingleStatement) {
      updateRegistration(OpenTransactions.Registration::recordTimestamp);
    } else if (snapshot == null) {
      unpinSchema();
    }
    return cursor;
  }

  private static boolean dependsOnCatalog(CompiledStatement statement) {
    return statement.hasUnfencedObjects() || !NamedRelations.of(statement).tables().isEmpty();
  }

  /** Returns the time of a result that only the cached catalog provides, unless that is current. */
  private OptionalLong findStaleCatalogTime(CompiledStatement statement) {
    CatalogLease lease = services.rewrites().getCatalogLease();
    OptionalLong timestamp = lease.findCacheTimestamp(options.maxStaleness());
    if (timestamp.isPresent() && statement.isCurrent() && !lease.isValid()) {
      return timestamp;
    }
    confirmObjects(statement);
    return OptionalLong.empty();
  }

  /**
   * Brings the cached catalog up to {@code target}, or else returns its earlier time. May block.
   */
  private OptionalLong findEarlierCatalogTime(KvSnapshot target, boolean readsCatalog) {
    CatalogLease lease = services.rewrites().getCatalogLease();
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

  private KvSnapshot openSnapshot(
      CompiledStatement statement, List<Span> readSpans, boolean readsCatalog) {
    StoredCatalog schema = statement.getSchema();
    Span blockSpan = options.maxStaleness().isZero() ? Span.ALL : Span.USER;
    List<Span> spans = isSingleStatement ? readSpans : List.of(blockSpan);
    long version = schema.catalog().version();
    if (!options.maxStaleness().isZero() && !needsFreshRows) {
      KvSnapshot candidate = openSnapshotForCatalog(version, spans, readsCatalog);
      if (!isSingleStatement && candidate.isAheadOfCopies(readSpans)) {
        candidate.close();
        candidate = openStaleSnapshot(version, readSpans);
        // Copies check the age at each read, but freshness or a derived time holds only for
        // readSpans.
        if (!candidate.isStale() || candidate.getEpochNanos() != candidate.getTimestamp()) {
          candidate.close();
          candidate = openStaleSnapshot(version, spans);
        }
      }
      if (!isBelowCatalog(candidate, schema)) {
        return candidate;
      }
      if (describesSnapshot(statement, readSpans, candidate)) {
        return preferFreshSnapshot(
            candidate, services.client().beginFixedSnapshot(version, spans), readSpans);
      }
      List<Span> localSpans = candidate.listSpansInSite(Span.USER);
      candidate.close();
      if (readSpans.isEmpty() && !services.rewrites().getCatalogLease().isValid()) {
        KvSnapshot younger = openSnapshotAboveCatalog(schema, localSpans);
        if (younger != null) {
          return younger;
        }
      }
    }
    return Futures.await(services.client().beginFixedSnapshot(version, spans));
  }

  /**
   * Returns a stale snapshot of those {@code localSpans} whose copies have {@code schema}, or null.
   */
  private @Nullable KvSnapshot openSnapshotAboveCatalog(
      StoredCatalog schema, List<Span> localSpans) {
    long version = schema.catalog().version();
    List<Span> spans = new ArrayList<>();
    for (Span span : localSpans) {
      try (KvSnapshot probe = openStaleSnapshot(version, List.of(span))) {
        if (probe.isStale() && !isBelowCatalog(probe, schema)) {
          spans.add(span);
        }
      }
    }
    KvSnapshot result = openStaleSnapshot(version, spans);
    // Freshness or a derived time would hold only for these spans.
    if (result.isStale()
        && result.getEpochNanos() == result.getTimestamp()
        && !isBelowCatalog(result, schema)) {
      return result;
    }
    result.close();
    return null;
  }

  /**
   * Without the system group, prefers the cached catalog's timestamp if the transaction can read
   * that.
   */
  private KvSnapshot openSnapshotForCatalog(long version, List<Span> spans, boolean readsCatalog) {
    KvSnapshot newest = openStaleSnapshot(version, spans);
    CatalogLease lease = services.rewrites().getCatalogLease();
    long catalogTimestamp = lease.getConfirmedTimestamp();
    long lagNanos = newest.getTimestamp() - catalogTimestamp;
    boolean prefersCatalog =
        readsCatalog
            || (!isSingleStatement && newest.isStale() && lagNanos <= MAX_CATALOG_LAG.toNanos());
    if (lagNanos <= 0 || !prefersCatalog || !lease.isSystemGroupUnavailable()) {
      return newest;
    }
    newest.close();
    return Futures.await(
        services
            .client()
            .beginStaleSnapshot(version, spans, options.maxStaleness(), catalogTimestamp));
  }

  private KvSnapshot openStaleSnapshot(long version, List<Span> spans) {
    return Futures.await(
        services.client().beginStaleSnapshot(version, spans, options.maxStaleness()));
  }

  /** A snapshot below the catalog serves only some statements, so it is the last resort. */
  private KvSnapshot preferFreshSnapshot(
      KvSnapshot stale, CompletableFuture<KvSnapshot> pendingFresh, List<Span> readSpans) {
    KvSnapshot unused = stale;
    try {
      KvSnapshot fresh = Futures.await(pendingFresh);
      try {
        fresh.requireConfirmed(readSpans);
        return fresh;
      } catch (GroupUnavailableException _) {
        unused = fresh;
        return stale;
      }
    } finally {
      unused.close();
    }
  }

  private static boolean isBelowCatalog(KvSnapshot candidate, StoredCatalog schema) {
    return candidate.isStale() && candidate.getTimestamp() < schema.minimumTimestamp();
  }

  /** Returns whether {@code candidate} has every definition that {@code statement} can show. */
  private boolean describesSnapshot(
      CompiledStatement statement, List<Span> readSpans, KvSnapshot candidate) {
    StoredCatalog schema = statement.getSchema();
    if (!isBelowCatalog(candidate, schema)) {
      return true;
    }
    List<Span> spans = new ArrayList<>(readSpans);
    for (String name : statement.getRelationNames()) {
      schema.catalog().findTable(name).ifPresent(table -> spans.addAll(table.listSpans()));
    }
    return !statement.hasUnfencedObjects()
        && (statement.getViews().isEmpty()
            || candidate.getTimestamp() >= services.catalogStore().getCache().getViewTimestamp())
        && services
            .catalogStore()
            .getCache()
            .describesSnapshot(schema, spans, candidate.getTimestamp());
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
    rollback();
  }

  @Override
  public void rollback() {
    isRolledBack = true;
    unregisterTransaction();
    discardSnapshot();
  }

  private void discardSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }
}
