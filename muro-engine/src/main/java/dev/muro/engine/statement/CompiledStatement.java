package dev.muro.engine.statement;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ObjectIdentifiers;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.Views;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.ProvisionalLogin;
import dev.muro.catalog.access.Requirement;
import dev.muro.catalog.access.Requirements;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.catalog.dependency.Dependencies;
import dev.muro.catalog.dependency.Dependency;
import dev.muro.catalog.postgres.BaseTable;
import dev.muro.catalog.postgres.TypeOids;
import dev.muro.common.MuroException;
import dev.muro.common.resource.Event;
import dev.muro.common.resource.Timing;
import dev.muro.engine.EngineServices;
import dev.muro.exec.QueryMeasurement;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.planner.PlanCache;
import dev.muro.planner.StatementPlan;
import dev.muro.planner.workload.StatementRegistry;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.BindException;
import dev.muro.sql.ast.AccessChange;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.TypeLookup;
import dev.muro.sql.binder.routine.CallBinder;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.sql.parser.StatementText;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.ResultColumn.Source;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import dev.muro.types.FetchMode;
import dev.muro.types.RowSink;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A statement that is bound to one catalog version, with its cached plans. Thread-safe. */
public final class CompiledStatement implements PreparedStatement {

  private final EngineServices services;
  private final UnboundStatement unbound;
  private final SourceStatement source;
  private final StoredCatalog schema;
  private final BoundStatement bound;
  private final List<SqlType> parameterTypes;
  private final Optional<List<ResultColumn>> resultColumns;
  private final List<ViewDescriptor> views;
  private final boolean needsAdmission;
  private final boolean hasUnfencedObjects;

  /** For a snapshot and for a read-write transaction, and then the same for a cursor. */
  private final PlanCache[] plans =
      Stream.generate(PlanCache::new).limit(4).toArray(PlanCache[]::new);

  private volatile @Nullable CompiledStatement cursorForm;
  private volatile StatementRegistry.@Nullable Entry statistics;

  public CompiledStatement(
      EngineServices services, UnboundStatement unbound, StoredCatalog schema) {
    this(services, unbound, schema, false);
  }

  private CompiledStatement(
      EngineServices services, UnboundStatement unbound, StoredCatalog schema, boolean isCursor) {
    this.services = services;
    this.unbound = unbound;
    this.source = unbound.source();
    this.schema = schema;
    this.bound =
        source.syntax() instanceof Statement.Call call && "muro".equals(call.name().schema())
            ? CallBinder.bindCall(
                call, services.procedures().listProcedures(), unbound.declaredTypes())
            : Binder.bind(
                source.resolveSyntax(schema.catalog()),
                createResolver(schema),
                unbound.declaredTypes(),
                isCursor);
    ObjectIdentifiers oids =
        new ObjectIdentifiers(bound.returnsRows() ? schema.catalog() : Catalog.EMPTY);
    List<ResultColumn> columns =
        bound.resultColumns().stream()
            .map(
                column ->
                    column.source() == null
                        ? new ResultColumn(column.name(), resolveOids(column.type()))
                        : new ResultColumn(
                            column.name(),
                            resolveOids(column.type()),
                            (int) oids.getRelationOid(column.source().relationName()),
                            schema
                                .catalog()
                                .computeColumnNumber(
                                    column.source().relationName(),
                                    column.source().columnNumber() - 1)))
            .toList();
    this.parameterTypes = bound.parameterTypes().stream().map(this::resolveOids).toList();
    this.resultColumns = bound.returnsRows() ? Optional.of(columns) : Optional.empty();
    this.views =
        bound
            .dependencies()
            .streamRelationNames()
            .map(schema.catalog().views()::get)
            .filter(Objects::nonNull)
            .toList();
    this.hasUnfencedObjects =
        bound.effects().readsCatalog()
            || Stream.concat(
                    bound.relationNames().stream(),
                    views.stream().flatMap(view -> view.dependencies().stream()))
                .anyMatch(name -> schema.catalog().findSequence(name).isPresent())
            || (bound.relationNames().isEmpty()
                && columns.stream().anyMatch(column -> column.type().enumType() != null));
    // Connection checks, system views and an operator's remedies must work during an overload.
    this.needsAdmission =
        switch (bound.action()) {
          case BoundStatement.Call _, BoundStatement.SchemaChange _ -> false;
          default ->
              !isReadOnly()
                  || bound.relationNames().stream().anyMatch(schema.catalog()::containsName);
        };
  }

