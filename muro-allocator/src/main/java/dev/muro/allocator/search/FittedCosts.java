package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.CostModel;
import dev.muro.cost.Processors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The unit costs of requests as the {@link CpuCurves} have measured them: each busy node's CPU time
 * per modelled second, which includes its speed, its statements and its cache misses. Immutable.
 */
final class FittedCosts {
  static final FittedCosts NONE = new FittedCosts();

  private final Map<NodeId, Double> factorsByNode = new HashMap<>();
  private final double medianFactor;

  private FittedCosts() {
    this.medianFactor = 1;
  }

  /** Fits the costs to {@code capacityCores}, the modelled work that saturates each node. */
  FittedCosts(ClusterState cluster, Map<NodeId, Double> capacityCores) {
    capacityCores.forEach(
        (node, cores) -> factorsByNode.put(node, cluster.getResources(node).coreCount() / cores));
    List<Double> sorted = factorsByNode.values().stream().sorted().toList();
    this.medianFactor = sorted.isEmpty() ? 1 : sorted.get((sorted.size() - 1) / 2);
  }

  /** Returns the median node's CPU time per modelled second, or 1 without measurements. */
  double getCostFactor() {
    return medianFactor;
  }

  /** Returns the CPU time of a request at {@code node}, as a multiple of the median node's. */
  double getSlowdown(NodeId node) {
    return factorsByNode.getOrDefault(node, medianFactor) / medianFactor;
  }

  /** Returns the model that prices placements: with these costs, the peaks and their standbys. */
  CostModel createModel(ClusterState cluster, SitePressure pressure) {
    Map<SiteId, Double> takeoverUtilizations = new HashMap<>();
    for (SiteId site : cluster.topology().getSites()) {
      double utilization = pressure.getPeakUtilization(site);
      SiteId standby =
          utilization > 0 && cluster.isAvailable(site) ? cluster.findStandbySite(site) : null;
      if (standby != null) {
        takeoverUtilizations.merge(
            standby,
            pressure.getRecentUtilization(standby)
                + utilization * sumCores(cluster, site) / sumCores(cluster, standby),
            Math::max);
      }
    }
    CostModel model = cluster.createOutageCostModel();
    return new CostModel(
        model
            .network()
            .withProcessors(
                site ->
                    new Processors(
                        computeNodeCores(cluster, site),
                        pressure.getPeakUtilization(site),
                        takeoverUtilizations.getOrDefault(site, 0.0))),
        model.units().scaleRequestCosts(medianFactor));
  }

  /** Returns the cores of a node of {@code site}. Without measurements, only its loop's count. */
  private double computeNodeCores(ClusterState cluster, SiteId site) {
    return cluster.siteNodes().getSite(site).servingNodes().stream()
        .filter(factorsByNode::containsKey)
        .mapToDouble(node -> countMedianCores(cluster, node))
        .average()
        .orElse(1);
  }

  private double sumCores(ClusterState cluster, SiteId site) {
    return cluster.siteNodes().getSite(site).servingNodes().stream()
        .mapToDouble(node -> countMedianCores(cluster, node))
        .sum();
  }

  /** Returns how many of the median node's cores equal those of {@code node}. */
  private double countMedianCores(ClusterState cluster, NodeId node) {
    return cluster.getResources(node).coreCount() / getSlowdown(node);
  }
}
