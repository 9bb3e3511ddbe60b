package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Lets a group's leader follow spikes: traffic that another site adds to that of the leader's. A
 * site gets a copy once its spikes together have cost as much as that, and keeps it. Later spikes
 * then only transfer the leader. See journal/shared-rows.md.
 */
final class SpikePlanner {
  /**
   * Bounds the copies, including the reserved ones. Further sites use the nearest one, until their
   * demand has settled and they replace a copy.
   */
  private static final int MAX_COPY_COUNT = 6;

  private final RoundContext round;
  private final GroupWorkload recent;
  private final MoveHistory history;
  private final Placement current;

  /** Decides by the {@code recent} samples of a healthy group without read leases. */
  SpikePlanner(RoundContext round, GroupWorkload recent) {
    this.round = round;
    this.recent = recent;
    this.history = round.histories.getHistory(recent.state());
    this.current = recent.state().assignment().toPlacement(round.topology);
  }

  /** Returns the move that the busiest site's spikes have paid for, if there is one. */
  Optional<MoveOption> findDueOption() {
    double nowSeconds = round.times.nowSeconds();
    boolean competes = history.competingSites.hasSeveralSites(nowSeconds);
    SiteId busiest = recent.traffic().findHomeSite().orElse(null);
    if (competes && current.leader().equals(busiest)) {
      history.competingSites.recordBusiestSite(current.leader(), nowSeconds);
      return findDueRemoval();
    }
    double leaderRate = recent.traffic().getRequestsPerSecondFrom(current.leader());

    if (busiest == null
        || recent.estimateMinRequestsPerSecondFrom(busiest)
            <= Margins.DEFAULT.computeMinRateRatio() * leaderRate
        || !(competes || history.hasRemainingClients(current.leader(), leaderRate))) {
      return Optional.empty();
    }
    GroupOptions options = round.createOptions(recent);
    boolean exceedsMaxCopies =
        !current.copies().contains(busiest)
            && current.copies().size() + history.competingSites.getReservedCopyCount(busiest)
                >= MAX_COPY_COUNT;
    MoveOption option =
        options.evaluateTarget(
            exceedsMaxCopies ? replaceCopy(busiest) : addLeader(current, busiest));
    if (option.gain() > 0) {
      PaybackRule.Evidence evidence =
          history.competingSites.recordForgoneGain(busiest, option.gain(), round.times);
      double netScore = evidence.forgoneScore() - (competes ? 0 : computeHomeLoss(option.target()));
      Optional<MoveOption> due =
          netScore <= 0
                  || (exceedsMaxCopies
                      && evidence.seconds()
                          < TimeScales.SETTLED_SECONDS + TimeScales.LASTING_SECONDS)
              ? Optional.empty()
              : new PaybackRule(
                      round, recent, new PaybackRule.Evidence(netScore, evidence.seconds()))
                  .findDueOption(options, option);
      if (due.isPresent()) {
        return due;
      }
    }
    // A read lease would end the competition, which one window between two spikes cannot justify.
    return competes
        ? Optional.of(options.findBestWithoutCopying())
            .filter(free -> free.gain() > 0 && free.target().readLeaseSites().isEmpty())
        : Optional.empty();
  }

  /**
   * The home site's own followers enlarge the majority that the spikes wait for. They go once that
   * has cost as much as copying them again, and what the home site would lose if the spikes ended.
   */
  private Optional<MoveOption> findDueRemoval() {
    CompetingSites sites = history.competingSites;
    SiteId home = sites.getHomeSite();
    Placement target =
        new Placement(
            current.leader(),
            current.copies().stream().filter(sites::isCompeting).toList(),
            List.of());
    PlacementSearch search = round.getSearch(recent.state());
    if (home == null
        || !target.copies().contains(home)
        || target.equals(current)
        || !search.isDurable(target)) {
      return Optional.empty();
    }
    GroupOptions options = round.createOptions(recent);
    double forgoneScore =
        sites.recordForgoneRemoval(
            round.times.elapsedSeconds()
                * (search.computeScore(current, options.getDemand())
                    - search.computeScore(target, options.getDemand())));
    GroupDemand homeDemand = selectDemand(home);
    double homeLoss =
        search.computeScore(addLeader(target, home), homeDemand)
            - search.computeScore(addLeader(current, home), homeDemand);
    double price =
        search.computePrice(
                search.estimateMigration(
                    /* current= */ target, /* target= */ current, recent.state().sizeBytes()))
            + sites.estimateEndProbability()
                * TimeScales.RECURRENCE_SECONDS
                * Math.max(0, homeLoss);
    MoveOption option = options.evaluateTarget(target);
    if (option.gain() == 0 || forgoneScore < price) {
      return Optional.empty();
    }
    sites.recordRemoval(
        current.copies().stream().filter(site -> !sites.isCompeting(site)).toList());
    return Optional.of(option);
  }

  /** Returns the demand of {@code origin} in the whole sample window. */
  private GroupDemand selectDemand(SiteId origin) {
    return GroupDemand.ofTraffic(
        Traffic.of(
            round.loads.getWorkload(recent.state()).observations().stream()
                .filter(observation -> observation.origin().equals(origin))
                .toList()));
  }

  /** Returns the placement in which {@code site} has the copy of the oldest spike, and leads. */
  private Placement replaceCopy(SiteId site) {
    List<SiteId> copies = new ArrayList<>(current.copies());
    history.competingSites.findOldestGuest(copies).ifPresent(copies::remove);
    return copies.size() < current.copies().size()
        ? new Placement(site, Stream.concat(copies.stream(), Stream.of(site)).toList(), List.of())
        : current;
  }

  /** Returns {@code placement} with its leader, and so a copy, at {@code site}. */
  static Placement addLeader(Placement placement, SiteId site) {
    return new Placement(
        site, PlacementSearch.addLeases(placement, List.of(site)).copies(), List.of());
  }

  /**
   * Returns what the leader site's clients lose if this is the only spike: their leader until it
   * returns, and their commits' wait for a larger majority while the copy stays.
   */
  private double computeHomeLoss(Placement target) {
    PlacementSearch search = round.getSearch(recent.state());
    GroupDemand demand = selectDemand(current.leader());
    double score = search.computeScore(current, demand);
    return TimeScales.RECENT_SECONDS * (search.computeScore(target, demand) - score)
        + TimeScales.RECURRENCE_SECONDS
            * Math.max(0, search.computeScore(addLeader(target, current.leader()), demand) - score);
  }
}
