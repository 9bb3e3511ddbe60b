package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.dependency.Dependencies;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.engine.statement.UnboundStatement;
import dev.muro.engine.transaction.CatalogState.AtSnapshot;
import dev.muro.engine.transaction.CatalogState.Changed;
import dev.muro.engine.transaction.CatalogState.Leased;
import dev.muro.engine.transaction.CatalogState.Pinned;
import dev.muro.engine.transaction.CatalogState.Unbound;
import dev.muro.exec.ResultCursor;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.schema.SchemaTransaction;
import dev.muro.schema.lease.OpenTransactions;
import dev.muro.schema.lease.ViewLocks;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.BindException;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadPolicy;
import dev.muro.types.EvaluationContext;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Owns the catalog of one transaction, whose states are those of {@link CatalogState}.
 *
 * <p>A statement's outcome is valid if its dependencies are {@linkplain Dependencies#areUnchanged
 * unchanged} in the catalog at the transaction's timestamp. A change fences the keys of the tables
 * that it affects, so a read or write that passes the fences proves that at no cost. The protocol
 * covers the dependencies that meet no fence:
 *
 * <ol>
 *   <li>The first statement pins the cached catalog, and asks the catalog lease for the required
 *       version without waiting ({@link #bindStatement}).
 *   <li>A statement that uses a routine, a sequence or the system catalog waits for that version
 *       ({@link #confirmUnfencedObjects}).
 *   <li>A block registers its snapshot, so that later fences spare it. If the snapshot lies above a
 *       fence, the block starts again at step 1 ({@link #openSnapshot}).
 *   <li>On a snapshot, a statement that shows definitions, or reads no key of a view, is bound to
 *       exactly the snapshot's catalog ({@link #bindToExactCatalog}). With locks, it locks such
 *       views ({@link #lockViews}).
 *   <li>Without the catalog lease, leases on a statement's tables validate its relations before it
 *       returns ({@link #executeWithCurrentRelations}).
 *   <li>A writer collects its views, its reads of the system catalog and the dependencies of its
 *       errors ({@link #recordExecution}, {@link #recordError}).
 *   <li>It validates them against the newest catalog, when it locks that for its schema changes
 *       ({@link TransactionChanges}) or else at its commit ({@link #validateReads}).
 * </ol>
 *
 * <p>A failed validation throws {@link RetryTransactionException}. All methods may block.
 */
final class TransactionCatalog {
  private static final Unbound UNBOUND = new Unbound();

  /** The required version once the pinned catalog is exactly the snapshot's. No catalog has it. */
  private static final CompletableFuture<Long> EXACT = CompletableFuture.completedFuture(0L);

  private final EngineServices services;
  private final CatalogStore store;
  private final TransactionOptions options;
  private final CatalogReads reads;
  private final TransactionChanges ownChanges;
  private final CatalogAtLock catalogAtLock = new CatalogAtLock();
  private CatalogState state = UNBOUND;

  /** False for a single statement too after {@link #convertToBlock}. */
  private boolean isSingleStatement;

  /**
   * Makes rewrites wait for the transaction; null if a fence would only cause an unnoticed replay.
   */
  private OpenTransactions.@Nullable Registration registration;

  /** Null until the running statement needs table leases. */
  private @Nullable TableLeaseRequests leaseRequests;

  /** The newest version that {@link #skipUnrelatedFences} has considered. */
  private long comparedVersion;

  TransactionCatalog(EngineServices services, TransactionOptions options) {
    this.services = services;
    this.store = services.catalogStore();
    this.options = options;
    this.reads = new CatalogReads(services);
    this.ownChanges = new TransactionChanges(services, options, this, reads);
    this.isSingleStatement = options.singleStatement();
  }

  /** Returns {@code statement}, bound to the transaction's catalog. Steps 1 and 2. */
  CompiledStatement bindStatement(CompiledStatement statement) {
    leaseRequests = null;
    boolean isFirst = state instanceof Unbound;
    if (isFirst) {
      CompletableFuture<Long> requiredVersion = services.leases().catalog().findRequiredVersion();
      state =
          new Leased(
              isSingleStatement ? statement.getSchema() : requireRegistration().getSchema(),
              requiredVersion);
    } else if (state instanceof AtSnapshot current
        && current.readFailure() != null
        && statement.isReadOnly()) {
      retryCatalogRead(current);
    }
    CompiledStatement bound = statement.rebind(getSchema());
    catalogAtLock.checkStatement(bound);
    if (options.maxStaleness().isPositive() || !bound.hasUnfencedObjects()) {
      return bound;
    }
    if (isFirst && !isSingleStatement && isOutdated()) {
      unpinCatalog();
      return bindStatement(statement);
    }
    return confirmUnfencedObjects(bound);
  }

  /**
   * Binds {@code statement} to the transaction's private catalog, or, if it is a query and not
   * {@code isLocking}, to that of the snapshot. Returns empty if the newest catalog applies, or if
   * only a retry can tell the outcome.
   */
  Optional<PreparedStatement> prepareStatement(UnboundStatement statement, boolean isLocking) {
    if (state instanceof Changed) {
      ownChanges.followCache();
      return Optional.of(new CompiledStatement(services, statement, getSchema()));
    }
    if (isLocking
        || !(state instanceof Pinned pinned)
        || pinned.schema().catalog().version() == store.getCache().getCatalog().version()
        || !statement.isQuery()) {
      return Optional.empty();
    }
    try {
      return Optional.of(new CompiledStatement(services, statement, pinned.schema()));
    } catch (MuroException _) {
      // The pinned catalog may have been outdated when the snapshot began.
      return state instanceof AtSnapshot current
          ? Optional.of(
              new CompiledStatement(
                  services, statement, advanceCatalog(current, current.snapshot())))
          : Optional.empty();
    }
  }

  /** Returns {@code statement} with no object that was replaced before the transaction. Step 2. */
  CompiledStatement confirmUnfencedObjects(CompiledStatement statement) {
    if (!statement.hasUnfencedObjects() || !isOutdated()) {
      return statement;
    }
    if (!(state instanceof AtSnapshot current) || options.maxStaleness().isPositive()) {
      throw createOutdatedError();
    }
    return statement.rebind(advanceCatalog(current.withRequiredVersion(EXACT), current.snapshot()));
  }

  /**
   * Continues {@code transaction} with the cached catalog if nothing that it has used has changed.
   * A change of a routine, type, grant, view or reference fences other tables too. It then runs
   * {@code beginLocking} first, which is null at the commit.
   */
  void skipUnrelatedFences(KvTransaction transaction, @Nullable Runnable beginLocking) {
    ownChanges.followCache();
    StoredCatalog cached = store.getCache().getCurrent();
    Catalog newer = cached.catalog();
    if (state instanceof Pinned pinned
        && registration != null
        && newer.version() > Math.max(comparedVersion, pinned.schema().catalog().version())) {
      comparedVersion = newer.version();
      if (reads.shouldSkipFences(pinned.schema(), cached)) {
        if (beginLocking != null) {
          beginLocking.run();
          ownChanges.validateSnapshot(transaction, pinned.schema().catalog(), newer);
        }
        registration.setSchema(cached);
        registration.recordLocks();
        transaction.setSchemaVersion(newer.version());
        state = new Leased(cached, pinned.requiredVersion());
      }
    }
  }

  void recordAdvisoryLock(Supplier<Catalog> newestCatalog) {
    if (!(state instanceof Unbound) && !isLocked()) {
      catalogAtLock.recordGrant(ownChanges.applyTo(newestCatalog.get()));
    }
  }

  /** Returns whether the pinned catalog lacks a change that preceded the transaction. */
  boolean isOutdated() {
    if (!(state instanceof Pinned pinned)) {
      return false;
    }
    CompletableFuture<Long> version = pinned.requiredVersion();
    if (version.isCompletedExceptionally()) {
      version = services.leases().catalog().findRequiredVersion();
      state = pinned.withRequiredVersion(version);
    }
    return Futures.await(services.client().applyDeadline(version))
        > pinned.schema().catalog().version();
  }

  /**
   * Opens a snapshot that outlasts schema changes. A cancellation runs {@code discard}. Step 3.
   *
   * @return false if a change has fenced it, or was about to. Then {@code discard} has run, and the
   *     statement must be bound again
   */
  boolean openSnapshot(Supplier<KvSnapshot> opener, Runnable discard) {
    Runnable reset =
        () -> {
          discard.run();
          unpinCatalog();
        };
    try {
      KvSnapshot snapshot = opener.get();
      return registration == null
          || protectSnapshot(
              snapshot, registration.protectSnapshot(snapshot.getPresentTimestamp()), reset);
    } catch (MuroException e) {
      if (e.getSqlState() == SqlState.QUERY_CANCELED) {
        reset.run();
      }
      throw e;
    }
  }

  /** Returns false after {@code reset} if {@code snapshot} needs a catalog after the pinned one. */
  private boolean protectSnapshot(KvSnapshot snapshot, long announcedVersion, Runnable reset) {
    Leased leased = (Leased) state;
    long version = leased.schema().catalog().version();
    if (!snapshot.isStale() && announcedVersion > version) {
      reset.run();
      store.awaitVersion(announcedVersion);
      return false;
    }
    if (isSingleStatement) {
      return true;
    }
    boolean hasNewerCatalog = announcedVersion > version && store.tryAwaitVersion(announcedVersion);
    GroupUnavailableException readFailure = null;
    if (!hasNewerCatalog && snapshot.getFencedVersion() > version) {
      // A node that was unreachable has missed the announcement.
      try {
        store.refreshCache();
      } catch (GroupUnavailableException e) {
        // The tables outside the fence are readable without the catalog's group.
        readFailure = e;
      }
      hasNewerCatalog = store.getCache().getCatalog().version() > version;
    }
    if (hasNewerCatalog) {
      reset.run();
      return false;
    }
    state = new AtSnapshot(leased.schema(), leased.requiredVersion(), snapshot, readFailure);
    return true;
  }

  @Nullable KvSnapshot findSnapshot() {
    return state instanceof AtSnapshot current ? current.snapshot() : null;
  }

  /** Continues with another transaction's {@code snapshot}, whose catalog is {@code schema}. */
  void adoptSnapshot(StoredCatalog schema, KvSnapshot snapshot) {
    state = new AtSnapshot(schema, EXACT, snapshot, null);
  }

  /** Returns why the catalog of the snapshot is missing, which a fence's rejection then means. */
  @Nullable GroupUnavailableException findReadFailure() {
    return state instanceof AtSnapshot current ? current.readFailure() : null;
  }

  /**
   * Reads the catalog that {@code current} lacks. Its group has not confirmed the snapshot's
   * timestamp, but the fences guard its tables.
   */
  private void retryCatalogRead(AtSnapshot current) {
    GroupUnavailableException readFailure = null;
    try (KvSnapshot source =
        services
            .client()
            .openSnapshotAt(KvClient.ANY_SCHEMA_VERSION, current.snapshot().getTimestamp())) {
      current.snapshot().raiseSchemaVersion(advanceCatalog(current, source).catalog().version());
    } catch (GroupUnavailableException e) {
      readFailure = e;
    }
    state = new AtSnapshot(getSchema(), current.requiredVersion(), current.snapshot(), readFailure);
  }

  /**
   * Enters {@code next} with the catalog that {@code source} reads, if that is newer. Earlier reads
   * agree with that catalog, since no fence has rejected them.
   */
  private StoredCatalog advanceCatalog(AtSnapshot next, KvSnapshot source) {
    StoredCatalog stored = store.readCatalogAt(source);
    StoredCatalog schema =
        stored.catalog().version() > next.schema().catalog().version() ? stored : next.schema();
    requireRegistration().setSchema(schema);
    // The running statement may name other tables in a newer catalog.
    leaseRequests =
        schema.catalog().version() == next.schema().catalog().version() ? leaseRequests : null;
    state = new AtSnapshot(schema, next.requiredVersion(), next.snapshot(), next.readFailure());
    return schema;
  }

  /**
   * Returns {@code statement} with exactly the catalog of the fresh snapshot, since a lease covers
   * only the changes that have returned. Step 4.
   */
  CompiledStatement bindToExactCatalog(CompiledStatement statement) {
    CompletableFuture<Long> version = ((Pinned) state).requiredVersion();
    if (version.state() == Future.State.SUCCESS && version.resultNow().equals(EXACT.resultNow())) {
      return statement;
    }
    // A change that this read misses commits above the timestamp, which must be fixed before.
    if (state instanceof AtSnapshot current) {
      current.snapshot().requireConfirmed(List.of());
    }
    store.refreshCache();
    CompiledStatement exact = bindToSnapshotCatalog(statement);
    state = ((Pinned) state).withRequiredVersion(EXACT);
    return exact;
  }

  /**
   * Returns {@code statement} with the snapshot's catalog, if the cache has a newer one than it.
   */
  CompiledStatement bindToSnapshotCatalog(CompiledStatement statement) {
    if (statement.isCurrent()) {
      return statement;
    }
    if (!(state instanceof AtSnapshot current)) {
      throw createOutdatedError();
    }
    return statement.rebind(advanceCatalog(current, current.snapshot()));
  }

  /**
   * Locks and validates the views of {@code statement} in the locking {@code transaction}. Step 4.
   */
  void lockViews(CompiledStatement statement, KvTransaction transaction) {
    if (isLocked()) {
      return;
    }
    ViewLocks.lockForReading(transaction, statement.getViews());
    if (!statement
        .getViewDependencies()
        .areUnchanged(getBase().catalog(), reads.readNewestCatalog(transaction).catalog())) {
      throw new RetryTransactionException("a view changed during the transaction");
    }
  }

  /**
   * Requests the leases that step 5 needs for {@code statement}, if any. They do not share its
   * deadline, so in an outage their wait must overlap that for a snapshot.
   */
  void requestTableLeases(CompiledStatement statement) {
    if (leaseRequests == null && !state.isKnownCurrent()) {
      List<String> tableNames = statement.listTableNames();
      leaseRequests = tableNames.isEmpty() ? null : new TableLeaseRequests(services, tableNames);
    }
  }

  /**
   * Returns the cursor of {@code execution}, unless a relation of {@code statement} was changed
   * before the transaction. An execution that reads no key of a table meets no fence. Step 5.
   */
  ResultCursor executeWithCurrentRelations(
      CompiledStatement statement, Supplier<ResultCursor> execution) {
    CatalogState initialState = state;
    if (initialState.isKnownCurrent()
        || (statement.getAction() instanceof BoundStatement.Explain explain
            && !explain.analyze())) {
      return execution.get();
    }
    requestTableLeases(statement);
    TableLeaseRequests requests = leaseRequests;
    ResultCursor cursor = execution.get();
    // The commit of a written row meets the fence of its table.
    boolean writesOnlyTable =
        !statement.isReadOnly()
            && !statement.isQuery()
            && statement.listTableNames().size() == 1
            && cursor.getAffectedRowCount() > 0;
    try {
      if (requests != null && !writesOnlyTable) {
        requests.awaitCurrentCache();
        if (!initialState.isKnownCurrent() && !hasCurrentRelations(statement)) {
          throw createOutdatedError();
        }
      }
      return cursor;
    } catch (MuroException e) {
      cursor.close();
      throw e;
    }
  }

  /**
   * Returns whether the tables and views of {@code statement} changed only after the snapshot, if
   * at all.
   */
  private boolean hasCurrentRelations(CompiledStatement statement) {
    Catalog used = statement.getSchema().catalog();
    Dependencies relations =
        Dependencies.ofRelations(
            Stream.concat(
                statement.listTableNames().stream(),
                statement.getViews().stream().map(ViewDescriptor::name)));
    return relations.areUnchanged(used, store.getCache().getCatalog())
        || (state instanceof AtSnapshot current
            && (current.snapshot().getFencedVersion() <= used.version()
                || relations.areUnchanged(
                    used, store.readCatalogAt(current.snapshot()).catalog())));
  }

  /** Tells schema changes that {@code statement} uses {@code transaction}. */
  void recordAccess(CompiledStatement statement, KvTransaction transaction, boolean isLocking) {
    if (registration != null) {
      if (!(statement.getAction() instanceof BoundStatement.SchemaChange)) {
        registration.recordStatement(statement.getDependencies(), transaction);
      }
      registration.recordRelations(
          state instanceof Changed(SchemaTransaction changes)
              ? changes.omitNewTables(statement.getRelationNames())
              : statement.getRelationNames());
      if (isLocking) {
        registration.recordLocks();
      }
    }
    if (isLocking && state instanceof AtSnapshot current) {
      state = new Leased(current.schema(), current.requiredVersion());
    }
  }

  /** Collects the dependencies of an execution of {@code statement}. Step 6. */
  void recordExecution(CompiledStatement statement, EvaluationContext evaluation) {
    catalogAtLock.recordExecution(statement);
    if (!(state instanceof Unbound)) {
      reads.addStatement(
          statement, evaluation, state instanceof Changed ? getBase() : statement.getSchema());
    }
  }

  /** Collects the dependencies of {@code error}, which the transaction may outlast. Step 6. */
  void recordError(MuroException error) {
    if (error instanceof BindException failure) {
      reads.addBindError(
          failure, state instanceof Changed ? getBase().catalog() : failure.getCatalog());
    } else {
      reads.addExecutionError(error);
    }
  }

  /** Returns whether {@code error} shows a change that has followed the pinned catalog. */
  boolean showsNewerCatalog(MuroException error) {
    return state instanceof Pinned pinned
        && error instanceof BindException failure
        && failure.showsChangeSince(pinned.schema().catalog());
  }

  TransactionChanges getChanges() {
    return ownChanges;
  }

  /** Continues with the private catalog of {@code changes}, whose base may have advanced. */
  void setChanges(SchemaTransaction changes) {
    state = new Changed(changes);
    Optional.ofNullable(registration).ifPresent(entry -> entry.setSchema(changes.getBase()));
  }

  /** Returns the transaction's schema changes, or null if it has begun none. */
  @Nullable SchemaTransaction findChanges() {
    return state instanceof Changed(SchemaTransaction changes) ? changes : null;
  }

  /** Returns whether the transaction holds the catalog's lock. */
  boolean isLocked() {
    return state instanceof Changed(SchemaTransaction changes) && changes.isLocked();
  }

  /** Returns the committed catalog from which {@link #getSchema} derives. */
  private StoredCatalog getBase() {
    return state instanceof Changed(SchemaTransaction changes) ? changes.getBase() : getSchema();
  }

  /**
   * Validates the collected dependencies, and orders the locking {@code transaction} before later
   * schema changes. Without any, it needs no other node. Step 7.
   */
  void validateReads(KvTransaction transaction) {
    if (reads.isEmpty()) {
      return;
    }
    transaction.setReadOptions(
        transaction.getReadOptions().withPolicy(ReadPolicy.LOCK).withLeases(false));
    long lockedVersion = store.readVersion(transaction);
    StoredCatalog cached = store.getCache().getCurrent();
    if (!reads.areUnchangedIn(
        cached.catalog().version() == lockedVersion
            ? cached
            : reads.readNewestCatalog(transaction))) {
      throw new RetryTransactionException(
          "the system catalog changed after the transaction read it");
    }
  }

  boolean isKnownCurrent() {
    return state.isKnownCurrent();
  }

  boolean isSingleStatement() {
    return isSingleStatement;
  }

  /** Gives a single statement that has read nothing the registration and snapshot of a block. */
  void convertToBlock() {
    if (isSingleStatement) {
      isSingleStatement = false;
      unpinCatalog();
    }
  }

  /**
   * Returns the single {@code statement}, which has read nothing, with the newest catalog. Rewrites
   * of the tables that it reads in {@code evaluation} wait until it has its timestamp.
   */
  CompiledStatement registerLongQuery(CompiledStatement statement, EvaluationContext evaluation) {
    state = new Leased(requireRegistration().getSchema(), ((Leased) state).requiredVersion());
    CompiledStatement bound = statement.rebind(getSchema());
    requireRegistration().restrictToSpans(bound.getPlan(false, evaluation).getReadSpans());
    return bound;
  }

  /** Declares that the single statement has its timestamp, so that later fences spare it. */
  void recordTimestamp() {
    if (registration != null) {
      registration.recordTimestamp();
    }
  }

  /** Lets the next statement choose the catalog. The transaction must not have read a table. */
  void unpinCatalog() {
    closeRegistration();
    registration = null;
    state = UNBOUND;
  }

  /** Releases what the ended transaction holds. Idempotent. */
  void close() {
    closeRegistration();
    reads.releaseMemory();
  }

  static MuroException createOutdatedError() {
    return new RetryTransactionException("the transaction began with an outdated schema");
  }

  StoredCatalog getSchema() {
    return switch (state) {
      case Unbound _ -> throw new IllegalStateException("no statement has pinned a catalog");
      case Pinned pinned -> pinned.schema();
      case Changed(SchemaTransaction changes) -> changes.getSchema();
    };
  }

  /** Returns the registration. The first call creates it, with the newest cached catalog. */
  OpenTransactions.Registration requireRegistration() {
    if (registration == null) {
      registration =
          services
              .leases()
              .openTransactions()
              .register(options.readOnly(), services.client().findSessionSignal());
    }
    return registration;
  }

  private void closeRegistration() {
    Optional.ofNullable(registration).ifPresent(OpenTransactions.Registration::close);
  }
}
