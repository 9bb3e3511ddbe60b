package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.PlacementCosts;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Gives a new or replaced node its share of its site's bytes, from the fullest nodes. That shortens
 * the next repair, and spares those nodes a move in bulk once they are full.
 */
final class EmptyNodeFiller {
  private record Copy(GroupState group, NodeId node) {}

  private final RoundContext round;
  private final BulkLoadPlanner bulkLoads;

  EmptyNodeFiller(RoundContext round, BulkLoadPlanner bulkLoads) {
    this.round = round;
    this.bulkLoads = bulkLoads;
  }

  /** A load fills one range after another, so no node is empty for good if {@code isLoading}. */
  void planMoves(boolean isLoading) {
    boolean isPostponed = round.histories.hasRecentFailover() || round.hasPeak();
    for (SiteId site : round.topology.getSites()) {
      Map<FileSystems.Key, NodeId> nodes = new HashMap<>();
      // A site's agent stays empty while the others have room.
      Stream.concat(
              bulkLoads.listLoadedNodes(site).stream(),
              round.cluster.listResponsiveNodes(site).stream()
                  .filter(node -> !round.cluster.siteNodes().isServing(node)))
          .forEach(node -> nodes.putIfAbsent(FileSystems.Key.of(round.cluster, node), node));
      List<NodeId> receivers = nodes.values().stream().sorted().toList();
      double meanFraction =
          receivers.stream()
              .mapToDouble(node -> round.disks.getUsedFraction(node, 0))
              .average()
              .orElse(0);
      for (NodeId node : receivers) {
        boolean hasShare =
            !isLoading
                && meanFraction * round.disks.getCapacityBytes(node)
                    > PlacementCosts.UNRELATED_ROWS_GROUP_BYTES;
        boolean hasDeficit =
            round.histories.fileSystems.confirmDeficit(
                FileSystems.Key.of(round.cluster, node),
                hasShare ? round.disks.getUsedFraction(node, 0) / meanFraction : 1,
                round.times.elapsedSeconds());
        if (hasDeficit && !isPostponed) {
          fillNode(node, meanFraction);
        }
      }
    }
  }

  /** Starts one copy: of a group without requests if there is one, from the fullest node. */
  private void fillNode(NodeId receiver, double meanFraction) {
    SiteId site = round.topology.getSiteOf(receiver);
    round.cluster.groups().stream()
        .filter(
            group ->
                group.sizeBytes() >= GroupState.MIN_SPLIT_BYTES
                    && round.disks.getUsedFraction(receiver, group.sizeBytes() / 2) < meanFraction)
        .flatMap(
            group ->
                group.assignment().voters().stream()
                    .filter(node -> round.topology.getSiteOf(node).equals(site))
                    .map(node -> new Copy(group, node)))
        .filter(copy -> mayMove(copy, receiver))
        .max(
            Comparator.comparing((Copy copy) -> !isUsed(copy.group()))
                .thenComparingDouble(copy -> round.disks.getUsedFraction(copy.node(), 0))
                .thenComparingLong(copy -> copy.group().sizeBytes()))
        .ifPresent(
            copy ->
                round.reassignGroup(
                    copy.group(),
                    copy.group().assignment().replaceNode(copy.node(), receiver),
                    Decision.Kind.REBALANCE,
                    "give %s its share of the bytes"
                        .formatted(round.topology.getNode(receiver).name()),
                    0));
  }

  private boolean mayMove(Copy copy, NodeId receiver) {
    GroupState group = copy.group();
    Assignment current = group.assignment();
    return round.disks.getUsedFraction(copy.node(), -group.sizeBytes() / 2)
            > round.disks.getUsedFraction(receiver, group.sizeBytes())
        && !current.voters().contains(receiver)
        && !current.readLeaseHolders().contains(copy.node())
        && (round.cluster.holdsOnlyArchivedColumns(group)
            || round.cluster.siteNodes().isServing(receiver))
        && !(isUsed(group) && copy.node().equals(current.leader()))
        && round.isMovable(group)
        && !round.isRewriting(group)
        && !round.cluster.hasSuspectVoter(current)
        && round.disks.hasFreeSpace(receiver, group.sizeBytes())
        && round.mayStartOptionalCopy(group, current.replaceNode(copy.node(), receiver));
  }

  private boolean isUsed(GroupState group) {
    return round.loads.getWorkload(group).traffic().isSignificant()
        || (round.histories.getHistory(group).hasProvenLeader()
            && !round.cluster.holdsOnlyArchivedColumns(group));
  }
}
