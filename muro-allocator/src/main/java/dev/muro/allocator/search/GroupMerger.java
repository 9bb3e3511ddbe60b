package dev.muro.allocator.search;

import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.cost.Placement;
import dev.muro.replica.GroupDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Returns detached rows to their family's group, and merges groups that need not be apart. */
final class GroupMerger {

  /** What two groups must have in common, so that no rule would separate them again. */
  private record MergeKey(
      Set<NodeId> voters,
      NodeId leader,
      Set<NodeId> readLeaseHolders,
      Optional<SiteId> home,
      Set<Integer> keySpaceIds) {}

  /** What the ranges of a spread family have in common. */
  private record RangeKey(Placement placement, Set<Integer> keySpaceIds) {}

  private final RoundContext round;
  private final SizeLimits sizeLimits;

  GroupMerger(RoundContext round) {
    this.round = round;
    this.sizeLimits = new SizeLimits(round);
  }

  /**
   * Groups of dropped tables wait while {@code isLoading}, since their moves would disturb that.
   */
  void planMerges(boolean isLoading) {

    Map<MergeKey, GroupState> targets = new HashMap<>();
    Map<RangeKey, GroupWorkload> firstRanges = new HashMap<>();
    for (GroupWorkload group : round.groups) {
      GroupState state = group.state();
      if (!isQuiet(state, TimeScales.WINDOW_SECONDS)
          || state.id().equals(GroupDescriptor.SYSTEM_GROUP)) {
        continue;
      }
      List<List<Span>> parts = round.alignment.listDetachedParts(state);
      Optional<GroupState> anchor = round.alignment.findAnchor(state);

      if (!parts.isEmpty()) {
        round.splitGroup(
            state, parts, "separate the rows whose parent rows are in other groups", 0);
      } else if (anchor.isPresent()) {
        rejoinAnchor(group, anchor.get());

      } else if (group.traffic().isSignificant()
          && isQuiet(state, TimeScales.SETTLED_SECONDS)
          && !awaitsReturningClients(state)
          && !round.histories.pressure.hasSurgeElsewhere(getLeaderSite(state))) {
        // Without traffic, as at night, the reason for a split is unknown rather than gone.
        Set<Integer> keySpaceIds = round.cluster.families().cutByKeySpace(state.spans()).keySet();
        Assignment assignment = state.assignment();
        MergeKey key =
            new MergeKey(
                Set.copyOf(assignment.voters()),
                assignment.leader(),
                Set.copyOf(assignment.readLeaseHolders()),
                group.traffic().findHomeSite(),
                keySpaceIds);
        GroupState target = targets.putIfAbsent(key, state);
        if (target != null && mayMerge(target, state)) {
          round.mergeGroups(
              target, state, "the groups have the same placement and the same clients");
        } else if (isNeedlesslySpread(group)) {
          GroupWorkload first =
              firstRanges.putIfAbsent(
                  new RangeKey(assignment.toPlacement(round.topology), keySpaceIds), group);
          if (first != null) {
            reuniteRanges(first, group);
          }
        }
      }
    }
    if (!isLoading) {
      removeEmptyGroups();
    }
  }

  private boolean mayMerge(GroupState target, GroupState source) {
    // The result must stay under half of what would have it split again.
    // Noise takes such a node over its limit, and the balancer then halves one of its groups.
    boolean isNearLimit =
        round.loads.isSpreadWidely(getLeaderSite(target))
            && round.loads.countLeaderShares(target.assignment().leader()) > 1;
    return round.isIdle(target)
        && sizeLimits.fitsOneGroup(target, source)
        && round.loads.countLeaderShares(target) + round.loads.countLeaderShares(source)
            < (isNearLimit ? LoadBalancer.MIN_HALVED_SHARES : NodeLoads.MAX_SETTLED_SHARES) / 2;
  }

  private boolean isNeedlesslySpread(GroupWorkload group) {
    SiteId site = getLeaderSite(group.state());
    return group.traffic().isDominatedBy(site)
        && round.cluster.isOneLeaderEnough(group.state().assignment().leader())
        && !round.histories.pressure.expectsSpreading(site);
  }

  /**
   * Moves the smaller range to the nodes of the other, once their two-phase commits have cost as
   * much as that.
   */
  private void reuniteRanges(GroupWorkload first, GroupWorkload second) {
    boolean movesFirst = first.state().sizeBytes() < second.state().sizeBytes();
    GroupWorkload source = movesFirst ? first : second;
    GroupWorkload target = movesFirst ? second : first;
    GroupState moved = source.state();
    Assignment nodes = target.state().assignment();
    if ((nodes.hasSameVoters(moved.assignment())
            && nodes.leader().equals(moved.assignment().leader()))
        || !round.isIdle(moved)
        || !mayMerge(target.state(), moved)
        || !round.mayStartOptionalCopy(moved, nodes)
        || nodes.voters().stream()
            .anyMatch(node -> round.disks.getUnusedQuotaBytes(node) < moved.sizeBytes())) {
      return;
    }
    PlacementSearch search = round.getSearch(moved);
    Placement placement = nodes.toPlacement(round.topology);
    // The participants commit in parallel, so only resources are saved.
    ToDoubleFunction<Traffic> priceOf =
        traffic ->
            search.computePrice(search.estimateWorkload(placement, GroupDemand.ofTraffic(traffic)));
    double gain =
        priceOf.applyAsDouble(target.traffic())
            + priceOf.applyAsDouble(source.traffic())
            - priceOf.applyAsDouble(
                Traffic.of(
                    Stream.concat(target.observations().stream(), source.observations().stream())
                        .toList()));
    Placement leaderOnly =
        new Placement(placement.leader(), List.of(placement.leader()), List.of());
    if (gain * round.histories.getHistory(moved).getQuietSeconds()
        >= search.computePrice(
            search.estimateMigration(leaderOnly, placement, moved.sizeBytes()))) {
      round.reassignGroup(
          moved,
          nodes,
          Decision.Kind.REBALANCE,
          "end the two-phase commits between ranges that one node can lead",
          gain);
    }
  }

