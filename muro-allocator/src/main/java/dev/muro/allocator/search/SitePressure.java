package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.HashMap;
import java.util.Map;

/**
 * What the nodes' measured utilization says about each site. It rises within seconds, and is
 * remembered for minutes.
 */
final class SitePressure {

  private static final double PEAK_PERIOD_SECONDS = 35 * 24 * 3600;

  private static final class Site {
    private double recentUtilization;
    private double peakUtilization;
    private boolean isAtPeak;
    private double peakSeconds;
    private double bottleneckSeconds;
    private double saturatedLeaderSeconds;
    private double secondsSinceBalancing = Double.POSITIVE_INFINITY;
    private double excessLoadSeconds;
    private double secondsSinceSpreading = Double.POSITIVE_INFINITY;
  }

  private final Map<SiteId, Site> sites = new HashMap<>();

  /** For how long each node has been saturated beside idler ones. */
  private final Map<NodeId, Double> saturatedSeconds = new HashMap<>();

  private final Map<NodeId, Double> remainingOutlierSeconds = new HashMap<>();

  void recordUtilization(ClusterState cluster, double elapsedSeconds) {
    for (SiteId id : cluster.topology().getSites()) {
      Site site = getSite(id);
      site.recentUtilization =
          cluster.listServingNodes(id).stream()
              .mapToDouble(node -> cluster.getResources(node).utilization())
              .average()
              .orElse(0);

      site.peakUtilization *= Math.exp(-elapsedSeconds / TimeScales.RECURRENCE_SECONDS);
      site.secondsSinceSpreading += elapsedSeconds;
      site.secondsSinceBalancing += elapsedSeconds;
      site.peakSeconds = site.isAtPeak ? site.peakSeconds + elapsedSeconds : 0;
      site.isAtPeak = false;
    }
  }

  /**
   * Records that the present utilization of {@code id} comes from more than its share of the
   * requests.
   */
  void recordPeak(SiteId id) {
    Site site = getSite(id);
    site.peakUtilization = Math.max(site.peakUtilization, site.recentUtilization);
    site.isAtPeak = true;
  }

  void recordExpectedUtilization(SiteId id, double utilization) {
    Site site = getSite(id);
    site.peakUtilization = Math.max(site.peakUtilization, Math.min(1, utilization));
  }

  /** Returns the utilization of {@code id} in the last round, whatever its cause. */
  double getRecentUtilization(SiteId id) {
    return getSite(id).recentUtilization;
  }

  /** Returns whether another site than {@code id} is at a peak that is not yet its usual load. */
  boolean hasSurgeElsewhere(SiteId id) {
    return !isAtPeak(id)
        && sites.values().stream()
            .anyMatch(site -> site.isAtPeak && site.peakSeconds < TimeScales.MEMORY_SECONDS);
  }

  boolean isAtPeak(SiteId id) {
    return getSite(id).isAtPeak;
  }

  /**
   * Records whether {@code leader}, which leads most of its site's load, is saturated beside an
   * idle node.
   */
  void recordBusiestLeader(
      ClusterState cluster, NodeId leader, boolean hasClients, double elapsedSeconds) {
    SiteId id = cluster.topology().getSiteOf(leader);
    boolean isBottleneck =
        hasClients
            && cluster.getResources(leader).isSaturatedByRequests()
            && cluster.listServingNodes(id).stream()
                .anyMatch(node -> cluster.getResources(node).canTakeHalfOfSaturatedNode());
    Site site = getSite(id);
    site.saturatedLeaderSeconds =
        hasClients && cluster.getResources(leader).isSaturatedByRequests()
            ? site.saturatedLeaderSeconds + elapsedSeconds
            : 0;
    site.bottleneckSeconds = isBottleneck ? site.bottleneckSeconds + elapsedSeconds : 0;
    if (hasBottleneck(id)) {
      requireSpreading(id);
    }
  }

