package dev.muro.allocator.search;

import dev.muro.catalog.Family;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import dev.muro.replica.GroupDescriptor;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Takes from a site near saturation the leadership of the groups that its own clients do not need.
 * It copies nothing.
 */
final class ReliefPlanner {

  /** The work of any leader that no sample shows: hint loads, statistics, scans and leases. */
  private static final double UNSAMPLED_LEADER_CORES = 0.005;

  private final RoundContext round;

  ReliefPlanner(RoundContext round) {
    this.round = round;
  }

  void planHandovers() {
    round.topology.getSites().stream().filter(this::isNearSaturation).forEach(this::relieveSite);
    round.cluster.groups().stream()
        .filter(group -> group.id().equals(GroupDescriptor.SYSTEM_GROUP))
        .filter(group -> round.isMovable(group) && !round.histories.hasRecentFailover())
        .forEach(this::handOverAllocator);
  }

  /**
   * The system group's leader runs the allocator and collects statistics. It leaves a site with a
   * measured or an announced peak, and the standby for which that site's commits wait.
   */
  private void handOverAllocator(GroupState group) {
    Set<SiteId> busySites = new HashSet<>();
    round.topology.getSites().stream().filter(this::isNearSaturation).forEach(busySites::add);
    round
        .cluster
        .policy()
        .listImminentPeaks(round.cluster.wallNanos())
        .forEach(peak -> busySites.add(peak.site()));
    List.copyOf(busySites)
        .forEach(
            busy ->
                Optional.ofNullable(round.cluster.findStandbySite(busy)).ifPresent(busySites::add));
    Assignment current = group.assignment();
    SiteId site = round.topology.getSiteOf(current.leader());
    if (!round.cluster.siteNodes().isServing(current.leader())) {
      round
          .nodeChooser
          .findLeastLoaded(site, group, current.voters())
          .filter(round.cluster.siteNodes()::isServing)
          .ifPresent(
              node ->
                  round.reassignGroup(
                      group,
                      current.replaceNode(current.leader(), node),
                      Decision.Kind.REBALANCE,
                      "run the allocator on a larger node",
                      0));
      return;
    }
    if (!busySites.contains(site)) {
      return;
    }
    double capCores = round.cluster.getResources(current.leader()).getReplicaCapCores();
    current.voters().stream()
        .filter(
            node -> round.topology.isActive(node) && !round.cluster.suspectNodes().contains(node))
        .filter(node -> !busySites.contains(round.topology.getSiteOf(node)))
        .filter(node -> !round.cluster.getResources(node).isSaturatedByRequests())
        .filter(node -> round.cluster.getResources(node).getReplicaCapCores() >= capCores)
        .min(Comparator.comparingDouble(node -> round.cluster.getResources(node).utilization()))
        .ifPresent(
            node ->
                round.reassignGroup(
                    group,
                    new Assignment(node, current.voters(), current.readLeaseHolders()),
                    Decision.Kind.LEADER,
                    "run the allocator apart from a peak and its standby",
                    0));
  }

  private boolean isNearSaturation(SiteId site) {
    return round.histories.pressure.getPeakUtilization(site)
        > PlacementCosts.MAX_UNCONTENDED_UTILIZATION;
  }

  private void relieveSite(SiteId site) {
    List<GroupWorkload> ledGroups =
        round.groups.stream()
            .filter(
                group -> round.topology.getSiteOf(group.state().assignment().leader()).equals(site))
            .toList();
    // The quiet ranges of the site's own families have too few samples to show their clients.
    Set<Family> ownFamilies = new HashSet<>();
    round
        .cluster
        .families()
        .groupByFamily(ledGroups.stream().flatMap(group -> group.observations().stream()).toList())
        .forEach(
            (family, observations) -> {
              if (Traffic.of(observations).findHomeSite().equals(Optional.of(site))) {
                ownFamilies.add(family);
              }
            });
    for (GroupWorkload group : ledGroups) {
      GroupState state = group.state();
      Set<Integer> keySpaceIds = round.cluster.families().cutByKeySpace(state.spans()).keySet();
      boolean isOwn =
          group.traffic().isSignificant()
              ? group.traffic().findHomeSite().equals(Optional.of(site))
              : keySpaceIds.stream()
                  .map(round.cluster.families()::getFamily)
                  .anyMatch(ownFamilies::contains);
      // A transfer disturbs a peak more than the leader of a group without requests does.
      boolean isWorthwhile =
          group.traffic().isSignificant()
              || round.histories.pressure.getRecentUtilization(site)
                  <= PlacementCosts.MAX_UNCONTENDED_UTILIZATION
              || round.cluster.getResources(state.assignment().leader()).isSaturatedByRequests();
      if (!isOwn
          && isWorthwhile
          && round.alignment.findAnchor(state).isEmpty()
          && !keySpaceIds.isEmpty()
          && round.isMovable(state)
          && !round.histories.getHistory(state).hasBeenAtHome()
          && !round.cluster.hasSuspectVoter(state.assignment())) {
        handOverGroup(group);
      }
    }
  }

  private void handOverGroup(GroupWorkload group) {
    GroupState state = group.state();
    PlacementSearch search = round.getSearch(state);
    GroupDemand demand = GroupDemand.ofTraffic(group.traffic());
    ToDoubleFunction<Placement> scorer =
        placement ->
            search.computeScore(placement, demand)
                + search.computeInterferenceScore(placement.leader(), UNSAMPLED_LEADER_CORES);
    Placement current = state.assignment().toPlacement(round.topology);
    Placement target =
        current.copies().stream()
            .filter(site -> !isNearSaturation(site))
            .map(
                site ->
                    new Placement(
                        site,
                        current.copies(),
                        current.readLeaseSites().isEmpty()
                            ? List.of()
                            : Stream.concat(
                                    current.readLeaseSites().stream(), Stream.of(current.leader()))
                                .toList()))
            .min(Comparator.comparingDouble(scorer))
            .orElse(current);
    double gain = scorer.applyAsDouble(current) - scorer.applyAsDouble(target);
    if (gain > 0 && round.placeGroup(state, target, "relieve a site near saturation", gain)) {
      // The new site has proven nothing, so the group follows its clients without a back-off.
      round.histories.getHistory(state).recordInterimMove();
    }
  }
}
