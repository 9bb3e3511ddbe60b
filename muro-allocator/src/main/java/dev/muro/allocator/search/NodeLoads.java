package dev.muro.allocator.search;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Demand;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import dev.muro.replica.GroupDescriptor;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The modelled CPU use of every node under the layout that the pending moves will produce.
 *
 * <p>A group's <em>planned</em> load is its load if its home site had the policy's surge share of
 * the cluster's requests. So groups are spread before a peak, while copying is cheap, and the peak
 * itself moves nothing. A site's groups stay whole while one node can lead them all, since a cut
 * turns commits into two-phase commits. Beyond that, further cuts add few, and each node gets an
 * equal <em>share</em>.
 */
final class NodeLoads {
  /** The limit of a node or a part while its site is being balanced. */
  static final double MAX_SHARES = 1.2;

  /** The limit afterwards. Noise would sooner or later take some node over the other. */
  static final double MAX_SETTLED_SHARES = 1.6;

  /** An imbalance that can saturate a node by itself. An unexplained saturation counts as this. */
  static final double OVERLOAD_SHARES = 2;

  /** Bounds the surge of a site that has almost no traffic. */
  private static final double MAX_SURGE_FACTOR = 30;

  /** The load of an idle copy; it spreads groups without traffic. */
  private static final double IDLE_COPY_CORES = 1e-5;

  /** The same for an idle leader, which is more likely to become busy. */
  private static final double IDLE_LEADER_CORES = 1e-4;

  /** What the allocator spends on each node, and an agent on each node of its site. */
  private static final double CORES_PER_REPORTING_NODE = 1e-3;

  /** Fewer requests do not saturate a node, so the cause is a load or a query. */
  private static final double MIN_PEAK_REQUESTS_PER_SECOND = 1_000;

  /** Even a saturated node completes this many. */
  private static final double MIN_CLIENT_REQUESTS_PER_SECOND = 200;

  /**
   * The cores that one group takes now, and the factor by which a surge at {@code home} raises
   * them.
   */
  private record GroupLoad(
      SiteId home, double leaderCores, double followerCores, double surgeFactor) {
    double getPlannedLeaderCores() {
      return leaderCores * surgeFactor;
    }
  }

  private static final class NodeLoad {
    private double cores;
    private double plannedLeaderCores;

    /** As a follower, lease holder and agent. */
    private double otherCores;

    private final Map<SiteId, Double> surgeCores = new HashMap<>();

    /** By the leaders' site: the cores that the node would need if its copies became leaders. */
    private final Map<SiteId, Double> standbyCores = new HashMap<>();
  }

  private final ClusterState cluster;
  private final SitePressure pressure;
  private final Map<SiteId, Double> requestsByOrigin = new TreeMap<>();
  private final Map<GroupId, GroupWorkload> workloads = new HashMap<>();
  private final Map<GroupId, GroupLoad> groupLoads = new HashMap<>();
  private final Map<SiteId, Double> plannedLeaderCoresByHome = new HashMap<>();
  private final Map<GroupId, Map<SiteId, Double>> plannedLeaseCores = new HashMap<>();
  private final Map<NodeId, Double> initialCores = new HashMap<>();
  private final Map<SiteId, Double> gatewayCores = new HashMap<>();
  private final Map<NodeId, NodeLoad> nodeLoads = new HashMap<>();

  NodeLoads(ClusterState cluster, List<GroupWorkload> groups, SitePressure pressure) {
    this.cluster = cluster;
    this.pressure = pressure;
    groups.stream()
        .flatMap(group -> group.traffic().demands().stream())
        .forEach(
            demand -> {
              requestsByOrigin.merge(demand.origin(), demand.getRequestsPerSecond(), Double::sum);
              gatewayCores.merge(
                  demand.origin(),
                  new PlacementCosts(cluster.costModel()).estimateGatewayCores(demand),
                  Double::sum);
            });
    double surgeRequests = cluster.policy().surgeShare() * sumRequests();
    for (GroupWorkload group : groups) {
      GroupState state = group.state();
      workloads.put(state.id(), group);
      Assignment assignment = cluster.getPlannedAssignment(state);
      SiteId leaderSite = cluster.topology().getSiteOf(assignment.leader());
      GroupLoad load;
      if (state.id().equals(GroupDescriptor.SYSTEM_GROUP)) {
        load =
            new GroupLoad(
                leaderSite,
                CORES_PER_REPORTING_NODE * cluster.topology().getNodeIds().size(),
                0,
                1);
      } else {
        Optional<SiteId> home = group.traffic().findHomeSite();
        load =
            estimateLoad(
                group,
                home.orElse(leaderSite),
                home.map(site -> computeSurgeFactor(site, surgeRequests)).orElse(1.0));
        home.ifPresent(
            site ->
                plannedLeaderCoresByHome.merge(site, load.getPlannedLeaderCores(), Double::sum));
      }
      if (!assignment.readLeaseHolders().isEmpty()) {
        plannedLeaseCores.put(
            state.id(),
            group.traffic().demands().stream()
                .collect(
                    Collectors.toMap(
                        Demand::origin,
                        demand ->
                            new PlacementCosts(cluster.costModel()).estimateLeaseHolderCores(demand)
                                * computeSurgeFactor(demand.origin(), surgeRequests))));
      }

      groupLoads.put(state.id(), load);
      changeLoad(state, assignment, 1);
    }
    for (SiteId site : cluster.topology().getSites()) {
      List<NodeId> nodes = cluster.topology().getNodesOf(site);
      if (nodes.size() > PlacementCosts.READING_NODE_COUNT) {
        getNodeLoad(nodes.getFirst()).cores += CORES_PER_REPORTING_NODE * nodes.size();
        getNodeLoad(nodes.getFirst()).otherCores += CORES_PER_REPORTING_NODE * nodes.size();
      }
    }
    nodeLoads.forEach((node, load) -> initialCores.put(node, load.cores));
  }

