package dev.muro.replica.host.lifecycle;

import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.SiteRule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The two groups of a new cluster. Every node derives the same ones from the founders. */
public final class InitialLayout {
  private InitialLayout() {}

  public static List<GroupRoute> createRoutes(ClusterTopology current) {
    ClusterTopology topology = current.createFoundingTopology();
    List<NodeId> nodes = interleaveSites(topology, _ -> true);
    int userVoterCount = SiteRule.getMinVoterCount(topology);
    int systemVoterCount = SiteRule.getSystemVoterCount(topology);
    return List.of(
        createRoute(GroupDescriptor.SYSTEM_GROUP, Span.SYSTEM, nodes.subList(0, systemVoterCount)),
        createRoute(
            GroupDescriptor.INITIAL_USER_GROUP, Span.USER, nodes.subList(0, userVoterCount)));
  }

  /** Returns whether the group of {@code route} is known to have had a leader. */
  public static boolean hasStarted(GroupRoute route) {
    return route.leaderTerm() > 0 || route.descriptor().generation() > 0;
  }

  private static GroupRoute createRoute(GroupId groupId, Span span, List<NodeId> voters) {
    return new GroupRoute(
        new GroupDescriptor(groupId, 0, List.of(span), voters, List.of()), voters.getFirst(), 0);
  }

  /** Returns the first included node of each site, then the second of each, and so on. */
  static List<NodeId> interleaveSites(ClusterTopology topology, Predicate<NodeId> included) {
    long includedCount = topology.getNodeIds().stream().filter(included).count();
    List<NodeId> nodes = new ArrayList<>();
    for (int index = 0; nodes.size() < includedCount; index++) {
      for (SiteId site : topology.getSites()) {
        List<NodeId> siteNodes = topology.getNodesOf(site).stream().filter(included).toList();
        if (index < siteNodes.size()) {
          nodes.add(siteNodes.get(index));
        }
      }
    }
    return nodes;
  }
}
