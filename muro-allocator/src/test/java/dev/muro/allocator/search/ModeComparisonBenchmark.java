package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.design.SyntheticAudits;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.allocator.workload.Workload;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Scores the joint search, the sequential one and a fixed layout by the cost model, with wide rows
 * and audits.
 */
class ModeComparisonBenchmark extends SyntheticClusterTestBase {
  private static final int DURATION_SECONDS = 300;
  private static final int STEP_SECONDS = 4;
  private static final int SAMPLES_PER_SOURCE = 300;
  private static final int REGION = 3;

  /** The rate of each audit, if one of them is always running. */
  private static final double AUDITS_PER_SECOND = 0.2;

  enum Scenario {
    STEADY,
    PAYDAY,
    BURST,
    OUTAGE,
    SHIFT,
    SPIKES,
    REFERENCE,
    MONTH_END,
    HOT_KEYS
  }

  private final SyntheticAudits audits =
      new SyntheticAudits(
          SITE_COUNT,
          Map.of(
              "regions", SyntheticBank.CUSTOMERS,
              "customers", SyntheticBank.CUSTOMERS,
              "accounts", SyntheticBank.ACCOUNTS,
              "transactions", SyntheticBank.HISTORY));

  @ParameterizedTest
  @EnumSource
  void jointSearchIsAtMostFivePercentWorseThanTheOthers(Scenario scenario) {
    double fixed = computeScore(scenario, AllocatorPolicy.DEFAULT.withPaused(true));
    double sequential =
        computeScore(scenario, AllocatorPolicy.DEFAULT.withMode(AllocatorPolicy.Mode.SEQUENTIAL));
    double joint = computeScore(scenario, AllocatorPolicy.DEFAULT);

    System.out.printf(
        "%s: sequential %.2f, joint %.2f of static%n", scenario, sequential / fixed, joint / fixed);
    assertThat(joint).isLessThanOrEqualTo(1.05 * Math.min(fixed, sequential));
  }

  private double computeScore(Scenario scenario, AllocatorPolicy policy) {
    cluster = new SyntheticCluster(SITE_COUNT, 2, 1_000_000, 0.97);
    bank = new SyntheticBank(1, SITE_COUNT, true);
    cluster.run(60, createEvenLoad(OPERATIONS_PER_SECOND));
    cluster.setRegionBytes(1_700_000_000L);
    cluster.policy = policy;
    if (scenario == Scenario.OUTAGE) {
      cluster.loseSite(new SiteId(REGION));
    }
    double score = 0;
    double auditScore = 0;
    int firstMoveIndex = cluster.moves.size();
    for (int second = 0; second < DURATION_SECONDS; second += STEP_SECONDS) {
      if (second >= DURATION_SECONDS / 3) {
        cluster.restoreSites();
      }
      score += runStep(listSources(scenario, second));
      SyntheticAudits.Result result =
          audits.evaluateAudits(
              cluster.describeCluster(),
              cluster.getWorkload(),
              (scenario == Scenario.MONTH_END ? 4 : 1) * AUDITS_PER_SECOND);
      cluster.copyGains = result.copyGains();
      score += STEP_SECONDS * result.score();
      auditScore += STEP_SECONDS * result.score();
    }
    List<SyntheticCluster.Move> moves = cluster.moves.subList(firstMoveIndex, cluster.moves.size());
    System.out.printf(
        "%s, %s: %d moves, %d MB copied, audits %.1f%% of the score%n",
        scenario,
        policy.paused() ? "STATIC" : policy.mode(),
        moves.size(),
        moves.stream().mapToLong(SyntheticCluster.Move::copiedBytes).sum() / 1_000_000,
        100 * auditScore / score);
    return score;
  }

  /**
   * Returns the score of one step of {@code sources}, with the price of the copies that start in
   * it.
   */
  private double runStep(List<Source> sources) {
    ClusterState state = cluster.describeCluster();
    PlacementSearch search = new PlacementSearch(state, PlacementConstraint.NONE, Margins.DEFAULT);
    List<Workload.Batch> batches =
        sources.stream()
            .map(
                source ->
                    new Workload.Batch(
                        new SiteId(source.site()),
                        0,
                        Stream.generate(source.generator())
                            .limit(SAMPLES_PER_SOURCE)
                            .map(
                                sample ->
                                    sample.multiplyWeight(
                                        source.operationsPerSecond() / SAMPLES_PER_SOURCE))
                            .toList()))
            .toList();
    long copiedBytes =
        cluster.run(STEP_SECONDS, sources).stream()
            .mapToLong(SyntheticCluster.Move::copiedBytes)
            .sum();
    // The price of a byte is the same on every link.
    Placement origin = new Placement(new SiteId(0), List.of(toSites(0)), List.of());
    double score =
        search.computePrice(
            search.estimateMigration(
                origin,
                new Placement(origin.leader(), List.of(toSites(0, 1)), List.of()),
                copiedBytes));
    for (GroupWorkload group : GroupWorkload.attributeWorkload(state, new Workload(batches, 1))) {
      score +=
          STEP_SECONDS
              * search.computeScore(
                  group.state().assignment().toPlacement(cluster.topology),
                  new GroupDemand(group.traffic(), group.state().sizeBytes(), Map.of()));
    }
    return score;
  }

  private List<Source> listSources(Scenario scenario, int second) {
    List<Source> sources = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
    return switch (scenario) {
      case STEADY, MONTH_END -> sources;
      case PAYDAY -> createPaydayLoad(OPERATIONS_PER_SECOND, REGION);
      case BURST -> createPaydayLoad((second / 60 == 2 ? 3 : 1) * OPERATIONS_PER_SECOND, REGION);
      case OUTAGE ->
          second < DURATION_SECONDS / 3
              ? createShiftedLoad(REGION, findNearestSite(REGION))
              : sources;
      case SHIFT -> createShiftedLoad(REGION, 4);
      case SPIKES -> {
        sources.add(
            createTellers(4 + second / 20 % 2, REGION, 2.0 * OPERATIONS_PER_SECOND / SITE_COUNT));
        yield sources;
      }
      case REFERENCE -> {
        sources.addAll(createReferenceLoad(second / 100 == 1 ? 4_000 : 0));
        yield sources;
      }
      case HOT_KEYS -> {
        Random random = new Random(second);
        yield sources.stream()
            .map(
                source ->
                    new Source(
                        source.site(),
                        source.operationsPerSecond(),
                        () -> bank.drawTellerOperation(random.nextInt(SITE_COUNT))))
            .toList();
      }
    };
  }
}
