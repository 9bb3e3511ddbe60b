package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.TestTopologies;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.Family;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.SiteId;
import dev.muro.cost.CostModel;
import dev.muro.cost.Demand;
import dev.muro.cost.Objective;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the search for one indivisible 200 GB fragment through a month of paydays, spikes and
 * shifts, and compares its total score with that of the best schedule with hindsight. That schedule
 * pays for its copies but has them ready at once, so it is a lower bound.
 */
class MonthSimulationTest {
  private static final int SITE_COUNT = 7;
  private static final int KEY_SPACE = 300;
  private static final long SIZE_BYTES = 200_000_000_000L;
  private static final int DAY_SECONDS = 86_400;
  private static final double NORMAL_RATE = 830;
  private static final int SAMPLES_PER_SITE = 8;
  private static final int WINDOW_SECONDS = 10;

  /** The search has reacted to a change of the traffic after this long, unless a payback is due. */
  private static final int REACTION_SECONDS = 90;

  /** For {@code seconds}, each site sends the given operations per second. */
  private record Phase(int seconds, Map<SiteId, Double> rates) {}

  private final ClusterTopology topology = ClusterTopology.createUniform(SITE_COUNT, 1);
  private final PlacementCosts costs =
      new PlacementCosts(CostModel.of(TestTopologies.createNetwork(SITE_COUNT)));
  private final Placement initial =
      new Placement(new SiteId(0), topology.getSites().subList(0, 3), List.of());

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void totalScoreIsWithinOneAndAHalfTimesTheBestSchedule(long seed) {
    List<Phase> phases = drawMonth(new SplittableRandom(seed));
    double best = computeBestSchedule(phases);
    double frozen =
        phases.stream().mapToDouble(phase -> phase.seconds() * computeScore(initial, phase)).sum();

    double online = runAllocator(phases);

    System.out.printf(
        "seed %d: allocator %.3f, never moving %.3f times the best schedule%n",
        seed, online / best, frozen / best);
    assertThat(online / best).isBetween(1.0, 1.5);
    assertThat(frozen / best).isGreaterThan(1.5);
  }

  /**
   * Each day has a spike of 20 s to an hour. Every fifth has a shift, and every fifteenth a payday.
   */
  private List<Phase> drawMonth(RandomGenerator random) {
    List<Phase> phases = new ArrayList<>();
    SiteId home = new SiteId(0);
    for (int day = 1; day <= 30; day++) {
      home = day % 5 == 0 ? new SiteId(random.nextInt(SITE_COUNT)) : home;
      int spikeSeconds = 2 * (int) (10 * Math.pow(180, random.nextDouble()));
      int paydaySeconds = day % 15 == 0 ? DAY_SECONDS / 3 : 0;
      SiteId guest = new SiteId((home.value() + 1 + random.nextInt(SITE_COUNT - 1)) % SITE_COUNT);
      phases.add(new Phase(DAY_SECONDS / 2, Map.of(home, NORMAL_RATE)));
      phases.add(new Phase(paydaySeconds, Map.of(home, 25 * NORMAL_RATE)));
      phases.add(new Phase(spikeSeconds, Map.of(home, NORMAL_RATE, guest, 6 * NORMAL_RATE)));
      phases.add(
          new Phase(DAY_SECONDS / 2 - spikeSeconds - paydaySeconds, Map.of(home, NORMAL_RATE)));
    }
    return phases.stream().filter(phase -> phase.seconds() > 0).toList();
  }

  /** Dynamic programming over the phases and all placements of three copies. */
  private double computeBestSchedule(List<Phase> phases) {
    HindsightSchedule schedule = new HindsightSchedule(initial, SITE_COUNT, 3, this::computePrice);
    phases.forEach(
        phase -> schedule.addPhase(placement -> phase.seconds() * computeScore(placement, phase)));
    return schedule.getScore();
  }

