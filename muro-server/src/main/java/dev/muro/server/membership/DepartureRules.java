package dev.muro.server.membership;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.ClusterTopology;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.SiteRule;
import dev.muro.server.membership.DepartureProtocol.Inspection;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides whether members may leave without breaking a promise. */
final class DepartureRules {
  private DepartureRules() {}

  /**
   * Returns why {@code targets} must not count as lost disks. A group then resumes from its other
   * voters, which is safe only if those are most of its voters and have not been rolled back.
   *
   * @param earlierNodes those whose removal is agreed, even if none is revoked yet
   */
  static Optional<String> findRemovalRefusal(
      Membership membership,
      List<NodeId> earlierNodes,
      List<NodeId> targets,
      Collection<Inspection> inspections) {
    Set<NodeId> lostDisks = new HashSet<>(targets);
    lostDisks.addAll(earlierNodes);
    membership.members().stream()
        .filter(member -> member.state().isRevoked())
        .forEach(member -> lostDisks.add(member.id()));
    Set<GroupRoute> routes = new LinkedHashSet<>();
    for (Inspection inspection : inspections) {
      if (inspection.reachesTarget()) {
        return Optional.of(
            "node %s still reaches it; use 'muro cluster decommission' for a running node"
                .formatted(membership.getMember(inspection.node()).name()));
      }
      if (inspection.diskLost()) {
        lostDisks.add(inspection.node());
      }
      routes.addAll(inspection.targetRoutes());
    }
    for (GroupRoute route : routes) {
      List<NodeId> voters = route.descriptor().voters();
      if (2 * voters.stream().filter(lostDisks::contains).count() >= voters.size()) {
        return Optional.of(
            "group %d would have lost at least half of its copies, counting the wiped nodes and those of other removals (%s); see 'muro recover'"
                .formatted(
                    route.getGroupId().value(),
                    voters.stream()
                        .filter(lostDisks::contains)
                        .map(voter -> membership.getMember(voter).name())
                        .collect(Collectors.joining(", "))));
      }
      if (inspections.stream()
          .flatMap(inspection -> inspection.replicas().stream())
          .noneMatch(replica -> replica.covers(route))) {
        return Optional.of(
            "no running node has a current copy of group %d; start its other voters, or see 'muro recover'"
                .formatted(route.getGroupId().value()));
      }
    }
    return Optional.empty();
  }

  /** Returns why the active members of {@code membership} cannot hold the copies of the others. */
  static Optional<String> findDrainRefusal(Membership membership, Catalog catalog) {
    ClusterTopology topology = new ClusterTopology(membership);
    List<NodeId> nodes = topology.getNodeIds().stream().filter(topology::isActive).toList();
    List<SiteId> sites = nodes.stream().map(topology::getSiteOf).distinct().toList();
    int minSiteCount =
        topology.getSites().size() >= SiteRule.MIN_SITE_COUNT ? SiteRule.MIN_SITE_COUNT : 1;
    if (nodes.size() < SiteRule.getMinVoterCount(topology) || sites.size() < minSiteCount) {
      return Optional.of(
          "%d nodes in %d sites would remain, but each group needs %d nodes in %d sites; add a node first"
              .formatted(
                  nodes.size(), sites.size(), SiteRule.getMinVoterCount(topology), minSiteCount));
    }
    return catalog.tables().values().stream()
        .map(TablePlacement.createFinder(catalog))
        .flatMap(Optional::stream)
        .filter(
            placement ->
                sites.stream()
                        .filter(
                            site ->
                                placement.allowedSites().isEmpty()
                                    || placement.allowedSites().contains(site))
                        .count()
                    < placement.minCopyCount())
        .findFirst()
        .map(
            placement ->
                "table \"%s\" would have fewer allowed sites than its min_copies=%d"
                    .formatted(placement.tableName(), placement.minCopyCount()));
  }

  /**
   * Returns whether leaseholders that know of the drain, and so promote no target, own all keys
   * without a vote of {@code targets}.
   */
  static boolean isDrained(List<NodeId> targets, Collection<Inspection> inspections) {
    List<Span> unconfirmedSpans = List.of(Span.ALL);
    for (Inspection inspection : inspections) {
      if (!inspection.targetStates().contains(MemberState.ACTIVE)) {
        for (DepartureProtocol.ReplicaPosition replica : inspection.replicas()) {
          if (replica.hasLease() && Collections.disjoint(replica.descriptor().voters(), targets)) {
            unconfirmedSpans = SpanSets.subtract(unconfirmedSpans, replica.descriptor().spans());
          }
        }
      }
    }
    return unconfirmedSpans.isEmpty();
  }
}
