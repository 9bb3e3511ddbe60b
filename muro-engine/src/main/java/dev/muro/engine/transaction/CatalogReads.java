package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.dependency.CatalogReadSet;
import dev.muro.catalog.dependency.Dependencies;
import dev.muro.catalog.dependency.Dependency;
import dev.muro.catalog.dependency.RelatedTables;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryUse;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.BindException;
import dev.muro.sql.RaisedException;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Values;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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

  /** The catalog of the last statement. */
  private Catalog catalog = Catalog.EMPTY;

  private int executedDependencyCount;
  private boolean reliesOnFences;

  /** Whether {@link #executedStatements} lacks something that a statement may have used. */
  private boolean hasUnlistedDependencies;

  CatalogReads(EngineServices services) {
    this.services = services;
  }

  /**
   * Adds the views of {@code statement}, and its reads of the system catalog in {@code evaluation}.
   */
  void addStatement(CompiledStatement statement, EvaluationContext evaluation) {
    Dependencies dependencies = statement.getDependencies();
    if (executedDependencyCount <= MAX_EXECUTED_DEPENDENCY_COUNT
        && executedStatements.add(dependencies)) {
      executedDependencyCount += dependencies.getEntries().size();
    }
    hasUnlistedDependencies |=
        statement.getBound().effects().callsRoutines()
            || executedDependencyCount > MAX_EXECUTED_DEPENDENCY_COUNT;
    reliesOnFences |= statement.usesRelationsOrRoutines();
    catalog = statement.getSchema().catalog();
    readSet.addReads(catalog, statement.getViewDependencies().getEntries());
    if (!statement.getCatalogTables().isEmpty() && !tryRetainQuery(statement, evaluation)) {
      readSet.addReads(catalog, statement.getCatalogTables().stream().map(Dependency::of).toList());
    }
  }

  void addBindError(BindException error) {
    readSet.addReads(error.getCatalog(), error.getDependencies().getEntries());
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
    executedStatements.clear();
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
    if (hasUnlistedDependencies) {
      return false;
    }
    // The system catalog's rows are validated at the commit.
    List<Dependency> dependencies =
        executedStatements.stream()
            .flatMap(statement -> statement.getEntries().stream())
            .filter(entry -> entry.kind() != Dependency.Kind.SYSTEM_TABLE)
            .distinct()
            .toList();
    return dependencies.stream().allMatch(entry -> entry.isUnchanged(pinned, newer))
        && RelatedTables.areUnchanged(
            executedStatements.stream().flatMap(Dependencies::streamRelationNames).toList(),
            pinned,
            newer);
  }

  /**
   * Fails with 40001 unless the transaction can continue with {@code locked}, whose version no
   * earlier fence rejects.
   */
  void checkLockedCatalog(StoredCatalog locked, Supplier<Catalog> pinned) {
    boolean skipsFences =
        reliesOnFences
            && locked.catalog().version() != pinned.get().version()
            && !canSkipFences(pinned.get(), locked.catalog());
    if (skipsFences || !areUnchangedIn(locked)) {
      services.catalogStore().refreshCache();
      throw new RetryTransactionException("the schema changed during the transaction");
    }
  }

  /** Returns a catalog with every change whose writes {@code transaction} has read. */
  StoredCatalog readNewestCatalog(KvTransaction transaction) {
    // A locking read can see a commit that is not replicated yet.
    Futures.await(transaction.confirmReads());
    services.catalogStore().refreshCache();
    return services.catalogStore().getCache().getCurrent();
  }

  boolean isEmpty() {
    return readSet.isEmpty() && catalogQueries.isEmpty();
  }

  boolean areUnchangedIn(StoredCatalog newest) {
    return readSet.isUnchangedIn(newest.catalog())
        && catalogQueries.stream().allMatch(query -> query.hasSameRowsIn(newest));
  }

  void releaseMemory() {
    if (memory != null) {
      memory.close();
    }
  }

  private boolean tryRetainQuery(CompiledStatement statement, EvaluationContext evaluation) {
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
            evaluation.withoutBindings()));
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
