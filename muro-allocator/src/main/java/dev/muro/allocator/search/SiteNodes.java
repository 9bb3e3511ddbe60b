package dev.muro.allocator.search;

import static java.util.Objects.requireNonNull;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * The nodes of each site by their role. A site's <em>serving</em> nodes hold the rows that requests
 * use: all its nodes, or only its larger ones. Every client soon waits for the slowest leader, so a
 * small node beside large ones gets only rows without requests. Immutable.
 */
public final class SiteNodes {
  /** Larger nodes with a smaller share of their site's cores would leave most of it unused. */
  private static final double MIN_SERVING_CORE_SHARE = 0.2;

  record Site(
      List<NodeId> responsiveNodes,
      List<NodeId> servingNodes,
      List<NodeId> responsiveServingNodes,
      int coreCount) {}

  private final Map<SiteId, Site> sites = new HashMap<>();
  private final Set<NodeId> servingNodes = new HashSet<>();

  SiteNodes(
      ClusterTopology topology, Set<NodeId> suspectNodes, Map<NodeId, NodeResources> resources) {
    ToIntFunction<NodeId> coreCountOf =
        node -> resources.getOrDefault(node, NodeResources.DEFAULT).coreCount();
    for (SiteId site : topology.getAllSites()) {
      // A node that has never answered has no known size, and does not count.
      List<NodeId> nodes = topology.getNodesOf(site);
      List<NodeId> known =
          nodes.stream()
              .filter(node -> resources.containsKey(node) || !suspectNodes.contains(node))
              .toList();
      List<NodeId> responsive =
          nodes.stream()
              .filter(node -> topology.isActive(node) && !suspectNodes.contains(node))
              .toList();
      int coreCount = known.stream().mapToInt(coreCountOf).sum();

      // One node loop serves the replicas, so further cores than two make little difference.
      List<NodeId> larger =
          known.stream().filter(node -> coreCountOf.applyAsInt(node) > 1).toList();
      boolean servesWithLarger =
          larger.size() < known.size()
              && larger.stream().anyMatch(responsive::contains)
              && larger.stream().mapToInt(coreCountOf).sum() >= MIN_SERVING_CORE_SHARE * coreCount;
      List<NodeId> serving = servesWithLarger ? larger : nodes;
      servingNodes.addAll(serving);
      sites.put(
          site,
          new Site(
              responsive,
              serving,
              responsive.stream().filter(servingNodes::contains).toList(),
              nodes.stream().mapToInt(coreCountOf).sum()));
    }
  }

  Site getSite(SiteId site) {
    return requireNonNull(sites.get(site));
  }

  boolean isServing(NodeId node) {
    return servingNodes.contains(node);
  }
}
