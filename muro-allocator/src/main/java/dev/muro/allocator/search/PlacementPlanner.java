package dev.muro.allocator.search;

import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.cost.Placement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides whether and when a group is split by origin, or gets other sites: the storm control. */
final class PlacementPlanner {

  /** The number of copies in the mode {@code REPLICATE_HOT}. */
  private static final int HOT_COPY_COUNT = 10;

  private final RoundContext round;
  private final GroupState state;
  private final PlacementSearch search;
  private final MoveHistory history;
  private final GroupOptions options;
  private final Placement current;

  private final double nowSeconds;

  PlacementPlanner(RoundContext round, GroupWorkload group) {
    this.round = round;
    this.state = group.state();
    this.search = round.getSearch(state);
    this.history = round.histories.getHistory(state);
    this.options = round.createOptions(group);
    this.current = options.getCurrent();

    this.nowSeconds = round.times.nowSeconds();
  }

  /** Makes at most one decision for the group. */
  void planGroup() {
    history.recordUnavailableSites(current, round.cluster::isAvailable, nowSeconds);
    if (enforceConstraint() || enforceCommitLimit()) {
      return;
    }
    if (!options.hasEvidence()) {
      history.clearOpportunity();
      new LoadBalancer(round).balanceGroup(state, options.evaluateTarget(current));
      return;
    }
    recordEvidence();
    GroupWorkload recent = options.getGroup().selectRecent(nowSeconds, round.times.windowSeconds());
    boolean competes = history.competingSites.hasSeveralSites(nowSeconds);
    round.hasCompetingSites |= competes;
    if (followSpikes(
            competes
                ? options
                    .getGroup()
                    .selectNewest(round.newestReportSeconds, round.times)
                    .orElse(recent)
                : recent)
        || isInLull(recent)
        || followClients(recent)
        || canSkipSearch()) {
      return;
    }
    MoveOption best = options.findBestForWhole();
    if (!competes
        && !best.target().leader().equals(current.leader())
        && haveClientsJustArrived(recent)) {
      history.clearOpportunity();
      return;
    }
    if (considerSplit(best) || new LoadBalancer(round).balanceGroup(state, best)) {
      return;
    }
    Traffic traffic = options.getGroup().traffic();
    // Until the displaced clients have arrived somewhere, the other sites' requests prove nothing.
    if (best.target().leader().equals(current.leader())
        && traffic.isSignificant()
        && (!isDisplaced() || isHomeSite(current.leader()))) {
      history.recordProvenLeader(
          current.leader(),
          traffic.getRequestsPerSecondFrom(current.leader()),
          round.times.elapsedSeconds());
    }
    if (round.cluster.policy().mode() == AllocatorPolicy.Mode.REPLICATE_HOT) {
      replicateToReaders(best);
    } else {
      MoveOption option = keepUsefulCopies(options.considerPartialCopies(best));
      considerOption(options, option, () -> isConfirmed(option.target()));
    }
  }

  private void recordEvidence() {
    round
        .cluster
        .families()
        .groupByFamily(options.getGroup().observations())
        .forEach(
            (family, observations) -> {
              if (observations.size() >= Traffic.MIN_SAMPLE_COUNT) {
                history.recordRequestedFamily(family.keySpaceIds().getFirst());
              }
            });
    if (isHomeSite(current.leader())) {
      history.recordLeaderAtHome();
    }
  }

  private boolean isConfirmed(Placement target) {
    // One window without a sampled write makes any rows look read-mostly.
    Traffic traffic = options.getGroup().traffic();
    boolean isRefinement =
        isHealthy()
            && target.leader().equals(current.leader())
            && (traffic.findHomeSite().isPresent()
                || 3 * traffic.getRequestsPerSecondFrom(current.leader())
                    > traffic.getRequestsPerSecond());
    return history.isConfirmed(current, nowSeconds)
        && (!isRefinement || history.hasOutlastedNoise());
  }

