package dev.muro.allocator.design;

import dev.muro.allocator.search.Families;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Derives the layouts for which queries are planned before any move is made. */
final class HypotheticalLayouts {
  private HypotheticalLayouts() {}

  /**
   * Returns {@code layout} without the copies at {@code site} that neither lead nor hold a lease.
   */
  static Layout removeCopies(Layout layout, ClusterTopology topology, SiteId site) {
    List<GroupRoute> routes = new ArrayList<>();
    for (GroupRoute route : layout.getRoutes()) {
      GroupDescriptor group = route.descriptor();
      List<NodeId> voters =
          group.voters().stream()
              .filter(
                  node ->
                      !topology.getSiteOf(node).equals(site)
                          || node.equals(route.leader())
                          || group.readLeaseHolders().contains(node))
              .toList();
      routes.add(new GroupRoute(group.withVoters(voters), route.leader(), route.leaderTerm()));
    }
    return new Layout(layout.getVersion(), routes);
  }

  /**
   * Returns {@code layout} with a copy of {@code keySpaceIds} at {@code site}, spread over its
   * nodes.
   */
  static Layout addCopies(
      Layout layout, ClusterTopology topology, SiteId site, Set<Integer> keySpaceIds) {
    List<Span> copied =
        SpanSets.normalize(keySpaceIds.stream().map(StorageKeys::createSpan).toList());
    List<NodeId> nodes = topology.getNodesOf(site);
    List<GroupRoute> routes = new ArrayList<>();
    for (GroupRoute route : layout.getRoutes()) {
      GroupDescriptor group = route.descriptor();
      List<NodeId> voters = new ArrayList<>(group.voters());
      if (!nodes.isEmpty() && voters.stream().noneMatch(nodes::contains)) {
        voters.add(nodes.get(routes.size() % nodes.size()));
      }
      addRoute(routes, route, SpanSets.subtract(group.spans(), copied), group.voters());
      addRoute(routes, route, SpanSets.intersect(group.spans(), copied), voters);
    }
    return new Layout(layout.getVersion(), routes);
  }

  /** Returns {@code layout} without the followers of {@code keySpaceIds}. */
  static Layout keepOnlyLeaders(Layout layout, Set<Integer> keySpaceIds) {
    List<Span> spans =
        SpanSets.normalize(keySpaceIds.stream().map(StorageKeys::createSpan).toList());
    List<GroupRoute> routes = new ArrayList<>();
    for (GroupRoute route : layout.getRoutes()) {
      addRoute(
          routes,
          route,
          SpanSets.subtract(route.descriptor().spans(), spans),
          route.descriptor().voters());
      addRoute(
          routes,
          route,
          SpanSets.intersect(route.descriptor().spans(), spans),
          List.of(route.leader()));
    }
    return new Layout(layout.getVersion(), routes);
  }

  /**
   * Returns {@code layout} with the rows of {@code newIds} in the groups of those of {@code
   * sourceId}.
   */
  static Layout addKeySpaces(Layout layout, int sourceId, Collection<Integer> newIds) {
    List<Span> added = SpanSets.normalize(newIds.stream().map(StorageKeys::createSpan).toList());
    List<GroupRoute> routes = new ArrayList<>();
    for (GroupRoute route : layout.getRoutes()) {
      List<Span> spans = new ArrayList<>(SpanSets.subtract(route.descriptor().spans(), added));
      for (Span source :
          SpanSets.intersect(
              route.descriptor().spans(), List.of(StorageKeys.createSpan(sourceId)))) {
        newIds.forEach(id -> spans.add(Families.translateSpan(source, id)));
      }
      addRoute(routes, route, spans, route.descriptor().voters());
    }
    return new Layout(layout.getVersion(), routes);
  }

  private static void addRoute(
      List<GroupRoute> routes, GroupRoute origin, List<Span> spans, List<NodeId> voters) {
    if (!spans.isEmpty()) {
      GroupDescriptor group =
          new GroupDescriptor(
              new GroupId(routes.size() + 1L),
              1,
              spans,
              voters,
              origin.descriptor().readLeaseHolders());
      routes.add(new GroupRoute(group, origin.leader(), origin.leaderTerm()));
    }
  }
}
