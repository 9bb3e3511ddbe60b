package dev.muro.allocator.design;

import dev.muro.catalog.TableDescriptor;
import dev.muro.common.SiteId;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.workload.WhatIfPlanner;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The rate at which one short statement uses {@code columns} of a table's rows.
 *
 * @param originShares the share of the executions at each site
 */
record TableUse(
    int tableId,
    Kind kind,
    BitSet columns,
    double rowsPerSecond,
    Map<SiteId, Double> originShares) {
  TableUse(int tableId, Kind kind, BitSet columns, double rowsPerSecond) {
    this(tableId, kind, columns, rowsPerSecond, Map.of());
  }

  /** Each is bound and planned once per round. */
  private static final int MAX_STATEMENT_COUNT = 64;

  /** A deletion counts as an update of all columns. */
  enum Kind {
    READ,
    UPDATE,
    INSERT
  }

  /** Returns the uses of the most frequent short statements among {@code rates}. */
  static List<TableUse> listUses(PlanningEnvironment environment, List<StatementRate> rates) {
    Map<String, StatementRate> ratesByText = new LinkedHashMap<>();
    rates.stream()
        .filter(rate -> !rate.isAnalytic())
        .forEach(rate -> ratesByText.merge(rate.statement().sql(), rate, TableUse::addRates));
    return ratesByText.values().stream()
        .sorted(Comparator.comparingDouble(StatementRate::executionsPerSecond).reversed())
        .limit(MAX_STATEMENT_COUNT)
        .flatMap(
            total -> analyzeStatement(environment, total).map(use -> use.withOrigins(total, rates)))
        .toList();
  }

  private TableUse withOrigins(StatementRate total, List<StatementRate> rates) {
    Map<SiteId, Double> shares = new TreeMap<>();
    rates.stream()
        .filter(
            rate -> !rate.isAnalytic() && rate.statement().sql().equals(total.statement().sql()))
        .forEach(
            rate ->
                shares.merge(
                    rate.origin(),
                    rate.executionsPerSecond() / total.executionsPerSecond(),
                    Double::sum));
    return new TableUse(tableId, kind, columns, rowsPerSecond, shares);
  }

  /** Returns the columns that updates assign, in a table of {@code columnCount} columns. */
  static List<Integer> listUpdatedColumns(List<TableUse> uses, int columnCount) {
    BitSet columns = new BitSet();
    uses.stream()
        .filter(use -> use.kind() == Kind.UPDATE && use.columns().cardinality() < columnCount)
        .forEach(use -> columns.or(use.columns()));
    return columns.stream().boxed().toList();
  }

  static BitSet toBitSet(Collection<Integer> columns) {
    BitSet set = new BitSet();
    columns.forEach(set::set);
    return set;
  }

  private static StatementRate addRates(StatementRate first, StatementRate second) {
    return new StatementRate(
        first.origin(),
        first.statement(),
        false,
        first.executionsPerSecond() + second.executionsPerSecond(),
        first.rowsPerSecond() + second.rowsPerSecond());
  }

  private static Stream<TableUse> analyzeStatement(
      PlanningEnvironment environment, StatementRate rate) {
    return FailureIsolation.tryCompute(
            "a statement",
            () ->
                WhatIfPlanner.bindAction(rate.statement(), environment.catalog())
                    .map(action -> analyzeAction(environment, rate, action).toList()))
        .stream()
        .flatMap(List::stream);
  }

  private static Stream<TableUse> analyzeAction(
      PlanningEnvironment environment, StatementRate rate, BoundStatement.Action action) {
    return switch (action) {
      case BoundStatement.ModifyingWith with ->
          with.writeOrder().stream()
              .flatMap(index -> analyzeAction(environment, rate, with.steps().get(index).action()));
      case BoundStatement.Insert insert ->
          Stream.of(useAllColumns(insert.table(), Kind.INSERT, rate));
      case BoundStatement.Merge merge -> Stream.of(useAllColumns(merge.table(), Kind.UPDATE, rate));
      case BoundStatement.Delete delete ->
          Stream.of(useAllColumns(delete.table(), Kind.UPDATE, rate));
      case BoundStatement.Update update ->
          Stream.of(
              new TableUse(
                  update.table().id(),
                  Kind.UPDATE,
                  toBitSet(
                      update.assignments().stream()
                          .map(BoundStatement.Assignment::columnIndex)
                          .toList()),
                  rate.rowsPerSecond()));
      case BoundStatement.Query _ ->
          AnalyticWorkload.planStatement(
                  environment, rate, environment.catalog(), environment.layout())
              .stream()
              .flatMap(plan -> plan.accesses().stream())
              // A short plan's estimates assume large tables, and its LIMIT ends its reads early.
              .map(
                  access ->
                      new TableUse(
                          access.tableId(),
                          Kind.READ,
                          toBitSet(access.columns()),
                          Math.min(
                              access.rowCount() * rate.executionsPerSecond(),
                              Math.max(rate.executionsPerSecond(), rate.rowsPerSecond()))));
      default -> Stream.empty();
    };
  }

  private static TableUse useAllColumns(TableDescriptor table, Kind kind, StatementRate rate) {
    BitSet columns = new BitSet();
    columns.set(0, table.columns().size());
    return new TableUse(table.id(), kind, columns, rate.rowsPerSecond());
  }

  static boolean isTime(SqlType type) {
    return List.of(TypeKind.TIMESTAMPTZ, TypeKind.TIMESTAMP, TypeKind.DATE).contains(type.kind());
  }
}
