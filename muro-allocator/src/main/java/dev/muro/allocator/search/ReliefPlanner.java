package dev.muro.allocator.search;

import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.catalog.Family;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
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
  private static final double MIN_UTILIZATION = 0.65;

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
   * The system group's leader runs the allocator. It leaves a site near saturation, and before an
   * announced peak also that site's standby. Without such notice, a successor's cold code would
   * cost more than the standby gains.
   */
  private void handOverAllocator(GroupState group) {
    Set<SiteId> busySites = new HashSet<>();
    round.topology.getSites().stream().filter(this::isNearSaturation).forEach(busySites::add);
    Set<SiteId> standbySites = new HashSet<>();
    for (AllocatorPolicy.Peak peak :
        round.cluster.policy().listImminentPeaks(round.cluster.wallNanos())) {
      busySites.add(peak.site());
      Optional.ofNullable(round.cluster.findStandbySite(peak.site())).ifPresent(standbySites::add);
    }
    Assignment current = group.assignment();
    SiteId site = round.topology.getSiteOf(current.leader());
    if (!busySites.contains(site) && !standbySites.contains(site)) {
      return;
    }
    busySites.forEach(
        busy ->
            Optional.ofNullable(round.cluster.findStandbySite(busy)).ifPresent(standbySites::add));
    current.voters().stream()
        .filter(
            node -> round.topology.isActive(node) && !round.cluster.suspectNodes().contains(node))
        .filter(
            node ->
                !busySites.contains(round.topology.getSiteOf(node))
                    && !standbySites.contains(round.topology.getSiteOf(node)))
        .filter(node -> !round.cluster.getResources(node).isSaturated())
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
    return round.histories.pressure.getPeakUtilization(site) > MIN_UTILIZATION;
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
      if (!isOwn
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