  private double computeSurgeFactor(SiteId site, double surgeRequests) {
    return Math.clamp(
        surgeRequests / Math.max(1e-9, requestsByOrigin.getOrDefault(site, 0.0)),
        1,
        MAX_SURGE_FACTOR);
  }

  /** Only the requests from {@code home} grow by {@code surgeFactor}. */
  private GroupLoad estimateLoad(GroupWorkload group, SiteId home, double surgeFactor) {
    List<Demand> demands = group.traffic().demands();
    if (demands.isEmpty()) {
      return new GroupLoad(home, 0, 0, 1);
    }
    double cores = estimateLeaderCores(group.state(), home, demands);
    double homeCores =
        estimateLeaderCores(
            group.state(),
            home,
            demands.stream().filter(demand -> demand.origin().equals(home)).toList());
    return new GroupLoad(
        home,
        cores,
        new PlacementCosts(cluster.costModel()).estimateFollowerCores(demands),
        homeCores == 0 ? 1 : 1 + (surgeFactor - 1) * homeCores / cores);
  }

  /** Returns the shares that a move must relieve: half of what {@code maxShares} tolerates. */
  static double computeMinRelief(double maxShares) {
    return (maxShares - 1) / 2;
  }

  /** Adds this round's measured and modelled loads to the sites' pressure. */
  void updatePressure(double elapsedSeconds) {
    pressure.recordUtilization(cluster, elapsedSeconds);
    for (GroupState group : cluster.groups()) {
      if (!cluster.getPlannedAssignment(group).leader().equals(group.assignment().leader())) {
        pressure.recordLeaderMove(cluster.topology().getSiteOf(group.assignment().leader()));
      }
    }
    // A copy explains the saturation of its sender and its receivers.
    Set<NodeId> copyingNodes = new HashSet<>();
    for (GroupState group : cluster.groups()) {
      Assignment planned = cluster.getPlannedAssignment(group);
      if (!CopyLimits.isNegligible(group, planned)) {
        copyingNodes.add(group.assignment().leader());
        planned.voters().stream()
            .filter(node -> !group.assignment().voters().contains(node))
            .forEach(copyingNodes::add);
      }
    }
    cluster
        .topology()
        .getNodeIds()
        .forEach(
            node ->
                pressure.recordNode(
                    cluster,
                    node,
                    !copyingNodes.contains(node)
                        && hasClients(cluster.topology().getSiteOf(node))
                        && countOwnLeaderShares(node) <= MAX_SHARES,
                    elapsedSeconds));
    double meanRequests = sumRequests() / cluster.topology().getSites().size();
    requestsByOrigin.forEach(
        (site, requests) -> {
          if (requests
              > Math.max(
                  MIN_PEAK_REQUESTS_PER_SECOND, NodeResources.PEAK_RATE_FACTOR * meanRequests)) {
            pressure.recordPeak(site);
          }
          cluster.listServingNodes(site).stream()
              .max(Comparator.comparingDouble(node -> getNodeLoad(node).plannedLeaderCores))
              .ifPresent(
                  leader -> {
                    pressure.recordBusiestLeader(cluster, leader, hasClients(site), elapsedSeconds);
                    if (plannedLeaderCoresByHome.getOrDefault(site, 0.0) > getCapCores(leader)
                        && getPresentLoad(leader) > 1) {
                      pressure.requireSpreading(site);
                    }
                    pressure.recordPlannedLoad(
                        site,
                        plannedLeaderCoresByHome.getOrDefault(site, 0.0) / getCapCores(leader),
                        elapsedSeconds);
                  });
        });
  }

