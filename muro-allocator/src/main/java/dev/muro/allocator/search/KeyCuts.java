package dev.muro.allocator.search;

import dev.muro.catalog.Family;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The {@code suffixes} at which a family's keys are cut into parts of about equal weight.
 *
 * @param largestShare the heaviest part's share of the weight
 */
record KeyCuts(List<Bytes> suffixes, double largestShare) {
  /** The most key columns in a cut. */
  static final int MAX_DEPTH = 3;

  /**
   * Returns the shortest prefixes that cut {@code weightsBySuffix} into {@code partCount} parts. A
   * fraction makes the last part lighter.
   */
  static KeyCuts findShortest(Map<Bytes, Double> weightsBySuffix, double partCount) {
    KeyCuts cuts = findAtDepth(weightsBySuffix, 1, partCount);
    for (int depth = 2;
        depth <= MAX_DEPTH && cuts.largestShare() > NodeLoads.MAX_SHARES / partCount;
        depth++) {
      KeyCuts deeper = findAtDepth(weightsBySuffix, depth, partCount);
      cuts =
          cuts.suffixes().isEmpty()
                  || deeper.largestShare() * NodeLoads.MAX_SHARES < cuts.largestShare()
              ? deeper
              : cuts;
    }
    return cuts;
  }

  /** Returns the prefixes of {@code depth} columns that are nearest to the weight's quantiles. */
  static KeyCuts findAtDepth(Map<Bytes, Double> weightsBySuffix, int depth, double partCount) {
    Map<Bytes, Double> weightsByPrefix = new TreeMap<>();
    weightsBySuffix.forEach(
        (suffix, weight) ->
            weightsByPrefix.merge(StorageKeys.truncateSuffix(suffix, depth), weight, Double::sum));
    double totalWeight = weightsByPrefix.values().stream().mapToDouble(Double::doubleValue).sum();
    List<Bytes> suffixes = new ArrayList<>();
    double remainingWeight = totalWeight;
    double partWeight = 0;
    double largestWeight = 0;
    for (Map.Entry<Bytes, Double> entry : weightsByPrefix.entrySet()) {
      double remainingCount = partCount - suffixes.size();
      if (remainingCount > 1
          && partWeight > 0
          && partWeight + entry.getValue() / 2 > remainingWeight / remainingCount) {
        suffixes.add(entry.getKey());
        remainingWeight -= partWeight;
        partWeight = 0;
      }
      partWeight += entry.getValue();
      largestWeight = Math.max(largestWeight, partWeight);
    }
    return new KeyCuts(suffixes, largestWeight / totalWeight);
  }

  /** Returns the spans of {@code group} in each part of {@code family}. */
  List<List<Span>> listParts(Family family, GroupState group) {
    List<List<Span>> parts = new ArrayList<>();
    for (int i = 0; i <= suffixes.size(); i++) {
      Bytes start = i == 0 ? Bytes.EMPTY : suffixes.get(i - 1);
      Bytes end = i < suffixes.size() ? suffixes.get(i) : null;
      parts.add(
          SpanSets.intersect(
              SpanSets.normalize(Families.toSpans(family, start, end)), group.spans()));
    }

    return parts;
  }
}
