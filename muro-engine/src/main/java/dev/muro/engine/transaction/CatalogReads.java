package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.SchemaObject.ClearedVersion;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.Views;
import dev.muro.catalog.access.Revocations;
import dev.muro.catalog.dependency.CatalogReadSet;
import dev.muro.catalog.dependency.Dependencies;
import dev.muro.catalog.dependency.Dependency;
import dev.muro.catalog.dependency.RelatedTables;
import dev.muro.catalog.postgres.BaseTable;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryUse;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.TemporaryChanges;
import dev.muro.sql.BindException;
import dev.muro.sql.RaisedException;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.FunctionEffects;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The dependencies of a transaction that may have met no fence. A writer validates them at its end,
 * since an earlier lock would delay all schema changes.
 */
final class CatalogReads {
  /** Further queries count as reads of their whole relations. */
  private static final int MAX_QUERY_COUNT = 32;

  private static final long MAX_QUERY_HEAP_BYTES = 1 << 20;

  /** With more entries in {@link #executedStatements}, an error depends on the whole catalog. */
  private static final int MAX_EXECUTED_DEPENDENCY_COUNT = 8192;

  /** The SQLSTATE classes of unsupported features, data, constraints and names. */
  private static final List<String> DEFINITION_ERROR_CLASSES = List.of("0A", "22", "23", "42");

  private final EngineServices services;
  private final CatalogReadSet readSet = new CatalogReadSet();

  /** Validated by their results, so that a change of rows that they don't show is no conflict. */
  private final List<CatalogQuery> catalogQueries = new ArrayList<>(0);

  private long queryHeapBytes;
  private @Nullable LedgerAccount memory;

  /** The dependencies of all statements, any of which may still run as a cursor and fail. */
  private final Set<Dependencies> executedStatements = new LinkedHashSet<>();

  /** The relations of the statements that an error has moved to {@link #readSet}. */
  private final Set<String> earlierRelationNames = new LinkedHashSet<>(0);

  /** The dependencies of the statements that may have changed a key in any of their tables. */
  private final Set<Dependencies> unrestrictedStatements = new LinkedHashSet<>(0);

  /** The tables in which the other statements may have inserted, changed or deleted a key. */
  private final Set<String> writtenTableNames = new LinkedHashSet<>(0);

  /** A schema change of {@code base} that has failed, had no effect or may be undone. */
  private record IneffectiveChange(
      Function<StoredCatalog, BoundStatement.SchemaChange> binder,
      BoundStatement.@Nullable SchemaChange change,
      StoredCatalog base) {}

  /** Validated by their outcomes, since the binder leaves it to them to look up their names. */
  private final List<IneffectiveChange> ineffectiveChanges = new ArrayList<>(0);

  /** The committed catalog of the last statement. */
  private Catalog catalog = Catalog.EMPTY;

  private int executedDependencyCount;
  private boolean reliesOnFences;

  /** Whether {@link #executedStatements} lacks something that a statement may have used. */
  private boolean hasUnlistedDependencies;

  private boolean hasExplicitLocks;
  private boolean hasQuery;

  /** The same for a query, which may still be open as a cursor. */
  private boolean hasUnlistedQuery;

  CatalogReads(EngineServices services) {
    this.services = services;
  }

  /**
   * Adds the views of {@code statement}, and its reads of the system catalog in {@code evaluation}.
   *
   * @param base its catalog without the transaction's own changes
   */
  void addStatement(CompiledStatement statement, EvaluationContext evaluation, StoredCatalog base) {
    addDependencies(statement.getBound(), base.catalog());
    reliesOnFences |= statement.usesRelationsOrRoutines();
    FunctionEffects effects = statement.getBound().effects();
    hasExplicitLocks |=
        effects.hasLockingClause() || effects.sharesLocks() || effects.sharesOnlyKeys();
    hasQuery |= statement.isQuery();
    hasUnlistedQuery |=
        statement.isQuery()
            && (statement.getBound().effects().callsRoutines()
                || executedDependencyCount > MAX_EXECUTED_DEPENDENCY_COUNT);
    readSet.addReads(catalog, statement.getViewDependencies().getEntries());
    if (!statement.getCatalogTables().isEmpty() && !tryRetainQuery(statement, evaluation, base)) {
      readSet.addReads(catalog, statement.getCatalogTables().stream().map(Dependency::of).toList());
    }
  }

