package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.engine.statement.NamedRelations;
import dev.muro.engine.statement.UnboundStatement;
import dev.muro.exec.ResultCursor;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.replica.GroupRoute;
import dev.muro.schema.lease.OpenTransactions;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.StaleSchemaException;
import dev.muro.types.AttemptAccess;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all transactions share: one catalog version, and the errors that clients get. */
public abstract sealed class AbstractTransaction implements EngineTransaction, AttemptAccess
    permits ReadOnlyTransaction, ReadWriteTransaction {
  final EngineServices services;
  final TransactionOptions options;
  final ReplayActions replayActions = new ReplayActions();

  /** The catalog of the first statement, with the changes of this transaction. */
  @Nullable StoredCatalog schema;

  /**
   * Makes rewrites wait for this transaction; null if a fence would only cause an unnoticed replay.
   */
  private OpenTransactions.@Nullable Registration registration;

  /** What {@code CatalogLease.findRequiredVersion} returned when {@code schema} was chosen. */
  private @Nullable CompletableFuture<Long> requiredVersion;

  /** By table name, the leases that the running statement has requested. */
  private final Map<String, CompletableFuture<Boolean>> earlyTableLeases = new HashMap<>();

  private boolean isSchemaExact;

  /** The snapshot of all reads so far, if it is fresh for the catalog too. */
  private @Nullable KvSnapshot catalogSnapshot;

  /** The snapshot of all reads so far, also if it is stale. */
  private @Nullable KvSnapshot readSnapshot;

  /**
   * Why the catalog of {@link #readSnapshot}, which may be newer than the pinned one, is missing.
   */
  private @Nullable GroupUnavailableException catalogFailure;

  /** A statement that waits for a schema change rolls its transaction back first. */
  boolean isRolledBack;

  /** False for a single statement too if it needs the snapshot and the catalog of a block. */
  boolean isSingleStatement;

  AbstractTransaction(EngineServices services, TransactionOptions options) {
    this.services = services;
    this.isSingleStatement = options.singleStatement();
    // Each attempt has a write buffer, so a chain of replays must not stay reachable.
    this.options = options.withoutPreviousAttempt();
    if (options.previousAttempt() instanceof AbstractTransaction previous) {
      previous.replayActions.runActions(0);
    }
  }

  @Override
  public final void addReplayAction(Runnable action) {
    replayActions.addAction(action);
  }

  /** Returns the context in which a query or modification of this attempt runs. */
  final EvaluationContext createEvaluation(StatementContext context) {
    return context.getEvaluationContext().attach(this);
  }

  @Override
  public boolean abandonStatement() {
    return !isRolledBack;
  }

  /**
   * Answers {@code prepared} from the cached catalog if its result cannot be stale, or returns
   * null.
   */
  final @Nullable StatementResult tryExecuteTypeLookup(
      PreparedStatement prepared, StatementContext context) {
    CompiledStatement statement = (CompiledStatement) prepared;
    if (!statement.isConstantTypeLookup(context.getEvaluationContext())) {
      return null;
    }
    return createResult(
        statement, services.clock().getMonotonicNanos(), executeAlone(statement, context));
  }

  /** Runs a query that reads no table. */
  final ResultCursor executeAlone(CompiledStatement statement, StatementContext context) {
    return services
        .queries()
        .executeAlone(
            statement.getPlan(false, context.getEvaluationContext()),
            createEvaluation(context),
            context.getCancellation()::throwIfCancelled);
  }

  /** Returns {@code prepared}, bound to this transaction's catalog. */
  final CompiledStatement pinSchema(PreparedStatement prepared) {
    CompiledStatement statement = (CompiledStatement) prepared;
    earlyTableLeases.clear();
    boolean canRepin = schema == null && !isSingleStatement;
    if (schema == null && isSingleStatement) {
      schema = statement.getSchema();
    }
    if (requiredVersion == null) {
      requiredVersion = services.rewrites().getCatalogLease().findRequiredVersion();
    }
    if (catalogFailure != null && readSnapshot != null && statement.isReadOnly()) {
      tryReadCatalog(this::adoptMissedSchema);
    }
    CompiledStatement pinned = statement.rebind(schema == null ? registerTransaction() : schema);
    pinned.checkNoDataLoss(this);
    if (options.maxStaleness().isPositive()) {
      return pinned;
    }
    if (canRepin && pinned.hasUnfencedObjects() && isSchemaOutdated()) {
      unpinSchema();
      return pinSchema(statement);
    }
    return confirmObjects(pinned);
  }

  /**
   * Returns {@code statement} with no routine or sequence that was replaced before this
   * transaction. May block.
   */
  final CompiledStatement confirmObjects(CompiledStatement statement) {
    if (!statement.hasUnfencedObjects() || !isSchemaOutdated()) {
      return statement;
    }
    if (catalogSnapshot == null) {
      throw createOutdatedSchemaError();
    }
    StoredCatalog exact = adoptSnapshotSchema();
    recordExactSchema();
    return statement.rebind(exact);
  }

  /**
   * Returns the cursor of {@code execution}, unless a relation of {@code statement} was changed
   * before this transaction. An execution that reads no key of a table meets no fence. May block.
   */
  final ResultCursor executeWithCurrentRelations(
      CompiledStatement statement, Supplier<ResultCursor> execution) {
    CompletableFuture<Long> version = requiredVersion;
    if (version == null
        || includesVersion(statement, version)
        || (statement.getAction() instanceof BoundStatement.Explain explain
            && !explain.analyze())) {
      return execution.get();
    }
    NamedRelations relations = NamedRelations.of(statement);
    CompletableFuture<?> catalogLease =
        earlyTableLeases.isEmpty()
            ? services.rewrites().getCatalogLease().findRequiredVersion()
            : version;
    CompletableFuture<?> tableLeases =
        Futures.collectAll(
            relations.tables().stream()
                .map(TableDescriptor::name)
                .map(
                    name ->
                        earlyTableLeases.computeIfAbsent(
                            name, services.rewrites().getTableLeases()::confirmTable))
                .toList());
    earlyTableLeases.clear();
    ResultCursor cursor = execution.get();
    // The commit of a written row meets the fence of its table.
    boolean writesOnlyTable =
        relations.tables().size() == 1
            && !statement.isReadOnly()
            && !statement.isQuery()
            && cursor.getAffectedRowCount() > 0;
    try {
      if (!writesOnlyTable && !relations.tables().isEmpty()) {
        awaitEitherLease(tableLeases, catalogLease);
        if (!includesVersion(statement, version)) {
          checkRelations(statement, relations);
        }
      }
      return cursor;
    } catch (MuroException e) {
      cursor.close();
      throw e;
    }
  }

  /**
   * Requests the leases for {@link #executeWithCurrentRelations} before a snapshot is opened. They
   * do not share the statement's deadline, so in an outage their wait must overlap that one.
   */
  final void requestTableLeases(CompiledStatement statement) {
    if (requiredVersion != null && !includesVersion(statement, requiredVersion)) {
      for (TableDescriptor table : NamedRelations.of(statement).tables()) {
        earlyTableLeases.put(
            table.name(), services.rewrites().getTableLeases().confirmTable(table.name()));
      }
    }
  }

  private static boolean includesVersion(
      CompiledStatement statement, CompletableFuture<Long> version) {
    return version.state() == Future.State.SUCCESS
        && version.resultNow() <= statement.getSchema().catalog().version();
  }

  /** Waits until either future succeeds. If both fail, it throws the failure of {@code tables}. */
  private void awaitEitherLease(CompletableFuture<?> tables, CompletableFuture<?> catalog) {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    var _ = tables.thenRun(() -> outcome.complete(true));
    var _ = catalog.thenRun(() -> outcome.complete(true));
    var _ = CompletableFuture.allOf(tables, catalog).handle((_, _) -> outcome.complete(true));
    Futures.await(services.client().applyDeadline(outcome));
    if (catalog.state() != Future.State.SUCCESS) {
      Futures.await(tables);
    }
  }

  private void checkRelations(CompiledStatement statement, NamedRelations relations) {
    if (relations.areDefinedIn(services.catalogStore().getCache().getCatalog())) {
      return;
    }
    KvSnapshot snapshot = readSnapshot;
    boolean followsSnapshot =
        snapshot != null
            && (snapshot.getFencedVersion() <= statement.getSchema().catalog().version()
                || relations.areDefinedIn(
                    services.catalogStore().readCatalogAt(snapshot).catalog()));
    if (!followsSnapshot) {
      throw createOutdatedSchemaError();
    }
  }

  /**
   * Returns {@code statement}, which reads the system catalog, with exactly the catalog of this
   * transaction's fresh snapshot. A lease covers only the changes that have returned. May block.
   */
  final CompiledStatement confirmSystemCatalog(CompiledStatement statement) {
    if (isSchemaExact) {
      return statement;
    }
    // A change that this read misses commits above the timestamp that is already chosen.
    services.catalogStore().refreshCache();
    CompiledStatement exact = bindToSnapshotSchema(statement);
    recordExactSchema();
    return exact;
  }

  /**
   * Adds the changes between the catalog of {@code statement} and the snapshot, if the cache has
   * any.
   */
  final CompiledStatement bindToSnapshotSchema(CompiledStatement statement) {
    if (statement.isCurrent()) {
      return statement;
    }
    if (readSnapshot == null) {
      throw createOutdatedSchemaError();
    }
    return statement.rebind(adoptSnapshotSchema());
  }

  /** Declares that the catalog in use was read at this transaction's snapshot or under its lock. */
  final void recordExactSchema() {
    requiredVersion = CompletableFuture.completedFuture(0L);
    isSchemaExact = true;
  }

  /** Returns whether {@link #schema} lacks a change that preceded this transaction. May block. */
  final boolean isSchemaOutdated() {
    if (schema == null || requiredVersion == null) {
      return false;
    }
    if (requiredVersion.isCompletedExceptionally()) {
      requiredVersion = services.rewrites().getCatalogLease().findRequiredVersion();
    }
    try {
      return Futures.await(services.client().applyDeadline(requiredVersion))
          > schema.catalog().version();
    } catch (GroupUnavailableException e) {
      throw nameFragments(e);
    }
  }

  static MuroException createOutdatedSchemaError() {
    return new RetryTransactionException("the transaction began with an outdated schema");
  }

  /**
   * Moves this transaction, which has read nothing yet, to the newest catalog, and keeps rewrites
   * from fencing that.
   */
  final StoredCatalog registerTransaction() {
    if (registration == null) {
      registration = services.rewrites().getOpenTransactions().register(options.readOnly());
    }
    schema = registration.getSchema();
    return schema;
  }

  /** Lets the next statement choose the catalog. The transaction must not have read a table. */
  final void unpinSchema() {
    unregisterTransaction();
    registration = null;
    schema = null;
    requiredVersion = null;
    catalogFailure = null;
  }

  /**
   * Opens a snapshot that outlasts schema changes. A cancellation runs {@code discard}.
   *
   * @return false if a change has fenced it, or was about to. Then {@code discard} has run, and the
   *     statement must start again with the new catalog
   */
  final boolean openProtectedSnapshot(Supplier<KvSnapshot> opener, Runnable discard) {
    try {
      return protectSnapshot(opener.get(), discard);
    } catch (MuroException e) {
      if (e.getSqlState() == SqlState.QUERY_CANCELED) {
        discard.run();
        unpinSchema();
      }
      throw e;
    }
  }

  private boolean protectSnapshot(KvSnapshot snapshot, Runnable discard) {
    if (registration == null) {
      return true;
    }
    long neededVersion = registration.protectSnapshot(snapshot.getTimestamp());
    if (!snapshot.isStale() && neededVersion > registration.getSchema().catalog().version()) {
      discard.run();
      unpinSchema();
      services.catalogStore().awaitVersion(neededVersion);
      return false;
    }
    if (isSingleStatement) {
      return true;
    }
    long version = registration.getSchema().catalog().version();
    if ((neededVersion > version && tryAwaitVersion(neededVersion))
        || fetchMissedCatalog(snapshot, version)) {
      discard.run();
      unpinSchema();
      return false;
    }
    readSnapshot = snapshot;
    if (!(options.readOnly() && options.maxStaleness().isPositive())) {
      catalogSnapshot = snapshot;
    }
    return true;
  }

  /** A stale snapshot can lie above an announced fence too, but must not need the system group. */
  private boolean tryAwaitVersion(long version) {
    try {
      services.catalogStore().awaitVersion(version);
      return true;
    } catch (MuroException e) {
      if (e.getSqlState() != SqlState.CANNOT_CONNECT_NOW) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Returns whether a fence that {@code snapshot} met belongs to a catalog after {@code version},
   * which the cache then has. A node that was unreachable has missed its announcement.
   */
  private boolean fetchMissedCatalog(KvSnapshot snapshot, long version) {
    if (snapshot.getFencedVersion() <= version) {
      return false;
    }
    CatalogStore store = services.catalogStore();
    tryReadCatalog(store::refreshCache);
    return store.getCache().getCatalog().version() > version;
  }

  private void tryReadCatalog(Runnable read) {
    try {
      read.run();
      catalogFailure = null;
    } catch (GroupUnavailableException e) {
      // The tables outside the fence are readable without the catalog's group.
      catalogFailure = e;
    }
  }

  /**
   * Binds the query {@code source} to the catalog of this transaction, which has only read. Returns
   * empty if that is the newest catalog, or if only a retry can tell the query's outcome.
   */
  Optional<PreparedStatement> bindToOwnSchema(UnboundStatement source) {
    StoredCatalog pinned = schema;
    if (pinned == null
        || pinned.catalog().version() == services.catalogStore().getCache().getCatalog().version()
        || !source.isQuery()) {
      return Optional.empty();
    }
    try {
      return Optional.of(new CompiledStatement(services, source, pinned));
    } catch (MuroException _) {
      // The pinned catalog may have been outdated when the snapshot began.
      return readSnapshot == null
          ? Optional.empty()
          : Optional.of(new CompiledStatement(services, source, adoptSnapshotSchema()));
    }
  }

  /** Fails unless {@code statement} has the newest views. Blocks. */
  final void confirmViews(CompiledStatement statement) {
    CatalogStore store = services.catalogStore();
    store.refreshCache();
    if (!statement.hasViewsOf(store.getCache().getCurrent())) {
      throw new RetryTransactionException("a view changed during the transaction");
    }
  }

  /** Declares that the transaction no longer reads only a snapshot. */
  final void recordLocks() {
    catalogSnapshot = null;
    readSnapshot = null;
    updateRegistration(OpenTransactions.Registration::recordLocks);
  }

  /** Earlier reads agree with that catalog, since no fence has rejected them. */
  private StoredCatalog adoptSnapshotSchema() {
    return adoptSchemaAt(Objects.requireNonNull(readSnapshot));
  }

  /**
   * The catalog's group has not confirmed the snapshot's timestamp, but the fences guard its
   * tables.
   */
  private void adoptMissedSchema() {
    KvSnapshot current = Objects.requireNonNull(readSnapshot);
    try (KvSnapshot snapshot =
        services.client().openSnapshotAt(KvClient.ANY_SCHEMA_VERSION, current.getTimestamp())) {
      current.raiseSchemaVersion(adoptSchemaAt(snapshot).catalog().version());
    }
  }

  private StoredCatalog adoptSchemaAt(KvSnapshot snapshot) {
    StoredCatalog exact = services.catalogStore().readCatalogAt(snapshot);
    if (exact.catalog().version() > Objects.requireNonNull(schema).catalog().version()) {
      schema = exact;
      updateRegistration(current -> current.setSchema(exact));
    }
    return schema;
  }

  /** Keeps only the rewrites of {@code spans} waiting for this registered transaction. */
  final void restrictRegistration(List<Span> spans) {
    Objects.requireNonNull(registration, "registration").restrictToSpans(spans);
  }

  /** Passes the registration to {@code update}, if there is one. */
  final void updateRegistration(Consumer<OpenTransactions.Registration> update) {
    if (registration != null) {
      update.accept(registration);
    }
  }

  final void unregisterTransaction() {
    if (registration != null) {
      registration.close();
    }
  }

  final StatementResult createResult(
      CompiledStatement statement, long startedAtNanos, ResultCursor cursor) {
    // The session fetches nothing from CALL or DO, whose read-only cursor runs on demand.
    boolean hasUnfetchedRow = statement.getResultColumns().isEmpty();
    while (hasUnfetchedRow) {
      hasUnfetchedRow = cursor.nextRow() != null;
    }
    return new CursorResult(statement, cursor, services.clock(), startedAtNanos, this);
  }

  /** Turns a failure of the key-value layer into one in the terms of SQL. May block. */
  MuroException translateError(MuroException error) {
    return switch (error) {
      case StaleSchemaException _ when catalogFailure != null && readSnapshot != null ->
          nameFragments(Objects.requireNonNull(catalogFailure));
      case StaleSchemaException stale -> {
        // The schema change may be waiting for this transaction's locks.
        rollback();
        services.catalogStore().awaitVersion(stale.getMinimumVersion());
        yield new RetryTransactionException(stale.getMessage());
      }
      case PendingRewriteException pending -> {
        // The rewrite waits for this transaction, and may need its locks.
        rollback();
        services.rewrites().awaitConflictingJob(pending.getRewriteId());
        yield new RetryTransactionException(String.valueOf(pending.getMessage()));
      }
      case GroupUnavailableException unavailable -> nameFragments(unavailable);
      default -> error;
    };
  }

  private MuroException nameFragments(GroupUnavailableException error) {
    GroupRoute route = services.directory().getLayout().findGroup(error.getGroupId());
    List<Span> groupSpans = route == null ? List.of() : route.descriptor().spans();
    Catalog catalog = services.catalogStore().getCache().getCatalog();
    List<String> tableNames =
        catalog.tables().values().stream()
            .filter(
                table ->
                    table.listSpans().stream()
                        .anyMatch(span -> groupSpans.stream().anyMatch(span::overlaps)))
            .map(TableDescriptor::name)
            .toList();
    String owners = tableNames.isEmpty() ? "the catalog" : String.join(", ", tableNames);
    return new MuroException(
        error.getSqlState(), error.getMessage() + ", which belong to " + owners, error);
  }

  @Override
  public final Optional<PreparedStatement> prepareForOwnSchema(
      SourceStatement statement, List<SqlType> declaredParameterTypes, SearchPath searchPath) {
    return bindToOwnSchema(new UnboundStatement(statement, declaredParameterTypes, searchPath));
  }
}
