package dev.muro.allocator.search;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.cost.NetworkModel;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.SiteRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replaces the copies on dead, removed and draining nodes, and restores the {@link SiteRule} after
 * the cluster has grown, the small and busy fragments first. It skips the payback test.
 */
final class RepairPlanner {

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
        !CopyLimits.isCopiedWithinRound(state)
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
                      describeRepair(state.assignment(), target),
                      0));
    } else {
      history.setSplitForRepair(true);
      round.histories.recordSplit(history, List.of(coldSpans));
      round.splitGroup(
          state, List.of(coldSpans), "repair the small, busy fragments before the others", 0);
    }
  }

  private String describeRepair(Assignment current, Assignment target) {
    List<NodeId> replaced =
        current.voters().stream().filter(voter -> !target.voters().contains(voter)).toList();
    if (replaced.isEmpty()) {
      return "too few copies";
    }
    if (replaced.stream().anyMatch(round.cluster.deadNodes()::contains)) {
      return "a copy's node is dead";
    }
    return replaced.stream().allMatch(round.topology::isActive)
        ? "one site has too many copies"
        : "a copy's node is leaving";
  }

  /**
   * Returns the assignment of {@code group} with the repairs that are possible, if there are any.
   */
  private Optional<Assignment> findRepair(GroupState group) {
    Assignment current = group.assignment();
    List<NodeId> voters = new ArrayList<>(current.voters());
    for (NodeId voter : current.voters()) {
      boolean isLeaving = !round.topology.isActive(voter);
      if (isLeaving
          || (round.cluster.deadNodes().contains(voter) && !voter.equals(current.leader()))) {
        Optional<NodeId> replacement = findReplacement(voter, group, voters);
        if (replacement.isPresent()) {
          voters.set(voters.indexOf(voter), replacement.get());
        } else if (isLeaving) {
          voters.remove(voter);
        }
      }
    }
    int minVoterCount = getMinVoterCount(group, voters);
    for (int count = voters.size(); count < minVoterCount; count++) {
      findAddition(group, voters).ifPresent(voters::add);
    }
    spreadOverSites(group, voters);
    long liveCount = current.voters().stream().filter(round.topology::isAdmitted).count();
    if (voters.equals(current.voters())
        || voters.size() < Math.min(liveCount, round.getConstraint(group).minCopyCount())
        || SiteRule.findViolation(round.topology, voters) != null) {
      return Optional.empty();
    }
    NodeId leader = chooseLeader(current.leader(), voters);
    List<NodeId> leaseHolders =
        current.readLeaseHolders().stream()
            .filter(holder -> voters.contains(holder) && !holder.equals(leader))
            .toList();
    return Optional.of(new Assignment(leader, voters, leaseHolders));
  }

  /** The system group grows with the cluster, once enough further sites can take a copy. */
  private int getMinVoterCount(GroupState group, List<NodeId> voters) {
    int systemVoterCount = SiteRule.getSystemVoterCount(round.topology);
    boolean grows =
        group.id().equals(GroupDescriptor.SYSTEM_GROUP)
            && group.spans().equals(List.of(Span.SYSTEM))
            && round.isMovable(group)
            && voters.size() + streamNodesOfOtherSites(group, voters).count() >= systemVoterCount;
    return grows ? systemVoterCount : SiteRule.getMinVoterCount(round.topology);
  }

  /** Moves followers that share a site to other sites, until {@code voters} obey the site rule. */
  private void spreadOverSites(GroupState group, List<NodeId> voters) {
    for (int index = 0;
        index < voters.size() && SiteRule.findViolation(round.topology, voters) != null;
        index++) {
      NodeId voter = voters.get(index);
      List<SiteId> sites = voters.stream().map(round.topology::getSiteOf).toList();
      if (!voter.equals(group.assignment().leader())
          && Collections.frequency(sites, sites.get(index)) > 1) {
        voters.set(index, streamNodesOfOtherSites(group, voters).findFirst().orElse(voter));
      }
    }
  }

  /** Keeps {@code leader} if it stays, and otherwise takes the nearest responsive voter. */
  private NodeId chooseLeader(NodeId leader, List<NodeId> voters) {
    NetworkModel network = round.cluster.costModel().network();
    SiteId site = round.topology.getSiteOf(leader);
    return voters.contains(leader)
        ? leader
        : Collections.min(
            voters,
            Comparator.<NodeId, Boolean>comparing(round.cluster.suspectNodes()::contains)
                .thenComparingDouble(
                    voter -> network.getRoundTripSeconds(site, round.topology.getSiteOf(voter))));
  }

  /** Prefers a site without a copy. */
  private Optional<NodeId> findAddition(GroupState group, List<NodeId> voters) {
    List<SiteId> occupiedSites = voters.stream().map(round.topology::getSiteOf).toList();
    return round.topology.getSites().stream()
        .sorted(Comparator.comparing(occupiedSites::contains))
        .filter(site -> round.cluster.families().allowsSite(group.spans(), site))
        .flatMap(site -> round.nodeChooser.findLeastLoaded(site, group, voters).stream())
        .findFirst();
  }

  /**
   * Prefers the dead node's site, and then the site without a copy nearest to the leader that has
   * unused quota.
   */
  private Optional<NodeId> findReplacement(NodeId dead, GroupState group, List<NodeId> voters) {
    return findNode(round.topology.getSiteOf(dead), group, voters)
        .or(
            () ->
                streamNodesOfOtherSites(group, voters)
                    .filter(node -> round.disks.getUnusedQuotaBytes(node) >= group.sizeBytes())
                    .findFirst())
        .or(() -> streamNodesOfOtherSites(group, voters).findFirst());
  }

  /** Returns one node of each allowed site without a copy, the nearest to the leader first. */
  private Stream<NodeId> streamNodesOfOtherSites(GroupState group, List<NodeId> voters) {
    List<SiteId> occupiedSites = voters.stream().map(round.topology::getSiteOf).toList();
    return round
        .getSearch(group)
        .listByDistance(round.topology.getSiteOf(group.assignment().leader()))
        .stream()
        .filter(site -> !occupiedSites.contains(site))
        .flatMap(site -> findNode(site, group, voters).stream());
  }

  private Optional<NodeId> findNode(SiteId site, GroupState group, List<NodeId> voters) {
    return round.cluster.families().allowsSite(group.spans(), site)
        ? round.nodeChooser.findLeastLoaded(site, group, voters)
        : Optional.empty();
  }
}
