package dev.muro.planner.shipping;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.txn.api.WorkloadSample;
import java.util.List;

/** Tells which fresh reads the nodes of {@code site} can do without a wide-area round trip. */
record SiteView(ClusterTopology topology, SiteId site) {
  /** Returns the view of the site of {@code node}. */
  static SiteView of(ClusterTopology topology, NodeId node) {
    return new SiteView(topology, topology.getSiteOf(node));
  }

  /** Returns whether the group's leader or one of its read lease holders is in the site. */
  boolean servesGroup(GroupRoute route) {
    return containsNode(route.leader())
        || route.descriptor().readLeaseHolders().stream().anyMatch(this::containsNode);
  }

  boolean hasCopy(GroupRoute route) {
    return route.descriptor().voters().stream().anyMatch(this::containsNode);
  }

  /** Returns how many of {@code rounds} leave the site. A scan counts at its start key. */
  int countTrips(Layout layout, List<WorkloadSample.ReadRound> rounds) {
    int tripCount = 0;
    for (WorkloadSample.ReadRound round : rounds) {
      if (!round.keys().stream().map(layout::locateKey).allMatch(this::servesGroup)
          || !round.spans().stream()
              .allMatch(span -> servesGroup(layout.locateKey(span.start())))) {
        tripCount++;
      }
    }
    return tripCount;
  }

  private boolean containsNode(NodeId node) {
    return topology.getSiteOf(node).equals(site);
  }
}
