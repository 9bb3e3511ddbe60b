package dev.muro.allocator.search;

import dev.muro.catalog.Family;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Cuts a group's rows into ranges of equal load, so that several nodes of a site can lead them. */
final class LoadSplitter {

  private LoadSplitter() {}

  /**
   * Returns up to {@code partCount - 1} parts to split off {@code state}. They are ranges of its
   * busiest family; the first range and all other families remain.
   */
  static List<List<Span>> findParts(RoundContext round, GroupState state, double partCount) {
    GroupWorkload group = round.loads.getWorkload(state);
    SiteId home = round.loads.getHomeSite(state);
    int maxCount = group.traffic().sampleCount() / (2 * round.getMinLoadSampleCount(home));
    if (partCount <= 1 || maxCount < 2) {
      return List.of();
    }
    Map.Entry<Family, List<Observation>> busiest =
        round.cluster.families().groupByFamily(group.observations()).entrySet().stream()
            .max(Comparator.comparingInt(entry -> entry.getValue().size()))
            .orElse(null);
    if (busiest == null) {
      return List.of();
    }
    ToDoubleFunction<List<Observation>> coresOf =
        observations ->
            round.loads.estimateLeaderCores(state, home, Traffic.of(observations).demands());
    List<List<Span>> parts =
        KeyCuts.findShortest(sumByRow(busiest.getValue(), coresOf), Math.min(partCount, maxCount))
            .listParts(busiest.getKey(), state);
    // A commit counts in every part that it writes.
    double largestCores =
        parts.stream()
            .mapToDouble(
                part ->
                    coresOf.applyAsDouble(
                        busiest.getValue().stream()
                            .filter(
                                observation ->
                                    SpanSets.findContaining(part, observation.access().key())
                                        != null)
                            .toList()))
            .max()
            .orElseThrow();
    // A hot row or two-phase commits can leave one part nearly all of the load.
    return largestCores
            >= (1 - NodeLoads.computeMinRelief(NodeLoads.MAX_SHARES))
                * coresOf.applyAsDouble(busiest.getValue())
        ? List.of()
        : parts.subList(1, parts.size());
  }

  /**
   * Returns the cores by suffix. Below the first key column, a sampled row includes its
   * descendants.
   */
  private static Map<Bytes, Double> sumByRow(
      List<Observation> observations, ToDoubleFunction<List<Observation>> coresOf) {
    Map<Bytes, Double> coresBySuffix = new TreeMap<>();
    for (List<Observation> request :
        observations.stream()
            .collect(
                Collectors.groupingBy(
                    Observation::getRequest, LinkedHashMap::new, Collectors.toList()))
            .values()) {
      double cores = coresOf.applyAsDouble(request) / request.size();
      request.forEach(
          observation -> coresBySuffix.merge(observation.getSuffix(), cores, Double::sum));
    }
    Map<Bytes, Double> coresByRow = new TreeMap<>();
    Bytes row = Bytes.EMPTY;
    for (Map.Entry<Bytes, Double> entry : coresBySuffix.entrySet()) {
      if (!entry.getKey().startsWith(row) || StorageKeys.truncateSuffix(row, 1).equals(row)) {
        row = entry.getKey();
      }
      coresByRow.merge(row, entry.getValue(), Double::sum);
    }
    return coresByRow;
  }
}
