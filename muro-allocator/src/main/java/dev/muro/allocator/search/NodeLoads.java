package dev.muro.allocator.search;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The CPU and disk use of every node under the layout that the pending moves will produce.
 *
 * <p>A node's <em>planned</em> load is its load if the site that would burden it most had the
 * policy's surge share of the cluster's requests. So groups are spread before a peak, while copying
 * is cheap, and the peak itself moves nothing. Loads are fractions of the node's CPU cap.
 */
final class NodeLoads {
  /** A node with this multiple of its CPU cap delays its clients. */
  static final double URGENT_LOAD = 3;

  /** Bounds the surge of a site that has almost no traffic. */
  private static final double MAX_SURGE_FACTOR = 30;

  /**
   * The CPU cap: the fraction of a node's cores that its replicas may use. The node is also a
   * gateway, which costs several times as much, and the tail latency needs idle cores.
   */
  private static final double REPLICA_CORE_FRACTION = 0.1;

  /** The measured utilization of a node at its CPU cap. */
  private static final double CAP_UTILIZATION = 0.25;

  /** The replicas share one event loop, so further cores do not raise the cap. */
  private static final int MAX_USABLE_CORE_COUNT = 4;

  /** The load of an idle copy; it spreads groups without traffic. */
  private static final double IDLE_COPY_CORES = 1e-4;

  /** The storage cap: a new copy needs this multiple of its size, for compactions and growth. */
  private static final double DISK_HEADROOM_FACTOR = 2;

  /**
   * The cores that one group takes now, and the factor by which a surge at {@code home} raises
   * them.
   */
  private record GroupLoad(
      SiteId home, double leaderCores, double followerCores, double surgeFactor) {}

  private static final class NodeLoad {
    private double cores;
    private long incomingBytes;
    private final Map<SiteId, Double> surgeCores = new HashMap<>();

    /** By the leaders' site: the cores that the node would need if its copies became leaders. */
    private final Map<SiteId, Double> standbyCores = new HashMap<>();
  }

  private final ClusterState cluster;
  private final Map<GroupId, GroupLoad> groupLoads = new HashMap<>();
  private final Map<SiteId, Double> plannedLeaderCoresByHome = new HashMap<>();
  private final Map<SiteId, Double> calibrationFactors = new HashMap<>();
  private final Map<NodeId, NodeLoad> nodeLoads = new HashMap<>();

  NodeLoads(ClusterState cluster, List<GroupWorkload> groups) {
    this.cluster = cluster;
    Map<SiteId, Double> requestsByOrigin = new TreeMap<>();
    groups.stream()
        .flatMap(group -> group.traffic().demands().stream())
        .forEach(
            demand ->
                requestsByOrigin.merge(
                    demand.origin(), demand.getRequestsPerSecond(), Double::sum));
    double surgeRequests =
        cluster.policy().surgeShare()
            * requestsByOrigin.values().stream().mapToDouble(Double::doubleValue).sum();
    PlacementCosts costs = new PlacementCosts(cluster.costModel());
    for (GroupWorkload group : groups) {
      GroupState state = group.state();
      Assignment assignment = cluster.getPlannedAssignment(state);
      Placement placement = assignment.toPlacement(cluster.topology());
      Optional<SiteId> home = group.traffic().findHomeSite();
      double surgeFactor =
          home.map(requestsByOrigin::get)
              .map(requests -> Math.clamp(surgeRequests / requests, 1, MAX_SURGE_FACTOR))
              .orElse(1.0);
      GroupLoad load =
          new GroupLoad(
              home.orElse(placement.leader()),
              costs.estimateLeaderCores(placement, group.traffic().demands()),
              costs.estimateFollowerCores(group.traffic().demands()),
              surgeFactor);
      groupLoads.put(state.id(), load);
      plannedLeaderCoresByHome.merge(load.home(), load.leaderCores() * surgeFactor, Double::sum);
      changeLoad(state, assignment, 1);
    }
  }

