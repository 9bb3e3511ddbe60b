package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The live bytes of every file system under the layout that the pending moves will produce. Above
 * its <em>limit</em> a file system gives up copies, and it receives them up to its lower
 * <em>quota</em>, so no copy returns. Momentary free space only postpones a copy.
 */
final class DiskUsage {
  /** A new copy must leave its own size free, up to this, for its log and the store's flushes. */
  private static final long MAX_HEADROOM_BYTES = 1L << 30;

  /** A store's level 0 holds up to 2.5 GiB, which a compaction writes again with the next level. */
  private static final long COMPACTION_BYTES_PER_NODE = 3L << 30;

  /** The reserve is at least this fraction of a large file system, for growth during the moves. */
  private static final double MIN_RESERVE_FRACTION = 0.125;

  /** No compaction writes more than the live bytes. */
  private static final double MAX_RESERVE_FRACTION = 0.5;

  /** The quota as a fraction of the capacity without the reserve. */
  static final double QUOTA_FRACTION = 0.9;

  /** The least quota and limit as multiples of the proportional share, if all disks are full. */
  private static final double QUOTA_SHARES = 1.06;

  private static final double LIMIT_SHARES = 1.065;

  private static final class Usage {
    private final List<NodeId> nodes = new ArrayList<>();
    private long storedBytes;
    private long incomingBytes;
    private long outgoingBytes;
    private long freeBytes;
    private long capacityBytes;
    private boolean hasLastingExcess;

    long getPlannedBytes() {
      return storedBytes + incomingBytes - outgoingBytes;
    }

    double getReserveBytes() {
      return Math.clamp(
          (double) COMPACTION_BYTES_PER_NODE * nodes.size(),
          MIN_RESERVE_FRACTION * capacityBytes,
          MAX_RESERVE_FRACTION * capacityBytes);
    }
  }

  private final ClusterState cluster;
  private final Map<FileSystems.Key, Usage> usages = new TreeMap<>();
  private final Map<NodeId, Usage> usagesByNode = new HashMap<>();

  /** All planned bytes as a fraction of all capacity. */
  private final double meanFraction;

  /** Takes the present free space for the capacity, which suits only a dry run. */
  DiskUsage(ClusterState cluster) {
    this(cluster, new FileSystems(), 0);
  }

  /** Also adds the nodes' reports of the last {@code elapsedSeconds} to {@code fileSystems}. */
  DiskUsage(ClusterState cluster, FileSystems fileSystems, double elapsedSeconds) {
    this.cluster = cluster;
    long totalBytes = 0;
    for (GroupState group : cluster.groups()) {
      group.assignment().voters().forEach(node -> getUsage(node).storedBytes += group.sizeBytes());
      Assignment planned = cluster.getPlannedAssignment(group);
      recordMove(group, planned);
      totalBytes += group.sizeBytes() * planned.voters().size();
    }
    for (SiteId site : cluster.topology().getSites()) {
      cluster.listResponsiveNodes(site).forEach(node -> getUsage(node).nodes.add(node));
    }
    usages.values().removeIf(usage -> usage.nodes.isEmpty());
    usages.forEach(
        (key, usage) -> {
          NodeResources resources = cluster.getResources(usage.nodes.getFirst());
          NodeResources.FileSystem reported = resources.fileSystem();
          usage.freeBytes = resources.freeDiskBytes();
          usage.capacityBytes =
              cluster.resources().containsKey(usage.nodes.getFirst())
                  ? fileSystems.updateCapacity(
                      key,
                      usage.freeBytes,
                      usage.storedBytes,
                      reported == null ? 0 : reported.totalBytes(),
                      elapsedSeconds)
                  : usage.freeBytes;
        });
    this.meanFraction =
        totalBytes
            / Math.max(1, usages.values().stream().mapToDouble(usage -> usage.capacityBytes).sum());
    usages.forEach(
        (key, usage) ->
            usage.hasLastingExcess =
                cluster.resources().containsKey(usage.nodes.getFirst())
                    && fileSystems.confirmExcess(
                        key, usage.getPlannedBytes() > computeLimitBytes(usage), elapsedSeconds));
  }