  private void rejoinAnchor(GroupWorkload group, GroupState anchor) {
    GroupState state = group.state();
    // The group's writes would revoke the anchor's leases, or reach its copies for queries.
    boolean needsUnwrittenAnchor =
        !anchor.assignment().readLeaseHolders().isEmpty() || hasOwnQueryCopy(anchor, state);
    boolean hasOwnClients =
        group.traffic().isSignificant()
            && !(getLeaderSite(state).equals(getLeaderSite(anchor))
                && anchor
                    .assignment()
                    .readLeaseHolders()
                    .containsAll(state.assignment().readLeaseHolders())
                && (!needsUnwrittenAnchor || group.traffic().getCommitsPerSecond() == 0));
    // A pause of the writes is no evidence that they have ended.
    boolean mayBeWritten =
        !group.traffic().isSignificant()
            && needsUnwrittenAnchor
            && round.histories.getHistory(state).hasProvenLeader();
    if (isQuiet(anchor, TimeScales.WINDOW_SECONDS)
        && !hasOwnClients
        && !mayBeWritten
        && (sizeLimits.fitsOneGroup(anchor, state)
            || state.sizeBytes() <= CopyLimits.MAX_NEGLIGIBLE_BYTES)
        && !round
            .getSearch(anchor)
            .exceedsCommitLimit(
                anchor.assignment().toPlacement(round.topology),
                round.createOptions(group).getDemand())
        && round.getConstraint(state).equals(round.getConstraint(anchor))) {
      joinGroup(anchor, state, "join the group of the parent rows");
    }
  }

  /** Returns whether {@code anchor} has a copy for queries at a site that {@code group} lacks. */
  private boolean hasOwnQueryCopy(GroupState anchor, GroupState group) {
    List<SiteId> anchorSites = anchor.assignment().toPlacement(round.topology).copies();
    List<SiteId> groupSites = group.assignment().toPlacement(round.topology).copies();
    return round.cluster.copyGains().computeGains(anchor.bytesByKeySpace()).keySet().stream()
        .anyMatch(site -> anchorSites.contains(site) && !groupSites.contains(site));
  }

  /**
   * Joins them in pairs, so that no node receives many. The last one joins the next tables' group.
   */
  private void removeEmptyGroups() {
    // Constrained keys outside a table still hold rows.
    Map<Set<NodeId>, List<GroupState>> groupsByVoters =
        round.cluster.groups().stream()
            .filter(
                group ->
                    !group.id().equals(GroupDescriptor.SYSTEM_GROUP)
                        && !round.cluster.families().coversTable(group.spans())
                        && round.getConstraint(group).equals(PlacementConstraint.NONE)
                        && !group.ownsLastKeys())
            .collect(
                Collectors.groupingBy(
                    group -> Set.copyOf(round.cluster.getPlannedAssignment(group).voters()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    List<GroupState> singleGroups = new ArrayList<>();
    for (List<GroupState> groups : groupsByVoters.values()) {
      if (groups.size() == 1) {
        singleGroups.addAll(groups);
      } else {
        joinPairs(groups);
      }
    }
    if (groupsByVoters.size() == 1 && singleGroups.size() == 1) {
      round.cluster.groups().stream().filter(GroupState::ownsLastKeys).forEach(singleGroups::add);
    }
    joinPairs(singleGroups);
  }

  /** The first of each pair joins the second. */
  private void joinPairs(List<GroupState> groups) {
    for (int index = 0; index + 1 < groups.size(); index += 2) {
      GroupState source = groups.get(index);
      GroupState target = groups.get(index + 1);
      if (isQuiet(source, TimeScales.SETTLED_SECONDS)
          && isQuiet(
              target,
              target.ownsLastKeys() ? TimeScales.WINDOW_SECONDS : TimeScales.SETTLED_SECONDS)) {
        joinGroup(target, source, "the group's tables were dropped");
      }
    }
  }

  private void joinGroup(GroupState target, GroupState source, String reason) {
    Assignment nodes = target.assignment();
    if (source.assignment().hasSameVoters(nodes)) {
      round.mergeGroups(target, source, reason);
    } else if (source.sizeBytes() <= CopyLimits.MAX_NEGLIGIBLE_BYTES) {
      round.reassignGroup(
          source,
          new Assignment(nodes.leader(), nodes.voters(), List.of()),
          Decision.Kind.REPLICAS,
          reason,
          0);
    }
  }

  private boolean isQuiet(GroupState group, double seconds) {
    return round.isMovable(group)
        && !round.isRewriting(group)
        && !round.cluster.hasSuspectVoter(group.assignment())
        && !round.cluster.getResources(group.assignment().leader()).isSaturated()
        && round.histories.getHistory(group).getQuietSeconds() >= seconds;
  }

  /** Returns whether the site that led {@code group} until a recent outage is available again. */
  private boolean awaitsReturningClients(GroupState group) {
    return round.topology.getSites().stream()
        .filter(round.cluster::isAvailable)
        .anyMatch(round.histories.getHistory(group)::wasUnavailable);
  }

  private SiteId getLeaderSite(GroupState group) {
    return round.topology.getSiteOf(group.assignment().leader());
  }
}
