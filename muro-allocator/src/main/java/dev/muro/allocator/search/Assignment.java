package dev.muro.allocator.search;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import dev.muro.replica.GroupRoute;
import java.util.List;
import java.util.function.UnaryOperator;

/** The nodes that hold a group: a {@link Placement} resolved from sites to nodes. */
public record Assignment(NodeId leader, List<NodeId> voters, List<NodeId> readLeaseHolders) {
  /** Returns the sites of these nodes. */
  public Placement toPlacement(ClusterTopology topology) {
    List<SiteId> copies = voters.stream().map(topology::getSiteOf).toList();
    List<SiteId> leaseSites =
        readLeaseHolders.stream().filter(voters::contains).map(topology::getSiteOf).toList();
    return new Placement(topology.getSiteOf(leader), copies, leaseSites);
  }

  /** Returns this assignment with {@code replacement} in all roles of {@code node}. */
  public Assignment replaceNode(NodeId node, NodeId replacement) {
    UnaryOperator<NodeId> replace = other -> other.equals(node) ? replacement : other;
    return new Assignment(
        replace.apply(leader),
        voters.stream().map(replace).toList(),
        readLeaseHolders.stream().map(replace).toList());
  }

  /** Returns the assignment of {@code route}. */
  public static Assignment of(GroupRoute route) {
    return new Assignment(
        route.leader(), route.descriptor().voters(), route.descriptor().readLeaseHolders());
  }

  public boolean hasSameVoters(Assignment other) {
    return voters.size() == other.voters.size() && voters.containsAll(other.voters);
  }
}