  @Override
  public long estimateHeapBytes() {
    return bound.planHeapBytes();
  }

  @Override
  public boolean needsAdmission() {
    return needsAdmission;
  }

  @Override
  public List<SqlType> getParameterTypes() {
    return parameterTypes;
  }

  private SqlType resolveOids(SqlType type) {
    return TypeOids.resolveOids(schema.catalog(), type);
  }

  @Override
  public Optional<List<ResultColumn>> getResultColumns() {
    return resultColumns;
  }

  @Override
  public boolean isQuery() {
    return bound.action() instanceof BoundStatement.Query;
  }

  @Override
  public boolean isRoutineCall() {
    return bound.action() instanceof BoundStatement.RoutineCall;
  }

  @Override
  public boolean writesWhenFetched() {
    return isQuery() && bound.effects().writesRows();
  }

  @Override
  public boolean acquiresAdvisoryLock() {
    return bound.effects().acquiresAdvisoryLock();
  }

  @Override
  public boolean readsAfterLock() {
    return bound.effects().readsAfterLock();
  }

  @Override
  public boolean isReadOnly() {
    return isReadOnly(bound.action());
  }

  @Override
  public boolean writesOnlyTemporaryTables() {
    return !bound.effects().hasLockingClause() && writesOnlyTemporaryTables(bound.action());
  }

  private boolean writesOnlyTemporaryTables(BoundStatement.Action action) {
    return switch (action) {
      case BoundStatement.Modification change ->
          Schemas.isTemporary(schema.catalog(), change.table().name());
      case BoundStatement.CopyFrom copy ->
          Schemas.isTemporary(schema.catalog(), copy.table().name());
      case BoundStatement.ModifyingWith with ->
          with.steps().stream()
              .map(BoundStatement.Step::action)
              .allMatch(
                  step -> step instanceof BoundStatement.Query || writesOnlyTemporaryTables(step));
      default -> false;
    };
  }

  private static boolean isReadOnly(BoundStatement.Action action) {
    return switch (action) {
      case BoundStatement.Query query -> !query.locksRows();
      case BoundStatement.RoutineCall call -> !call.writesRows();
      case BoundStatement.Explain explain -> !explain.analyze() || isReadOnly(explain.target());
      default -> false;
    };
  }

  @Override
  public boolean isCurrent() {
    // Not by version: the private catalog of a transaction has none of its own.
    return isBoundTo(services.catalogStore().getCache().getCurrent());
  }

  @SuppressWarnings("ReferenceEquality") // A node has one instance of each catalog.
  private boolean isBoundTo(StoredCatalog candidate) {
    return schema == candidate;
  }

  /** Binds this statement to {@code otherSchema}, or fails as the binder does. */
  CompiledStatement bindTo(StoredCatalog otherSchema) {
    return new CompiledStatement(services, unbound, otherSchema);
  }

  /** Returns the form for a cursor, between whose fetches its transaction can write. */
  public CompiledStatement getCursorForm() {
    if (!isQuery() || !bound.effects().hasLockingClause()) {
      return this;
    }
    CompiledStatement form = cursorForm;
    if (form == null) {
      form = new CompiledStatement(services, unbound, schema, true);
      cursorForm = form;
    }
    return form;
  }

  /** Binds this schema change to {@code lockedSchema}, for its execution in {@code session}. */
  public BoundStatement.SchemaChange bindChange(
      StoredCatalog lockedSchema, EvaluationContext session) {
    return Binder.bindSchemaChange(
        (Statement.SchemaStatement) source.resolveSyntax(lockedSchema.catalog()),
        createResolver(lockedSchema),
        session);
  }

  private NameResolver createResolver(StoredCatalog target) {
    return new NameResolver(target.catalog(), services.systemViews(), unbound.searchPath());
  }

  /** Returns whether one of its functions uses the session, a sequence or a routine. */
  public boolean needsGateway() {
    return bound.effects().needsGateway();
  }

  public Statement getSyntax() {
    return source.syntax();
  }

  public BoundStatement getBound() {
    return bound;
  }

  public Collection<String> getRelationNames() {
    return bound.relationNames();
  }

  /** Returns for each result column the column of a table or view that it repeats, or null. */
  public List<@Nullable Source> listColumnSources() {
    List<@Nullable Source> sources = new ArrayList<>();
    bound.resultColumns().forEach(column -> sources.add(column.source()));
    return sources;
  }

