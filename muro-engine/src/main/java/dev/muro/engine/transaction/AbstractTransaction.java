package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Authorizer;
import dev.muro.catalog.access.ProvisionalLogin;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.engine.PrivilegeSource;
import dev.muro.engine.feed.SnapshotExports;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.engine.statement.UnboundStatement;
import dev.muro.exec.ResultCursor;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.planner.StatementPlan;
import dev.muro.replica.GroupRoute;
import dev.muro.schema.SchemaTransaction;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.sql.parser.SqlParser;
import dev.muro.txn.api.BlockSnapshot;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.StaleSchemaException;
import dev.muro.types.AttemptAccess;
import dev.muro.types.ClusterAccess;
import dev.muro.types.EvaluationContext;
import dev.muro.types.ExportedSnapshot;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What all transactions share: a {@link TransactionCatalog}, and the errors that clients get. */
public abstract sealed class AbstractTransaction
    implements EngineTransaction,
        AttemptAccess,
        Authorizer,
        ClusterAccess.Source,
        ExportedSnapshot.Source
    permits ReadOnlyTransaction, ReadWriteTransaction {
  /** Pins the catalog for a snapshot that no bound statement opens. It has no dependencies. */
  private static final UnboundStatement EMPTY_QUERY =
      new UnboundStatement(
          SqlParser.parseWithText("SELECT").getFirst(), List.of(), SearchPath.DEFAULT);

  final EngineServices services;
  final TransactionOptions options;
  final ReplayActions replayActions = new ReplayActions();
  final TransactionCatalog catalog;

  /** A statement that waits for a schema change rolls its transaction back first. */
  boolean isRolledBack;

  final TransactionAudit audit;

  AbstractTransaction(EngineServices services, TransactionOptions options) {
    this.services = services;
    this.audit = new TransactionAudit(services.auditLog());
    // Each attempt has a write buffer, so a chain of replays must not stay reachable.
    this.options = options.withoutPreviousAttempt();
    this.catalog = new TransactionCatalog(services, this.options);
    if (options.previousAttempt() instanceof AbstractTransaction previous) {
      previous.replayActions.runActions(0);
    }
  }

  @Override
  public final void addReplayAction(Runnable action) {
    replayActions.addAction(action);
  }

  @Override
  public final Catalog awaitPrivilegeCatalog() {
    return awaitCatalog(/* needsEveryGrant= */ true);
  }

  @Override
  public final Catalog awaitUnrevokedCatalog() {
    return awaitCatalog(/* needsEveryGrant= */ false);
  }

  private Catalog awaitCatalog(boolean needsEveryGrant) {
    Catalog newest =
        catalog.isLocked()
            ? catalog.getSchema().catalog()
            : catalog
                .getChanges()
                .applyTo(
                    new PrivilegeSource(services)
                        .awaitCatalog(options.maxStaleness().isPositive(), needsEveryGrant));
    ProvisionalLogin.checkSession(audit.getSettings(), () -> newest);
    return newest;
  }

  @Override
  public final Optional<AccessControl> findOwnAccessControl() {
    return Optional.ofNullable(catalog.findChanges())
        .filter(SchemaTransaction::isLocked)
        .map(changes -> AccessControl.of(changes.getSchema().catalog()));
  }

  /**
   * Fails with 42501 unless the session's role may run {@code statement}. Call it with the form
   * that executes.
   */
  final void checkPrivileges(CompiledStatement statement, StatementContext context) {
    audit.recordStatement(statement, context.getEvaluationContext());
    try {
      statement.getRequirements().checkRole(audit.getRoleId(), this);
    } catch (MuroException denial) {
      audit.recordError(denial);
      throw denial;
    }
  }

  @Override
  public final ClusterAccess getClusterAccess() {
    return services.cluster();
  }

  /** Returns the context in which a query or modification of this attempt runs. */
  final EvaluationContext createEvaluation(StatementContext context) {
    return context.getEvaluationContext().attach(this);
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
        statement, services.clock().getMonotonicNanos(), executeOnOwnSnapshot(statement, context));
  }

  /** Runs a query that reads no table. */
  final ResultCursor executeOnOwnSnapshot(CompiledStatement statement, StatementContext context) {
    return services
        .queries()
        .executeOnOwnSnapshot(
            statement.getPlan(false, context.getEvaluationContext()),
            createEvaluation(context),
            context.getCancellation()::throwIfCancelled);
  }

  /** Runs a query that reads no table in a transaction that has read none. */
  final ResultCursor executeWithoutTables(CompiledStatement statement, StatementContext context) {
    catalog.recordExecution(statement, context.getEvaluationContext());
    return catalog.executeWithCurrentRelations(
        statement,
        () -> {
          catalog.unpinCatalog();
          return executeOnOwnSnapshot(statement, context);
        });
  }

  /**
   * Begins the snapshot of a block without a round. Returns null if {@code plan}, the first of the
   * block, needs that round anyway, or if only the round can show that the catalog is current.
   */
  final @Nullable BlockSnapshot tryBeginBlockSnapshot(
      CompiledStatement statement, StatementPlan plan) {
    return options.isDeferrable()
            || options.maxStaleness().isPositive()
            || catalog.isSingleStatement()
            || !catalog.isKnownCurrent()
            || plan.getReadSpans().isEmpty()
            || plan.needsFixedSnapshot()
            || !plan.getCatalogTables().isEmpty()
            || statement.hasUnfencedViews(plan)
        ? null
        : services.client().tryBeginBlockSnapshot(statement.getSchema().catalog().version());
  }

  /** Returns {@code prepared}, bound to this transaction's catalog. */
  final CompiledStatement bindStatement(PreparedStatement prepared) {
    return catalog.bindStatement((CompiledStatement) prepared);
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
    audit.recordError(error);
    GroupUnavailableException catalogFailure = catalog.findReadFailure();
    return switch (error) {
      case StaleSchemaException _ when catalogFailure != null -> nameFragments(catalogFailure);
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
      case GroupUnavailableException late when late.isSnapshotUnproven() ->
          new RetryTransactionException(nameFragments(late));
      case GroupUnavailableException unavailable -> nameFragments(unavailable);
      case ConstraintViolationException violation ->
          AccessControl.of(services.catalogStore().getCache().getCatalog())
              .hideUnreadableValues(violation, audit.getRoleId());
      default -> error;
    };
  }

  private MuroException nameFragments(GroupUnavailableException error) {
    GroupRoute route = services.directory().getLayout().findGroup(error.getGroupId());
    List<Span> groupSpans = route == null ? List.of() : route.descriptor().spans();
    List<String> tableNames =
        services.catalogStore().getCache().getCatalog().tables().values().stream()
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
    return catalog.prepareStatement(
        new UnboundStatement(statement, declaredParameterTypes, searchPath), locksNextQuery());
  }

  @Override
  public final void openSnapshot() {
    CompiledStatement query =
        new CompiledStatement(
            services, EMPTY_QUERY, services.catalogStore().getCache().getCurrent());
    try {
      while (lacksSnapshot()) {
        tryOpenSnapshot(bindStatement(query), null);
      }
    } catch (MuroException e) {
      throw translateError(e);
    }
  }

  @Override
  public final ExportedSnapshot exportSnapshot() {
    catalog.convertToBlock();
    openSnapshot();
    OptionalLong timestamp = findSnapshotTimestamp();
    if (timestamp.isEmpty()) {
      throw new MuroException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "cannot export the snapshot of a transaction that writes, locks or may read stale data");
    }
    SnapshotExports.Export export =
        services.feed().getExports().exportSnapshot(timestamp.getAsLong());
    catalog.requireRegistration().addCloseAction(export.end());
    return export.snapshot();
  }

  @Override
  public final OptionalLong findSnapshotTimestamp() {
    KvSnapshot snapshot = catalog.findSnapshot();
    if (snapshot == null || options.maxStaleness().isPositive()) {
      return OptionalLong.empty();
    }
    snapshot.requireConfirmed(List.of(Span.ALL));
    return OptionalLong.of(snapshot.getTimestamp());
  }

  /**
   * Opens the snapshot, which is {@code guarded} unless that is null. Returns false if {@code
   * statement} must be bound to a newer catalog.
   */
  abstract boolean tryOpenSnapshot(CompiledStatement statement, @Nullable BlockSnapshot guarded);

  /** Returns whether the transaction locks what it reads, or reads a snapshot. */
  abstract boolean isLocking();

  /** Returns whether the next query locks what it reads. */
  boolean locksNextQuery() {
    return isLocking();
  }
}
