package dev.muro.allocator.search;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Replaces a follower that throttles a load because its node is saturated. The load waits for all
 * responsive voters, so the copy moves once the load has waited twice as long as that will take.
 */
final class SlowFollowers {
  private record Copy(GroupId groupId, NodeId node) {}

  private Map<Copy, Double> lagSecondsByCopy = Map.of();

  void planMoves(RoundContext round) {
    Set<NodeId> relievedNodes = new HashSet<>();
    for (GroupState group : round.cluster.groups()) {
      group.assignment().voters().stream()
          .filter(node -> !round.cluster.getPlannedAssignment(group).voters().contains(node))
          .forEach(relievedNodes::add);
    }
    Map<Copy, Double> continued = new HashMap<>();
    for (GroupState group : round.cluster.groups()) {
      NodeId node = group.laggingVoters().isEmpty() ? null : group.laggingVoters().getFirst();
      if (node != null
          && group.assignment().voters().contains(node)
          && round.cluster.getResources(node).isSaturated()
          && !relievedNodes.contains(node)) {
        Copy copy = new Copy(group.id(), node);
        double seconds = lagSecondsByCopy.getOrDefault(copy, 0.0) + round.times.elapsedSeconds();
        continued.put(copy, seconds);
        if (seconds
                > TimeScales.WINDOW_SECONDS + 2 * group.sizeBytes() / CopyLimits.BYTES_PER_SECOND
            && replaceFollower(round, group, node)) {
          relievedNodes.add(node);
        }
      }
    }
    lagSecondsByCopy = continued;
  }

  private static boolean replaceFollower(RoundContext round, GroupState group, NodeId follower) {
    Assignment current = group.assignment();
    boolean isMoving =
        round.isMovable(group)
            && !round.cluster.hasSuspectVoter(current)
            && !current.readLeaseHolders().contains(follower)
            && findReceiver(round, group, follower)
                .filter(
                    receiver ->
                        round.reassignGroup(
                            group,
                            current.replaceNode(follower, receiver),
                            Decision.Kind.REBALANCE,
                            round.topology.getNode(follower).name() + " throttles the load",
                            0))
                .isPresent();
    if (isMoving) {
      round.histories.getHistory(group).evictingNodes.add(follower);
    }
    return isMoving;
  }

  /** The copy at the standby site stays there, since commits will wait for it. */
  private static Optional<NodeId> findReceiver(
      RoundContext round, GroupState group, NodeId follower) {
    Placement placement = group.assignment().toPlacement(round.topology);
    SiteId site = round.topology.getSiteOf(follower);
    Stream<SiteId> otherSites =
        site.equals(round.cluster.findStandbySite(placement.leader()))
            ? Stream.empty()
            : round.getSearch(group).listByDistance(placement.leader()).stream()
                .filter(other -> !placement.copies().contains(other))
                .limit(PlacementSearch.NEARBY_SITE_COUNT);
    return Stream.concat(Stream.of(site), otherSites)
        .flatMap(
            candidate ->
                round.cluster.listServingNodes(candidate).stream()
                    .filter(
                        node ->
                            !group.assignment().voters().contains(node)
                                && !round.histories.getHistory(group).evictingNodes.contains(node)
                                && !round.cluster.getResources(node).isSaturated()
                                && round.disks.getIncomingBytes(node) == 0
                                && round.disks.getUnusedQuotaBytes(node) >= group.sizeBytes())
                    .min(
                        Comparator.comparingDouble(
                            node -> round.cluster.getResources(node).utilization()))
                    .stream())
        .findFirst();
  }
}
