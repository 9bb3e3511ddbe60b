package dev.muro.exec.distributed;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Invariants;
import dev.muro.common.NodeId;
import dev.muro.exec.exchange.Inbox;
import dev.muro.exec.exchange.PageTotal;
import dev.muro.exec.schedule.Chunk;
import dev.muro.exec.schedule.ChunkAssignment;
import dev.muro.exec.schedule.ChunkBalancer;
import dev.muro.exec.schedule.PartitionBalancer;
import dev.muro.exec.schedule.SchedulingContext;
import dev.muro.exec.schedule.SplittableJoin;
import dev.muro.exec.schedule.Stage;
import dev.muro.exec.schedule.StageNodes;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's view of one stage. Its work consists of units, which are chunks or else tasks. When
 * each has ended exactly once, the receivers learn how many pages to expect. Confined to the
 * control thread.
 */
final class StageTracker {
  private final LocalQuery query;
  private final QueryGraph graph;
  private final Stage stage;
  private final BiConsumer<NodeId, TaskRequest> sender;
  private final BitSet unfinishedUnits = new BitSet();
  private final PageCounts pageCounts = PageCounts.createEmpty();
  private final @Nullable ChunkBalancer chunks;
  private final @Nullable PartitionBalancer partitions;
  private final @Nullable RunGate gate;
  private final Set<NodeId> workingNodes = new TreeSet<>();
  private final int initialUnitCount;
  private int helperCount;

  StageTracker(
      LocalQuery query,
      Stage stage,
      @Nullable ChunkAssignment assignment,
      SchedulingContext context,
      BiConsumer<NodeId, TaskRequest> sender) {
    this.query = query;
    this.graph = query.getGraph();
    this.stage = stage;
    this.sender = sender;
    StageNodes nodes = graph.getNodes(stage.id());
    initialUnitCount = assignment == null ? nodes.nodes().size() : assignment.chunks().size();
    unfinishedUnits.set(0, initialUnitCount);
    chunks =
        assignment == null
            ? null
            : new ChunkBalancer(assignment, stage.getScanPlacement(), context);
    SplittableJoin join = graph.findJoin(stage.id());
    partitions =
        join == null
            ? null
            : new PartitionBalancer(
                join, nodes.partitionOwners(), graph.listAllNodes().size(), context);
    gate =
        graph.isRedoable(stage.id())
            ? new RunGate(graph.getChannel(stage.id()), query.getInbox(stage.id()), this::countRun)
            : null;
  }

  /** Returns null unless the stage has unfinished chunks. */
  @Nullable ChunkBalancer findUnfinishedChunks() {
    return unfinishedUnits.isEmpty() ? null : chunks;
  }

  /** See {@link ChunkBalancer#estimateRebuildSeconds}. */
  double estimateRebuildSeconds(NodeId node) {
    return chunks == null ? 0 : chunks.estimateRebuildSeconds(node);
  }

  /** Returns null unless the stage's pages are held back. */
  @Nullable RunGate getGate() {
    return gate;
  }

  StageActuals getActuals() {
    return new StageActuals(
        workingNodes.isEmpty() ? graph.getNodes(stage.id()).nodes() : List.copyOf(workingNodes),
        chunks == null ? 0 : initialUnitCount,
        chunks == null ? 0 : chunks.getMovedChunkCount(),
        chunks == null ? 0 : chunks.getRedoneChunkCount(),
        helperCount);
  }

  void recordProgress(NodeId node, StageProgress progress) {
    if (chunks != null) {
      chunks.recordProgress(
          node, progress.startedChunkIds(), progress.workNanos(), progress.setupNanos());
    }
    if (partitions != null) {
      List<Inbox.Backlog> inputs = progress.joinInputs();
      partitions.recordProgress(node, inputs.getFirst(), inputs.getLast(), progress.workNanos());
    }
  }

  void recordAvailability(NodeId node, long nanos) {
    if (partitions != null) {
      partitions.recordAvailability(node, nanos);
    }
  }

  void recordRunEnd(TaskRequest.RunEnd end) {
    if (gate == null) {
      countRun(end);
    } else {
      gate.addRunEnd(end);
    }
  }

  /** See {@link PartitionBalancer#findOwnerToAvoid}. */
  @Nullable NodeId findOwnerToAvoid(double sentProbeShare, double elapsedSeconds) {
    return partitions == null || unfinishedUnits.isEmpty()
        ? null
        : partitions.findOwnerToAvoid(sentProbeShare, elapsedSeconds);
  }

  /** Starts helpers for the partitions whose owners are behind. */
  void splitPartitions() {
    if (partitions == null || unfinishedUnits.isEmpty()) {
      return;
    }
    for (PartitionBalancer.Split split : partitions.planSplits()) {
      int unitId = initialUnitCount + helperCount++;
      unfinishedUnits.set(unitId);
      sender.accept(
          split.helper(),
          new TaskRequest.Help(
              query.getId(), stage.id(), unitId, split.owner(), split.dividedSide()));
    }
  }

  void sendChunks(Map<NodeId, List<Chunk>> chunksByNode) {
    chunksByNode.forEach(
        (node, assigned) ->
            sender.accept(node, new TaskRequest.Assign(query.getId(), stage.id(), assigned)));
  }

  /** Returns whether {@link #replaceNode} is possible. */
  boolean canReplaceNode(NodeId node) {
    return gate != null
        && gate.canDiscardRuns(node)
        && (unfinishedUnits.isEmpty() || requireNonNull(chunks).hasOtherNode(node));
  }

  /** Discards the incomplete output of {@code node}, and has other nodes produce it. */
  void replaceNode(NodeId node) {
    requireNonNull(gate).discardRuns(node);
    sendChunks(requireNonNull(chunks).removeNode(node));
  }

  private void countRun(TaskRequest.RunEnd end) {
    workingNodes.add(end.sender());
    for (int unitId : end.unitIds()) {
      Invariants.check(
          unfinishedUnits.get(unitId), "unit %d of stage %d ended twice", unitId, stage.id());
      unfinishedUnits.clear(unitId);
      if (chunks != null) {
        chunks.finishChunk(end.sender(), unitId);
      }
      if (partitions != null) {
        partitions.finishTask(end.sender(), unitId < initialUnitCount);
      }
    }
    pageCounts.addAll(end.pageCounts());
    if (unfinishedUnits.isEmpty()) {
      endChannel(graph.getChannel(stage.id()), graph.listPartitionOwners(stage));
      if (!graph.isAtGateway(stage.id())) {
        for (KeyReduction reduction : graph.listReductionsFrom(stage.id())) {
          endChannel(reduction.keyChannel(), reduction.keyChannel().receivers());
        }
      }
    }
  }

  private void endChannel(Channel channel, List<NodeId> partitionOwners) {
    for (NodeId receiver : channel.receivers()) {
      int partition = channel.isBroadcast() ? 0 : partitionOwners.indexOf(receiver);
      PageTotal total = pageCounts.getTotal(channel.id(), partition);
      sender.accept(receiver, new TaskRequest.End(query.getId(), channel.id(), total));
    }
  }
}
