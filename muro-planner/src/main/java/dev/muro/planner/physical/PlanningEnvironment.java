package dev.muro.planner.physical;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.cost.CostModel;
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
}
