package dev.muro.allocator.design;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SliceRange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.NodeId;
import dev.muro.cost.Objective;
import dev.muro.planner.physical.PhysicalPlan;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.physical.TableAccess;
import dev.muro.planner.workload.WhatIfPlanner;
import dev.muro.replica.Layout;
import dev.muro.types.EvaluationContext;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The analytic queries, which it prices by planning them for real and hypothetical layouts. */
final class AnalyticWorkload {
  /** Each is planned several times per round. */
  private static final int MAX_QUERY_COUNT = 16;

  /**
   * Multiplied by the rate of short operations, the weight of the analytic queries. A query that is
   * always running then counts about a tenth as much as all short operations, however many.
   */
  private static final double WEIGHT_PER_OPERATION = 0.1;

  /** A query with its plan for the present layout. */
  record Query(StatementRate rate, PhysicalPlan plan) {
    EvaluationContext decodeEvaluation() {
      return EvaluationContext.decode(rate.statement().evaluationContext());
    }

    boolean readsTable(int tableId) {
      return plan.accesses().stream().anyMatch(access -> access.tableId() == tableId);
    }
  }

  private final PlanningEnvironment environment;
  private final Objective objective;
  private final double weight;
  private final List<Query> queries;

  AnalyticWorkload(
      PlanningEnvironment environment,
      List<StatementRate> rates,
      double alpha,
      double operationsPerSecond) {
    this.environment = environment;
    this.objective = Objective.ANALYTIC.withAlpha(alpha);
    this.weight = Math.max(1, WEIGHT_PER_OPERATION * operationsPerSecond);
    this.queries =
        rates.stream()
            .filter(StatementRate::isAnalytic)
            .sorted(Comparator.comparingDouble(StatementRate::executionsPerSecond).reversed())
            .limit(MAX_QUERY_COUNT)
            .flatMap(
                rate ->
                    planStatement(environment, rate, environment.catalog(), environment.layout())
                        .map(plan -> new Query(rate, plan))
                        .stream())
            .toList();
  }

  /** Returns the plan of the query {@code rate} at its origin, or empty if it is no valid query. */
  static Optional<PhysicalPlan> planStatement(
      PlanningEnvironment present, StatementRate rate, Catalog catalog, Layout layout) {
    NodeId gateway =
        present.topology().getNodesOf(rate.origin()).stream().findFirst().orElse(present.gateway());
    PlanningEnvironment assumed =
        new PlanningEnvironment(
            catalog,
            present.statistics(),
            layout,
            present.topology(),
            gateway,
            present.costModel(),
            present.memoryBytes());
    return FailureIsolation.tryCompute(
        "a statement",
        () -> WhatIfPlanner.bind(rate.statement(), catalog).map(planner -> planner.plan(assumed)));
  }

  List<Query> listQueries(Predicate<Query> filter) {
    return queries.stream().filter(filter).toList();
  }

  /** Returns the score per second of {@code selected} with their best plans for another design. */
  double computeScore(List<Query> selected, Catalog catalog, Layout layout) {
    return selected.stream()
        .mapToDouble(
            query ->
                computeScore(
                    query,
                    planStatement(environment, query.rate(), catalog, layout).orElse(query.plan())))
        .sum();
  }

  /**
   * Returns the key spaces of {@code catalog} that {@code selected} read, by the present identifier
   * of their table.
   */
  Map<Integer, Set<Integer>> listReadKeySpaces(List<Query> selected, Catalog catalog) {
    Map<Integer, Set<Integer>> keySpacesByTable = new TreeMap<>();
    for (Query query : selected) {
      for (TableAccess access : query.plan().accesses()) {
        TableDescriptor table =
            catalog.getTable(environment.catalog().getTable(access.tableId()).name());
        SliceRange slices =
            SliceRange.pruneSlices(table.layout(), access.filter(), query.decodeEvaluation());
        Set<Integer> keySpaceIds =
            keySpacesByTable.computeIfAbsent(access.tableId(), _ -> new TreeSet<>());
        keySpaceIds.add(access.keySpaceId() == access.tableId() ? table.id() : access.keySpaceId());
        keySpaceIds.addAll(
            table.layout().listKeySpaces(TableUse.toBitSet(access.columns()), slices));
      }
    }
    return keySpacesByTable;
  }

  private double computeScore(Query query, PhysicalPlan plan) {
    return weight * query.rate().executionsPerSecond() * objective.computeScore(plan.getCost());
  }
}
