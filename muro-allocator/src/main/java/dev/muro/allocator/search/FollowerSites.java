package dev.muro.allocator.search;

import static java.util.Objects.requireNonNull;

import dev.muro.common.SiteId;
import dev.muro.cost.Cost;
import dev.muro.cost.Objective;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * The two follower sites for the rows of each site, if all sites have equal data and traffic. The
 * first is the standby site, for which commits wait. The second has the lowest price per commit,
 * including the cache misses at a site that follows more than its share.
 *
 * <p>The result depends only on the topology, so no move changes it and it cannot oscillate. See
 * journal/follower-sites.md.
 */
final class FollowerSites {

  private final PlacementCosts costs;
  private final Objective objective;
  private final ToIntFunction<SiteId> coreCounts;
  private final Map<SiteId, List<SiteId>> followersByLeader = new HashMap<>();

  /** By site: how many further sites it can follow within its share. Negative above the share. */
  private final Map<SiteId, Double> unusedShares = new HashMap<>();

  FollowerSites(
      PlacementCosts costs,
      Objective objective,
      List<SiteId> sites,
      Function<SiteId, List<SiteId>> othersByDistance,
      ToIntFunction<SiteId> coreCounts) {
    this.coreCounts = coreCounts;
    this.costs = costs;
    this.objective = objective;
    double meanCoreCount = sites.stream().mapToInt(coreCounts).average().orElse(1);
    sites.forEach(site -> unusedShares.put(site, 2 * coreCounts.applyAsInt(site) / meanCoreCount));
    for (SiteId leader : sites) {
      List<SiteId> nearest = othersByDistance.apply(leader).stream().limit(2).toList();
      followersByLeader.put(leader, new ArrayList<>(nearest));
      nearest.forEach(site -> unusedShares.merge(site, -1.0, Double::sum));
    }
    boolean hasChanged = sites.size() > 3;
    // Each change lowers the sum of all prices, so the passes end.
    while (hasChanged) {
      hasChanged = false;
      for (SiteId leader : sites) {
        hasChanged |= improveSecondFollower(leader, othersByDistance.apply(leader));
      }
    }
  }

  /** Returns the standby site of {@code leader}, and then its second follower. */
  List<SiteId> getFollowers(SiteId leader) {
    return followersByLeader.getOrDefault(leader, List.of());
  }

  /**
   * Returns by how many sites' rows the followers of {@code placement} exceed their shares. The
   * standby site, which has a copy in any case, and {@code ignoredSites} do not count.
   */
  double countExcessSites(Placement placement, List<SiteId> ignoredSites) {
    List<SiteId> planned = getFollowers(placement.leader());
    double count = 0;
    for (SiteId site : placement.copies()) {
      int index = planned.indexOf(site);
      if (index != 0 && !site.equals(placement.leader()) && !ignoredSites.contains(site)) {
        count += Math.max(0, (index < 0 ? 1 : 0) - unusedShares.getOrDefault(site, 1.0));
        // A site is sized for its peak, so a larger one's commits count for several.
        count +=
            Math.max(
                0,
                (double) coreCounts.applyAsInt(placement.leader())
                        / Math.max(1, coreCounts.applyAsInt(site))
                    - 1);
      }
    }
    return count;
  }

  /** Returns whether another of {@code others} has become the second follower of {@code leader}. */
  private boolean improveSecondFollower(SiteId leader, List<SiteId> others) {
    List<SiteId> followers = requireNonNull(followersByLeader.get(leader));
    SiteId previous = followers.getLast();
    SiteId best = previous;
    double bestScore = computeCommitScore(leader, previous);
    for (SiteId site : others.subList(1, others.size())) {
      double score = computeCommitScore(leader, site);
      if (score < bestScore) {
        best = site;
        bestScore = score;
      } else if (countExcessSites(createPlacement(leader, best), List.of()) == 0
          && costs.model().network().getRoundTripSeconds(leader, site)
              > costs.model().network().getRoundTripSeconds(leader, best)
                  + costs.model().network().getRoundTripSeconds(followers.getFirst(), best)) {
        // The round trip to this site alone costs more than both of the best one.
        break;
      }
    }
    followers.set(1, best);
    unusedShares.merge(previous, 1.0, Double::sum);
    unusedShares.merge(best, -1.0, Double::sum);
    return !best.equals(previous);
  }

  private double computeCommitScore(SiteId leader, SiteId secondFollower) {
    SiteId standby = getFollowers(leader).getFirst();
    Placement placement = createPlacement(leader, secondFollower);
    Cost commit =
        costs
            .estimateReplication(placement, 0)
            .then(costs.estimateFailoverDelay(standby, secondFollower))
            .then(costs.estimateApplyMisses(countExcessSites(placement, List.of())));
    return objective.computeScore(commit);
  }

  private Placement createPlacement(SiteId leader, SiteId secondFollower) {
    return new Placement(
        leader, List.of(leader, getFollowers(leader).getFirst(), secondFollower), List.of());
  }
}
