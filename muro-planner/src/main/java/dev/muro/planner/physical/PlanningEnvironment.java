package dev.muro.planner.physical;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.CostModel;
import dev.muro.cost.NetworkModel;
import dev.muro.planner.statistics.StatisticsSource;
import dev.muro.replica.Layout;
import java.util.Set;

/**
 * What a plan is made for. Nothing in it does I/O, so a hypothetical layout can be priced too.
 *
 * @param memoryBytes the memory limit of all queries on one node
 * @param unreachableNodes those that do not answer the gateway
 */
public record PlanningEnvironment(
    Catalog catalog,
    StatisticsSource statistics,
    Layout layout,
    ClusterTopology topology,
    NodeId gateway,
    CostModel costModel,
    long memoryBytes,
    Set<NodeId> unreachableNodes) {

  /** A site whose requests take this share of its cores is at a peak. */
  public static final double PEAK_UTILIZATION = 0.6;

  /** Makes a node busy, but still the first choice if the only other copies are at the peak. */
  private static final double RESERVED_LOAD = 0.4;

  /** Creates the environment of a gateway that reaches all nodes. */
  public PlanningEnvironment(
      Catalog catalog,
      StatisticsSource statistics,
      Layout layout,
      ClusterTopology topology,
      NodeId gateway,
      CostModel costModel,
      long memoryBytes) {
    this(catalog, statistics, layout, topology, gateway, costModel, memoryBytes, Set.of());
  }

  /** Returns whether the gateway reaches no copy of some rows of {@code table}. */
  boolean hasUnreachableRows(TableDescriptor table) {
    return !unreachableNodes.isEmpty()
        && table.listSpans().stream()
            .flatMap(span -> layout.partitionSpan(span).stream())
            .anyMatch(
                segment -> unreachableNodes.containsAll(segment.route().descriptor().voters()));
  }

  /**
   * Returns the share of its cores that the site of {@code node} uses for other work than queries.
   */
  public double getSiteUtilization(NodeId node) {
    return costModel.network().getProcessors(topology.getSiteOf(node)).utilization();
  }

  /**
   * Returns the least load that queries assume for {@code node}. A site at a peak is spared, and so
   * is its standby: the peak's commits wait for it, and it must be able to take over.
   */
  public double getReservedLoad(NodeId node) {
    NetworkModel network = costModel.network();
    SiteId site = topology.getSiteOf(node);
    for (SiteId other : network.getSites()) {
      if (network.getProcessors(other).utilization() >= PEAK_UTILIZATION
          && (site.equals(other) || site.equals(network.findStandbySite(other, _ -> true)))) {
        return RESERVED_LOAD;
      }
    }
    return 0;
  }
}
