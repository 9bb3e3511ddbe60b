package dev.muro.planner.physical;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Cost;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * The nodes that do a part of a plan, and the share of each. A {@link Pricer} creates each
 * footprint once, so footprints compare by identity.
 */
final class Footprint {
  private final Map<NodeId, Double> sharesByNode;
  private final Map<SiteId, Double> sharesBySite = new TreeMap<>();
  private final Map<SiteId, Integer> nodeCountsBySite = new TreeMap<>();
  private final double parallelism;

  /** Creates a footprint of {@code sharesByNode}, which add up to 1, with each node's rate. */
  Footprint(
      Map<NodeId, Double> sharesByNode,
      ClusterTopology topology,
      ToDoubleFunction<SiteId> serviceRates) {
    this.sharesByNode = sharesByNode;
    double slowestSeconds = 0;
    for (Map.Entry<NodeId, Double> share : sharesByNode.entrySet()) {
      SiteId site = topology.getSiteOf(share.getKey());
      sharesBySite.merge(site, share.getValue(), Double::sum);
      nodeCountsBySite.merge(site, 1, Integer::sum);
      slowestSeconds =
          Math.max(slowestSeconds, share.getValue() / serviceRates.applyAsDouble(site));
    }
    this.parallelism = 1 / slowestSeconds;
  }

  Set<NodeId> getNodes() {
    return sharesByNode.keySet();
  }

  int getNodeCount() {
    return sharesByNode.size();
  }

  int getNodeCount(SiteId site) {
    return nodeCountsBySite.getOrDefault(site, 0);
  }

  Map<SiteId, Double> getSharesBySite() {
    return sharesBySite;
  }

  /** Returns the core time per second of the whole, which its busiest node limits. */
  double getParallelism() {
    return parallelism;
  }

  /** Returns {@code work} divided among the nodes. */
  Cost spreadWork(Cost work) {
    return work.withResponseSeconds(work.responseSeconds() / parallelism);
  }
}
