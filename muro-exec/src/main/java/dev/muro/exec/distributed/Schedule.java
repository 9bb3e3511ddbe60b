package dev.muro.exec.distributed;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.Routing;
import dev.muro.exec.plan.StagePlacement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Where the tasks of one attempt run. Stages are identified by the plan node of their exchange.
 *
 * @param rangesByStage each node's suffix ranges, for the stages that run at the data
 */
public record Schedule(
    Map<Integer, List<NodeId>> nodesByStage, Map<Integer, Map<NodeId, List<Span>>> rangesByStage) {
  /** Resolves the placement of each stage of {@code plan}. */
  public static Schedule create(
      PlanNode plan,
      NodeId gateway,
      Function<SiteId, List<NodeId>> siteNodes,
      Function<StagePlacement.AtData, Map<NodeId, List<Span>>> rangeAssigner) {
    Schedule schedule = new Schedule(new TreeMap<>(), new TreeMap<>());
    schedule.nodesByStage.put(Stage.ROOT_ID, List.of(gateway));
    Map<Integer, Set<NodeId>> inputNodesByStage = new HashMap<>();
    for (Stage stage : Stage.listStages(plan)) {
      Set<NodeId> nodes =
          switch (stage.exchange().placement()) {
            case StagePlacement.AtGateway _ -> Set.of(gateway);
            case StagePlacement.AtSite(var site) -> Set.copyOf(siteNodes.apply(site));
            case StagePlacement.AtInputs _ ->
                Objects.requireNonNull(inputNodesByStage.get(stage.id()), "repartitioned input");
            case StagePlacement.AtData placement -> {
              Map<NodeId, List<Span>> ranges = rangeAssigner.apply(placement);
              schedule.rangesByStage.put(stage.id(), ranges);
              yield ranges.keySet();
            }
          };
      schedule.nodesByStage.put(stage.id(), nodes.stream().sorted().toList());
      if (stage.exchange().routing() instanceof Routing.Repartition) {
        inputNodesByStage
            .computeIfAbsent(stage.consumerStageId(), _ -> new TreeSet<>())
            .addAll(nodes);
      }
    }
    return schedule;
  }

  TaskRequest.Start createStart(QueryId queryId, QueryDefinition definition, NodeId receiver) {
    Map<Integer, List<Span>> ranges = new TreeMap<>();
    rangesByStage.forEach(
        (stageId, byNode) -> ranges.put(stageId, byNode.getOrDefault(receiver, List.of())));
    return new TaskRequest.Start(queryId, definition, nodesByStage, ranges);
  }
}
