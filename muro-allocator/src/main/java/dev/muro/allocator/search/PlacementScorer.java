package dev.muro.allocator.search;

import dev.muro.cost.Demand;
import dev.muro.cost.Placement;
import java.util.List;
import java.util.Map;

/**
 * Lets the design search price a hypothetical part by the placement that this search would give it.
 */
public final class PlacementScorer {
  private final PlacementSearch search;

  /** Creates a scorer for parts of the table of {@code keySpaceId}, whose constraint they obey. */
  public PlacementScorer(ClusterState cluster, int keySpaceId) {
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
}
