package dev.muro.exec.schedule;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.exec.plan.StagePlacement;
import dev.muro.replica.GroupRoute;
import java.util.List;
import java.util.Set;

/**
 * What one attempt of a query is scheduled with.
 *
 * @param excludedNodes the nodes that did not answer, which get no work
 * @param isLocal whether all stages run at the gateway
 */
public record SchedulingContext(
    NodeId gateway,
    ClusterTopology topology,
    CopySource copies,
    ChunkCutter cutter,
    NodeLoads loads,
    ScanHistory history,
    Set<NodeId> excludedNodes,
    boolean isLocal) {
  List<CopySource.Copy> listCopies(
      StagePlacement.AtData placement, GroupRoute route, double share) {
    return copies.listCopies(placement, route, share).stream()
        .filter(copy -> !excludedNodes.contains(copy.node()))
        .toList();
  }

  /**
   * Returns the share of its cores that {@code node} uses or reserves for work other than queries.
   */
  double getLoad(NodeId node) {
    return Math.max(
        loads.getLoad(node, copies.getSiteUtilization(node)), copies.getReservedLoad(node));
  }

  List<NodeId> removeBusyNodes(List<NodeId> nodes) {
    return NodeLoads.removeBusyNodes(nodes, this::getLoad);
  }
}
