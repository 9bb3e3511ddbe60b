package dev.muro.allocator.search;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Replaces the copies on dead nodes. Repair skips the payback test. */
final class RepairPlanner {
  private final ClusterState cluster;
  private final PlacementSearch search;
  private final NodeChooser nodeChooser;

  RepairPlanner(ClusterState cluster, PlacementSearch search, NodeChooser nodeChooser) {
    this.cluster = cluster;
    this.search = search;
    this.nodeChooser = nodeChooser;
  }

  /** Returns the assignment of {@code group} with its dead voters replaced, if any can be. */
  Optional<Assignment> findRepair(GroupState group) {
    Assignment current = group.assignment();
    List<NodeId> voters = new ArrayList<>(current.voters());
    for (NodeId voter : current.voters()) {
      if (cluster.deadNodes().contains(voter) && !voter.equals(current.leader())) {
        findReplacement(voter, group, voters)
            .ifPresent(replacement -> voters.set(voters.indexOf(voter), replacement));
      }
    }
    if (voters.equals(current.voters())) {
      return Optional.empty();
    }
    List<NodeId> leaseHolders =
        current.readLeaseHolders().stream().filter(voters::contains).toList();
    return Optional.of(new Assignment(current.leader(), voters, leaseHolders));
  }

  /** Prefers the dead node's site, and then the site without a copy nearest to the leader. */
  private Optional<NodeId> findReplacement(NodeId dead, GroupState group, List<NodeId> voters) {
    ClusterTopology topology = cluster.topology();
    List<SiteId> occupiedSites = voters.stream().map(topology::getSiteOf).toList();
    return nodeChooser
        .findLeastLoaded(topology.getSiteOf(dead), group, voters)
        .or(
            () ->
                search.listByDistance(topology.getSiteOf(group.assignment().leader())).stream()
                    .filter(site -> !occupiedSites.contains(site))
                    .flatMap(site -> nodeChooser.findLeastLoaded(site, group, voters).stream())
                    .findFirst());
  }
}
