package dev.muro.allocator.search;

import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.replica.SiteRule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replaces the copies on dead nodes, the small and busy fragments first. It skips the payback test.
 */
final class RepairPlanner {
  /** A smaller group is copied within seconds, so dividing it gains nothing. */
  private static final long MIN_STAGED_BYTES = 64L << 20;

  private final RoundContext round;

  RepairPlanner(RoundContext round) {
    this.round = round;
  }

  /** Decides on the repairs that can start, and returns all groups that need one. */
  Set<GroupId> planRepairs() {
    // Per copied byte, small and frequently written groups protect the most updates.
    List<GroupWorkload> damagedGroups =
        round.groups.stream()
            .filter(group -> findRepair(group.state()).isPresent())
            .sorted(
                Comparator.comparingDouble(
                    group ->
                        group.state().sizeBytes() / (1 + group.traffic().getCommitsPerSecond())))
            .toList();
    // History would share the links with the rows that it was split from.
    boolean historyWaits =
        damagedGroups.stream()
            .anyMatch(
                group ->
                    !isHistory(group.state())
                        && round.histories.getHistory(group.state()).isSplitForRepair());
    for (GroupWorkload group : damagedGroups) {
      if (round.isIdle(group.state()) && !(historyWaits && isHistory(group.state()))) {
        repairGroup(group);
      }
    }
    return damagedGroups.stream().map(group -> group.state().id()).collect(Collectors.toSet());
  }

  private boolean isHistory(GroupState group) {
    return round.alignment.findAnchor(group).isPresent();
  }

  private void repairGroup(GroupWorkload group) {
    GroupState state = group.state();
    MoveHistory history = round.histories.getHistory(state);
    List<Span> coldSpans =
        state.sizeBytes() >= MIN_STAGED_BYTES
                && round.isMovable(state)
                && !isHistory(state)
                && !history.isSplitForRepair()
            ? round.createOptions(group).findColdSpans()
            : List.of();
    if (coldSpans.isEmpty()) {
      findRepair(state)
          .ifPresent(
              target ->
                  round.reassignGroup(
                      state,
                      target,
                      Decision.Kind.REPAIR,
                      target.voters().size() > state.assignment().voters().size()
                          ? "too few copies"
                          : "a copy's node is dead",
                      0));
    } else {
      history.setSplitForRepair(true);
      round.histories.recordSplit(history, List.of(coldSpans));
      round.splitGroup(
          state, List.of(coldSpans), "repair the small, busy fragments before the others", 0);
    }
  }

  /**
   * Returns the assignment of {@code group} with its dead or missing voters replaced, if any can
   * be.
   */
  private Optional<Assignment> findRepair(GroupState group) {
    Assignment current = group.assignment();
    List<NodeId> voters = new ArrayList<>(current.voters());
    for (NodeId voter : current.voters()) {
      if (round.cluster.deadNodes().contains(voter) && !voter.equals(current.leader())) {
        findReplacement(voter, group, voters)
            .ifPresent(replacement -> voters.set(voters.indexOf(voter), replacement));
      }
    }
    for (int count = voters.size(); count < SiteRule.getMinVoterCount(round.topology); count++) {
      findAddition(group, voters).ifPresent(voters::add);
    }
    if (voters.equals(current.voters())) {
      return Optional.empty();
    }
    List<NodeId> leaseHolders =
        current.readLeaseHolders().stream().filter(voters::contains).toList();
    return Optional.of(new Assignment(current.leader(), voters, leaseHolders));
  }

  /** Prefers a site without a copy. Only a cluster of fewer than three sites can lack voters. */
  private Optional<NodeId> findAddition(GroupState group, List<NodeId> voters) {
    List<SiteId> occupiedSites = voters.stream().map(round.topology::getSiteOf).toList();
    return round.topology.getSites().stream()
        .sorted(Comparator.comparing(occupiedSites::contains))
        .filter(site -> round.cluster.families().allowsSite(group.spans(), site))
        .flatMap(site -> round.nodeChooser.findLeastLoaded(site, group, voters).stream())
        .findFirst();
  }

  /** Prefers the dead node's site, and then the site without a copy nearest to the leader. */
  private Optional<NodeId> findReplacement(NodeId dead, GroupState group, List<NodeId> voters) {
    ClusterTopology topology = round.topology;
    List<SiteId> occupiedSites = voters.stream().map(topology::getSiteOf).toList();
    Stream<SiteId> otherSites =
        round
            .getSearch(group)
            .listByDistance(topology.getSiteOf(group.assignment().leader()))
            .stream()
            .filter(site -> !occupiedSites.contains(site));
    return Stream.concat(Stream.of(topology.getSiteOf(dead)), otherSites)
        .filter(site -> round.cluster.families().allowsSite(group.spans(), site))
        .flatMap(site -> round.nodeChooser.findLeastLoaded(site, group, voters).stream())
        .findFirst();
  }
}
