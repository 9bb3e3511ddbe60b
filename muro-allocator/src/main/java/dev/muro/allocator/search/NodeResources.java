package dev.muro.allocator.search;

import dev.muro.common.AddedField;
import dev.muro.common.DiskSpace;
import dev.muro.cost.PlacementCosts;
import org.jspecify.annotations.Nullable;

/**
 * What a node has to offer, as it last reported.
 *
 * @param utilization the measured share of its cores in use, or 1 if work queues on its node loop
 * @param requestUtilization the same without the compilers, the collector, compaction, analytic
 *     queries, moves and cache loads
 * @param isDegraded whether the node refuses to lead, for a slow disk or a lack of CPU time
 * @param fileSystem that of its store; null until an upgrade is finalized
 * @param isCold whether it is still compiling or loading its caches after a start; false until then
 * @param loopUtilization the share of one core that its busiest thread for requests uses; 0 until
 *     then
 */
public record NodeResources(
    int coreCount,
    long freeDiskBytes,
    double utilization,
    double requestUtilization,
    boolean isDegraded,
    @AddedField @Nullable FileSystem fileSystem,
    @AddedField boolean isCold,
    @AddedField double loopUtilization) {
  /** A file system, whose {@code id} is the same for all nodes that share it. */
  public record FileSystem(long id, long totalBytes) {}

  /** Assumed for a node that has not reported, and in simulations. */
  public static final NodeResources DEFAULT = new NodeResources(2, 1L << 50, 0);

  /** Utilization counts as a peak at a site with this multiple of the sites' mean request rate. */
  public static final double PEAK_RATE_FACTOR = 1.3;

  static final double SATURATED_UTILIZATION = 0.75;

  /**
   * The share of a saturated node that requests get. The collector and compaction need the rest.
   */
  static final double MAX_REQUEST_UTILIZATION = 0.9;

  /** The sessions of a node need the other half of its cores. */
  private static final double REPLICA_CORE_FRACTION = 0.5;

  /** The time that the node loop, which all replicas share, keeps idle for the tail latency. */
  private static final double IDLE_CORES = 0.2;

  /** Creates the resources of a node that shares no file system. */
  public NodeResources(
      int coreCount,
      long freeDiskBytes,
      double utilization,
      double requestUtilization,
      boolean isDegraded) {
    this(coreCount, freeDiskBytes, utilization, requestUtilization, isDegraded, null, false, 0);
  }

  /** Creates the resources of a healthy node. */
  public NodeResources(int coreCount, long freeDiskBytes, double utilization) {
    this(coreCount, freeDiskBytes, utilization, utilization, false);
  }

  /** Returns these resources with that state of the node. */
  public NodeResources withHealth(boolean newIsDegraded, boolean newIsCold) {
    return new NodeResources(
        coreCount,
        freeDiskBytes,
        utilization,
        requestUtilization,
        newIsDegraded,
        fileSystem,
        newIsCold,
        loopUtilization);
  }

  /** Returns these resources with those utilizations. */
  public NodeResources withUtilization(double total, double ofRequests) {
    return new NodeResources(
        coreCount,
        freeDiskBytes,
        total,
        ofRequests,
        isDegraded,
        fileSystem,
        isCold,
        loopUtilization);
  }

  /** Returns these resources with {@code loopUtilization} set to {@code value}. */
  public NodeResources withLoopUtilization(double value) {
    return new NodeResources(
        coreCount,
        freeDiskBytes,
        utilization,
        requestUtilization,
        isDegraded,
        fileSystem,
        isCold,
        value);
  }

  /** Returns the part that nodes of protocol version 9 can read. */
  public NodeResources removeAddedFields() {
    return new NodeResources(coreCount, freeDiskBytes, utilization, requestUtilization, isDegraded);
  }

  /** Returns these resources with {@code fileSystem} set to {@code value}. */
  public NodeResources withFileSystem(@Nullable FileSystem value) {
    return new NodeResources(
        coreCount,
        freeDiskBytes,
        utilization,
        requestUtilization,
        isDegraded,
        value,
        isCold,
        loopUtilization);
  }

  /** Returns whether the node would give a leadership away again, also for a full disk. */
  boolean refusesToLead() {
    return isDegraded
        || (fileSystem != null
            && DiskSpace.classify(freeDiskBytes, fileSystem.totalBytes()) != DiskSpace.AVAILABLE);
  }

  /**
   * Returns the share of the cores that the requests need, without the work that yields to them. On
   * several cores, the node loop or a session loop saturates first.
   */
  double estimateRequiredUtilization() {
    return Math.max(requestUtilization, loopUtilization) / MAX_REQUEST_UTILIZATION;
  }

  /** Returns the modelled cores that the node's replicas may use. */
  double getReplicaCapCores() {
    return Math.min(1, REPLICA_CORE_FRACTION * coreCount) - IDLE_CORES;
  }

  /** Returns whether the node has too little idle time for background work. */
  public boolean isSaturated() {
    return utilization > SATURATED_UTILIZATION;
  }

  boolean canTakeHalfOfSaturatedNode() {
    return utilization < SATURATED_UTILIZATION / 2;
  }

  /**
   * Returns whether moving a group could end the saturation. Compilation, compaction and audits
   * fill a node for minutes, and a copy would only prolong that.
   */
  boolean isSaturatedByRequests() {
    return requestUtilization > SATURATED_UTILIZATION;
  }

  /**
   * Returns whether a copy or a rewrite that no client waits for may use the node. It must be half
   * idle if its site {@code isAtPeak}, whose requests may rise further.
   */
  public boolean acceptsOptionalWork(boolean isAtPeak) {
    return isAtPeak ? utilization <= PlacementCosts.MAX_UNCONTENDED_UTILIZATION : !isSaturated();
  }
}