  private boolean isHomeSite(SiteId site) {
    return options.getGroup().traffic().findHomeSite().equals(Optional.of(site));
  }

  /** A leader returns to a lost site by itself, while the window still names its substitute. */
  private boolean haveClientsJustArrived(GroupWorkload recent) {
    return !isHomeSite(current.leader())
        && recent.traffic().isSignificant()
        && recent.traffic().findHomeSite().equals(Optional.of(current.leader()));
  }

  private boolean isHealthy() {
    return !round.cluster.hasSuspectVoter(state.assignment()) && !history.hasRecentOutage();
  }

  /** Returns {@code option} without dropping copies that clients are likely to use again. */
  private MoveOption keepUsefulCopies(MoveOption option) {
    Placement target = option.target();
    if (option.gain() == 0 || !option.remainingSpans().isEmpty() || !isHealthy()) {
      return option;
    }
    // Without writes, the copy of a reader that has paused costs almost nothing.
    if (!current.readLeaseSites().isEmpty()
        && options.getGroup().traffic().getCommitsPerSecond() == 0) {
      return options.evaluateTarget(
          PlacementSearch.addLeases(
              current,
              Stream.concat(target.readLeaseSites().stream(), Stream.of(target.leader()))
                  .filter(site -> !site.equals(current.leader()))
                  .distinct()
                  .toList()));
    }
    return isSpike(target)
        ? options.evaluateTarget(SpikePlanner.addLeader(current, target.leader()))
        : option;
  }

  /** Returns whether {@code target} takes the leader from a site whose clients have not left. */
  private boolean isSpike(Placement target) {
    Traffic traffic = options.getGroup().traffic();
    return isHealthy()
        && current.readLeaseSites().isEmpty()
        && target.readLeaseSites().isEmpty()
        && !target.leader().equals(current.leader())
        && !isHomeSite(current.leader())
        && history.hasRemainingClients(
            current.leader(), traffic.getRequestsPerSecondFrom(current.leader()));
  }

  /** Returns whether the leader follows a spike, or sites compete for the group. */
  private boolean followSpikes(GroupWorkload recent) {
    if (!isHealthy() || !current.readLeaseSites().isEmpty()) {
      return false;
    }
    MoveOption option =
        new SpikePlanner(round, recent).findDueOption().filter(this::mayStart).orElse(null);
    if (option != null) {
      takeOption(round.createOptions(recent), option);
      if (option.remainingSpans().isEmpty() && !round.isIdle(state)) {
        recordCompetition(option.target().leader());
      }
      return true;
    }
    if (!history.competingSites.hasSeveralSites(nowSeconds)) {
      return false;
    }
    // The sites may use different rows, or only read.
    MoveOption best = options.findBestForWhole();
    if (!considerSplit(best)
        && !new LoadBalancer(round).balanceGroup(state, options.evaluateTarget(current))) {
      MoveOption other = options.considerPartialCopies(best);
      boolean endsCompetition =
          !other.target().readLeaseSites().isEmpty() || !other.remainingSpans().isEmpty();
      considerOption(
          options,
          endsCompetition ? other : options.evaluateTarget(current),
          history::hasOutlastedSpikes);
    }
    return true;
  }

  private void recordCompetition(SiteId newLeader) {
    history.competingSites.recordBusiestSite(current.leader(), nowSeconds);
    history.competingSites.recordBusiestSite(newLeader, nowSeconds);
  }

  private boolean isInLull(GroupWorkload recent) {
    history.lulls.recordSpans(state.spans());
    double rate = options.getGroup().traffic().getRequestsPerSecond();
    // The newest samples show the start of a lull sooner, unless they are too few for a rate.
    if (options.getGroup().traffic().sampleCount() > Traffic.SUFFICIENT_SAMPLE_COUNT) {
      rate = Math.min(rate, recent.traffic().getRequestsPerSecond());
    }
    return history.lulls.recordRate(
            rate,
            recent.hasRecentAccess(current.leader(), nowSeconds),
            round.times.elapsedSeconds())
        && isHealthy()
        && current.readLeaseSites().isEmpty()
        && history.hasProvenLeader()
        && !history.isDisplacedTo(current.leader());
  }