  /**
   * Returns the cores that a leader of {@code group} at {@code site} would spend on {@code
   * demands}.
   */
  double estimateLeaderCores(GroupState group, SiteId site, List<Demand> demands) {
    Placement planned = cluster.getPlannedAssignment(group).toPlacement(cluster.topology());
    Placement placement =
        planned.copies().contains(site)
            ? new Placement(site, planned.copies(), planned.readLeaseSites())
            : new Placement(
                site,
                Stream.concat(Stream.of(site), planned.copies().stream().skip(1)).toList(),
                List.of());
    return new PlacementCosts(cluster.costModel())
        .estimateLeaderCores(
            placement,
            demands,
            cluster.countServingNodes(site),
            getWorkload(group).traffic().conflictFraction());
  }

  /** Returns the accesses from which the load of {@code group} is computed. */
  GroupWorkload getWorkload(GroupState group) {
    return Objects.requireNonNull(workloads.get(group.id()));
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

  /** Returns the load of {@code node} under the present traffic, as a fraction of its CPU cap. */
  double getPresentLoad(NodeId node) {
    return getNodeLoad(node).cores / getCapCores(node);
  }

  /** As {@link #getPresentLoad}, but above 1 for a node that is saturated beside idle ones. */
  double getObservedLoad(NodeId node) {
    return getPresentLoad(node)
        + (pressure.isOutlier(node) && cluster.getResources(node).isSaturated() ? 1 : 0);
  }

  /**
   * Returns the measured utilization of {@code node} after this round's moves. Their modelled cores
   * are scaled by the ratio of measured to modelled work in its site.
   */
  double predictUtilization(NodeId node) {
    SiteId site = cluster.topology().getSiteOf(node);
    double measuredCores = 0;
    double modelledCores = gatewayCores.getOrDefault(site, 0.0);
    for (NodeId other : cluster.listServingNodes(site)) {
      measuredCores +=
          cluster.getResources(other).requestUtilization()
              * cluster.getResources(other).coreCount();
      modelledCores += initialCores.getOrDefault(other, 0.0);
    }
    double addedCores = getNodeLoad(node).cores - initialCores.getOrDefault(node, 0.0);
    NodeResources resources = cluster.getResources(node);
    return resources.requestUtilization()
        + (modelledCores > 0
            ? addedCores * measuredCores / modelledCores / resources.coreCount()
            : 0);
  }

  /**
   * Returns the waiting per second that is saved if {@code receiver} leads {@code share} of {@code
   * group}; negative if it would grow.
   */
  double estimateQueueRelief(GroupState group, NodeId receiver, double share) {
    Assignment current = group.assignment();
    Assignment target = current.replaceNode(current.leader(), receiver);
    double relief = 0;
    for (NodeId node : List.of(current.leader(), receiver)) {
      double before = predictUtilization(node);
      moveLoad(group, current, target);
      double after = before + share * (predictUtilization(node) - before);
      moveLoad(group, target, current);
      relief +=
          PlacementCosts.estimateQueue(before).responseSeconds()
              - PlacementCosts.estimateQueue(after).responseSeconds();
    }
    return relief;
  }

  /**
   * Returns whether requests have saturated {@code node}, the leader of most of its site's load.
   */
  boolean isSaturatedLeader(NodeId node) {
    return pressure.hasSaturatedLeader(cluster.topology().getSiteOf(node))
        && cluster.getResources(node).isSaturatedByRequests();
  }

  /** Returns whether clients are waiting for {@code node}. */
  boolean isOverloaded(NodeId node) {
    return getPresentLoad(node) > 1
        || (isSaturatedLeader(node) && cluster.isOneLeaderEnough(node))
        || (cluster.getResources(node).isSaturated()
            && (pressure.isOutlier(node)
                || pressure.hasBottleneck(cluster.topology().getSiteOf(node))));
  }

  /** As {@link #getPresentLoad}, under a surge at the site that would burden {@code node} most. */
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

  /** Returns {@link #getStandbyLoad} as a multiple of its mean in the site of {@code node}. */
  double countStandbyShares(NodeId node, SiteId leaderSite) {
    double load = getStandbyLoad(node, leaderSite);
    return load <= 0
        ? 0
        : load
            / cluster.listServingNodes(cluster.topology().getSiteOf(node)).stream()
                .mapToDouble(other -> getStandbyLoad(other, leaderSite))
                .average()
                .orElse(load);
  }

  /**
   * Returns whether all leaders of {@code site} would exceed the cap of {@code node} in a surge.
   */
  boolean exceedsCap(SiteId site, NodeId node) {
    return plannedLeaderCoresByHome.getOrDefault(site, 0.0) > getCapCores(node);
  }

  /** Returns whether the groups of {@code site} are cut into many parts for its nodes. */
  boolean isSpreadWidely(SiteId site) {
    return cluster.isLargeSite(site) && pressure.needsSpreading(site);
  }

  /** Returns how many shares of a node the leader of {@code group} needs at its home site. */
  double countLeaderShares(GroupState group) {
    GroupLoad load = getGroupLoad(group);
    return load.getPlannedLeaderCores() / getShareCores(load.home());
  }

  /**
   * Returns how many shares the leaders on {@code node} need. In a large site, whose shares are
   * small, its other work above the site's mean counts too.
   */
  double countLeaderShares(NodeId node) {
    SiteId site = cluster.topology().getSiteOf(node);
    return countOwnLeaderShares(node)
        + (isSpreadWidely(site)
            ? Math.max(
                    0,
                    getNodeLoad(node).otherCores / getShareCores(site)
                        - computeMeanOtherShares(site))
                + (pressure.isOutlier(node) ? OVERLOAD_SHARES : 0)
            : 0);
  }

  /** Returns the {@link #countLeaderShares(NodeId)} above which {@code node} gives up a group. */
  double getMaxLeaderShares(NodeId node) {
    return isSettled(node) ? MAX_SETTLED_SHARES : MAX_SHARES;
  }

  /**
   * Returns whether {@code node} is in a large site that has been balanced, and is not overloaded.
   */
  boolean isSettled(NodeId node) {
    SiteId site = cluster.topology().getSiteOf(node);
    return isSpreadWidely(site) && !pressure.isBalancing(site) && !isOverloaded(node);
  }

  private double computeMeanOtherShares(SiteId site) {
    return cluster.listServingNodes(site).stream()
            .mapToDouble(node -> getNodeLoad(node).otherCores)
            .average()
            .orElse(0)
        / getShareCores(site);
  }

  private double countOwnLeaderShares(NodeId node) {
    return getNodeLoad(node).plannedLeaderCores / getShareCores(cluster.topology().getSiteOf(node));
  }

  /**
   * Returns the planned leader load of the mean node if {@code site} is spread, and otherwise the
   * cap.
   */
  private double getShareCores(SiteId site) {
    List<NodeId> nodes = cluster.siteNodes().getSite(site).servingNodes();
    double cores = plannedLeaderCoresByHome.getOrDefault(site, 0.0);
    if (nodes.isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    return pressure.needsSpreading(site) && cores > 0
        ? cores / nodes.size()
        : getCapCores(nodes.getFirst());
  }

  private void changeLoad(GroupState group, Assignment assignment, int sign) {
    GroupLoad load = getGroupLoad(group);
    for (NodeId voter : assignment.voters()) {
      NodeLoad node = getNodeLoad(voter);
      boolean leads = voter.equals(assignment.leader());
      double cores = leads ? load.leaderCores() : load.followerCores();
      node.cores += sign * ((leads ? IDLE_LEADER_CORES : IDLE_COPY_CORES) + cores);
      node.surgeCores.merge(load.home(), sign * cores * (load.surgeFactor() - 1), Double::sum);
      if (leads) {
        node.plannedLeaderCores += sign * load.getPlannedLeaderCores();
      } else {
        double leaseCores =
            assignment.readLeaseHolders().contains(voter)
                ? plannedLeaseCores
                    .getOrDefault(group.id(), Map.of())
                    .getOrDefault(cluster.topology().getSiteOf(voter), 0.0)
                : 0;
        node.otherCores += sign * (cores + leaseCores);
        node.standbyCores.merge(
            cluster.topology().getSiteOf(assignment.leader()),
            sign * load.getPlannedLeaderCores(),
            Double::sum);
      }
    }
  }

  /** Without clients, a busy node is loading or scanning, which says nothing about its leaders. */
  private boolean hasClients(SiteId site) {
    return requestsByOrigin.getOrDefault(site, 0.0) >= MIN_CLIENT_REQUESTS_PER_SECOND;
  }

  /** Returns whether {@code group} has enough requests to saturate a slow node. */
  boolean hasClients(GroupState group) {
    return getWorkload(group).traffic().getRequestsPerSecond() >= MIN_CLIENT_REQUESTS_PER_SECOND;
  }

  private double sumRequests() {
    return requestsByOrigin.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private double getCapCores(NodeId node) {
    return cluster.getResources(node).getReplicaCapCores();
  }

  private GroupLoad getGroupLoad(GroupState group) {
    return Objects.requireNonNull(groupLoads.get(group.id()));
  }

  private NodeLoad getNodeLoad(NodeId node) {
    return nodeLoads.computeIfAbsent(node, _ -> new NodeLoad());
  }
}
