package dev.muro.server.engine;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.exec.ResultCursor;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.planner.StatementPlan;
import dev.muro.server.schema.CatalogLease;
import dev.muro.server.schema.OpenTransactions;
import dev.muro.server.schema.StoredCatalog;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.UnprovenAgeException;
import dev.muro.types.SqlType;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A transaction that reads one snapshot and takes no locks. */
final class ReadOnlyTransaction extends AbstractTransaction {
  /** Opened by the first statement that reads a table, unless that is the only one and fresh. */
  private @Nullable KvSnapshot snapshot;

  /** Whether an earlier statement has read the snapshot, so that no replay can replace it. */
  private boolean isSnapshotInUse;

  /** Whether an attempt has had an irreversible effect, which must not depend on stale rows. */
  private boolean needsFreshRows;

  ReadOnlyTransaction(EngineServices services, TransactionOptions options) {
    super(services, options);
    needsFreshRows =
        options.previousAttempt() instanceof ReadOnlyTransaction previous
            && previous.needsFreshRows;
  }

  @Override
  public StatementResult execute(PreparedStatement prepared, StatementContext context) {
    isSnapshotInUse = snapshot != null;
    try {
      CompiledStatement statement = pinSchema(prepared);
      return createResult(
          statement, services.clock().getMonotonicNanos(), openCursor(statement, context));
    } catch (MuroException e) {
      throw translateError(e);
    }
  }

  @Override
  public Optional<PreparedStatement> prepareForOwnSchema(
      SourceStatement statement, List<SqlType> declaredParameterTypes) {
    return prepareForSnapshot(statement, declaredParameterTypes);
  }

  private ResultCursor openCursor(CompiledStatement statement, StatementContext context) {
    StatementPlan plan = statement.getPlan(false, context.getEvaluationContext());
    if (options.singleStatement() && plan.needsFixedSnapshot()) {
      statement = statement.rebind(registerTransaction());
      plan = statement.getPlan(false, context.getEvaluationContext());
      restrictRegistration(plan.getReadSpans());
    }
    boolean hasUnfencedViews = statement.hasUnfencedViews(plan);
    Runnable cancellationCheck = context.getCancellation()::throwIfCancelled;
    if (!hasUnfencedViews
        && (plan.getReadSpans().isEmpty()
            || (options.singleStatement() && options.maxStaleness().isZero()))) {
      if (options.maxStaleness().isPositive() && statement.hasUnfencedObjects()) {
        confirmOrReportCatalog(statement, context);
      }
      ResultCursor cursor =
          services.queries().executeAlone(plan, createEvaluation(context), cancellationCheck);
      if (options.singleStatement()) {
        updateRegistration(OpenTransactions.Registration::recordTimestamp);
      } else if (snapshot == null) {
        unpinSchema();
      }
      return cursor;
    }
    if (snapshot == null) {
      snapshot = openSnapshot(statement, plan.getReadSpans());
      if (!protectSnapshot(snapshot, this::discardSnapshot)) {
        return openCursor(pinSchema(statement), context);
      }
    } else if (!describesSnapshot(statement, plan.getReadSpans(), snapshot)) {
      throw new MuroException(
          SqlState.CANNOT_CONNECT_NOW,
          "the stale snapshot is older than a definition that is needed for "
              + statement.getRelationNames());
    }
    if (hasUnfencedViews) {
      // A change that this check misses commits above the timestamp that is already chosen.
      confirmViews(statement);
    }
    if (snapshot.isStale()) {
      context.reportStaleRead(Instant.EPOCH.plusNanos(snapshot.getEpochNanos()));
    }
    return services
        .queries()
        .executeOnSnapshot(plan, snapshot, createEvaluation(context), cancellationCheck);
  }

  /**
   * Marks a result that only the cached catalog provides as stale, unless that is known to be
   * current.
   */
  private void confirmOrReportCatalog(CompiledStatement statement, StatementContext context) {
    CatalogLease lease = services.rewrites().getCatalogLease();
    OptionalLong timestamp = lease.findCacheTimestamp(options.maxStaleness());
    if (snapshot != null && snapshot.isStale()) {
      context.reportStaleRead(Instant.EPOCH.plusNanos(snapshot.getEpochNanos()));
    } else if (timestamp.isPresent()
        && statement.isCurrent()
        && lease.findRequiredVersion().state() != Future.State.SUCCESS) {
      context.reportStaleRead(Instant.EPOCH.plusNanos(timestamp.getAsLong()));
    } else {
      confirmObjects(statement);
    }
  }

  private KvSnapshot openSnapshot(CompiledStatement statement, List<Span> readSpans) {
    StoredCatalog schema = statement.getSchema();
    Span blockSpan = options.maxStaleness().isZero() ? Span.ALL : Span.USER;
    List<Span> spans = options.singleStatement() ? readSpans : List.of(blockSpan);
    long version = schema.catalog().version();
    if (!options.maxStaleness().isZero() && !needsFreshRows) {
      KvSnapshot candidate = openStaleSnapshot(version, spans);
      if (!options.singleStatement() && candidate.isAheadOfCopies(readSpans)) {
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
      candidate.close();
    }
    return Futures.await(services.client().beginFixedSnapshot(version, spans));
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
