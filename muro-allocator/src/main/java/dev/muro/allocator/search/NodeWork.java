package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Demand;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Sums the cores that the cost model predicts for each node: as a gateway, a leader and a follower.
 * {@link CpuCurves} turn them into utilization.
 */
final class NodeWork {
  /** The cores of one node's sessions, and those of its replicas, which share the node loop. */
  record Work(double gatewayCores, double replicaCores) {
    static final Work NONE = new Work(0, 0);

    /**
     * Returns the work on a scale on which {@code coreCount} saturates the cores, the node loop, or
     * the session loops, of which there is one per two cores.
     */
    double computeCores(int coreCount) {
      return Arrays.stream(listDemands(coreCount)).max().orElseThrow();
    }

    private double[] listDemands(int coreCount) {
      return new double[] {
        gatewayCores + replicaCores, coreCount * replicaCores, Math.min(2, coreCount) * gatewayCores
      };
    }

    /**
     * Returns the multiple of this work that reaches {@code capacityCores} beside {@code other}.
     */
    double computeMaxFactor(Work other, int coreCount, double capacityCores) {
      double[] demands = listDemands(coreCount);
      double[] otherDemands = other.listDemands(coreCount);
      return IntStream.range(0, demands.length)
          .filter(index -> demands[index] > 0)
          .mapToDouble(index -> Math.max(0, capacityCores - otherDemands[index]) / demands[index])
          .min()
          .orElse(Double.POSITIVE_INFINITY);
    }
  }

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
  Map<NodeId, Work> getWorkByNode() {
    Map<NodeId, Work> result = new TreeMap<>();
    coresByNode.forEach((node, cores) -> result.put(node, new Work(0, cores)));
    gatewayCoresBySite.forEach(
        (site, cores) -> {
          List<NodeId> nodes = cluster.listServingNodes(site);
          nodes.forEach(
              node ->
                  result.put(
                      node, new Work(cores / nodes.size(), coresByNode.getOrDefault(node, 0.0))));
        });
    return result;
  }

  /** Returns each node's {@link Work#computeCores}. */
  Map<NodeId, Double> getCoresByNode() {
    Map<NodeId, Double> result = new TreeMap<>();
    getWorkByNode()
        .forEach(
            (node, work) ->
                result.put(node, work.computeCores(cluster.getResources(node).coreCount())));
    return result;
  }
}