  /** Adds {@code statement}, which is a schema change of {@code base} or the query of one. */
  void addSchemaChange(BoundStatement statement, Catalog base) {
    addDependencies(statement, base);
    reliesOnFences = true;
    if (statement.action() instanceof BoundStatement.Query) {
      readSet.addReads(
          base, statement.effects().catalogTables().stream().map(Dependency::of).toList());
    } else {
      // Its triggers and expressions can read any table.
      hasUnlistedDependencies |=
          statement.action() instanceof BoundStatement.Truncate
              || statement.action() instanceof BoundStatement.AddPartition
              || statement.action() instanceof BoundStatement.AlterTable
              || statement.action() instanceof BoundStatement.AlterTypes
              || statement.action() instanceof BoundStatement.AlterInSteps;
    }
  }

  /**
   * Adds the change of {@code binder}, which has failed, had no effect or may be undone.
   *
   * @param change its result for the transaction's catalog, or null if it has failed
   */
  void addIneffectiveChange(
      Function<StoredCatalog, BoundStatement.SchemaChange> binder,
      BoundStatement.@Nullable SchemaChange change,
      StoredCatalog base) {
    if (change == null || change instanceof BoundStatement.ObjectChange) {
      // A binder looks up roles without a dependency.
      readSet.addReads(base.catalog(), List.of(Dependency.of(BaseTable.ROLES)));
    }
    // The grants that keep a role from being dropped can be on any object.
    if (ineffectiveChanges.size() < MAX_QUERY_COUNT
        && (change == null || !change.getCommandTag().equals("DROP ROLE"))) {
      ineffectiveChanges.add(new IneffectiveChange(binder, change, base));
    } else {
      readSet.addWholeCatalog(base.catalog());
    }
  }

  /** The bound change has the transaction's own objects, and a new binding repeats its lookups. */
  private boolean hasSameOutcomeIn(IneffectiveChange entry, StoredCatalog newest) {
    BoundStatement.SchemaChange bound = entry.change();
    return entry.base().catalog().version() == newest.catalog().version()
        || ((bound == null || haveSameOutcome(_ -> bound, entry.base(), newest))
            && haveSameOutcome(entry.binder(), entry.base(), newest));
  }

  private boolean haveSameOutcome(
      Function<StoredCatalog, BoundStatement.SchemaChange> binder,
      StoredCatalog base,
      StoredCatalog newest) {
    return describeOutcome(binder, base).equals(describeOutcome(binder, newest));
  }

  private String describeOutcome(
      Function<StoredCatalog, BoundStatement.SchemaChange> binder, StoredCatalog stored) {
    Catalog committed = stored.catalog();
    try {
      BoundStatement.SchemaChange change = binder.apply(stored);
      Catalog result = services.schemaChanger().predictCatalog(change, committed);
      // The binder has checked the views of the changed tables.
      List<String> tableNames =
          Rewrites.listChangedTables(committed, result).stream()
              .map(TableDescriptor::name)
              .toList();
      return TemporaryChanges.haveSameContent(committed, result)
          ? "no effect"
          : Views.listDefinitions(committed).stream()
                  .filter(view -> !Collections.disjoint(view.dependencies(), tableNames))
                  .toList()
              // The rows of each table with the domain decide whether its change succeeds.
              + (change instanceof BoundStatement.AlterDomain ? tableNames.toString() : "");
    } catch (RuntimeException e) {
      // It was bound to another catalog, whose columns and tables this one may lack.
      return e.toString();
    }
  }

