package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.allocator.search.SyntheticCluster.Move;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.common.SiteId;
import dev.muro.cost.Demand;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Checks the score of one region under 30 minutes of spikes, by that of the best schedule with
 * hindsight. That schedule moves only the hot fragments, pays for its copies and has them at once.
 */
class SpikeScoreTest extends SyntheticClusterTestBase {
  private static final double MAX_SCORE_RATIO = 1.5;
  private static final int REGION = 3;
  private static final long REGION_BYTES = 14_000_000_000L;
  private static final long HOT_BYTES = 146_000_000;

  @ParameterizedTest
  @CsvSource({
    "2, 2, 0", "3, 2, 0", "5, 2, 0", "2, 2, 1", "5, 2, 1", "2, 6, 0", "5, 6, 0", "5, 6, 1"
  })
  void spikesScoreNearTheBestSchedule(int guestCount, double spikeFactor, int pauseFactor) {
    double scoreRatio = computeScoreRatio(guestCount, spikeFactor, pauseFactor);

    assertThat(scoreRatio).as("score ratio").isLessThanOrEqualTo(MAX_SCORE_RATIO);
    assertThat(getRegionPlacement(REGION).copies())
        .hasSizeLessThanOrEqualTo(Math.min(6, 3 + guestCount))
        .contains(new SiteId(REGION));
  }

  /** Also checks that no history moves. */
  private double computeScoreRatio(int guestCount, double spikeFactor, int pauseFactor) {
    cluster =
        new SyntheticCluster(SITE_COUNT, 1, REGION_BYTES, 1 - (double) HOT_BYTES / REGION_BYTES);

    cluster.run(200, createEvenLoad(OPERATIONS_PER_SECOND));
    PlacementSearch search =
        new PlacementSearch(cluster.describeCluster(), PlacementConstraint.NONE, Margins.DEFAULT);
    Placement initial = getRegionPlacement(REGION);
    HindsightSchedule best =
        new HindsightSchedule(
            initial,
            SITE_COUNT,
            SITE_COUNT,
            (from, to) -> search.computePrice(search.estimateMigration(from, to, HOT_BYTES)));
    Random random = new Random(guestCount);
    List<Move> moves = new ArrayList<>();
    double score = 0;
    double frozenScore = 0;
    for (int second = 0, phase = 0; second < 1800; phase++) {
      List<Source> sources = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
      List<Demand> demands = new ArrayList<>(List.of(toDemand(sources.get(REGION))));
      if (phase % (1 + pauseFactor) == 0) {
        int guest = (REGION + 1 + phase / (1 + pauseFactor) % guestCount) % SITE_COUNT;
        sources.add(createTellers(guest, REGION, spikeFactor * OPERATIONS_PER_SECOND / SITE_COUNT));
        demands.add(toDemand(sources.getLast()));
      }
      GroupDemand demand = new GroupDemand(new Traffic(demands, List.of(), 0), HOT_BYTES, Map.of());
      int phaseSeconds = random.nextInt(20, 121);

      for (int end = second + phaseSeconds; second < end; second++) {
        Placement before = getRegionPlacement(REGION);
        moves.addAll(cluster.run(1, sources));
        score +=
            search.computeScore(before, demand)
                + search.computePrice(
                    search.estimateMigration(before, getRegionPlacement(REGION), HOT_BYTES));
      }
      frozenScore += phaseSeconds * search.computeScore(initial, demand);
      best.addPhase(placement -> phaseSeconds * search.computeScore(placement, demand));
    }
    System.out.printf(
        "%d sites, %.0f times the home rate, %d pauses per spike: %.2f, never moving %.2f; %d moves, %d MB%n",
        guestCount,
        spikeFactor,
        pauseFactor,
        score / best.getScore(),
        frozenScore / best.getScore(),
        moves.size(),
        moves.stream().mapToLong(Move::copiedBytes).sum() / 1_000_000);

    assertThat(moves).allMatch(move -> move.copiedBytes() <= SITE_COUNT * HOT_BYTES);
    assertThat(moves.stream().mapToLong(Move::copiedBytes).sum())
        .as("bytes copied, with one copy for each site")
        .isLessThanOrEqualTo(guestCount * (HOT_BYTES + 1_000_000));
    assertThat(score).isLessThan(frozenScore);
    return score / best.getScore();
  }

  private static Demand toDemand(Source source) {
    double rate = source.operationsPerSecond();
    double commits = rate * 4 / 34;
    return new Demand(
        new SiteId(source.site()), rate - commits, 2 * commits, commits, 300 * rate, 800 * commits);
  }
}
