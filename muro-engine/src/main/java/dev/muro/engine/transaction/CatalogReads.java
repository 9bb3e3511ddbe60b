package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.EnumDescriptor;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.postgres.BaseTable;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryUse;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.planner.StatementPlan;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.RaisedException;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadPolicy;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Values;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The definitions that a transaction has used, perhaps without meeting their fences. A writer
 * validates them at its commit, since an earlier lock would hold up all schema changes.
 */
final class CatalogReads {
  /** Further queries count as reads of their whole relations. */
  private static final int MAX_QUERY_COUNT = 32;

  private static final long MAX_QUERY_HEAP_BYTES = 1 << 20;

  private final List<CatalogQuery> catalogQueries = new ArrayList<>(0);
  private long queryHeapBytes;
  private @Nullable LedgerAccount memory;
  private final Set<BaseTable> tables = EnumSet.noneOf(BaseTable.class);
  private final Set<ViewDescriptor> views = new HashSet<>();

  private final Set<String> namedRelations = new HashSet<>();
  private final Set<Span> routineSpans = new HashSet<>();

  /** The {@link #routineSpans} at the last error. */
  private final Set<Span> failedRoutineSpans = new HashSet<>();

  private boolean mayLackEnumLabel;

  /** The tables whose columns or constraints may have caused an error. */
  private final Set<String> violatedTableNames = new HashSet<>();

  /**
   * {@code memoryReserver} returns whether the retained queries may take that many bytes in all.
   */
  void addStatement(
      CompiledStatement statement,
      StatementPlan plan,
      EngineServices services,
      EvaluationContext evaluation) {
    boolean isCandidate = statement.readsOnlyCatalog() && catalogQueries.size() < MAX_QUERY_COUNT;
    long heapBytes = isCandidate ? estimateHeapBytes(statement, evaluation) : 0;
    if (isCandidate
        && heapBytes <= MAX_QUERY_HEAP_BYTES
        && getMemory(services).tryGrowTo(queryHeapBytes + heapBytes)) {
      queryHeapBytes += heapBytes;
      catalogQueries.add(
          new CatalogQuery(services.queries(), statement, plan, evaluation.withoutBindings()));
    } else {
      tables.addAll(plan.getCatalogTables());
    }
    views.addAll(statement.getViews());
    namedRelations.addAll(statement.getRelationNames());
    if (plan.callsRoutines()) {
      routineSpans.addAll(plan.getReadSpans());
    }
  }

  void releaseMemory() {
    if (memory != null) {
      memory.close();
    }
  }

  private LedgerAccount getMemory(EngineServices services) {
    if (memory == null) {
      memory = new LedgerAccount(services.controls().memory(), MemoryUse.SESSIONS);
    }
    return memory;
  }

  private static long estimateHeapBytes(CompiledStatement statement, EvaluationContext evaluation) {
    return statement.estimateHeapBytes()
        + statement.getTextLength()
        + evaluation.getSettings().values().stream().mapToLong(String::length).sum()
        + IntStream.range(0, evaluation.getParameterCount())
            .mapToLong(index -> Values.estimateHeapBytes(evaluation.getParameter(index)))
            .sum();
  }

  /** Adds the definitions that may have caused {@code error}, which the transaction may outlast. */
  void addError(MuroException error) {
    SqlState state = error.getSqlState();
    if (error instanceof ConstraintViolationException violation) {
      // The check of a unique key has met the fence of its table.
      if (state != SqlState.UNIQUE_VIOLATION) {
        violatedTableNames.add(violation.getTableName());
      }
    } else if (!(error instanceof RaisedException)
        && Stream.of("22", "42").anyMatch(state.getCode()::startsWith)) {
      violatedTableNames.addAll(namedRelations);
      failedRoutineSpans.addAll(routineSpans);
      switch (state) {
        case UNDEFINED_TABLE -> tables.add(BaseTable.RELATIONS);
        case UNDEFINED_COLUMN -> tables.add(BaseTable.COLUMNS);
        case UNDEFINED_FUNCTION -> tables.add(BaseTable.ROUTINES);
        case UNDEFINED_OBJECT -> tables.addAll(List.of(BaseTable.TYPES, BaseTable.CONSTRAINTS));
        case INVALID_COLUMN_REFERENCE -> tables.add(BaseTable.INDEXES);
        case INVALID_TEXT_REPRESENTATION -> mayLackEnumLabel = true;
        default -> {}
      }
    }
  }

  /** Returns whether {@code stored} has the definitions that were read from {@code used}. */
  boolean areUnchanged(Catalog used, StoredCatalog stored) {
    Catalog newest = stored.catalog();
    return used.version() == newest.version()
        || (newest.views().values().containsAll(views)
            && (!mayLackEnumLabel
                || newest.objects().containsAll(used.listObjects(EnumDescriptor.class)))
            && Stream.concat(
                    violatedTableNames.stream(),
                    used.tables().values().stream()
                        .filter(
                            table ->
                                failedRoutineSpans.stream()
                                    .anyMatch(table.listSpans().getFirst()::overlaps))
                        .map(TableDescriptor::name))
                .allMatch(name -> findConstraints(used, name).equals(findConstraints(newest, name)))
            && tables.stream().allMatch(table -> PostgresCatalog.hasEqualRows(used, newest, table))
            && catalogQueries.stream().allMatch(query -> query.hasSameRowsIn(stored)));
  }

  private static Optional<List<?>> findConstraints(Catalog catalog, String tableName) {
    return catalog
        .findTable(tableName)
        .map(
            table ->
                List.of(
                    table.columns(),
                    table.checks(),
                    table.foreignKeys().stream().map(ForeignKey::name).toList()));
  }

  /**
   * Orders {@code transaction} before later schema changes, or fails with 40001 after one that
   * matters. Blocks.
   */
  void validateReads(KvTransaction transaction, Catalog used, CatalogStore store) {
    if (catalogQueries.isEmpty()
        && tables.isEmpty()
        && views.isEmpty()
        && violatedTableNames.isEmpty()
        && failedRoutineSpans.isEmpty()
        && !mayLackEnumLabel) {
      return;
    }
    transaction.setReadPolicy(ReadPolicy.LOCK);
    transaction.setLeasedReads(false);
    if (store.readVersion(transaction) != used.version()) {
      // The version may be that of a commit which is not replicated yet.
      Futures.await(transaction.confirmReads());
      store.refreshCache();
      if (!areUnchanged(used, store.getCache().getCurrent())) {
        throw new RetryTransactionException(
            "the system catalog changed after the transaction read it");
      }
    }
  }
}