  /** Records the planned load of all leaders of {@code id}, as a multiple of one node's cap. */
  void recordPlannedLoad(SiteId id, double load, double elapsedSeconds) {
    Site site = getSite(id);
    site.excessLoadSeconds =
        Math.max(
            0,
            Math.min(site.excessLoadSeconds, TimeScales.ROUND_SECONDS)
                + (load - 1) * elapsedSeconds);
    if (site.excessLoadSeconds > TimeScales.ROUND_SECONDS) {
      requireSpreading(id);
    }
  }

  /** Records that one node cannot lead all groups of {@code id}. */
  void requireSpreading(SiteId id) {
    getSite(id).secondsSinceSpreading = 0;
  }

  /** Records that a leader has been split or moved for the load of a node of {@code id}. */
  void recordBalancing(SiteId id) {
    getSite(id).secondsSinceBalancing = 0;
  }

  boolean isBalancing(SiteId id) {
    return getSite(id).secondsSinceBalancing < TimeScales.SPIKE_SECONDS;
  }

  boolean needsSpreading(SiteId id) {
    return getSite(id).secondsSinceSpreading < TimeScales.MEMORY_SECONDS;
  }

  /** Returns whether {@code id} has needed spreading within the period of a monthly peak. */
  boolean expectsSpreading(SiteId id) {
    return getSite(id).secondsSinceSpreading < PEAK_PERIOD_SECONDS;
  }

  /**
   * Records the utilization of {@code node}, whose leaders explain none beyond the site's if it
   * {@code hasFairShare}.
   */
  void recordNode(ClusterState cluster, NodeId node, boolean hasFairShare, double elapsedSeconds) {
    SiteId site = cluster.topology().getSiteOf(node);
    NodeResources resources = cluster.getResources(node);
    remainingOutlierSeconds.computeIfPresent(
        node, (_, seconds) -> seconds > elapsedSeconds ? seconds - elapsedSeconds : null);
    if (!hasFairShare
        || !cluster.isLargeSite(site)
        || !resources.isSaturatedByRequests()
        || !hasLongerQueue(resources.utilization(), getSite(site).recentUtilization)) {
      saturatedSeconds.remove(node);
    } else if (saturatedSeconds.merge(node, elapsedSeconds, Double::sum)
        >= TimeScales.WINDOW_SECONDS) {
      remainingOutlierSeconds.put(node, TimeScales.MEMORY_SECONDS);
    }
  }

  /**
   * Returns whether {@code utilization} doubles the response time of a queue at {@code
   * meanUtilization}.
   */
  private static boolean hasLongerQueue(double utilization, double meanUtilization) {
    return NodeLoads.OVERLOAD_SHARES
            * (1 - Math.min(utilization, NodeResources.MAX_REQUEST_UTILIZATION))
        < 1 - meanUtilization;
  }

  /** Returns whether {@code node} has recently been much busier than its leaders explain. */
  boolean isOutlier(NodeId node) {
    return remainingOutlierSeconds.containsKey(node);
  }

  /** Records that a leader of {@code id} is moving, so that its nodes' utilization is outdated. */
  void recordLeaderMove(SiteId id) {
    getSite(id).saturatedLeaderSeconds = 0;
  }

  /** Returns whether the busiest leader of {@code id} has been saturated under its present load. */
  boolean hasSaturatedLeader(SiteId id) {
    return getSite(id).saturatedLeaderSeconds >= TimeScales.WINDOW_SECONDS;
  }

  boolean hasBottleneck(SiteId id) {
    return getSite(id).bottleneckSeconds >= TimeScales.WINDOW_SECONDS;
  }

  /** Returns the utilization of {@code id} at its recent peak of requests, or 0 without one. */
  double getPeakUtilization(SiteId id) {
    return getSite(id).peakUtilization;
  }

  private Site getSite(SiteId id) {
    return sites.computeIfAbsent(id, _ -> new Site());
  }
}