  /**
   * Returns the text, without its constants, or those of its routine's body, if it can have a
   * password.
   */
  public String getTextWithoutSecrets() {
    StatementText text = source.text();
    return switch (source.syntax()) {
      case Statement.ChangeAccess(_, var change) ->
          (change instanceof AccessChange.CreateRole || change instanceof AccessChange.AlterRole)
              ? text.normalized()
              : text.sql();
      case Statement.Call call
          when List.of("backup", "restore", "run_batch").contains(call.name().name()) ->
          text.normalized();
      case Statement.Do(String body) -> "do " + StatementText.normalizeBody(body);
      case Statement.CreateRoutine create ->
          text.normalized() + " -- " + StatementText.normalizeBody(create.routine().body());
      case Statement.CreateTableAs _, Statement.JobStatement _ -> text.normalized();
      // Any argument of a routine may become a password.
      default -> bound.effects().callsRoutines() ? text.normalized() : text.sql();
    };
  }

  public int getTextLength() {
    return source.text().sql().length();
  }

  @Override
  public boolean usesRelationsOrRoutines() {
    return !bound.relationNames().isEmpty() || bound.effects().callsRoutines();
  }

  /** Returns the tables of the system catalog that it or its routines may read. */
  public Set<BaseTable> getCatalogTables() {
    return bound.effects().catalogTables();
  }

  /** Returns whether it is a query of the system catalog alone, without side effects. */
  public boolean readsOnlyCatalog() {
    return !bound.effects().catalogTables().isEmpty()
        && isQuery()
        && !usesRelationsOrRoutines()
        && !bound.effects().hasSideEffects();
  }

  /**
   * Returns whether it is a lookup in {@code pg_type} whose result for {@code evaluation} no schema
   * change can alter. Drivers send those while they connect, which must need no other site.
   */
  public boolean isConstantTypeLookup(EvaluationContext evaluation) {
    Set<BaseTable> tables = bound.effects().catalogTables();
    if (!tables.contains(BaseTable.TYPES) || usesRelationsOrRoutines()) {
      return false;
    }
    return Set.of(BaseTable.TYPES, BaseTable.SCHEMAS).containsAll(tables)
        ? TypeLookup.hasConstantResult(source.syntax(), schema.catalog(), evaluation)
        : TypeLookup.describesBuiltInTypes(source.text().sql(), evaluation);
  }

  /** Returns the views that it or its routines may read. */
  public List<ViewDescriptor> getViews() {
    return views;
  }

  /** Returns every name that its binding has looked up. */
  public Dependencies getDependencies() {
    return bound.dependencies();
  }

  /** Returns the privileges that each execution must check. */
  public Requirements getRequirements() {
    if (bound.action() instanceof BoundStatement.SchemaChange) {
      // The method bindChange checks it, under the catalog's lock.
      return Requirements.NONE;
    }
    return bound.action() instanceof BoundStatement.Call call
        ? new Requirements(
            schema.catalog(),
            List.of(
                new Requirement(
                    null,
                    new SecuredObject(SecuredObject.Kind.SYSTEM, "muro." + call.procedure().name()),
                    Privilege.EXECUTE,
                    Requirement.ANY_COLUMN)))
        : bound.dependencies().getRequirements();
  }

  /** Returns the dependencies on {@link #getViews}. */
  public Dependencies getViewDependencies() {
    return views.isEmpty()
        ? Dependencies.NONE
        : Dependencies.ofRelations(views.stream().map(ViewDescriptor::name));
  }

  /** Returns the names of the tables that it names, through views but not through routines. */
  public List<String> listTableNames() {
    return bound.dependencies().getEntries().stream()
        .filter(dependency -> dependency.kind() == Dependency.Kind.RELATION)
        .map(Dependency::name)
        .filter(name -> schema.catalog().findTable(name).isPresent())
        .toList();
  }

  @Override
  public MuroException createParameterError(MuroException cause) {
    return new BindException(cause, schema.catalog(), bound.dependencies());
  }

  public StoredCatalog getSchema() {
    return schema;
  }

  public BoundStatement.Action getAction() {
    return bound.action();
  }

  /** Returns this statement for a transaction that began with {@code transactionSchema}. */
  public CompiledStatement rebind(StoredCatalog transactionSchema) {
    if (isBoundTo(transactionSchema)) {
      return this;
    }
    String message = "the schema changed during the transaction";
    CompiledStatement rebound;
    try {
      rebound = bindTo(transactionSchema);
    } catch (MuroException e) {
      throw new RetryTransactionException(message + ": " + e.getMessage());
    }
    if (!rebound.listNamesAndTypes().equals(listNamesAndTypes())
        || !rebound.getParameterTypes().equals(getParameterTypes())) {
      throw new RetryTransactionException(message);
    }
    return rebound;
  }

