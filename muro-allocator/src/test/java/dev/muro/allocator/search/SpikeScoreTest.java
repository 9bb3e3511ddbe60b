package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.policy.AllocatorPolicy.Mode;
import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.allocator.search.SyntheticCluster.Move;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.common.SiteId;
import dev.muro.cost.Demand;
import dev.muro.cost.Placement;
import dev.muro.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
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

  private record ScoreRatios(double actual, double neverMoving) {}

  @ParameterizedTest
  @CsvSource({"2, 2, 0", "3, 2, 0", "5, 2, 0", "2, 2, 1", "5, 2, 1", "2, 6, 0", "5, 6, 1"})
  void spikesScoreNearTheBestSchedule(int guestCount, double spikeFactor, int pauseFactor) {
    assertThat(
            computeScoreRatios(Mode.FOLLOW_SPIKES, guestCount, spikeFactor, pauseFactor).actual())
        .isLessThanOrEqualTo(MAX_SCORE_RATIO);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "3, 0", "5, 0", "2, 1"})
  void threeCopiesScoreNearTheBestScheduleAtTwiceTheHomeRate(int guestCount, int pauseFactor) {
    assertThreeCopiesScoreNearTheBestSchedule(guestCount, 2, pauseFactor);
  }

  @Test
  @ExpectedFailure(
      bug = "three-copies-miss-large-spikes",
      message = "score ratio.*actual:\\s+1\\.50")
  void threeCopiesScoreNearTheBestScheduleWithPausesAtFiveSites() {
    assertThreeCopiesScoreNearTheBestSchedule(5, 2, 1);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "5, 0", "5, 1"})
  @ExpectedFailure(
      bug = "three-copies-miss-large-spikes",
      message = "score ratio.*actual:\\s+2\\.[0-7]")
  void threeCopiesScoreNearTheBestScheduleAtSixTimesTheHomeRate(int guestCount, int pauseFactor) {
    assertThreeCopiesScoreNearTheBestSchedule(guestCount, 6, pauseFactor);
  }

  private void assertThreeCopiesScoreNearTheBestSchedule(
      int guestCount, double spikeFactor, int pauseFactor) {
    ScoreRatios ratios = computeScoreRatios(Mode.JOINT, guestCount, spikeFactor, pauseFactor);
    assertThat(getRegionPlacement(REGION).copies()).hasSize(3).contains(new SiteId(REGION));
    assertThat(ratios.actual()).isLessThan(ratios.neverMoving());
    assertThat(ratios.actual()).as("score ratio").isLessThanOrEqualTo(MAX_SCORE_RATIO);
  }

  @Test
  void firstMoveBetweenTwoSpikesKeepsTheHomeCopy() {
    double scoreRatio = computeScoreRatios(Mode.FOLLOW_SPIKES, 5, 6, 0).actual();
    assertThat(getRegionPlacement(REGION).copies()).contains(new SiteId(REGION));
    assertThat(scoreRatio).as("score ratio").isLessThanOrEqualTo(MAX_SCORE_RATIO);
  }

  /** Also checks that no history moves. */
  private ScoreRatios computeScoreRatios(
      Mode mode, int guestCount, double spikeFactor, int pauseFactor) {
    cluster =
        new SyntheticCluster(SITE_COUNT, 1, REGION_BYTES, 1 - (double) HOT_BYTES / REGION_BYTES);
    cluster.policy = cluster.policy.withMode(mode);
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
        "%s, %d sites, %.0f times the home rate, %d pauses per spike: %.2f, never moving %.2f; %d moves, %d MB%n",
        mode,
        guestCount,
        spikeFactor,
        pauseFactor,
        score / best.getScore(),
        frozenScore / best.getScore(),
        moves.size(),
        moves.stream().mapToLong(Move::copiedBytes).sum() / 1_000_000);

    assertThat(moves).allMatch(move -> move.copiedBytes() <= SITE_COUNT * HOT_BYTES);
    return new ScoreRatios(score / best.getScore(), frozenScore / best.getScore());
  }

  private static Demand toDemand(Source source) {
    double rate = source.operationsPerSecond();
    double commits = rate * 4 / 34;
    return new Demand(
        new SiteId(source.site()), rate - commits, 2 * commits, commits, 300 * rate, 800 * commits);
  }
}
