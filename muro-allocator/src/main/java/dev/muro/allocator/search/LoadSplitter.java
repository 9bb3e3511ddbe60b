package dev.muro.allocator.search;

import dev.muro.catalog.Family;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Cuts a group's rows into ranges of equal load, so that several nodes of a site can lead them. */
final class LoadSplitter {
  /** Twice the samples that a group needs to get a placement of its own. */
  private static final int MIN_SAMPLES_PER_PART = 40;

  /** The most key columns in a cut. */
  private static final int MAX_DEPTH = 3;

  /**
   * A cut with fewer columns keeps more related rows together. It is taken if no part then exceeds
   * the mean by more than this factor.
   */
  private static final double MAX_IMBALANCE = 1.2;

  /** Deeper cuts are useless if one row keeps this share of the load in one part. */
  private static final double MAX_PART_SHARE = 0.8;

  private record Cuts(List<Bytes> suffixes, double largestShare) {}

  private LoadSplitter() {}

  /**
   * Returns up to {@code partCount - 1} parts to split off {@code group}. They are ranges of its
   * busiest family; the first range and all other families remain.
   */
  static List<List<Span>> findParts(GroupWorkload group, Families families, int partCount) {
    Map.Entry<Family, List<Observation>> busiest =
        families.groupByFamily(group.observations()).entrySet().stream()
            .max(Comparator.comparingInt(entry -> entry.getValue().size()))
            .orElse(null);
    int count = Math.min(partCount, group.traffic().sampleCount() / MIN_SAMPLES_PER_PART);
    if (busiest == null || count < 2) {
      return List.of();
    }
    Cuts cuts = findCuts(busiest.getValue(), 1, count);
    for (int depth = 2;
        depth <= MAX_DEPTH && cuts.largestShare() > MAX_IMBALANCE / count;
        depth++) {
      Cuts deeper = findCuts(busiest.getValue(), depth, count);
      cuts = deeper.largestShare() * MAX_IMBALANCE < cuts.largestShare() ? deeper : cuts;
    }
    if (cuts.largestShare() > MAX_PART_SHARE) {
      return List.of();
    }
    List<Bytes> starts = cuts.suffixes();
    List<List<Span>> parts = new ArrayList<>();
    for (int i = 0; i < starts.size(); i++) {
      Bytes end = i + 1 < starts.size() ? starts.get(i + 1) : null;
      List<Span> spans = Families.toSpans(busiest.getKey(), starts.get(i), end);
      parts.add(SpanSets.intersect(spans, group.state().spans()));
    }
    return parts;
  }

  /** Returns the prefixes of {@code depth} columns that are nearest to the load's quantiles. */
  private static Cuts findCuts(List<Observation> observations, int depth, int partCount) {
    Map<Bytes, Double> loadByPrefix = new TreeMap<>();
    for (Observation observation : observations) {
      Bytes prefix = StorageKeys.truncateSuffix(observation.getSuffix(), depth);
      loadByPrefix.merge(prefix, observation.ratePerSecond(), Double::sum);
    }
    double totalLoad = loadByPrefix.values().stream().mapToDouble(Double::doubleValue).sum();
    List<Bytes> suffixes = new ArrayList<>();
    double remainingLoad = totalLoad;
    double partLoad = 0;
    double largestLoad = 0;
    for (Map.Entry<Bytes, Double> entry : loadByPrefix.entrySet()) {
      int remainingCount = partCount - suffixes.size();
      if (remainingCount > 1
          && partLoad > 0
          && partLoad + entry.getValue() / 2 > remainingLoad / remainingCount) {
        suffixes.add(entry.getKey());
        remainingLoad -= partLoad;
        partLoad = 0;
      }
      partLoad += entry.getValue();
      largestLoad = Math.max(largestLoad, partLoad);
    }
    return new Cuts(suffixes, largestLoad / totalLoad);
  }
}