  private Optional<List<ResultColumn>> listNamesAndTypes() {
    return resultColumns.map(columns -> columns.stream().map(ResultColumn::withoutTable).toList());
  }

  @Override
  public boolean tryExecuteDirectly(EvaluationContext evaluation, RowSink sink) {
    if (hasUnfencedObjects || !isQuery() || !isReadOnly()) {
      return false;
    }
    // The lease covers an execution that reads no key of a table, and so meets no fence.
    CompletableFuture<Long> version = services.leases().catalog().findRequiredVersion();
    if (version.state() != Future.State.SUCCESS
        || version.resultNow() > schema.catalog().version()) {
      return false;
    }
    try {
      ProvisionalLogin.checkSession(evaluation.getSettings(), schema::catalog);
      getRequirements().checkRole(CurrentRole.getId(evaluation), schema::catalog);
    } catch (MuroException _) {
      // A transaction repeats the denial, and writes it to the audit log.
      return false;
    }
    long startNanos = services.clock().getMonotonicNanos();
    StatementPlan plan = getPlan(false, evaluation);
    if (hasUnfencedViews(plan) || !services.queries().tryExecuteDirectly(plan, evaluation, sink)) {
      return false;
    }
    services.controls().metrics().countEvent(Event.DIRECT_QUERIES);
    recordExecution(services.clock().getMonotonicNanos() - startNanos, sink.getRowCount(), null);
    return true;
  }

  /**
   * Returns a plan for the parameters, which is made again after the layout, statistics or settings
   * change.
   */
  public StatementPlan getPlan(boolean inReadWriteTransaction, EvaluationContext evaluation) {
    int planIndex = (inReadWriteTransaction ? 1 : 0) + (FetchMode.isCursor(evaluation) ? 2 : 0);
    StatementPlan plan = plans[planIndex].findPlan(services.queries(), evaluation);
    if (plan == null) {
      plan = services.queries().plan(bound, schema.catalog(), inReadWriteTransaction, evaluation);
      getStatistics().recordPlan(source.text(), bound.parameterTypes(), plan);
      getStatistics().recordFirstExecution(source.text(), bound.parameterTypes(), evaluation);
      plans[planIndex].addPlan(plan, evaluation);
    }
    return plan;
  }

  /**
   * Returns whether no fence reports the change of a routine, sequence or other definition that it
   * uses.
   */
  public boolean hasUnfencedObjects() {
    return hasUnfencedObjects;
  }

  /** Returns whether {@code plan} reads no table of a view, whose change no fence then reports. */
  public boolean hasUnfencedViews(StatementPlan plan) {
    return !views.isEmpty() && !views.stream().allMatch(view -> readsTableOf(plan, view));
  }

  private boolean readsTableOf(StatementPlan plan, ViewDescriptor view) {
    return Views.listSpans(schema.catalog(), view).stream()
        .anyMatch(span -> plan.getReadSpans().stream().anyMatch(span::overlaps));
  }

  /** Counts an execution in the metrics and in {@code muro.statements}. */
  public void recordExecution(
      long elapsedNanos, long rowCount, @Nullable CompletableFuture<QueryMeasurement> measurement) {
    services
        .controls()
        .metrics()
        .recordDuration(
            isReadOnly() ? Timing.READ_STATEMENT : Timing.WRITE_STATEMENT, elapsedNanos);
    getStatistics().recordExecution(elapsedNanos, rowCount, measurement);
  }

  private StatementRegistry.Entry getStatistics() {
    StatementRegistry.Entry entry = statistics;
    if (entry == null || entry.isEvicted()) {
      entry = services.statements().register(source.text(), entry);
      statistics = entry;
    }
    return entry;
  }

  /** Returns the command tag. The session appends the row count of a query. */
  public String formatCommandTag(long affectedRowCount) {
    return switch (bound.getMainAction()) {
      case BoundStatement.Insert _ -> "INSERT 0 " + affectedRowCount;
      case BoundStatement.Update _ -> "UPDATE " + affectedRowCount;
      case BoundStatement.Delete _ -> "DELETE " + affectedRowCount;
      case BoundStatement.Merge _ -> "MERGE " + affectedRowCount;
      case BoundStatement.Explain _ -> "EXPLAIN";
      case BoundStatement.RoutineCall call -> call.commandTag();
      default -> "SELECT";
    };
  }
}