  /** Skips the rest of a phase once the search has nothing more to do in it. */
  private double runAllocator(List<Phase> phases) {
    AllocationSearch search = new AllocationSearch(SearchMemory.EMPTY, 0);
    Placement current = initial;
    Placement target = initial;
    double arrivalSeconds = 0;
    double total = 0;
    int startSeconds = 0;
    Phase previous = phases.getFirst();
    for (Phase phase : phases) {
      int elapsedSeconds = 0;
      while (elapsedSeconds < phase.seconds()) {
        int nowSeconds = startSeconds + elapsedSeconds;
        int stepSeconds = elapsedSeconds < REACTION_SECONDS ? 2 : WINDOW_SECONDS;
        if (nowSeconds >= arrivalSeconds) {
          current = target;
          ClusterState cluster = describeCluster(current);
          Workload workload = sampleWorkload(previous, phase, elapsedSeconds, nowSeconds);
          for (Decision decision : search.decide(cluster, workload, nowSeconds)) {
            target = ((Action.Reassign) decision.action()).target().toPlacement(topology);
            arrivalSeconds =
                nowSeconds + costs.estimateMigration(current, target, SIZE_BYTES).responseSeconds();
            total += computePrice(current, target);
          }
          if (elapsedSeconds >= REACTION_SECONDS
              && LayoutProposal.proposeLayout(cluster, workload)
                  .getFirst()
                  .proposed()
                  .equals(current)
              && target.equals(current)) {
            stepSeconds = phase.seconds();
          }
        }
        stepSeconds = Math.min(stepSeconds, phase.seconds() - elapsedSeconds);
        total += stepSeconds * computeScore(current, phase);
        elapsedSeconds += stepSeconds;
      }
      startSeconds += phase.seconds();
      previous = phase;
    }
    return total;
  }

  private Workload sampleWorkload(Phase previous, Phase phase, int elapsedSeconds, int nowSeconds) {
    List<Workload.Batch> batches = new ArrayList<>();
    Bytes key = SyntheticBank.createKey(KEY_SPACE, 0L);
    for (int ageSeconds = WINDOW_SECONDS - 1; ageSeconds >= 0; ageSeconds--) {
      for (Map.Entry<SiteId, Double> rate :
          new TreeMap<>((ageSeconds < elapsedSeconds ? phase : previous).rates()).entrySet()) {
        List<OperationSample> samples =
            IntStream.range(0, SAMPLES_PER_SITE)
                .mapToObj(
                    i ->
                        new OperationSample(
                            rate.getValue() / SAMPLES_PER_SITE,
                            List.of(
                                new KeyAccess(
                                    key,
                                    i == 0 ? KeyAccess.Kind.WRITE : KeyAccess.Kind.SNAPSHOT_READ,
                                    0,
                                    300))))
                .toList();
        batches.add(new Workload.Batch(rate.getKey(), nowSeconds - ageSeconds, samples));
      }
    }
    return new Workload(batches, WINDOW_SECONDS);
  }

  private double computeScore(Placement placement, Phase phase) {
    List<Demand> demands = new ArrayList<>();
    phase
        .rates()
        .forEach(
            (site, rate) -> {
              double commits = rate / SAMPLES_PER_SITE;
              demands.add(
                  new Demand(
                      site, rate - commits, 0, commits, 300 * (rate - commits), 300 * commits));
            });
    return Objective.TRANSACTIONAL.computeScore(
        costs.estimateWorkload(placement, demands, SIZE_BYTES, 1));
  }

  private double computePrice(Placement from, Placement to) {
    return Objective.TRANSACTIONAL.computeScore(
        costs.estimateMigration(from, to, SIZE_BYTES).inBackground());
  }

  private ClusterState describeCluster(Placement placement) {
    GroupState group =
        new GroupState(
            new GroupId(2),
            List.of(StorageKeys.createSpan(KEY_SPACE)),
            TestTopologies.assignFirstNodes(topology, placement),
            SIZE_BYTES,
            Map.of(KEY_SPACE, SIZE_BYTES));
    Families families = new Families(List.of(new Family("rows", List.of(KEY_SPACE))));
    return new ClusterState(
        topology,
        costs.model(),
        families,
        List.of(group),
        Map.of(),
        Set.of(),
        Set.of(),
        Map.of(),
        AllocatorPolicy.DEFAULT,
        Set.of(),
        CopyGains.NONE,
        0);
  }
}