  /**
   * Returns whether the group violates a constraint. That is corrected without the payback test.
   */
  boolean enforceConstraint() {
    Map<PlacementConstraint, List<Span>> parts = round.cutByConstraint(state);
    if (parts.size() > 1) {
      parts.remove(
          parts.containsKey(PlacementConstraint.NONE)
              ? PlacementConstraint.NONE
              : round.getConstraint(state));
      round.splitGroup(
          state, List.copyOf(parts.values()), "separate tables with different constraints", 0);
      return true;
    }
    PlacementConstraint constraint = round.getConstraint(state);
    if (constraint.equals(PlacementConstraint.NONE) || constraint.isSatisfiedBy(current)) {
      return false;
    }
    search
        .findCompliant(current, options.getDemand())
        .ifPresent(target -> round.placeGroup(state, target, "a constraint requires it", 0));
    return true;
  }

  /** Returns whether leases or further copies exceed a limit on commits. They end at once. */
  private boolean enforceCommitLimit() {
    GroupDemand demand = options.getDemand();
    if (!search.exceedsCommitLimit(current, demand)) {
      return false;
    }
    Placement target = search.findBest(current, demand);
    if (!target.equals(current)) {
      round.placeGroup(state, target, "a limit on commits requires it", 0);
    }
    return true;
  }

  /**
   * Returns whether the newest samples show that the clients have returned to a site that was
   * unavailable, or have left the leader's site. A spike does neither: it adds traffic.
   */
  private boolean followClients(GroupWorkload recent) {
    // A group with read leases serves another site by another lease.
    if (!current.readLeaseSites().isEmpty()) {
      return revokeHarmfulLeases(recent);
    }
    Traffic traffic = recent.traffic();
    SiteId home = traffic.findHomeSite().orElse(current.leader());
    if (!traffic.isSignificant() || home.equals(current.leader())) {
      return false;
    }
    boolean returned = history.wasUnavailable(home);
    boolean displaced = isDisplaced();
    if (!returned
        && !displaced
        && !history.hasClientShift(
            current.leader(),
            traffic.getRequestsPerSecondFrom(current.leader()),
            traffic.getRequestsPerSecondFrom(home))) {
      return false;
    }
    GroupOptions recentOptions = round.createOptions(recent);
    MoveOption best = recentOptions.findBestForWhole();
    if (!best.target().leader().equals(home)) {
      return false;
    }
    boolean needsCopy = !current.copies().contains(home);
    considerOption(
        recentOptions,
        needsCopy ? best : recentOptions.findBestWithoutCopying(),
        () ->
            returned
                ? history.isReturnConfirmed()
                : displaced || history.isShiftConfirmed(needsCopy, nowSeconds));
    return true;
  }

  /** Returns whether an election has chosen the leader's site, without knowing the clients. */
  private boolean isDisplaced() {
    return round.cluster.hasSuspectVoter(state.assignment())
        && history.isDisplacedTo(current.leader());
  }

  /**
   * Every commit waits for the lease holders, and revoking is free. Only the next grant backs off.
   */
  private boolean revokeHarmfulLeases(GroupWorkload recent) {
    if (recent.traffic().isReadMostly()
        || round.cluster.policy().mode() == AllocatorPolicy.Mode.REPLICATE_HOT) {
      return false;
    }
    GroupOptions recentOptions = round.createOptions(recent);
    MoveOption revocation =
        recentOptions.evaluateTarget(new Placement(current.leader(), current.copies(), List.of()));
    if (revocation.gain() > 0) {
      takeOption(recentOptions, revocation);
    }
    return revocation.gain() > 0;
  }

