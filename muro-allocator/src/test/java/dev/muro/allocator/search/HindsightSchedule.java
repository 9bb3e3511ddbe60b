package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** The least total score of a sequence of phases, by dynamic programming over all placements. */
final class HindsightSchedule {
  private final List<Placement> placements = new ArrayList<>();

  /** By target, then source. */
  private final double[][] prices;

  private double[] totals;

  HindsightSchedule(
      Placement initial,
      int siteCount,
      int maxCopyCount,
      ToDoubleBiFunction<Placement, Placement> priceOf) {
    for (int mask = 0; mask < 1 << siteCount; mask++) {
      List<SiteId> copies =
          BitSet.valueOf(new long[] {mask}).stream().mapToObj(SiteId::new).toList();
      if (copies.size() >= 3 && copies.size() <= maxCopyCount) {
        copies.forEach(leader -> placements.add(new Placement(leader, copies, List.of())));
      }
    }
    prices =
        placements.stream()
            .map(
                to ->
                    placements.stream()
                        .mapToDouble(from -> priceOf.applyAsDouble(from, to))
                        .toArray())
            .toArray(double[][]::new);
    totals = placements.stream().mapToDouble(to -> priceOf.applyAsDouble(initial, to)).toArray();
  }

  void addPhase(ToDoubleFunction<Placement> scoreOf) {
    double[] previous = totals;
    totals =
        IntStream.range(0, placements.size())
            .mapToDouble(
                to ->
                    IntStream.range(0, previous.length)
                            .mapToDouble(from -> previous[from] + prices[to][from])
                            .min()
                            .orElseThrow()
                        + scoreOf.applyAsDouble(placements.get(to)))
            .toArray();
  }

  double getScore() {
    return Arrays.stream(totals).min().orElseThrow();
  }
}
