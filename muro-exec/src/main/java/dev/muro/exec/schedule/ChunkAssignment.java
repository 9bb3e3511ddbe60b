package dev.muro.exec.schedule;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.exec.plan.StagePlacement;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * The nodes that read the chunks of a stage at its start.
 *
 * @param owners the node of each chunk
 * @param nodes all nodes of the stage, including copies that only take over chunks later
 * @param readers the earlier readers of each chunk
 */
public record ChunkAssignment(
    List<SizedChunk> chunks,
    List<NodeId> owners,
    Set<NodeId> nodes,
    List<ScanHistory.Readers> readers) {
  /** A copy that costs more than this many times the cheapest only takes over chunks. */
  private static final double MAX_RELATIVE_COST = 2;

  /** Tasks pause above this load, so it bounds the share of the cores that they can count on. */
  private static final double SATURATED_LOAD = 0.7;

  private static final double MIN_SPEED = 0.1;
  private static final double LOAD_STEP = 0.2;

  /**
   * In one query, a node builds blocks for at most this part of its share, if other copies have
   * them. That takes up to three times as long as scanning its whole share.
   */
  private static final int HANDOVER_DIVISOR = 16;

  /** The blocks of this much take about one wide-area round trip to build. */
  private static final long MIN_HANDOVER_BYTES = 2 << 20;

  /** The chunks of one group, and how many of them each copy has been given. */
  private record GroupShare(
      List<SizedChunk> chunks,
      List<NodeId> chosenCopies,
      Map<NodeId, Double> slowdowns,
      Map<NodeId, Integer> chunkCounts) {}

  /** Returns the assignment of all suffixes to {@code node}. */
  static ChunkAssignment createLocal(NodeId node) {
    SizedChunk chunk = new SizedChunk(new Chunk(0, StorageKeys.ALL_SUFFIXES), Span.USER.start(), 1);
    return new ChunkAssignment(
        List.of(chunk),
        List.of(node),
        Set.of(node),
        List.of(new ScanHistory.Readers(System::nanoTime)));
  }

  /**
   * Spreads {@code chunks} over their copies, so that all nodes should end at the same time. If the
   * stage {@code hasInputs}, standby copies join it only in the sites that get those anyway.
   */
  static ChunkAssignment create(
      List<SizedChunk> chunks,
      List<ScanHistory.Readers> readers,
      StagePlacement.AtData placement,
      Layout layout,
      boolean hasInputs,
      SchedulingContext context) {
    Map<GroupId, List<SizedChunk>> chunksByGroup = new LinkedHashMap<>();
    for (SizedChunk chunk : chunks) {
      GroupId group = layout.locateKey(chunk.locator()).getGroupId();
      chunksByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(chunk);
    }

    Set<NodeId> nodes = new TreeSet<>();
    Set<NodeId> standbyNodes = new TreeSet<>();
    List<GroupShare> shares = new ArrayList<>();
    for (List<SizedChunk> groupChunks : chunksByGroup.values()) {
      List<CopySource.Copy> allCopies =
          context.listCopies(
              placement,
              layout.locateKey(groupChunks.getFirst().locator()),
              (double) groupChunks.size() / chunks.size());
      List<NodeId> chosenCopies =
          allCopies.stream().filter(copy -> !copy.isStandby()).map(CopySource.Copy::node).toList();
      List<CopySource.Copy> copies = removeBusyCopies(allCopies, context);
      if (groupChunks.size() > 1) {
        copies.forEach(copy -> (copy.isStandby() ? standbyNodes : nodes).add(copy.node()));
      }
      shares.add(
          new GroupShare(
              groupChunks, chosenCopies, computeSlowdowns(copies, context), new TreeMap<>()));
    }
    countChunks(shares);
    NodeId[] owners = new NodeId[chunks.size()];
    for (GroupShare share : shares) {
      // Each copy gets adjacent chunks, which it reads sequentially.
      Iterator<SizedChunk> remaining = share.chunks().iterator();
      share
          .chunkCounts()
          .forEach(
              (node, count) -> {
                nodes.add(node);
                for (int index = 0; index < count; index++) {
                  owners[remaining.next().chunk().id()] = node;
                }
              });
    }
    limitHandovers(shares, readers, owners, context);
    nodes.addAll(List.of(owners));
    Set<SiteId> sites =
        nodes.stream().map(context.topology()::getSiteOf).collect(Collectors.toSet());
    standbyNodes.removeIf(node -> hasInputs && !sites.contains(context.topology().getSiteOf(node)));
    nodes.addAll(standbyNodes);
    return new ChunkAssignment(chunks, List.of(owners), nodes, readers);
  }

  /** Returns the chunks of each node that has any. */
  public Map<NodeId, List<Chunk>> groupByOwner() {
    Map<NodeId, List<Chunk>> chunksByNode = new TreeMap<>();
    for (SizedChunk sized : chunks) {
      chunksByNode
          .computeIfAbsent(owners.get(sized.chunk().id()), _ -> new ArrayList<>())
          .add(sized.chunk());
    }
    return chunksByNode;
  }

  /**
   * Returns chunks to the copies that have their blocks, as far as their new {@code owners} would
   * have to build too many. So a change of the loads takes effect over several queries.
   */
  private static void limitHandovers(
      List<GroupShare> shares,
      List<ScanHistory.Readers> readers,
      NodeId[] owners,
      SchedulingContext context) {
    record Handover(SizedChunk sized, NodeId reader, double readerLoad) {}
    Map<NodeId, Double> loads = new HashMap<>();
    ToDoubleFunction<NodeId> loadOf = node -> loads.computeIfAbsent(node, context::getLoad);
    Map<NodeId, Long> allowedBytes = new HashMap<>();
    List<Handover> handovers = new ArrayList<>();
    for (GroupShare share : shares) {
      for (SizedChunk sized : share.chunks()) {
        NodeId owner = owners[sized.chunk().id()];
        allowedBytes.merge(owner, sized.sizeBytes() / HANDOVER_DIVISOR, Long::sum);
        List<NodeId> cachingNodes = readers.get(sized.chunk().id()).listNodes();
        if (!cachingNodes.contains(owner)) {
          cachingNodes.stream()
              .filter(share.chosenCopies()::contains)
              .min(Comparator.comparingDouble(loadOf))
              .ifPresent(
                  reader ->
                      handovers.add(new Handover(sized, reader, loadOf.applyAsDouble(reader))));
        }
      }
    }
    allowedBytes.replaceAll((_, bytes) -> Math.max(MIN_HANDOVER_BYTES, bytes));
    handovers.sort(Comparator.comparingDouble(Handover::readerLoad).reversed());
    for (Handover handover : handovers) {
      int chunkId = handover.sized().chunk().id();
      if (allowedBytes.getOrDefault(owners[chunkId], 0L) > 0) {
        allowedBytes.merge(owners[chunkId], -handover.sized().sizeBytes(), Long::sum);
      } else {
        owners[chunkId] = handover.reader();
      }
    }
  }

  /** A busy node does not stand by either, since it would then receive the stage's broadcasts. */
  private static List<CopySource.Copy> removeBusyCopies(
      List<CopySource.Copy> copies, SchedulingContext context) {
    List<NodeId> idleCompleteNodes =
        context.removeBusyNodes(
            copies.stream()
                .filter(CopySource.Copy::isComplete)
                .map(CopySource.Copy::node)
                .toList());
    List<NodeId> idleNodes =
        context.removeBusyNodes(copies.stream().map(CopySource.Copy::node).toList());
    return copies.stream()
        .filter(copy -> idleCompleteNodes.contains(copy.node()) || idleNodes.contains(copy.node()))
        .toList();
  }

  /** Returns the relative time per byte of each copy that should get chunks at the start. */
  private static Map<NodeId, Double> computeSlowdowns(
      List<CopySource.Copy> copies, SchedulingContext context) {
    double minCost = copies.stream().mapToDouble(CopySource.Copy::relativeCost).min().orElse(1);
    Map<NodeId, Double> slowdowns = new TreeMap<>();
    for (CopySource.Copy copy : copies) {
      if (copy.relativeCost() <= MAX_RELATIVE_COST * minCost) {
        // Rounding keeps chunks on the copies that have their column blocks.
        double load = LOAD_STEP * Math.floor(context.getLoad(copy.node()) / LOAD_STEP);
        slowdowns.put(
            copy.node(), copy.relativeCost() / Math.max(MIN_SPEED, 1 - load / SATURATED_LOAD));
      }
    }
    // Any node can read any key, through a copy on another node.
    return slowdowns.isEmpty() ? Map.of(context.gateway(), 1.0) : slowdowns;
  }

  /** Groups take turns, so that the last ones do not find all their copies loaded. */
  private static void countChunks(List<GroupShare> shares) {
    Map<NodeId, Long> assignedBytes = new HashMap<>();
    List<GroupShare> remaining = new ArrayList<>(shares);
    for (int round = 0; !remaining.isEmpty(); round++) {
      for (GroupShare share : remaining) {
        long bytes = share.chunks().get(round).sizeBytes();
        NodeId node =
            Collections.min(
                    share.slowdowns().entrySet(),
                    Comparator.comparingDouble(
                        entry ->
                            (assignedBytes.getOrDefault(entry.getKey(), 0L) + bytes)
                                * entry.getValue()))
                .getKey();
        assignedBytes.merge(node, bytes, Long::sum);
        share.chunkCounts().merge(node, 1, Integer::sum);
      }
      int assignedCount = round + 1;
      remaining.removeIf(share -> share.chunks().size() == assignedCount);
    }
  }
}
