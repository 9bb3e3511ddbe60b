package dev.muro.planner;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.cost.Cost;
import dev.muro.exec.QueryMeasurement;
import dev.muro.exec.distributed.ExecutionActuals;
import dev.muro.exec.distributed.StageActuals;
import dev.muro.exec.modify.RowModifier;
import dev.muro.exec.operator.Counter;
import dev.muro.exec.operator.PlanCounters;
import dev.muro.exec.plan.PlanNode;
import dev.muro.planner.physical.PhysicalPlan;
import dev.muro.planner.physical.PlanningEnvironment;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats the rows of EXPLAIN. */
public final class PlanExplainer {
  /** What an execution measured. */
  record Actuals(ExecutionActuals execution, long elapsedNanos) {}

  private static final int MAX_LISTED_NODES = 16;

  private PlanExplainer() {}

  /** Returns one line for each operator of {@code plan}, with its estimates. */
  public static List<String> formatEstimates(StatementPlan plan) {
    return formatOperators(plan, Map.of(), null);
  }

  /** Returns the operators of {@code plan} with what a distributed execution measured. */
  static QueryMeasurement describeExecution(
      StatementPlan plan, ClusterTopology topology, ExecutionActuals actuals) {
    // Only the statement cache accounts for the memory of plans.
    WeakReference<StatementPlan> reference = new WeakReference<>(plan);
    return new QueryMeasurement(
        actuals.counters().sum(Counter.WIDE_AREA_BYTES),
        () -> {
          StatementPlan cached = reference.get();
          Map<Integer, String> nodeNamesByStage = new LinkedHashMap<>();
          actuals
              .stages()
              .forEach(
                  (id, stage) -> nodeNamesByStage.put(id, formatNodes(stage.nodes(), topology)));
          return cached == null
              ? List.of()
              : formatOperators(cached, nodeNamesByStage, new Actuals(actuals, 0));
        });
  }

  private static List<String> formatOperators(
      StatementPlan plan, Map<Integer, String> nodeNamesByStage, @Nullable Actuals actuals) {
    List<String> lines = new ArrayList<>();
    RowModifier modifier = plan.getModifier();
    if (modifier != null) {
      lines.add(modifier.getDescription());
    }
    List<PhysicalPlan.OperatorEstimate> operators = plan.getPhysicalPlan().operators();
    for (int nodeId = 0; nodeId < operators.size(); nodeId++) {
      PhysicalPlan.OperatorEstimate operator = operators.get(nodeId);
      int depth = operator.depth() + (modifier == null ? 0 : 1);
      StringBuilder line = new StringBuilder("  ".repeat(depth)).append(depth == 0 ? "" : "-> ");
      line.append(operator.description().get());
      String nodes = nodeNamesByStage.get(nodeId);
      if (nodes != null) {
        line.append(" from ").append(nodes);
      }
      line.append(
          String.format(
              Locale.ROOT, "  (rows=%.0f %s)", operator.rowCount(), formatCost(operator.cost())));
      if (actuals != null) {
        line.append(formatActuals(nodeId, operator.node(), actuals.execution()));
      }
      lines.add(line.toString());
    }
    return lines;
  }

  /** Returns one row per line; {@code nodesByStage} locates each exchange's input. */
  static List<@Nullable Object[]> explain(
      StatementPlan plan,
      PlanningEnvironment environment,
      Map<Integer, List<NodeId>> nodesByStage,
      @Nullable Actuals actuals) {
    Map<Integer, String> nodeNamesByStage = new LinkedHashMap<>();
    nodesByStage.forEach(
        (stage, nodes) -> nodeNamesByStage.put(stage, formatNodes(nodes, environment.topology())));
    List<String> lines = formatOperators(plan, nodeNamesByStage, actuals);
    StepPlans steps = plan.getSteps();
    for (StepPlans.Step step : steps == null ? List.<StepPlans.Step>of() : steps.steps()) {
      if (!step.bound().isMain()) {
        lines.add("With result" + -step.bound().parameterIndex());
        formatEstimates(step.plan()).forEach(line -> lines.add("  " + line));
      }
    }
    lines.add("Gateway: " + environment.topology().getNode(environment.gateway()).name());
    if (actuals != null) {
      ExecutionActuals execution = actuals.execution();
      lines.add(
          "Wide-area bytes of exchanges: " + execution.counters().sum(Counter.WIDE_AREA_BYTES));
      if (execution.restartCount() > 0) {
        lines.add("Restarts: " + execution.restartCount());
      }
      lines.add(
          String.format(Locale.ROOT, "Execution time: %.3f ms", actuals.elapsedNanos() / 1e6));
    }
    return lines.stream().map(line -> new Object[] {line}).toList();
  }

  private static String formatActuals(int nodeId, PlanNode node, ExecutionActuals execution) {
    PlanCounters counters = execution.counters();
    Map<String, Long> values = new LinkedHashMap<>();
    StageActuals stage = execution.stages().get(nodeId);
    if (stage != null) {
      values.put("chunks", (long) stage.chunkCount());
      values.put("reassigned_chunks", (long) stage.movedChunkCount());
      values.put("redone_chunks", (long) stage.redoneChunkCount());
      values.put("partition_helpers", (long) stage.helperCount());
    }
    values.put("filter_bytes", counters.get(nodeId, Counter.FILTER_BYTES));
    if (node instanceof PlanNode.KeyFilterProbe) {
      values.put(
          "removed_rows",
          counters.get(nodeId + 1, Counter.ROWS) - counters.get(nodeId, Counter.ROWS));
    }
    values.put("skew_splits", counters.get(nodeId, Counter.HEAVY_KEY_SPLITS));
    values.put("heavy_key_rows", counters.get(nodeId, Counter.HEAVY_KEY_ROWS));
    values.put("helper_rows", counters.get(nodeId, Counter.HELPER_ROWS));
    values.values().removeIf(value -> value == 0);
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                " (actual rows=%d time=%.2fms",
                counters.get(nodeId, Counter.ROWS),
                counters.get(nodeId, Counter.NANOS) / 1e6));
    if (stage != null || node instanceof PlanNode.KeyFilterBuild) {
      text.append(" wan_bytes=").append(counters.get(nodeId, Counter.WIDE_AREA_BYTES));
    }
    values.forEach((name, value) -> text.append(' ').append(name).append('=').append(value));
    return text.append(')').toString();
  }

  private static String formatCost(Cost cost) {
    return String.format(
        Locale.ROOT,
        "time=%.2fms cpu=%.2fms wan_bytes=%.0f",
        cost.responseSeconds() * 1e3,
        cost.cpuSeconds() * 1e3,
        cost.wideAreaBytes());
  }

  private static String formatNodes(List<NodeId> nodes, ClusterTopology topology) {
    if (nodes.size() > MAX_LISTED_NODES) {
      return nodes.size()
          + " nodes in "
          + nodes.stream().map(topology::getSiteOf).distinct().count()
          + " sites";
    }
    return nodes.stream()
        .map(node -> topology.getNode(node).name())
        .collect(Collectors.joining(", "));
  }
}
