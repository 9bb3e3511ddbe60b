package dev.muro.allocator.workload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The distribution of one site's requests over the keys, from all samples of its nodes. A large
 * site reports it beside its share of the sample budget, which is too small to cut a region for
 * dozens of nodes.
 *
 * @param operationCount the operations that the points stand for
 * @param points quantiles in key order, each a sample with one access
 */
public record LoadProfile(double operationCount, List<OperationSample> points) {
  public static final LoadProfile EMPTY = new LoadProfile(0, List.of());

  /** The resolution: 3% of a node's share. */
  private static final int POINTS_PER_NODE = 32;

  /** The weight that a profile keeps in the next one. */
  private static final double RETAINED_FRACTION = 0.7;

  /** A commit costs its leader about as much as this many reads. */
  private static final double WRITE_COST = 4;

  /** Returns whether a site of {@code nodeCount} nodes reports a profile. */
  public static boolean isNeeded(int nodeCount) {
    return nodeCount > 2;
  }

  /**
   * Returns the profile of a site of {@code nodeCount} nodes after {@code samples}, the newest
   * ones.
   */
  public LoadProfile addSamples(List<OperationSample> samples, int nodeCount) {
    List<OperationSample> accesses = new ArrayList<>();
    points.forEach(point -> accesses.add(point.multiplyWeight(RETAINED_FRACTION)));
    double newOperationCount = RETAINED_FRACTION * operationCount;
    for (OperationSample sample : samples) {
      if (!sample.isBulkWrite()) {
        newOperationCount += sample.weight();
        sample.accesses().forEach(access -> accesses.add(isolateAccess(sample, access)));
      }
    }
    accesses.sort(Comparator.comparing(point -> point.accesses().getFirst().key()));
    return new LoadProfile(
        newOperationCount, selectQuantiles(accesses, POINTS_PER_NODE * nodeCount));
  }

  /** In a spread region, a round with several keys is assumed to need two groups. */
  private static OperationSample isolateAccess(OperationSample sample, KeyAccess access) {
    long keyCount =
        sample.accesses().stream().filter(other -> other.round() == access.round()).count();
    return new OperationSample(sample.weight() * Math.min(2, keyCount) / keyCount, List.of(access));
  }

  private static List<OperationSample> selectQuantiles(List<OperationSample> sorted, int count) {
    double step = sorted.stream().mapToDouble(LoadProfile::computeCost).sum() / count;
    List<OperationSample> quantiles = new ArrayList<>();
    double pendingCost = step / 2;
    for (OperationSample point : sorted) {
      pendingCost += computeCost(point);
      double cost = step * Math.floor(pendingCost / step);
      if (cost > 0) {
        quantiles.add(point.multiplyWeight(cost / computeCost(point)));
        pendingCost -= cost;
      }
    }
    return quantiles;
  }

  private static double computeCost(OperationSample point) {
    return point.weight()
        * (point.accesses().getFirst().kind() == KeyAccess.Kind.WRITE ? WRITE_COST : 1);
  }
}