  /** Most groups are where their clients are, and searching for them is most of a round's work. */
  private boolean canSkipSearch() {
    return !round.cluster.hasSuspectVoter(state.assignment())
        && !round.histories.hasRecentFailover()
        && isHomeSite(current.leader())
        && round.loads.countLeaderShares(state.assignment().leader())
            <= round.loads.getMaxLeaderShares(state.assignment().leader())
        && history.skipSearch(current.leader(), nowSeconds, round.groups.size());
  }

  /** Returns whether parts of the group are used from different sites. */
  private boolean considerSplit(MoveOption best) {
    // During and after an outage, displaced clients look like a part of their own.
    List<Fragmenter.Part> parts =
        round.cluster.hasUnavailableCopy(current)
                || (history.hasProvenLeader()
                    && (history.hasRecentOutage() || round.histories.hasRecentFailover()))
                || !options.getGroup().traffic().isSignificant()
            ? List.of()
            : new Fragmenter(round.cluster, search, round.histories.census)
                .findParts(state, options.getGroup().observations(), best.target());
    if (parts.isEmpty()) {
      return false;
    }
    double gain = parts.stream().mapToDouble(Fragmenter.Part::gain).sum();
    history.recordOpportunity(
        parts.stream().map(part -> MoveHistory.Shape.of(part.target())).collect(Collectors.toSet()),
        gain,
        round.times);
    if (history.isConfirmed(current, nowSeconds)) {
      history.clearOpportunity();
      for (Fragmenter.Part part : parts) {
        round
            .histories
            .createPartHistory(part.spans())
            .inheritOpportunity(MoveHistory.Shape.of(part.target()), part.gain(), round.times);
      }
      String reason =
          parts.stream()
              .map(Fragmenter.Part::description)
              .collect(Collectors.joining(", ", "place separately: ", ""));
      round.splitGroup(state, parts.stream().map(Fragmenter.Part::spans).toList(), reason, gain);
    }
    return true;
  }

  private void replicateToReaders(MoveOption best) {
    // The leader is chosen as usual, but no copy is ever dropped for its cost.
    SiteId leader = best.target().leader();
    Placement target = PlacementSearch.addLeases(current, List.of(leader));
    target = new Placement(leader, target.copies(), target.copies());
    for (SiteId reader : search.listEligibleReaders(options.getDemand().traffic())) {
      target =
          target.copies().size() < HOT_COPY_COUNT
              ? PlacementSearch.addLeases(target, List.of(reader))
              : target;
    }
    if (!target.equals(current)) {
      round.placeGroup(state, target, "copy what is read to its readers", 0);
    }
  }

  private void considerOption(GroupOptions source, MoveOption option, BooleanSupplier isConfirmed) {
    if (option.gain() == 0 || restsOnFewSamples(source.getGroup(), option.target())) {
      history.clearOpportunity();
      return;
    }
    history.recordOpportunity(
        Set.of(MoveHistory.Shape.of(option.target())), option.gain(), round.times);
    if (!isConfirmed.getAsBoolean()) {
      return;
    }

    new PaybackRule(round, options.getGroup(), history.getEvidence())
        .findDueOption(source, option)
        .filter(this::mayStart)
        .ifPresent(chosen -> takeOption(source, chosen));
  }

  /** A rewrite waits for all moves of its groups, and may make most of a large copy needless. */
  private boolean mayStart(MoveOption option) {
    return (option.movedBytes() <= BulkLoadPlanner.MAX_MOVED_BYTES
            || !round.isRewriting(state)
            || !isHealthy()
            || current.copies().containsAll(option.target().copies()))
        && !(isHealthy() && history.hasLostWith(option.target(), nowSeconds))
        && !isPostponedBySaturation(option.target())
        && !isPostponedByRestart(option.target())
        && !(round.histories.hasRecentFailover() && isSpike(option.target()));
  }

  /** Requests or a load have placed the group, which a few heavy samples must not overrule. */
  private boolean restsOnFewSamples(GroupWorkload group, Placement target) {
    return (history.hasBeenAtHome() || current.leader().equals(history.getLoaderSite()))
        && (group.isDominatedByFewSamples()
            || (!target.leader().equals(current.leader())
                && group.isBusiestByFewSamples(target.leader())));
  }

