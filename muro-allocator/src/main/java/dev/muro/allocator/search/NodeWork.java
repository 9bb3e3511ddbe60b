package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Demand;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sums the cores that the cost model predicts for each node: as a gateway, a leader and a follower.
 * {@link CpuCurves} turn them into utilization.
 */
final class NodeWork {
  private final ClusterState cluster;
  private final PlacementCosts costs;
  private final Map<NodeId, Double> coresByNode = new TreeMap<>();
  private final Map<SiteId, Double> gatewayCoresBySite = new TreeMap<>();

  NodeWork(ClusterState cluster) {
    this.cluster = cluster;
    this.costs = new PlacementCosts(cluster.costModel());
  }

  /** Returns the work of {@code groups} on their present nodes. */
  static Map<NodeId, Double> sumCores(ClusterState cluster, List<GroupWorkload> groups) {
    NodeWork work = new NodeWork(cluster);
    groups.forEach(group -> work.addGroup(group.state().assignment(), group.traffic()));
    return work.getCoresByNode();
  }

  void addGroup(Assignment assignment, Traffic traffic) {
    List<Demand> demands = traffic.demands();
    if (demands.isEmpty()) {
      return;
    }
    Placement placement = assignment.toPlacement(cluster.topology());
    double leaderCores =
        costs.estimateLeaderCores(
            placement,
            demands,
            cluster.countServingNodes(placement.leader()),
            traffic.conflictFraction());
    double followerCores = costs.estimateFollowerCores(demands);
    for (NodeId voter : assignment.voters()) {
      coresByNode.merge(
          voter, voter.equals(assignment.leader()) ? leaderCores : followerCores, Double::sum);
    }
    demands.forEach(
        demand ->
            gatewayCoresBySite.merge(
                demand.origin(), costs.estimateGatewayCores(demand), Double::sum));
  }

  /** Assumes that the clients of a site use all its nodes alike. */
  Map<NodeId, Double> getCoresByNode() {
    Map<NodeId, Double> result = new TreeMap<>(coresByNode);
    gatewayCoresBySite.forEach(
        (site, cores) -> {
          List<NodeId> nodes = cluster.listServingNodes(site);
          nodes.forEach(node -> result.merge(node, cores / nodes.size(), Double::sum));
        });
    return result;
  }
}
