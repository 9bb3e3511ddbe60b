package dev.muro.txn.gateway;

import dev.muro.common.SiteId;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.txn.protocol.GroupGeneration;
import dev.muro.txn.routing.NodeServices;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The groups of {@code layout} by the site of their leader. Together they own every key. */
record LeaderSites(Layout layout, List<Site> sites) {
  /** {@code digest} is that of the {@link GroupGeneration}s of {@code routes}. */
  record Site(SiteId id, List<GroupRoute> routes, long digest) {}

  static LeaderSites compute(NodeServices node) {
    Layout layout = node.getLayout();
    Map<SiteId, List<GroupRoute>> routesBySite = new TreeMap<>();
    for (GroupRoute route : layout.getRoutes()) {
      routesBySite
          .computeIfAbsent(node.getSiteOf(route.leader()), _ -> new ArrayList<>())
          .add(route);
    }
    List<Site> sites = new ArrayList<>();
    routesBySite.forEach(
        (id, routes) ->
            sites.add(
                new Site(
                    id,
                    routes,
                    GroupGeneration.computeDigest(
                        routes.stream()
                            .map(route -> GroupGeneration.of(route.descriptor()))
                            .toList()))));
    return new LeaderSites(layout, sites);
  }
}
