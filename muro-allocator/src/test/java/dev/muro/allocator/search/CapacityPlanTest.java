package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.search.CapacityPlan.NodeUtilization;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Predictions for nodes of different speeds, whose wake ratio is not the default. */
class CapacityPlanTest extends SyntheticClusterTestBase {
  private static final SiteId HOT_SITE = new SiteId(3);
  private static final double WAKE_RATIO = 1;

  @BeforeEach
  void measureTwoLoads() {
    cluster.policy = cluster.policy.withSurgeShare(0);
    convergeUnderEvenLoad();
    cluster.policy = cluster.policy.withPaused(true);
    runMeasured(60, createEvenLoad(OPERATIONS_PER_SECOND));
    runMeasured(60, createEvenLoad(3 * OPERATIONS_PER_SECOND));
  }

  @Test
  void predictionMatchesTheUtilizationAtAHigherRate() {
    // An announced peak must not change the measurements.
    cluster.policy = cluster.policy.withPeak(new AllocatorPolicy.Peak(HOT_SITE, 90_000, 0, 1), 0);
    // The node loop of a follower of five regions is as busy as the leader's.
    NodeUtilization busiest =
        predictUtilization(12_000, null).stream()
            .filter(node -> cluster.topology.getSiteOf(node.node()).equals(HOT_SITE))
            .findFirst()
            .orElseThrow();

    List<Source> peak = new ArrayList<>(createEvenLoad(3 * OPERATIONS_PER_SECOND));
    peak.set(3, createTellers(3, 3, 12_000));
    runMeasured(20, peak);
    double meanUtilization = 0;
    for (int round = 0; round < 20; round++) {
      runMeasured(2, peak);
      meanUtilization += cluster.resources.get(busiest.node()).utilization() / 20;
    }

    assertThat(busiest.node()).isEqualTo(listRegionLeaders(3).getFirst());
    assertThat(busiest.fits()).isTrue();
    assertThat(busiest.utilization()).isCloseTo(meanUtilization, withinPercentage(10));
    assertThat(predictUtilization(200_000, null).getFirst().fits()).isFalse();
  }

  @Test
  void standbyCarriesTheClientsOfALostSiteBesideItsOwn() {
    List<NodeUtilization> nodes = predictUtilization(12_000, HOT_SITE);
    SiteId standby = new SiteId(findNearestSite(3));

    assertThat(nodes)
        .extracting(NodeUtilization::node)
        .containsAll(cluster.topology.getNodesOf(standby))
        .doesNotContainAnyElementsOf(cluster.topology.getNodesOf(HOT_SITE));
    assertThat(cluster.topology.getSiteOf(nodes.getFirst().node())).isEqualTo(standby);
    assertThat(nodes.getFirst().utilization())
        .isGreaterThan(predictUtilization(0, HOT_SITE).getFirst().utilization());
  }

  @Test
  void headroomIsTheRateAtWhichThePlanStopsFitting() {
    CapacityPlan.Headroom headroom =
        CapacityPlan.listHeadrooms(
                cluster.describeCluster(), cluster.getWorkload(), cluster.getCpuCurves())
            .get(HOT_SITE.value());
    double rate = headroom.limit().operationsPerSecond();
    double standbyRate = headroom.standbyLimit().operationsPerSecond();

    assertThat(headroom.standby()).isEqualTo(new SiteId(findNearestSite(3)));
    assertThat(predictUtilization(0.98 * rate, null)).allMatch(NodeUtilization::fits);
    assertThat(predictUtilization(1.02 * rate, null).getFirst().fits()).isFalse();
    assertThat(predictUtilization(0.98 * standbyRate, HOT_SITE)).allMatch(NodeUtilization::fits);
    assertThat(predictUtilization(1.02 * standbyRate, HOT_SITE).getFirst().fits()).isFalse();
  }

  @Test
  void successorKeepsTheMeasurementsOfAnEarlierPeak() {
    CpuCurves.Point busiest =
        cluster.getCpuCurves().pointsByNode().get(listRegionLeaders(3).getFirst()).getLast();

    cluster.restartAllocator(true);
    runMeasured(60, createEvenLoad(OPERATIONS_PER_SECOND));

    assertThat(cluster.getCpuCurves().pointsByNode().get(listRegionLeaders(3).getFirst()))
        .endsWith(busiest);
  }

  @Test
  void measurementsOfAResizedNodeAreForgotten() {
    cluster.restartAllocator(true);
    cluster.setCoreCount(1);

    cluster.run(20, List.of());

    assertThat(cluster.getCpuCurves().computeCapacityCores()).isEmpty();
  }

  @Test
  void furtherCoresAddNoCapacityOnceTheNodeLoopIsTheLimit() {
    List<Double> rates = new ArrayList<>();
    for (int coreCount : List.of(1, 4, 8)) {
      cluster.setCoreCount(coreCount);
      rates.add(
          CapacityPlan.listHeadrooms(
                  cluster.describeCluster(), cluster.getWorkload(), CpuCurves.NONE)
              .get(HOT_SITE.value())
              .limit()
              .operationsPerSecond());
    }

    assertThat(rates.get(1)).isGreaterThan(1.5 * rates.get(0));
    assertThat(rates.get(2)).isCloseTo(rates.get(1), withinPercentage(1));
  }

  @Test
  void constantWorkOfAQuietNodeIsNoCostOfItsRequests() {
    cluster.restartAllocator(false);
    cluster.topology.getSites().forEach(site -> cluster.setUtilization(site.value(), 0.3));
    cluster.run(60, createEvenLoad(500 * SITE_COUNT));

    assertThat(cluster.getCpuCurves().computeCapacityCores()).isEmpty();
    assertThat(predictUtilization(20_000, null)).isNotEmpty().allMatch(NodeUtilization::fits);
  }

  @Test
  void unitCostsAreFittedToTheNodes() {
    FittedCosts costs =
        new FittedCosts(cluster.describeCluster(), cluster.getCpuCurves().computeCapacityCores());
    List<NodeId> nodes = cluster.topology.getNodesOf(HOT_SITE);

    // Two cores are saturated by 1 / 1.2 to 1 / 1.5 modelled ones.
    assertThat(costs.getCostFactor()).isBetween(2.2, 3.3);
    assertThat(costs.getSlowdown(nodes.getFirst()) / costs.getSlowdown(nodes.getLast()))
        .isCloseTo(1.5 / 1.2, withinPercentage(10));
  }

  private List<NodeUtilization> predictUtilization(double rate, @Nullable SiteId lostSite) {
    return CapacityPlan.predictUtilization(
        cluster.describeCluster(),
        cluster.getWorkload(),
        cluster.getCpuCurves(),
        new CapacityPlan.Scenario(HOT_SITE, rate, lostSite));
  }

  private void runMeasured(int seconds, List<Source> sources) {
    for (int second = 0; second < seconds; second += 2) {
      ClusterState state = cluster.describeCluster();
      NodeWork.sumCores(
              state, GroupWorkload.attributeMeasuredWorkload(state, cluster.getWorkload()))
          .forEach(
              (node, cores) -> {
                double load = cores * (1.2 + 0.1 * (node.value() % 4));
                double utilization = load * (1 + WAKE_RATIO) / (1 + WAKE_RATIO * load);
                cluster.resources.put(
                    node,
                    NodeResources.DEFAULT.withUtilization(
                        utilization, NodeResources.MAX_REQUEST_UTILIZATION * utilization));
              });
      cluster.run(2, sources);
    }
  }
}