  /** A node that has just failed may be restarting, and its clients would return to no copy. */
  private boolean isPostponedByRestart(Placement target) {
    return round.histories.hasRecentFailover()
        && !current.copies().contains(target.leader())
        && !target.copies().containsAll(current.copies());
  }

  /** Better followers can wait for idle cores. A new leader, a read lease and a repair cannot. */
  private boolean isPostponedBySaturation(Placement target) {
    return target.leader().equals(current.leader())
        && current.readLeaseSites().containsAll(target.readLeaseSites())
        && !round.cluster.isEarlyRepair(current, target)
        && round
            .nodeChooser
            .assignNodes(state, target)
            .filter(nodes -> !round.mayStartOptionalCopy(state, nodes))
            .isPresent();
  }

  /**
   * Returns whether {@code target} only brings the leader nearer to clients whose site has no copy.
   */
  private boolean isInterimMove(GroupOptions source, Placement target) {
    return isHealthy()
        && !target.leader().equals(current.leader())
        && current.copies().containsAll(target.copies())
        && source
            .getGroup()
            .traffic()
            .findHomeSite()
            .filter(home -> !target.copies().contains(home))
            .isPresent();
  }

  /** Returns whether one other site uses {@code spans}, whereas the leader's uses the rest. */
  private boolean isUsedOnlyElsewhere(GroupWorkload group, List<Span> spans) {
    Map<Boolean, List<Observation>> byPart =
        group.observations().stream()
            .collect(
                Collectors.partitioningBy(
                    observation ->
                        SpanSets.findContaining(spans, observation.access().key()) != null));
    Traffic inside = Traffic.of(byPart.getOrDefault(true, List.of()));
    return inside.isSignificant()
        && inside
            .findHomeSite()
            .filter(site -> !site.equals(current.leader()) && inside.isDominatedBy(site))
            .isPresent()
        && Traffic.of(byPart.getOrDefault(false, List.of())).isDominatedBy(current.leader());
  }

  /** After a split, the group keeps its opportunity, and so moves in the next round. */
  private void takeOption(GroupOptions source, MoveOption option) {
    if (!option.remainingSpans().isEmpty()) {
      List<List<Span>> parts = List.of(option.remainingSpans());
      if (isUsedOnlyElsewhere(source.getGroup(), option.remainingSpans())) {
        // The leader's site has proven nothing about those rows.
        round.histories.createPartHistory(option.remainingSpans());
      } else {
        round.histories.recordSplit(history, parts);
      }
      String reason =
          String.format(
              Locale.ROOT,
              "move only the fragments whose copies pay: %d of %d bytes",
              option.movedBytes(),
              state.sizeBytes());
      round.splitGroup(state, parts, reason, option.gain());
    } else if (round.placeGroup(
        state,
        option.target(),
        describeDemand(source.getDemand(), option.target()),
        option.gain())) {
      if (isSpike(option.target())) {
        recordCompetition(option.target().leader());
      }
      if (isInterimMove(source, option.target())) {
        history.recordInterimMove();
        return;
      }
      history.recordMove(
          current,
          option.target(),
          source.getDemand().traffic().getRequestsPerSecondFrom(option.target().leader()),
          nowSeconds);
    }
  }

  private String describeDemand(GroupDemand demand, Placement target) {
    Traffic traffic = demand.traffic();
    List<String> querySites =
        demand.copyGains().keySet().stream()
            .filter(target.copies()::contains)
            .map(round.topology::getSiteName)
            .toList();
    return String.format(
        Locale.ROOT,
        "%.0f requests/s, %.0f from %s, %.0f commits/s%s",
        traffic.getRequestsPerSecond(),
        traffic.getRequestsPerSecondFrom(target.leader()),
        round.topology.getSiteName(target.leader()),
        traffic.getCommitsPerSecond(),
        querySites.isEmpty() ? "" : ", analytic queries at " + querySites);
  }
}