  void recordMove(GroupState group, Assignment target) {
    List<NodeId> voters = group.assignment().voters();
    target.voters().stream()
        .filter(node -> !voters.contains(node))
        .forEach(node -> getUsage(node).incomingBytes += group.sizeBytes());
    voters.stream()
        .filter(node -> !target.voters().contains(node))
        .forEach(node -> getUsage(node).outgoingBytes += group.sizeBytes());
  }

  /** Returns whether the disk of {@code node} can receive a copy of {@code sizeBytes} now. */
  boolean hasFreeSpace(NodeId node, long sizeBytes) {
    Usage usage = getUsage(node);
    return usage.freeBytes >= usage.incomingBytes + addHeadroom(sizeBytes);
  }

  /** As {@link #hasFreeSpace}, once the running compactions and moves have ended. */
  boolean hasCapacity(NodeId node, long sizeBytes) {
    Usage usage = getUsage(node);
    return usage.capacityBytes >= usage.getPlannedBytes() + addHeadroom(sizeBytes);
  }

  private static long addHeadroom(long sizeBytes) {
    return sizeBytes + Math.min(sizeBytes, MAX_HEADROOM_BYTES);
  }

  /** Returns the bytes by which the file system of {@code node} is under its quota, or negative. */
  double getUnusedQuotaBytes(NodeId node) {
    Usage usage = getUsage(node);
    return Math.max(
            QUOTA_FRACTION * (usage.capacityBytes - usage.getReserveBytes()),
            QUOTA_SHARES * meanFraction * usage.capacityBytes)
        - usage.getPlannedBytes();
  }

  /** Returns the most {@link #getUnusedQuotaBytes} of a responsive node of {@code site}. */
  double getMaxUnusedQuotaBytes(SiteId site) {
    return cluster.listResponsiveNodes(site).stream()
        .mapToDouble(this::getUnusedQuotaBytes)
        .max()
        .orElse(0);
  }

  /**
   * As {@link #getUnusedQuotaBytes}, for a quota that grows with all data. A copy that fits it need
   * not move again later in a load.
   */
  double getUnusedShareBytes(NodeId node) {
    Usage usage = getUsage(node);
    return QUOTA_SHARES * meanFraction * usage.capacityBytes - usage.getPlannedBytes();
  }

  /**
   * Returns the planned bytes on the file system of {@code node}, with {@code addedBytes}, as a
   * fraction of its capacity.
   */
  double getUsedFraction(NodeId node, long addedBytes) {
    Usage usage = getUsage(node);
    return (double) (usage.getPlannedBytes() + addedBytes)
        / (double) Math.max(1, usage.capacityBytes);
  }

  long getIncomingBytes(NodeId node) {
    return getUsage(node).incomingBytes;
  }

  long getCapacityBytes(NodeId node) {
    return getUsage(node).capacityBytes;
  }

  double getLimitBytes(NodeId node) {
    return computeLimitBytes(getUsage(node));
  }

  /** Returns the bytes that the file system of {@code node} must give up, or 0. */
  double getExcessBytes(NodeId node) {
    Usage usage = getUsage(node);
    // An excess that an incoming copy causes is no error of the reports.
    return usage.hasLastingExcess || usage.incomingBytes > 0
        ? Math.max(0, usage.getPlannedBytes() - computeLimitBytes(usage))
        : 0;
  }

  /** Returns whether live bytes have taken half of the reserve beside {@code node}. */
  boolean isNearlyFull(NodeId node) {
    Usage usage = getUsage(node);
    return usage.getPlannedBytes() > usage.capacityBytes - usage.getReserveBytes() / 2;
  }

  boolean sharesFileSystem(NodeId first, NodeId second) {
    return FileSystems.Key.of(cluster, first).equals(FileSystems.Key.of(cluster, second));
  }

  private double computeLimitBytes(Usage usage) {
    return Math.max(
        usage.capacityBytes - usage.getReserveBytes(),
        LIMIT_SHARES * meanFraction * usage.capacityBytes);
  }

  private Usage getUsage(NodeId node) {
    return usagesByNode.computeIfAbsent(
        node, _ -> usages.computeIfAbsent(FileSystems.Key.of(cluster, node), _ -> new Usage()));
  }
}
