package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import dev.muro.common.Span;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Spreads a group's load over the nodes of its sites, by splitting it and by moving its copies. */
final class LoadBalancer {
  /** A group that is being placed is split if its leader needs more shares of a node than this. */
  private static final double MAX_NEW_LEADER_SHARES = 1.1;

  /** The same for any other group. The difference exceeds the sampling noise. */
  private static final double MAX_LEADER_SHARES = 1.6;

  /** The same for a part of a group that was split for its load, whose shares are averaged. */
  static final double MAX_PART_LEADER_SHARES = 1.3;

  /** An uneven cut shows within this time. Later, only noise takes a part over the lower limit. */
  private static final double PART_CORRECTION_SECONDS = 120;

  /** What the pacer allows one copy, on any link. */
  static final double MAX_COPY_BYTES_PER_SECOND = 60e6;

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
  boolean balanceGroup(GroupWorkload group, MoveOption best) {
    GroupState state = group.state();
    if (!group.traffic().isSignificant() || round.alignment.findAnchor(state).isPresent()) {
      return false;
    }
    MoveHistory history = round.histories.getHistory(state);
    SiteId site = best.target().leader();
    boolean staysAtLeader = site.equals(round.topology.getSiteOf(state.assignment().leader()));
    double shareCount =
        history.smoothLeaderShares(
            round.loads.countLeaderShares(state), round.times.elapsedSeconds());
    // A part of a spread region gives up only its excess.
    double partCount =
        history.isSplitForLoad() && shareCount < 2 ? shareCount : Math.ceil(shareCount);
    double maxShareCount =
        history.isUnsettled()
            ? MAX_NEW_LEADER_SHARES
            : history.isSplitForLoad() && history.getIdleSeconds() < PART_CORRECTION_SECONDS
                ? MAX_PART_LEADER_SHARES
                : MAX_LEADER_SHARES;
    List<List<Span>> parts =
        !round.cluster.hasSuspectVoter(state.assignment())
                && shareCount > maxShareCount
                && site.equals(round.loads.getHomeSite(state))
                && (staysAtLeader || !history.hasProvenLeader())
            ? LoadSplitter.findParts(group, round.cluster.families(), partCount)
            : List.of();
    Optional<NodeChooser.Rebalancing> rebalancing =
        staysAtLeader && best.gain() == 0
            ? round.nodeChooser.findRebalancing(state, history.isSettling())
            : Optional.empty();
    history.recordImbalance(
        !parts.isEmpty() || rebalancing.isPresent(), round.times.elapsedSeconds());
    boolean relievesLeader =
        !parts.isEmpty()
            || rebalancing
                .filter(move -> move.busyNode().equals(state.assignment().leader()))
                .isPresent();
    if (!history.isImbalanceConfirmed(
        relievesLeader
            && round.loads.getPresentLoad(state.assignment().leader()) > NodeLoads.URGENT_LOAD)) {
      return false;
    }
    if (!parts.isEmpty()) {
      history.recordLoadSplit();
      round.histories.recordSplit(history, parts);
      String reason =
          String.format(
              Locale.ROOT,
              "spread over %d nodes of %s: at a peak its leader would need %.1f nodes",
              parts.size() + 1,
              round.topology.getSiteName(site),
              shareCount);
      round.splitGroup(state, parts, reason, 0);
      return true;
    }
    boolean moved =
        rebalancing.isPresent()
            // A copy would take the CPU time that drains the backlog.
            && !round.histories.hasRecentFailover()
            && (relievesLeader || mayMoveFollower(state))
            && history.getImbalanceSeconds() >= state.sizeBytes() / MAX_COPY_BYTES_PER_SECOND
            && moveCopy(state, rebalancing.get());
    if (moved) {
      history.recordRebalancing();
    }
    return moved;
  }

  private boolean mayMoveFollower(GroupState group) {
    return !round.isCopyingToNewLeader()
        && !round.cluster.families().isRewriting()
        && !round.cluster.getResources(group.assignment().leader()).isSaturated();
  }

  private boolean moveCopy(GroupState group, NodeChooser.Rebalancing rebalancing) {
    String reason =
        String.format(
            Locale.ROOT,
            "relieve %s, whose planned load is %.0f%% of its CPU cap",
            round.topology.getNode(rebalancing.busyNode()).name(),
            100 * rebalancing.busyLoad());
    return round.reassignGroup(group, rebalancing.target(), Decision.Kind.REBALANCE, reason, 0);
  }
}
