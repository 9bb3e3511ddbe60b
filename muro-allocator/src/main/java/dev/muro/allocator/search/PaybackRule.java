package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Cost;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Decides when the copies for a group's confirmed opportunity have paid back, and which cheaper
 * remedy goes first.
 */
final class PaybackRule {

  /** What an opportunity would have saved so far, and for how long it has existed. */
  record Evidence(double forgoneScore, double seconds) {}

  private final RoundContext round;
  private final Evidence evidence;
  private final GroupState state;
  private final Traffic traffic;
  private final PlacementSearch search;
  private final MoveHistory history;
  private final Placement current;

  PaybackRule(RoundContext round, GroupWorkload group, Evidence evidence) {
    this.evidence = evidence;
    this.round = round;
    this.state = group.state();
    this.traffic = group.traffic();
    this.search = round.getSearch(state);
    this.history = round.histories.getHistory(state);
    this.current = state.assignment().toPlacement(round.topology);
  }

  /** Returns {@code option}, or a cheaper one of {@code source}, if it is due now. */
  Optional<MoveOption> findDueOption(GroupOptions source, MoveOption option) {
    double waitSeconds = computeWaitSeconds(option, 1);
    Optional<MoveOption> next = Optional.of(option).filter(_ -> waitSeconds <= 0);
    double copySeconds = estimateCopySeconds(option);
    // A rewrite can take minutes, and no large copy starts meanwhile.
    boolean awaitsRewrite =
        round.isRewriting(state)
            && copySeconds > 0
            && option.movedBytes() > BulkLoadPlanner.MAX_MOVED_BYTES;
    if ((awaitsRewrite || Math.max(0, waitSeconds) + copySeconds > TimeScales.LASTING_SECONDS)
        && !hasSuspectAt(option.target().leader())) {
      MoveOption cheaper = findCheaperOption(source, option).orElse(null);
      if (cheaper != null) {
        next =
            Optional.of(cheaper)
                .filter(_ -> computeWaitSeconds(cheaper, cheaper.gain() / option.gain()) <= 0);
      }
    }
    return next;
  }

  private double estimateCopySeconds(MoveOption option) {
    Cost migration = estimateMigration(option);
    return Math.max(
        migration.responseSeconds(), migration.wideAreaBytes() / CopyLimits.BYTES_PER_SECOND);
  }

  /** Returns a first stage of {@code option}, or a move that copies nothing. */
  private Optional<MoveOption> findCheaperOption(GroupOptions source, MoveOption option) {
    MoveOption free = source.findBestWithoutCopying();
    if (free.gain() > 0 && free.target().leader().equals(option.target().leader())) {
      return Optional.of(free);
    }
    Optional<MoveOption> stage =
        source.listStages().stream()
            .filter(
                part ->
                    MoveHistory.Shape.of(part.target())
                        .equals(MoveHistory.Shape.of(option.target())))
            .max(
                Comparator.comparingDouble(
                    part ->
                        part.gain() * TimeScales.RECURRENCE_SECONDS
                            - search.computePrice(estimateMigration(part))));
    boolean isStageNear =
        stage.isPresent()
            && computeWaitSeconds(stage.get(), stage.get().gain() / option.gain())
                <= TimeScales.LASTING_SECONDS;
    return isStageNear || free.gain() == 0 ? stage : Optional.of(free);
  }

  /**
   * Ski rental: copy once the forgone savings equal the price. A gain is expected to last as long
   * again as it has lasted, so it must also have lasted as long as the copy takes.
   *
   * @param gainShare the share of the forgone savings that {@code option} would have made
   */
  private double computeWaitSeconds(MoveOption option, double gainShare) {
    // Where a load has left a group is arbitrary, so there is no chance that it proves right again.
    boolean isFirstMoveHome =
        !history.hasBeenAtHome()
            && !option.target().leader().equals(current.leader())
            && traffic.findHomeSite().equals(Optional.of(option.target().leader()));

    if ((history.isPlacedByLoad() || isFirstMoveHome)
        && option.movedBytes() <= BulkLoadPlanner.MAX_MOVED_BYTES) {
      return 0;
    }
    Cost migration = estimateMigration(option);
    if (round.cluster.isEarlyRepair(current, option.target())) {
      return computeEarlyRepairWaitSeconds(option, gainShare);
    }
    double price =
        search.computePrice(migration)
            + search.computeInterferenceScore(current, option.target(), option.movedBytes());
    double waitSeconds =
        Math.max(
            (price + computeRegainPrice(option) - gainShare * evidence.forgoneScore())
                / option.gain(),
            migration.responseSeconds() - evidence.seconds());
    return followsShiftOfSpreadRows(option)
        ? Math.min(
            waitSeconds, TimeScales.SPIKE_SECONDS + TimeScales.ROUND_SECONDS - evidence.seconds())
        : waitSeconds;
  }

  /**
   * The parts of a spread region follow their clients together: a commit waits for the last one.
   */
  private boolean followsShiftOfSpreadRows(MoveOption option) {
    SiteId target = option.target().leader();
    return option.movedBytes() <= BulkLoadPlanner.MAX_MOVED_BYTES
        && round.cluster.isLargeSite(current.leader())
        && !target.equals(current.leader())
        && traffic.isDominatedBy(target)
        && !history.hasRemainingClients(
            current.leader(), traffic.getRequestsPerSecondFrom(current.leader()));
  }

  /**
   * Replacing an unavailable copy is a repair done early, so it pays only for the queue that it
   * causes at a leader that stays. That leader may have just taken over the lost site's clients.
   */
  private double computeEarlyRepairWaitSeconds(MoveOption option, double gainShare) {
    double waitSeconds = estimateMigration(option).responseSeconds() - evidence.seconds();
    if (!option.target().leader().equals(current.leader())) {
      return waitSeconds;
    }
    NodeResources leader = round.cluster.getResources(state.assignment().leader());
    double price =
        search.computeScore(
            PlacementCosts.estimateLeaderCopyInterference(
                leader.utilization(), leader.coreCount(), (double) option.movedBytes()));
    // The displaced clients show in the utilization only after a few reports.
    double delaySeconds =
        Math.min(estimateCopySeconds(option), TimeScales.RECENT_SECONDS) - evidence.seconds();
    return Math.max(
        Math.max(waitSeconds, delaySeconds),
        (price - gainShare * evidence.forgoneScore()) / option.gain());
  }

  /**
   * Copies whose leases a burst of writes has ended stay until they have cost as much as new ones.
   */
  private double computeRegainPrice(MoveOption option) {
    return history.hasRecentRevocation(round.times.nowSeconds())
            && option.target().copies().size() < current.copies().size()
        ? search.computePrice(
            search.estimateMigration(
                /* current= */ option.target(), /* target= */ current, option.movedBytes()))
        : 0;
  }

  private Cost estimateMigration(MoveOption option) {
    List<NodeId> voters = round.nodeChooser.listReusableVoters(state.assignment(), option.target());
    Placement reusable =
        new Assignment(state.assignment().leader(), voters, List.of()).toPlacement(round.topology);
    return search.estimateMigration(reusable, option.target(), option.movedBytes());
  }

  private boolean hasSuspectAt(SiteId site) {
    return state.assignment().voters().stream()
        .anyMatch(
            node ->
                round.cluster.suspectNodes().contains(node)
                    && round.topology.getSiteOf(node).equals(site));
  }
}
