package dev.muro.allocator.design;

import dev.muro.catalog.TableDescriptor;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.workload.WhatIfPlanner;
import dev.muro.sql.plan.BoundStatement;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The rate at which one short statement uses {@code columns} of a table's rows. */
record TableUse(int tableId, Kind kind, BitSet columns, double rowsPerSecond) {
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
        .flatMap(rate -> analyzeStatement(environment, rate))
        .toList();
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
    return switch (WhatIfPlanner.bindAction(rate.statement(), environment.catalog()).orElse(null)) {
      case BoundStatement.Insert insert ->
          Stream.of(useAllColumns(insert.table(), Kind.INSERT, rate));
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
      case null, default -> Stream.empty();
    };
  }

  private static TableUse useAllColumns(TableDescriptor table, Kind kind, StatementRate rate) {
    BitSet columns = new BitSet();
    columns.set(0, table.columns().size());
    return new TableUse(table.id(), kind, columns, rate.rowsPerSecond());
  }
}
