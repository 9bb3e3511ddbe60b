package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.cost.PlacementCosts;
import java.util.List;
import java.util.Optional;

/** Spreads a group's load over the nodes of its sites, by splitting it and by moving its copies. */
final class LoadBalancer {

  /** Halving a lighter group would not let it fit on another node either. */
  static final double MIN_HALVED_SHARES = 0.4;

  private final RoundContext round;

  LoadBalancer(RoundContext round) {
    this.round = round;
  }

  /**
   * Returns whether it has decided on a move. A group that has yet to reach its home site is split
   * first, so that each part is copied once, to its own node.
   *
   * @param best the group's best choice of sites
   */
  boolean balanceGroup(GroupState group, MoveOption best) {
    SiteId site = best.target().leader();
    if (round.loads.getWorkload(group).traffic().sampleCount() < round.getMinLoadSampleCount(site)
        || round.alignment.findAnchor(group).isPresent()) {
      return false;
    }
    MoveHistory history = round.histories.getHistory(group);
    NodeId leader = group.assignment().leader();
    boolean staysAtLeader = site.equals(round.topology.getSiteOf(leader));
    // One site's surge is no time to prepare another for its own.
    if (staysAtLeader
        && history.hasProvenLeader()
        && round.histories.pressure.hasSurgeElsewhere(site)
        && group.assignment().voters().stream().noneMatch(round.loads::isOverloaded)) {
      history.recordImbalance(false, round.times.elapsedSeconds());
      return false;
    }
    Optional<NodeChooser.Rebalancing> rebalancing =
        staysAtLeader
            ? round
                .nodeChooser
                .findRebalancing(group, history.isSettling())
                .filter(move -> best.gain() == 0 || move.busyNode().equals(leader))
            : Optional.empty();
    boolean movesLeader = rebalancing.filter(move -> move.busyNode().equals(leader)).isPresent();
    double shareCount =
        history.smoothLeaderShares(
            round.loads.countLeaderShares(group), round.times.elapsedSeconds());
    List<List<Span>> parts =
        !round.cluster.hasSuspectVoter(group.assignment())
                && site.equals(round.loads.getHomeSite(group))
                && (staysAtLeader || !history.hasProvenLeader())
            ? LoadSplitter.findParts(
                round, group, choosePartCount(group, site, shareCount, movesLeader))
            : List.of();
    history.recordImbalance(
        !parts.isEmpty() || rebalancing.isPresent(), round.times.elapsedSeconds());
    // Of a node's groups, the smallest goes first.
    boolean awaitsSmallerGroups =
        history.getImbalanceSeconds() < 2 * group.sizeBytes() / CopyLimits.BYTES_PER_SECOND
            && !(isPartOfPaidSplit(group) && isSmallestPart(group));
    if (movesLeader && awaitsSmallerGroups) {
      round.histories.pressure.recordBalancing(site);
    }
    if (!history.isImbalanceConfirmed(
        (movesLeader || !parts.isEmpty()) && round.loads.isOverloaded(leader))) {
      return false;
    }
    if ((rebalancing.isPresent() || !parts.isEmpty()) && separateUnusedColumns(group)) {
      return true;
    }
    if (staysAtLeader
        && (movesLeader || !parts.isEmpty())
        && !hasCopyPaidBack(group, parts.size() + 1)) {
      return false;
    }
    if (!parts.isEmpty()) {
      round.histories.pressure.recordBalancing(site);
      history.recordLoadSplit();
      round.histories.recordSplit(history, parts);
      round.splitGroup(
          group,
          parts,
          "spread the load over %d nodes of %s"
              .formatted(parts.size() + 1, round.topology.getSiteName(site)),
          0);
      return true;
    }
    boolean moved =
        rebalancing.isPresent()
            // A copy would take the CPU time that drains the backlog.
            && !round.histories.hasRecentFailover()
            && (movesLeader
                ? mayMoveLeader(group, rebalancing.get().target())
                    && round.histories.loadMoves.mayMoveLeader(group)
                : mayMoveFollower(group, rebalancing.get().target()))
            && !awaitsSmallerGroups
            && hasFreeSpace(group, rebalancing.get().target())
            && round.reassignGroup(
                group,
                rebalancing.get().target(),
                Decision.Kind.REBALANCE,
                "take load off " + round.topology.getNode(rebalancing.get().busyNode()).name(),
                0);
    if (moved) {
      round.histories.loadMoves.recordMove(group, rebalancing.orElseThrow().target());
      history.recordRebalancing();
      if (movesLeader) {
        round.histories.pressure.recordBalancing(site);
        round.histories.pressure.recordLeaderMove(site);
      }
    }
    return moved;
  }