  private void addDependencies(BoundStatement statement, Catalog base) {
    Dependencies dependencies = statement.dependencies();
    if (executedDependencyCount <= MAX_EXECUTED_DEPENDENCY_COUNT
        && executedStatements.add(dependencies)) {
      executedDependencyCount += dependencies.getEntries().size();
    }
    addWrittenTables(statement);
    hasUnlistedDependencies |=
        statement.effects().callsRoutines()
            || executedDependencyCount > MAX_EXECUTED_DEPENDENCY_COUNT;
    catalog = base;
  }

  private void addWrittenTables(BoundStatement statement) {
    boolean callsRoutines = statement.effects().callsRoutines();
    switch (statement.action()) {
      case BoundStatement.Query _, BoundStatement.RoutineCall _ when !callsRoutines -> {}
      case BoundStatement.Update update when !callsRoutines && !assignsKey(update) -> {}
      case BoundStatement.Modification write when !callsRoutines ->
          writtenTableNames.add(write.table().name());
      default -> {
        if (executedStatements.contains(statement.dependencies())) {
          unrestrictedStatements.add(statement.dependencies());
        }
      }
    }
  }

  private static boolean assignsKey(BoundStatement.Update update) {
    for (BoundStatement.Assignment assignment : update.assignments()) {
      if (RelatedTables.isKeyColumn(update.table(), assignment.columnIndex())) {
        return true;
      }
    }
    return false;
  }

  void addBindError(BindException error, Catalog base) {
    readSet.addReads(base, error.getDependencies().getEntries());
  }

  /**
   * Adds all dependencies of the statements so far, if a definition may have caused {@code error}
   * before any request met its fence.
   */
  void addExecutionError(MuroException error) {
    // The check of a unique key has met the fence of its table.
    if (error instanceof RaisedException
        || error.getSqlState() == SqlState.UNIQUE_VIOLATION
        || DEFINITION_ERROR_CLASSES.stream().noneMatch(error.getSqlState().getCode()::startsWith)) {
      return;
    }
    if (executedDependencyCount > MAX_EXECUTED_DEPENDENCY_COUNT) {
      readSet.addWholeCatalog(catalog);
    }
    executedStatements.forEach(
        dependencies -> readSet.addReads(catalog, dependencies.getEntries()));
    executedStatements.stream()
        .flatMap(Dependencies::streamRelationNames)
        .limit(Math.max(0, MAX_EXECUTED_DEPENDENCY_COUNT - earlierRelationNames.size()))
        .forEach(earlierRelationNames::add);
    hasUnlistedQuery |=
        hasQuery
            && executedDependencyCount + earlierRelationNames.size()
                > MAX_EXECUTED_DEPENDENCY_COUNT;
    executedStatements.clear();
    unrestrictedStatements.clear();
    hasUnlistedDependencies = true;
    executedDependencyCount = 0;
    if (error instanceof ConstraintViolationException violation) {
      // A foreign key can belong to a table that no statement names.
      readSet.addReads(
          catalog, List.of(new Dependency(Dependency.Kind.RELATION, violation.getTableName())));
    }
  }

  /**
   * Returns whether the statements so far would have done the same in {@code newer}, and no fence
   * since {@code pinned} guards a definition of a table whose keys they may have used.
   */
  boolean canSkipFences(Catalog pinned, Catalog newer) {
    // A restore can bring equal definitions back with other rows.
    return !hasUnlistedDependencies
        && pinned.listObjects(ClearedVersion.class).equals(newer.listObjects(ClearedVersion.class))
        && areNamesUnchanged(pinned, newer)
        && areTablesUnchanged(pinned, newer);
  }

  /**
   * As {@link #canSkipFences}, if all tables or groups are fenced, or the client relies on locks
   * that a fence would end.
   */
  boolean shouldSkipFences(StoredCatalog used, StoredCatalog newer) {
    Catalog pinned = used.catalog();
    return canSkipFences(pinned, newer.catalog())
        && (SchemaObjects.affectsAllTables(pinned, newer.catalog())
            || Revocations.existBetween(pinned, newer.catalog())
            || (hasExplicitLocks
                && used.handledLosses().equals(newer.handledLosses())
                && areUnchangedIn(newer)
                && tryAdvanceTo(newer.catalog())));
  }

