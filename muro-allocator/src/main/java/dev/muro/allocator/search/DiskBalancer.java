package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Moves copies off the nodes that exceed their {@link DiskUsage} quota, those that cost least per
 * byte first.
 */
final class DiskBalancer {
  /** The copies of a node that are priced in one round: the coldest. */
  private static final int MAX_CANDIDATE_COUNT = 8;

  /** A smaller copy frees too little for a move. */
  private static final long MIN_MOVED_BYTES = GroupState.MIN_SPLIT_BYTES;

  private record Option(GroupState group, Assignment target, double scorePerByte) {}

  private final RoundContext round;

  DiskBalancer(RoundContext round) {
    this.round = round;
  }

  void planMoves() {
    Map<NodeId, List<GroupState>> groupsByNode = new TreeMap<>();
    for (GroupState group : round.cluster.groups()) {
      if (group.sizeBytes() >= MIN_MOVED_BYTES
          && group.sizeBytes() <= SizePlanner.MAX_GROUP_BYTES
          && !round.cluster.hasSuspectVoter(group.assignment())) {
        group.assignment().voters().stream()
            .filter(this::exceedsQuota)
            .forEach(node -> groupsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(group));
      }
    }
    groupsByNode.entrySet().stream()
        .sorted(
            Comparator.comparingDouble(entry -> round.disks.getUnusedQuotaBytes(entry.getKey())))
        .toList()
        .forEach(entry -> relieveNode(entry.getKey(), entry.getValue()));
  }

  private void relieveNode(NodeId node, List<GroupState> groups) {
    List<Option> options =
        groups.stream()
            .filter(
                group ->
                    round.isMovable(group) && !group.assignment().readLeaseHolders().contains(node))
            .sorted(
                Comparator.comparingDouble(
                    group ->
                        round.loads.getWorkload(group).traffic().getRequestsPerSecond()
                            / group.sizeBytes()))
            .flatMap(group -> findOption(group, node).stream())
            .limit(MAX_CANDIDATE_COUNT)
            .sorted(Comparator.comparingDouble(Option::scorePerByte))
            .toList();
    String reason = "free the disk of " + round.topology.getNode(node).name();
    for (Option earlier : options) {
      if (exceedsQuota(node)) {
        // A decision of this loop may have filled the target.
        findOption(earlier.group(), node)
            .ifPresent(
                option ->
                    round.reassignGroup(
                        option.group(), option.target(), Decision.Kind.REBALANCE, reason, 0));
      }
    }
  }

  /**
   * A leader stays in its site. A follower goes to its own site, or else to the nearest one with
   * unused quota.
   */
  private Optional<Option> findOption(GroupState group, NodeId node) {
    Assignment assignment = group.assignment();
    Placement current = assignment.toPlacement(round.topology);
    PlacementSearch search = round.getSearch(group);
    boolean leads = node.equals(assignment.leader());
    GroupDemand demand =
        new GroupDemand(
            round.loads.getWorkload(group).traffic(),
            group.sizeBytes(),
            round.cluster.copyGains().computeGains(group.bytesByKeySpace()));
    return Stream.concat(
            Stream.of(round.topology.getSiteOf(node)),
            search.listByDistance(current.leader()).stream()
                .filter(site -> !leads && !current.copies().contains(site)))
        .flatMap(site -> findReceiver(group, site, leads).stream())
        .findFirst()
        .map(receiver -> assignment.replaceNode(node, receiver))
        .filter(target -> round.mayStartOptionalCopy(group, target))
        .map(
            target -> {
              Placement placement = target.toPlacement(round.topology);
              double score =
                  search.computeScore(placement, demand)
                      - search.computeScore(current, demand)
                      + search.computeAmortizedPrice(current, placement, group.sizeBytes());
              return new Option(group, target, score / group.sizeBytes());
            });
  }

  private Optional<NodeId> findReceiver(GroupState group, SiteId site, boolean leads) {
    return round.cluster.listResponsiveNodes(site).stream()
        .filter(
            node ->
                round.disks.getUnusedQuotaBytes(node) >= group.sizeBytes()
                    && round.disks.hasFreeSpace(node, group.sizeBytes()))
        .filter(node -> !group.assignment().voters().contains(node))
        .filter(
            node ->
                !leads
                    || round.loads.countLeaderShares(node) + round.loads.countLeaderShares(group)
                        < LoadBalancer.MAX_NEW_LEADER_SHARES)
        .max(Comparator.comparingDouble(round.disks::getUnusedQuotaBytes));
  }

  private boolean exceedsQuota(NodeId node) {
    return round.disks.getUnusedQuotaBytes(node) < 0;
  }
}
