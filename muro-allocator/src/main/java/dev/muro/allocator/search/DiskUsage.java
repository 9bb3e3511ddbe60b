package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The stored bytes of every node under the layout that the pending moves will produce. */
final class DiskUsage {
  /** A new copy needs this multiple of its size in free space, for compactions and growth. */
  private static final double HEADROOM_FACTOR = 2;

  /** A node's quota exceeds its proportional share of all bytes by this factor. */
  private static final double QUOTA_FACTOR = 1.06;

  /**
   * No quota is below this fraction of the disk: while space is plentiful, balance is worth no
   * copy.
   */
  private static final double MIN_QUOTA_FRACTION = 0.5;

  private final ClusterState cluster;
  private final Map<NodeId, Long> storedBytes = new HashMap<>();
  private final Map<NodeId, Long> incomingBytes = new HashMap<>();
  private final Map<NodeId, Long> outgoingBytes = new HashMap<>();
  private final double quotaFraction;

  DiskUsage(ClusterState cluster) {
    this.cluster = cluster;
    long totalBytes = 0;
    for (GroupState group : cluster.groups()) {
      group
          .assignment()
          .voters()
          .forEach(node -> storedBytes.merge(node, group.sizeBytes(), Long::sum));
      Assignment planned = cluster.getPlannedAssignment(group);
      recordMove(group, planned);
      totalBytes += group.sizeBytes() * planned.voters().size();
    }
    double capacityBytes =
        cluster.topology().getSites().stream()
            .flatMap(site -> cluster.listResponsiveNodes(site).stream())
            .mapToDouble(this::getCapacityBytes)
            .sum();
    this.quotaFraction =
        Math.max(MIN_QUOTA_FRACTION, QUOTA_FACTOR * totalBytes / Math.max(1, capacityBytes));
  }

  void recordMove(GroupState group, Assignment target) {
    List<NodeId> voters = group.assignment().voters();
    target.voters().stream()
        .filter(node -> !voters.contains(node))
        .forEach(node -> incomingBytes.merge(node, group.sizeBytes(), Long::sum));
    voters.stream()
        .filter(node -> !target.voters().contains(node))
        .forEach(node -> outgoingBytes.merge(node, group.sizeBytes(), Long::sum));
  }

  /** Returns whether the disk of {@code node} can receive a copy of {@code sizeBytes} now. */
  boolean hasFreeSpace(NodeId node, long sizeBytes) {
    return cluster.getResources(node).freeDiskBytes()
        >= incomingBytes.getOrDefault(node, 0L) + HEADROOM_FACTOR * sizeBytes;
  }

  /** Returns the bytes by which {@code node} stays under its quota; negative if it exceeds it. */
  double getUnusedQuotaBytes(NodeId node) {
    return quotaFraction * getCapacityBytes(node)
        - storedBytes.getOrDefault(node, 0L)
        - incomingBytes.getOrDefault(node, 0L)
        + outgoingBytes.getOrDefault(node, 0L);
  }

  /** Returns the most {@link #getUnusedQuotaBytes} of a responsive node of {@code site}. */
  double getMaxUnusedQuotaBytes(SiteId site) {
    return cluster.listResponsiveNodes(site).stream()
        .mapToDouble(this::getUnusedQuotaBytes)
        .max()
        .orElse(0);
  }

  private double getCapacityBytes(NodeId node) {
    return (double) cluster.getResources(node).freeDiskBytes() + storedBytes.getOrDefault(node, 0L);
  }
}
