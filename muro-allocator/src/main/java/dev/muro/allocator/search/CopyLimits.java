package dev.muro.allocator.search;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the copies that each node sends and receives, and that each link carries. */
final class CopyLimits {
  /** A node runs no more snapshots at once, so further ones would wait and block their groups. */
  private static final int MAX_COPY_COUNT = 4;

  /** Such a copy takes a few round trips, so it needs no payback and waits for no other. */
  static final long MAX_NEGLIGIBLE_BYTES = 4L << 20;

  /** What the pacer allows one copy, on any link. */
  static final double BYTES_PER_SECOND = 60e6;

  private sealed interface Resource {}

  private record Sender(NodeId node) implements Resource {}

  private record Receiver(NodeId node) implements Resource {}

  private record SiteLink(SiteId source, SiteId destination) implements Resource {}

  private final ClusterTopology topology;
  private final Map<Resource, Double> copyCounts = new HashMap<>();
  private final boolean isCopyingToNewLeader;

  /** Creates limits that count the pending moves of {@code cluster}. */
  CopyLimits(ClusterState cluster) {
    this.topology = cluster.topology();
    cluster
        .groups()
        .forEach(
            group -> addCopies(group, listResources(group, cluster.getPlannedAssignment(group))));
    this.isCopyingToNewLeader =
        cluster.groups().stream()
            .anyMatch(
                group ->
                    group.sizeBytes() <= BulkLoadPlanner.MAX_MOVED_BYTES
                        && !group
                            .assignment()
                            .voters()
                            .contains(cluster.getPlannedAssignment(group).leader()));
  }

  boolean isCopyingToNewLeader() {
    return isCopyingToNewLeader;
  }

  /** Returns whether {@code target} needs no copy of {@code group}, or only a tiny one. */
  static boolean isNegligible(GroupState group, Assignment target) {
    return group.sizeBytes() <= MAX_NEGLIGIBLE_BYTES
        || group.assignment().voters().containsAll(target.voters());
  }

  /** Returns whether two copies of {@code group} end before the round after a split would begin. */
  static boolean isCopiedWithinRound(GroupState group) {
    return 2 * group.sizeBytes() / BYTES_PER_SECOND <= TimeScales.ROUND_SECONDS;
  }

  /** Counts the copies that bring {@code group} to {@code target}, unless a limit is reached. */
  boolean tryReserve(GroupState group, Assignment target) {
    List<Resource> resources = listResources(group, target);
    if (resources.stream()
        .anyMatch(resource -> copyCounts.getOrDefault(resource, 0.0) >= MAX_COPY_COUNT)) {
      return false;
    }
    addCopies(group, resources);
    return true;
  }

  private void addCopies(GroupState group, List<Resource> resources) {
    // A copy of under a second takes only that fraction of its link.
    double linkCount = Math.min(1, group.sizeBytes() / BYTES_PER_SECOND);
    resources.forEach(
        resource ->
            copyCounts.merge(resource, resource instanceof SiteLink ? linkCount : 1, Double::sum));
  }

  /** The least busy voter sends to the new leader, and that to the other new voters. */
  private List<Resource> listResources(GroupState group, Assignment target) {
    List<Resource> resources = new ArrayList<>();
    for (NodeId voter : target.voters()) {
      if (group.sizeBytes() > MAX_NEGLIGIBLE_BYTES
          && !group.assignment().voters().contains(voter)) {
        NodeId sender =
            voter.equals(target.leader())
                ? Collections.min(
                    group.assignment().voters(),
                    Comparator.comparingDouble(
                        node -> copyCounts.getOrDefault(new Sender(node), 0.0)))
                : target.leader();
        resources.add(new Sender(sender));
        resources.add(new Receiver(voter));
        if (!topology.getSiteOf(sender).equals(topology.getSiteOf(voter))) {
          resources.add(new SiteLink(topology.getSiteOf(sender), topology.getSiteOf(voter)));
        }
      }
    }
    return resources;
  }
}
