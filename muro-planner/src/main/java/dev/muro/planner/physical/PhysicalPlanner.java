package dev.muro.planner.physical;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.exec.plan.IndexAccess;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.TableRead;
import dev.muro.planner.logical.Projection;
import dev.muro.planner.logical.RelationBuilder;
import dev.muro.planner.logical.Variables;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns a logical plan into the cheapest physical plan that it finds. Does no I/O. */
public final class PhysicalPlanner {
  /**
   * The most core time of a short plan: about 500 seeks. A plan of a table scan exceeds it, since
   * the first search prices every table as large.
   */
  private static final double MAX_SHORT_CPU_SECONDS = 0.02;

  private PhysicalPlanner() {}

  /**
   * Searches first for a short plan under the transactional objective, so that latency-critical
   * statements neither pay for the full search nor depend on the statistics being current.
   */
  public static PhysicalPlan plan(
      LogicalPlan plan,
      PlanningEnvironment environment,
      boolean mayDistribute,
      EvaluationContext evaluation) {
    Variables variables = new Variables();
    Projection query = RelationBuilder.build(plan, variables);
    Estimator estimator = new Estimator(environment, variables);
    Pricer pricer = new Pricer(environment);
    Function<Search.Mode, Candidate> findPlan =
        mode ->
            new RelationPlanner(
                    new Search(mode, environment.catalog(), variables, estimator, pricer))
                .planAtGateway(query);
    Candidate best = findPlan.apply(Search.Mode.SHORT);
    boolean isShort = best.cost().cpuSeconds() <= MAX_SHORT_CPU_SECONDS;
    if (!isShort) {
      best = findPlan.apply(mayDistribute ? Search.Mode.DISTRIBUTED : Search.Mode.LOCAL);
    }
    List<PhysicalPlan.OperatorEstimate> operators = new ArrayList<>();
    collectOperators(best, 0, operators);
    Map<Integer, Double> rowCounts = new LinkedHashMap<>();
    estimator
        .getUsedStatistics()
        .forEach((tableId, table) -> rowCounts.put(tableId, table.rowCount()));
    return new PhysicalPlan(
        best.node(), operators, isShort, rowCounts, listAccesses(operators, environment));
  }

  private static void collectOperators(
      Candidate candidate, int depth, List<PhysicalPlan.OperatorEstimate> operators) {
    operators.add(
        new PhysicalPlan.OperatorEstimate(
            candidate.node(),
            depth,
            candidate.description(),
            candidate.rows().expected(),
            candidate.cost()));
    candidate.inputs().forEach(input -> collectOperators(input, depth + 1, operators));
  }

  private static List<TableAccess> listAccesses(
      List<PhysicalPlan.OperatorEstimate> operators, PlanningEnvironment environment) {
    List<TableAccess> accesses = new ArrayList<>();
    for (PhysicalPlan.OperatorEstimate operator : operators) {
      switch (operator.node()) {
        case PlanNode.RangeScan(var read) ->
            accesses.add(
                createAccess(
                    read,
                    null,
                    environment.statistics().getStatistics(read.table()).rowCount(),
                    environment));
        case PlanNode.IndexSeek seek ->
            accesses.add(
                createAccess(seek.read(), seek.access(), operator.rowCount(), environment));
        case PlanNode.LookupJoin join ->
            accesses.add(
                createAccess(join.read(), join.access(), operator.rowCount(), environment));
        default -> {}
      }
    }
    return accesses;
  }

  private static TableAccess createAccess(
      TableRead read,
      @Nullable IndexAccess access,
      double rowCount,
      PlanningEnvironment environment) {
    IndexDescriptor index = access == null ? read.table().getClusteredIndex() : access.index();
    BitSet columns = Expressions.getReferencedColumns(read.filter());
    read.outputColumns().forEach(columns::set);
    columns.clear(read.table().columns().size());
    Map<GroupId, NodeId> copies = new TreeMap<>();
    environment
        .layout()
        .partitionSpan(index.getSpan())
        .forEach(segment -> copies.put(segment.route().getGroupId(), segment.route().leader()));
    return new TableAccess(
        read.table().id(),
        index.keySpaceId(),
        access == null,
        columns.stream().boxed().toList(),
        read.filter(),
        rowCount,
        copies);
  }
}
