package dev.muro.planner.physical;

import dev.muro.catalog.Catalog;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.cost.CostModel;
import dev.muro.planner.statistics.StatisticsSource;
import dev.muro.replica.Layout;

/**
 * What a plan is made for. Nothing in it does I/O, so a hypothetical layout can be priced too.
 *
 * @param memoryBytes the memory limit of all queries on one node
 */
public record PlanningEnvironment(
    Catalog catalog,
    StatisticsSource statistics,
    Layout layout,
    ClusterTopology topology,
    NodeId gateway,
    CostModel costModel,
    long memoryBytes) {

  /**
   * Returns the share of its cores that the site of {@code node} uses for other work than queries.
   */
  public double getSiteUtilization(NodeId node) {
    return costModel.network().getProcessors(topology.getSiteOf(node)).utilization();
  }
}