  /** Lowers the CPU caps of the sites whose nodes are busier than the model predicts. */
  void calibrateCaps(LoadCalibration calibration, double elapsedSeconds) {
    for (SiteId site : cluster.topology().getSites()) {
      List<NodeId> nodes = cluster.listResponsiveNodes(site);
      double utilization =
          nodes.stream()
              .mapToDouble(node -> cluster.getResources(node).utilization())
              .max()
              .orElse(0);
      double modelledLoad = nodes.stream().mapToDouble(this::getPresentLoad).max().orElse(0);
      calibrationFactors.put(
          site,
          calibration.updateFactor(
              site, utilization / CAP_UTILIZATION, modelledLoad, elapsedSeconds));
    }
  }

  /** Moves the load of {@code group} from the nodes of {@code from} to those of {@code to}. */
  void moveLoad(GroupState group, Assignment from, Assignment to) {
    changeLoad(group, from, -1);
    changeLoad(group, to, 1);
  }

  /** Returns the site from which {@code group} is mostly used, or else that of its leader. */
  SiteId getHomeSite(GroupState group) {
    return getGroupLoad(group).home();
  }

  /** Returns the load of {@code node} under the present traffic. */
  double getPresentLoad(NodeId node) {
    return getNodeLoad(node).cores / getCapCores(node);
  }

  double getPlannedLoad(NodeId node) {
    NodeLoad load = getNodeLoad(node);
    double surgeCores =
        load.surgeCores.values().stream().mapToDouble(Double::doubleValue).max().orElse(0);
    return (load.cores + surgeCores) / getCapCores(node);
  }

  /**
   * Returns the load that {@code node} would take over if {@code leaderSite} failed at its peak. It
   * keeps the followers of one site's groups on different nodes.
   */
  double getStandbyLoad(NodeId node, SiteId leaderSite) {
    return getNodeLoad(node).standbyCores.getOrDefault(leaderSite, 0.0) / getCapCores(node);
  }

  /**
   * Returns how many fair shares of a node the leader of {@code group} needs at its home site. A
   * share is the CPU cap, or the site's mean if its nodes cannot all stay under the cap.
   */
  double countLeaderShares(GroupState group) {
    GroupLoad load = getGroupLoad(group);
    List<NodeId> nodes = cluster.listResponsiveNodes(load.home());
    if (nodes.isEmpty()) {
      return 0;
    }
    double meanCapCores = nodes.stream().mapToDouble(this::getCapCores).sum() / nodes.size();
    double meanCores = plannedLeaderCoresByHome.getOrDefault(load.home(), 0.0) / nodes.size();
    return load.leaderCores() * load.surgeFactor() / Math.max(meanCapCores, meanCores);
  }

  /** Returns whether the disk of {@code node} has room for a new copy of {@code sizeBytes}. */
  boolean hasDiskSpace(NodeId node, long sizeBytes) {
    return cluster.getResources(node).freeDiskBytes()
        >= getNodeLoad(node).incomingBytes + DISK_HEADROOM_FACTOR * sizeBytes;
  }

  private void changeLoad(GroupState group, Assignment assignment, int sign) {
    GroupLoad load = getGroupLoad(group);
    for (NodeId voter : assignment.voters()) {
      NodeLoad node = getNodeLoad(voter);
      boolean leads = voter.equals(assignment.leader());
      double cores = leads ? load.leaderCores() : load.followerCores();
      node.cores += sign * (IDLE_COPY_CORES + cores);
      node.surgeCores.merge(load.home(), sign * cores * (load.surgeFactor() - 1), Double::sum);
      if (!leads) {
        node.standbyCores.merge(
            cluster.topology().getSiteOf(assignment.leader()),
            sign * load.leaderCores() * load.surgeFactor(),
            Double::sum);
      }
      if (!group.assignment().voters().contains(voter)) {
        node.incomingBytes += sign * group.sizeBytes();
      }
    }
  }

  private double getCapCores(NodeId node) {
    return REPLICA_CORE_FRACTION
        * Math.min(MAX_USABLE_CORE_COUNT, cluster.getResources(node).coreCount())
        / calibrationFactors.getOrDefault(cluster.topology().getSiteOf(node), 1.0);
  }

  private GroupLoad getGroupLoad(GroupState group) {
    return Objects.requireNonNull(groupLoads.get(group.id()));
  }

  private NodeLoad getNodeLoad(NodeId node) {
    return nodeLoads.computeIfAbsent(node, _ -> new NodeLoad());
  }
}
