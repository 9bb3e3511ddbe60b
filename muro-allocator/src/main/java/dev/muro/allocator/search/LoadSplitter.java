package dev.muro.allocator.search;

import dev.muro.catalog.Family;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Cuts a group's rows into ranges of equal load, so that several nodes of a site can lead them. */
final class LoadSplitter {
  /** Twice the samples that a group needs to get a placement of its own. */
  private static final int MIN_SAMPLES_PER_PART = 40;

  /** Deeper cuts are useless if one row keeps this share of the load in one part. */
  private static final double MAX_PART_SHARE = 0.85;

  private LoadSplitter() {}

  /**
   * Returns up to {@code partCount - 1} parts to split off {@code group}. They are ranges of its
   * busiest family; the first range and all other families remain.
   */
  static List<List<Span>> findParts(GroupWorkload group, Families families, double partCount) {
    Map.Entry<Family, List<Observation>> busiest =
        families.groupByFamily(group.observations()).entrySet().stream()
            .max(Comparator.comparingInt(entry -> entry.getValue().size()))
            .orElse(null);
    int maxCount = group.traffic().sampleCount() / MIN_SAMPLES_PER_PART;
    if (busiest == null || maxCount < 2) {
      return List.of();
    }

    Map<Bytes, Double> loadsBySuffix = new LinkedHashMap<>();
    busiest
        .getValue()
        .forEach(
            observation ->
                loadsBySuffix.merge(
                    observation.getSuffix(), observation.ratePerSecond(), Double::sum));
    KeyCuts cuts = KeyCuts.findShortest(loadsBySuffix, Math.min(partCount, maxCount));
    return cuts.largestShare() > MAX_PART_SHARE
        ? List.of()
        : cuts.listParts(busiest.getKey(), group.state()).stream().skip(1).toList();
  }
}
