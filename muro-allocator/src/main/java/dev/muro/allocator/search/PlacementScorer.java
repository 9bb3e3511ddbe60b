package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import dev.muro.cost.Demand;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import dev.muro.cost.RowCosts;
import java.util.List;
import java.util.Map;

/**
 * Lets the design search price a hypothetical part by the placement that this search would give it.
 */
public final class PlacementScorer {
  private final PlacementSearch search;
  private final PlacementCosts costs;

  /** Creates a scorer for parts of the table of {@code keySpaceId}, whose constraint they obey. */
  public PlacementScorer(ClusterState cluster, int keySpaceId) {
    this.costs = new PlacementCosts(cluster.costModel());
    this.search =
        new PlacementSearch(cluster, cluster.families().getConstraint(keySpaceId), Margins.DEFAULT);
  }

  /**
   * Returns the score per second of the best placement for {@code demands}, with the price of its
   * copies from {@code current}.
   */
  public double computeBestScore(Placement current, List<Demand> demands, long sizeBytes) {
    GroupDemand demand =
        new GroupDemand(
            new Traffic(demands, List.of(), Traffic.MIN_SAMPLE_COUNT), sizeBytes, Map.of());
    Placement best = search.findBest(current, demand);
    return search.computeScore(best, demand)
        + search.computeAmortizedPrice(current, best, sizeBytes);
  }

  /**
   * Returns the score per second of a further copy of {@code sizeBytes} at {@code site}: making it,
   * storing it and applying {@code commitsPerSecond}.
   */
  public double computeCopyScore(
      Placement current, SiteId site, double commitsPerSecond, long sizeBytes) {
    // Any other site stands for the leaders, since the price of a byte is the same on every link.
    SiteId leader =
        current.copies().stream().filter(copy -> !copy.equals(site)).findFirst().orElse(site);
    Demand commits =
        new Demand(leader, 0, 0, commitsPerSecond, 0, commitsPerSecond * RowCosts.ENTRY_BYTES);
    GroupDemand demand =
        new GroupDemand(new Traffic(List.of(commits), List.of(), 0), sizeBytes, Map.of());
    Placement without = new Placement(leader, List.of(leader), List.of());
    Placement with = new Placement(leader, List.of(leader, site), List.of());
    return search.computePrice(search.estimateWorkload(with, demand))
        - search.computePrice(search.estimateWorkload(without, demand))
        + search.computeAmortizedPrice(without, with, sizeBytes);
  }

  /** Returns the score of one round trip with a row between those sites. */
  public double computeRoundTripScore(SiteId origin, SiteId destination) {
    return search.computeScore(
        costs.model().estimateRoundTrip(origin, destination, 0, RowCosts.ENTRY_BYTES));
  }

  /** Returns by how much one commit from {@code origin} scores less if its site leads instead. */
  public double computeLocalCommitGain(SiteId origin, Placement current) {
    return search
        .findNearestPlacement(origin)
        .filter(_ -> !origin.equals(current.leader()))
        .map(
            local ->
                search.computeScore(costs.estimateCommit(origin, current, RowCosts.ENTRY_BYTES))
                    - search.computeScore(
                        costs.estimateCommit(origin, local, RowCosts.ENTRY_BYTES)))
        .orElse(0.0);
  }
}
