package dev.muro.allocator.search;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.Family;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the key ranges that sites bulk-load side by side, each its own. */
final class LoadedRanges {
  /** Shorter runs of one site's keys occur by chance in keys that are unrelated to their site. */
  private static final int MIN_RUN_LENGTH = 3;

  /** Keys follow their sites if this share of the runs is long. By chance, about half can be. */
  private static final double MIN_LONG_RUN_SHARE = 0.8;

  /** Every transaction of the load has a participant in each part. */
  private static final int MAX_SCATTERED_PART_COUNT = 32;

  /** A part has three copies, and a table often has a second such index. */
  private static final int NODES_PER_SCATTERED_PART = 4;

  private static final int MIN_SAMPLES_PER_SCATTERED_PART = 4;

  private static final int MIN_SCATTERED_SITE_COUNT = 4;
  private static final int MIN_SCATTERED_RUNS_PER_SITE = 4;

  /**
   * The {@code spans} that {@code site} is loading, and the {@code keys} that were sampled in them.
   */
  record Range(SiteId site, List<Span> spans, List<Bytes> keys) {}

  private record Write(SiteId origin, Bytes key, Bytes firstValue) {}

  private final Map<Family, List<List<Write>>> runsByFamily = new LinkedHashMap<>();

  /** The sites that load any table. Those that are still at an earlier one will follow. */
  private final long loaderCount;

  /**
   * Returns the ranges of the families that several sites write in {@code bulkBatches}. A single
   * loader says nothing about where its rows are needed.
   */
  List<Range> findRanges() {
    return runsByFamily.entrySet().stream()
        .flatMap(entry -> toRanges(entry.getKey(), entry.getValue()).stream())
        .toList();
  }

  /**
   * Returns even cuts of the families whose keys several sites write at random, such as a global
   * index. Their first samples already show the final distribution.
   */
  Map<Family, KeyCuts> findScatteredCuts(int nodeCount) {
    // A family is cut once, when only the fastest sites may have begun.
    long partCount =
        Math.min(
            MAX_SCATTERED_PART_COUNT,
            Math.max(loaderCount / 2, nodeCount / NODES_PER_SCATTERED_PART));
    Map<Family, KeyCuts> cuts = new LinkedHashMap<>();
    runsByFamily.forEach(
        (family, runs) -> {
          long siteCount = runs.stream().map(run -> run.getFirst().origin()).distinct().count();
          Map<Bytes, Double> weights = new LinkedHashMap<>();
          runs.forEach(run -> weights.put(run.getFirst().firstValue(), 1.0));
          // Few sites have long runs by chance, unless their many nodes call for many samples.
          if (siteCount > 1
              && Math.max(siteCount, nodeCount / NODES_PER_SCATTERED_PART)
                  >= MIN_SCATTERED_SITE_COUNT
              && weights.size() >= MIN_SCATTERED_RUNS_PER_SITE * siteCount
              && weights.size() >= MIN_SAMPLES_PER_SCATTERED_PART * partCount) {
            cuts.put(family, KeyCuts.findAtDepth(weights, 1, (double) partCount));
          }
        });
    return cuts;
  }

  LoadedRanges(List<Workload.Batch> bulkBatches, Families families) {
    loaderCount = bulkBatches.stream().map(Workload.Batch::origin).distinct().count();
    List<Write> writes = new ArrayList<>();
    for (Workload.Batch batch : bulkBatches) {
      batch.samples().stream()
          .flatMap(sample -> sample.accesses().stream())
          .map(KeyAccess::key)
          .forEach(
              key ->
                  writes.add(
                      new Write(
                          batch.origin(),
                          key,
                          StorageKeys.truncateSuffix(StorageKeys.getSuffix(key), 1))));
    }
    writes.sort(Comparator.comparing(Write::firstValue));
    families
        .groupByFamily(writes, Write::key)
        .forEach((family, sorted) -> runsByFamily.put(family, listRuns(sorted)));
  }

  private static List<List<Write>> listRuns(List<Write> sortedWrites) {
    List<List<Write>> runs = new ArrayList<>();
    for (Write write : sortedWrites) {
      if (runs.isEmpty() || !runs.getLast().getLast().origin().equals(write.origin())) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(write);
    }
    return runs;
  }

  private static List<Range> toRanges(Family family, List<List<Write>> runs) {
    List<Range> ranges = new ArrayList<>();
    for (int i = 0; i < runs.size(); i++) {
      List<Write> run = runs.get(i);
      Bytes first = run.getFirst().firstValue();
      Bytes last = run.getLast().firstValue();
      Bytes next = i + 1 < runs.size() ? runs.get(i + 1).getFirst().firstValue() : null;
      boolean sharesValue =
          last.equals(next) || (i > 0 && first.equals(runs.get(i - 1).getLast().firstValue()));
      if (run.size() >= MIN_RUN_LENGTH && !sharesValue && !first.isEmpty()) {
        // A loader of one value, such as a branch, stays within it; any other ascends to the next.
        Bytes end = first.equals(last) ? findNextValue(first).orElse(next) : next;
        ranges.add(
            new Range(
                run.getFirst().origin(),
                SpanSets.normalize(Families.toSpans(family, first, end)),
                run.stream().map(Write::key).toList()));
      }
    }
    return runs.size() > 1 && ranges.size() >= MIN_LONG_RUN_SHARE * runs.size()
        ? ranges
        : List.of();
  }

  /** Returns the value after {@code encoded}. A group's bounds must consist of whole values. */
  private static Optional<Bytes> findNextValue(Bytes encoded) {
    Optional<Bytes> next =
        switch (KeyCodec.decode(encoded).getFirst()) {
          case Long number -> Optional.of(KeyCodec.encode(number + 1));
          case String text -> Optional.of(KeyCodec.encode(text + "\1"));
          case null, default -> Optional.empty();
        };
    // The largest integer has no successor, and a descending column has another encoding.
    return next.filter(
        end ->
            end.compareTo(encoded) > 0
                && KeyCodec.encode(KeyCodec.decode(encoded).toArray()).equals(encoded));
  }
}
