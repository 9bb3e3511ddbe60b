package dev.muro.allocator.search;

import dev.muro.allocator.TestTopologies;
import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.Family;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.SiteId;
import dev.muro.cost.Cost;
import dev.muro.cost.CostModel;
import dev.muro.cost.Objective;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A random allocation problem that is small enough to solve exactly: four sites, two row ranges
 * with a hot and a cold column group each, and one join of the hot columns.
 *
 * <p>A solution gives each of the four fragments a placement. The two fragments of a range are one
 * group if their placements are equal. A plan gives each join input a copy, and chooses the join
 * site and a semijoin reduction.
 */
final class TinyProblem {
  static final int SITE_COUNT = 4;
  static final int RANGE_COUNT = 2;
  static final int HOT = 300;
  static final int COLD = 301;
  static final List<Family> FAMILIES = List.of(new Family("rows", List.of(HOT, COLD)));
  static final List<Placement> PLACEMENTS = listPlacements();

  /** The values of a plan's genes: the two copies, the join site and the reduction. */
  static final int[] PLAN_GENE_LIMITS = {SITE_COUNT, SITE_COUNT, SITE_COUNT, 2};

  private static final int SAMPLES_PER_RANGE = 400;
  private static final int ROW_BYTES = 200;

  final ClusterTopology topology = ClusterTopology.createUniform(SITE_COUNT, 1);
  final CostModel model = CostModel.of(TestTopologies.createNetwork(SITE_COUNT));
  final SiteId querySite;
  final Workload workload;
  private final PlacementCosts costs = new PlacementCosts(model);
  private final double queryWeight;
  private final double resultShare;
  private final long[] hotBytes = new long[RANGE_COUNT];
  private final long[] coldBytes = new long[RANGE_COUNT];
  private final List<RangeTraffic> ranges = new ArrayList<>();

  private record RangeTraffic(Traffic all, Traffic hot, Traffic cold, Traffic writes) {}

  TinyProblem(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    querySite = new SiteId(random.nextInt(SITE_COUNT));
    queryWeight = random.nextBoolean() ? 0 : random.nextDouble(2_000);
    resultShare = random.nextDouble();
    List<Workload.Batch> batches = new ArrayList<>();
    for (int range = 0; range < RANGE_COUNT; range++) {
      hotBytes[range] = random.nextLong(10_000_000, 100_000_000);
      coldBytes[range] = random.nextLong(100_000_000, 10_000_000_000L);
      int home = random.nextInt(SITE_COUNT);
      double homeShare = random.nextDouble(0.3, 1);
      double writeShare = random.nextInt(4) == 0 ? 0 : random.nextDouble(0.5);
      double weight = random.nextDouble(200, 2_000) / SAMPLES_PER_RANGE;
      List<Observation> observations = new ArrayList<>();
      for (int sample = 0; sample < SAMPLES_PER_RANGE; sample++) {
        SiteId origin =
            new SiteId(random.nextDouble() < homeShare ? home : random.nextInt(SITE_COUNT));
        List<KeyAccess> accesses = drawAccesses(random, range, writeShare);
        batches.add(new Workload.Batch(origin, 0, List.of(new OperationSample(weight, accesses))));
        for (KeyAccess access : accesses) {
          observations.add(new Observation(sample, origin, 0, weight, access));
        }
      }
      Function<Predicate<Observation>, Traffic> select =
          filter -> Traffic.of(observations.stream().filter(filter).toList());
      ranges.add(
          new RangeTraffic(
              select.apply(_ -> true),
              select.apply(observation -> observation.getKeySpaceId() == HOT),
              select.apply(observation -> observation.getKeySpaceId() == COLD),
              select.apply(
                  observation ->
                      observation.getKeySpaceId() == HOT
                          && observation.access().kind() == KeyAccess.Kind.WRITE)));
    }
    workload = new Workload(batches, 1);
  }

  static Bytes createKey(int keySpaceId, int range) {
    return SyntheticBank.createKey(keySpaceId, (long) range, 0L);
  }

  long getBytes(int keySpaceId, int range) {
    return (keySpaceId == HOT ? hotBytes : coldBytes)[range];
  }

  /** Returns the score per second of one range's transactions and storage. */
  double computeRangeScore(int range, Placement hot, Placement cold) {
    RangeTraffic traffic = ranges.get(range);
    if (hot.equals(cold)) {
      return Objective.TRANSACTIONAL.computeScore(
          estimateCost(hot, traffic.all(), hotBytes[range] + coldBytes[range]));
    }
    // A commit goes to both groups at once.
    double overlapSeconds =
        Math.min(
            estimateCost(hot, traffic.writes(), 0).responseSeconds(),
            estimateCost(cold, traffic.writes(), 0).responseSeconds());
    Cost both =
        estimateCost(hot, traffic.hot(), hotBytes[range])
            .then(estimateCost(cold, traffic.cold(), coldBytes[range]));
    return Objective.TRANSACTIONAL.computeScore(
        both.withResponseSeconds(both.responseSeconds() - overlapSeconds));
  }