  /** Returns whether the names that the statements so far have looked up mean the same in both. */
  boolean areNamesUnchanged(Catalog pinned, Catalog newer) {
    // The system catalog's rows are validated at the commit.
    return executedStatements.stream()
        .flatMap(statement -> statement.getEntries().stream())
        .filter(entry -> entry.kind() != Dependency.Kind.SYSTEM_TABLE)
        .distinct()
        .allMatch(entry -> entry.isUnchanged(pinned, newer));
  }

  /** Returns whether no query that may still be open can use a table that differs in both. */
  boolean areCursorsUnaffected(Catalog pinned, Catalog newer) {
    return !hasQuery || (!hasUnlistedQuery && areTablesUnchanged(pinned, newer));
  }

  private boolean areTablesUnchanged(Catalog pinned, Catalog newer) {
    return RelatedTables.areUnchanged(
        executedStatements.stream().flatMap(Dependencies::streamRelationNames).toList(),
        Stream.concat(
                Stream.concat(earlierRelationNames.stream(), writtenTableNames.stream()),
                unrestrictedStatements.stream().flatMap(Dependencies::streamRelationNames))
            .toList(),
        pinned,
        newer);
  }

  boolean reliesOnFences() {
    return reliesOnFences;
  }

  /** As {@link CatalogReadSet#tryAdvanceTo}. */
  boolean tryAdvanceTo(Catalog newer) {
    boolean isAdvanced = readSet.tryAdvanceTo(newer);
    catalog = isAdvanced ? newer : catalog;
    return isAdvanced;
  }

  /** Returns a catalog with every change whose writes {@code transaction} has read. */
  StoredCatalog readNewestCatalog(KvTransaction transaction) {
    // A locking read can see a commit that is not replicated yet.
    Futures.await(transaction.confirmReads());
    services.catalogStore().refreshCache();
    return services.catalogStore().getCache().getCurrent();
  }

  boolean isEmpty() {
    return readSet.isEmpty() && catalogQueries.isEmpty() && ineffectiveChanges.isEmpty();
  }

  boolean areUnchangedIn(StoredCatalog newest) {
    return readSet.isUnchangedIn(newest.catalog())
        && catalogQueries.stream().allMatch(query -> query.hasSameRowsIn(newest))
        && (ineffectiveChanges.isEmpty() || areNamesUnchanged(catalog, newest.catalog()))
        && ineffectiveChanges.stream().allMatch(entry -> hasSameOutcomeIn(entry, newest));
  }

  void releaseMemory() {
    if (memory != null) {
      memory.close();
    }
  }

  private boolean tryRetainQuery(
      CompiledStatement statement, EvaluationContext evaluation, StoredCatalog base) {
    if (!statement.readsOnlyCatalog() || catalogQueries.size() == MAX_QUERY_COUNT) {
      return false;
    }
    if (memory == null) {
      memory = new LedgerAccount(services.controls().memory(), MemoryUse.SESSIONS);
    }
    long heapBytes = estimateHeapBytes(statement, evaluation);
    if (heapBytes > MAX_QUERY_HEAP_BYTES || !memory.tryGrowTo(queryHeapBytes + heapBytes)) {
      return false;
    }
    queryHeapBytes += heapBytes;
    catalogQueries.add(
        new CatalogQuery(
            services.queries(),
            statement,
            statement.getPlan(true, evaluation),
            evaluation.withoutBindings(),
            base));
    return true;
  }

  private static long estimateHeapBytes(CompiledStatement statement, EvaluationContext evaluation) {
    return statement.estimateHeapBytes()
        + statement.getTextLength()
        + evaluation.getSettings().values().stream().mapToLong(String::length).sum()
        + IntStream.range(0, evaluation.getParameterCount())
            .mapToLong(index -> Values.estimateHeapBytes(evaluation.getParameter(index)))
            .sum();
  }
}