  /**
   * Ski rental for a copy off a busy leader: the queues that it would have shortened so far must
   * exceed those that it causes, and must have lasted as long as the copy will. A cut alone only
   * adds two-phase commits, so it waits for the copy of its part.
   */
  private boolean hasCopyPaidBack(GroupState group, int partCount) {
    NodeId leader = group.assignment().leader();
    if (!round.cluster.isOneLeaderEnough(leader)
        || !round.cluster.getResources(leader).isSaturatedByRequests()
        || isPartOfPaidSplit(group)) {
      return true;
    }
    double seconds = round.histories.getHistory(group).getImbalanceSeconds();
    double partBytes = (double) group.sizeBytes() / partCount;
    return seconds >= partBytes / CopyLimits.BYTES_PER_SECOND
        && round.cluster.listServingNodes(round.topology.getSiteOf(leader)).stream()
            .filter(node -> !group.assignment().voters().contains(node))
            .filter(node -> !round.cluster.getResources(node).isSaturatedByRequests())
            .anyMatch(
                node ->
                    seconds * round.loads.estimateQueueRelief(group, node, 1.0 / partCount)
                        >= estimateCopyWaiting(leader, partBytes)
                            + estimateCopyWaiting(node, partBytes));
  }

  /** Returns whether columns that take no load, and would prolong the copy, are split off first. */
  private boolean separateUnusedColumns(GroupState group) {
    List<Span> columns =
        new SizeLimits(round)
            .findUnusedColumns(
                round.loads.getWorkload(group),
                Math.max(BulkLoadPlanner.MAX_MOVED_BYTES, group.sizeBytes() / 2));
    if (!columns.isEmpty()) {
      round.histories.recordSplit(round.histories.getHistory(group), List.of(columns));
      round.splitGroup(group, List.of(columns), "leave the unused columns where they are", 0);
    }
    return !columns.isEmpty();
  }

  /** Returns whether {@code group} has just been cut for a copy that has yet to start. */
  private boolean isPartOfPaidSplit(GroupState group) {
    MoveHistory history = round.histories.getHistory(group);
    NodeId leader = group.assignment().leader();
    return round.cluster.isOneLeaderEnough(leader)
        && round.loads.isSaturatedLeader(leader)
        && history.isSplitForLoad()
        && history.isSettling();
  }

  private boolean isSmallestPart(GroupState group) {
    return round.cluster.groups().stream()
        .filter(other -> other.assignment().leader().equals(group.assignment().leader()))
        .noneMatch(other -> other.sizeBytes() < group.sizeBytes() && isPartOfPaidSplit(other));
  }

  private double estimateCopyWaiting(NodeId node, double sizeBytes) {
    NodeResources resources = round.cluster.getResources(node);
    return PlacementCosts.estimateLeaderCopyInterference(
            resources.requestUtilization(), resources.coreCount(), sizeBytes)
        .responseSeconds();
  }

  /**
   * Returns into how many parts {@code group} is cut for {@code site}; a fraction makes the last
   * one lighter.
   */
  private double choosePartCount(
      GroupState group, SiteId site, double smoothedShares, boolean movesLeader) {
    MoveHistory history = round.histories.getHistory(group);
    if (history.isUnsettled() && smoothedShares > NodeLoads.MAX_SHARES) {
      // Rounding errors must not add a part.
      return Math.min(Math.ceil(smoothedShares), round.cluster.countServingNodes(site));
    }
    boolean hasProfile = round.hasProfile(site);
    double shareCount = hasProfile ? round.loads.countLeaderShares(group) : smoothedShares;
    boolean isExact =
        hasProfile
            || (history.isSplitForLoad() && history.getIdleSeconds() < TimeScales.SETTLED_SECONDS);
    NodeId leader = group.assignment().leader();
    double maxExactShares = round.loads.getMaxLeaderShares(leader);
    if (shareCount > (isExact ? maxExactShares : NodeLoads.MAX_SETTLED_SHARES)) {
      // A part of a spread region gives up only its excess.
      return history.isSplitForLoad() && shareCount < 2
          ? shareCount
          : Math.min(Math.ceil(shareCount), round.cluster.countServingNodes(site));
    }
    boolean fitsNowhere =
        hasProfile
            && !movesLeader
            && site.equals(round.topology.getSiteOf(leader))
            && shareCount > MIN_HALVED_SHARES
            && round.loads.countLeaderShares(leader) > round.loads.getMaxLeaderShares(leader)
            && round.cluster.listServingNodes(site).stream()
                .anyMatch(node -> !round.cluster.getResources(node).isSaturated());
    return fitsNowhere ? 2 : 1;
  }

  /** A slight imbalance that only a surge would expose does not justify a copy off a busy node. */
  private boolean mayMoveLeader(GroupState group, Assignment target) {
    NodeId leader = group.assignment().leader();
    return !round.cluster.getResources(leader).isSaturated()
        || CopyLimits.isNegligible(group, target)
        || round.loads.isOverloaded(leader)
        || round.loads.countLeaderShares(leader) > NodeLoads.OVERLOAD_SHARES
        || round.histories.pressure.isAtPeak(round.topology.getSiteOf(leader));
  }

  private boolean hasFreeSpace(GroupState group, Assignment target) {
    return target.voters().stream()
        .filter(node -> !group.assignment().voters().contains(node))
        .allMatch(node -> round.disks.hasFreeSpace(node, group.sizeBytes()));
  }

  private boolean mayMoveFollower(GroupState group, Assignment target) {
    return !round.isCopyingToNewLeader()
        && !round.isRewriting(group)
        && round.mayStartOptionalCopy(group, target);
  }
}