  /** Returns the score per second of the join under {@code plan}; infinite if it reads no copy. */
  double computePlanScore(List<List<SiteId>> hotCopies, int[] plan) {
    SiteId first = new SiteId(plan[0]);
    SiteId second = new SiteId(plan[1]);
    SiteId joinSite = new SiteId(plan[2]);
    if (!hotCopies.get(0).contains(first) || !hotCopies.get(1).contains(second)) {
      return Double.POSITIVE_INFINITY;
    }
    double firstRows = (double) hotBytes[0] / ROW_BYTES;
    double secondRows = (double) hotBytes[1] / ROW_BYTES;
    Cost firstInput =
        model
            .estimateScan(firstRows, (double) hotBytes[0])
            .then(model.estimateTransfer(first, joinSite, (double) hotBytes[0]));
    Cost secondScan = model.estimateScan(secondRows, (double) hotBytes[1]);
    Cost inputs =
        plan[3] == 0
            ? firstInput.alongside(
                secondScan.then(model.estimateTransfer(second, joinSite, (double) hotBytes[1])))
            : firstInput
                .then(secondScan)
                .then(
                    model.estimateRoundTrip(
                        joinSite, second, 8 * firstRows, resultShare * hotBytes[1]));
    Cost total =
        inputs
            .then(model.estimateHashJoin(firstRows, secondRows, resultShare * secondRows))
            .then(model.estimateTransfer(joinSite, querySite, resultShare * hotBytes[1]));
    return queryWeight * Objective.ANALYTIC.computeScore(total);
  }

  /** Returns the score of the best of all plans. */
  double computeBestPlanScore(List<List<SiteId>> hotCopies) {
    return IntStream.range(0, 2 * SITE_COUNT * SITE_COUNT * SITE_COUNT)
        .mapToDouble(
            code ->
                computePlanScore(
                    hotCopies,
                    new int[] {
                      code % SITE_COUNT,
                      code / SITE_COUNT % SITE_COUNT,
                      code / SITE_COUNT / SITE_COUNT % SITE_COUNT,
                      code / SITE_COUNT / SITE_COUNT / SITE_COUNT
                    }))
        .min()
        .orElseThrow();
  }

  /** Returns the optimum over all solutions and plans. Only the hot copies couple the ranges. */
  double searchExhaustively() {
    List<Map<List<SiteId>, Double>> bestByCopies = new ArrayList<>();
    for (int range = 0; range < RANGE_COUNT; range++) {
      Map<List<SiteId>, Double> best = new HashMap<>();
      for (Placement hot : PLACEMENTS) {
        for (Placement cold : PLACEMENTS) {
          best.merge(hot.copies(), computeRangeScore(range, hot, cold), Math::min);
        }
      }
      bestByCopies.add(best);
    }
    double optimum = Double.POSITIVE_INFINITY;
    for (Map.Entry<List<SiteId>, Double> first : bestByCopies.get(0).entrySet()) {
      for (Map.Entry<List<SiteId>, Double> second : bestByCopies.get(1).entrySet()) {
        optimum =
            Math.min(
                optimum,
                first.getValue()
                    + second.getValue()
                    + computeBestPlanScore(List.of(first.getKey(), second.getKey())));
      }
    }
    return optimum;
  }

  private Cost estimateCost(Placement placement, Traffic traffic, long sizeBytes) {
    return costs.estimateWorkload(
        placement, traffic.demands(), (double) sizeBytes, traffic.conflictFraction());
  }

  private static List<KeyAccess> drawAccesses(
      RandomGenerator random, long range, double writeShare) {
    long row = random.nextLong(1_000_000);
    Bytes hotKey = SyntheticBank.createKey(HOT, range, row);
    Bytes coldKey = SyntheticBank.createKey(COLD, range, row);
    if (random.nextDouble() < writeShare) {
      return List.of(
          new KeyAccess(hotKey, KeyAccess.Kind.WRITE, -1, ROW_BYTES),
          new KeyAccess(coldKey, KeyAccess.Kind.WRITE, -1, ROW_BYTES));
    }
    return List.of(
        new KeyAccess(
            random.nextInt(10) == 0 ? coldKey : hotKey,
            KeyAccess.Kind.SNAPSHOT_READ,
            0,
            ROW_BYTES));
  }

  private static List<Placement> listPlacements() {
    Set<Placement> placements = new LinkedHashSet<>();
    for (int copyMask = 0; copyMask < 1 << SITE_COUNT; copyMask++) {
      for (int leaseMask = 0;
          Integer.bitCount(copyMask) >= 3 && leaseMask < 1 << SITE_COUNT;
          leaseMask++) {
        for (SiteId leader : listSites(copyMask)) {
          placements.add(
              new Placement(leader, listSites(copyMask), listSites(copyMask & leaseMask)));
        }
      }
    }
    return List.copyOf(placements);
  }

  private static List<SiteId> listSites(int mask) {
    return IntStream.range(0, SITE_COUNT)
        .filter(site -> (mask >> site & 1) == 1)
        .mapToObj(SiteId::new)
        .toList();
  }
}
