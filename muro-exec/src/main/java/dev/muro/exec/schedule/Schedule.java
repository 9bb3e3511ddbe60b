package dev.muro.exec.schedule;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.Routing;
import dev.muro.exec.plan.StagePlacement;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Where the stages of one attempt start. Stages are identified by the plan node of their exchange.
 *
 * @param chunksByStage the chunks of the stages that run at the data
 */
public record Schedule(
    Map<Integer, StageNodes> nodesByStage, Map<Integer, ChunkAssignment> chunksByStage) {
  /** Bounds the streams of a producer, so that a repartition's messages are linear in the nodes. */
  private static final int MAX_PARTITION_COUNT = 128;

  /** Resolves the placement of each stage of {@code plan}. Blocks for missing key samples. */
  public static Schedule create(PlanNode plan, SchedulingContext context) {
    Schedule schedule = new Schedule(new TreeMap<>(), new TreeMap<>());
    List<NodeId> gateway = List.of(context.gateway());
    schedule.nodesByStage.put(Stage.ROOT_ID, new StageNodes(gateway, gateway));
    Map<Integer, Set<NodeId>> inputNodesByStage = new HashMap<>();
    for (Stage stage : Stage.listStages(plan)) {
      Set<NodeId> inputNodes = inputNodesByStage.getOrDefault(stage.id(), Set.of());
      Collection<NodeId> members =
          switch (stage.exchange().placement()) {
            case StagePlacement.AtGateway _ -> gateway;
            case StagePlacement.AtInputs _ -> inputNodes;
            case StagePlacement.AtSite(var site) -> listSiteNodes(site, context);
            case StagePlacement.AtData _ -> {
              ChunkAssignment assignment = assignChunks(stage, context);
              schedule.chunksByStage.put(stage.id(), assignment);
              yield assignment.nodes();
            }
          };
      List<NodeId> nodes = members.stream().sorted().toList();
      schedule.nodesByStage.put(
          stage.id(),
          new StageNodes(
              nodes, inputNodes.isEmpty() ? List.of() : choosePartitionOwners(nodes, context)));
      if (stage.exchange().routing() instanceof Routing.Repartition) {
        inputNodesByStage
            .computeIfAbsent(stage.consumerStageId(), _ -> new TreeSet<>())
            .addAll(schedule.listStartingNodes(stage.id()));
      }
    }
    return schedule;
  }

  /** Returns the nodes that have work in each stage at its start. */
  public Map<Integer, List<NodeId>> listStartingNodes() {
    Map<Integer, List<NodeId>> startingNodes = new TreeMap<>();
    nodesByStage
        .keySet()
        .forEach(stageId -> startingNodes.put(stageId, listStartingNodes(stageId)));
    return startingNodes;
  }

  private List<NodeId> listStartingNodes(int stageId) {
    ChunkAssignment chunks = chunksByStage.get(stageId);
    return chunks == null
        ? Objects.requireNonNull(nodesByStage.get(stageId)).nodes()
        : List.copyOf(chunks.groupByOwner().keySet());
  }

  private static ChunkAssignment assignChunks(Stage stage, SchedulingContext context) {
    if (context.isLocal()) {
      return ChunkAssignment.createLocal(context.gateway());
    }
    StagePlacement.AtData placement = stage.getScanPlacement();
    Layout layout = context.copies().getLayout();
    double tableBytes = context.copies().estimateStoredBytes(placement.table());
    List<SizedChunk> chunks =
        context.cutter().cutTable(placement.keySpaceId(), placement.cutDepth(), layout, tableBytes);
    return ChunkAssignment.create(
        chunks,
        context.history().findReaders(stage.getScanKey(), placement.table().layout(), chunks),
        placement,
        layout,
        stage.hasInputs(),
        context);
  }

  private static List<NodeId> listSiteNodes(SiteId site, SchedulingContext context) {
    List<NodeId> nodes = new ArrayList<>(context.topology().getNodesOf(site));
    nodes.removeAll(context.excludedNodes());
    return nodes.isEmpty() || context.isLocal() ? List.of(context.gateway()) : nodes;
  }

  /** Nodes are numbered site by site, so equal steps through them cover the sites evenly. */
  private static List<NodeId> choosePartitionOwners(List<NodeId> nodes, SchedulingContext context) {
    List<NodeId> idleNodes = context.removeBusyNodes(nodes);
    // The planner has divided the stage's memory among all its nodes.
    List<NodeId> candidates = 2 * idleNodes.size() > nodes.size() ? idleNodes : nodes;
    int count = Math.min(candidates.size(), MAX_PARTITION_COUNT);
    return IntStream.range(0, count)
        .mapToObj(index -> candidates.get(index * candidates.size() / count))
        .toList();
  }
}
