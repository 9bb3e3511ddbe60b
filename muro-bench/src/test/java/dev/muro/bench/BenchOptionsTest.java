package dev.muro.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.driver.LoadSchedule;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.driver.TrafficPlan;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class BenchOptionsTest {
  @Test
  void burstTriplesPaydayWithinThirtySecondsAndHoldsForSixty() {
    BenchOptions options = parseOptions("burst");
    LoadSchedule schedule =
        LoadSchedule.create(options.scenario, 5, 1, Duration.ofSeconds(options.getSeconds()));
    List<Long> instantNanos =
        Stream.of(-1, 60, 105, 120, 179)
            .map(second -> Duration.ofSeconds(second).toNanos())
            .toList();

    assertThat(options.getSeconds()).isEqualTo(180);
    assertThat(instantNanos.stream().map(schedule::getRateFactor))
        .containsExactly(1.0, 1.0, 2.0, 3.0, 3.0);
    assertThat(instantNanos.stream().map(schedule::getHotShare))
        .containsExactly(0.2, 0.6, 0.6, 0.6, 0.6);
    assertThat(instantNanos.stream().map(schedule::isAtPeak))
        .containsExactly(false, true, false, false, false);
    assertThat(instantNanos.stream().map(schedule::isInBurst))
        .containsExactly(false, false, false, true, true);
  }

  @Test
  void hotRateLeavesTheOtherSitesRatesUnchanged() {
    LoadSchedule schedule =
        LoadSchedule.create(Scenario.PAYDAY, 4, 1, Duration.ofSeconds(60)).withHotRate(2.25);
    long peakNanos = schedule.peakStartNanos();

    assertThat(schedule.getRateFactor(0)).isEqualTo(1);
    assertThat(schedule.getRateFactor(peakNanos)).isEqualTo(2.25 + 0.75);
    assertThat(schedule.getRateFactor(peakNanos) * schedule.getHotShare(peakNanos)).isEqualTo(2.25);
  }

  @Test
  void deepProfileHasTheRealPeakAtItsHotSite() {
    TrafficPlan plan = createPlan("payday", "--profile=deep");

    assertThat(plan.tellerRate() * plan.schedule().getPeakRateFactor())
        .isCloseTo(20_400, within(1e-6));
    assertThat(createPlan("steady", "--profile=deep").schedule().getPeakRateFactor())
        .isCloseTo(1.0 / 3, within(1e-9));
  }

  @Test
  void overloadOffersThreeTimesTheCapacityForSixtySeconds() {
    TrafficPlan plan = createPlan("overload", "--profile=deep", "--capacity=30000");

    assertThat(plan.connectionCount()).isEqualTo(10_000);
    assertThat(
            Stream.of(74, 75, 134, 135)
                .map(
                    second ->
                        Math.round(plan.surge().getRate(Duration.ofSeconds(second).toNanos()))))
        .containsExactly(0L, 90_000L - 20_400, 90_000L - 20_400, 0L);
  }

  @Test
  void sitesBeyondTheRegionsHaveOnlyGuests() {
    TrafficPlan plan = createPlan("shift", "--regions=2", "--shift-site=r02");

    assertThat(plan.listClientSites()).containsExactly(0, 1, 2);
    assertThat(plan.listHomeSites()).containsExactly(0, 1);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createPlan("shift", "--regions=2", "--hot-site=r02"))
        .withMessage("--hot-site is r02 but must be one of [hq, r01]");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createPlan("shift", "--regions=4"))
        .withMessage("--regions is 4 but must be between 1 and the site count 3");
  }

  private static TrafficPlan createPlan(String... arguments) {
    List<ClusterFile.Site> sites =
        Stream.of("hq", "r01", "r02")
            .map(
                name ->
                    new ClusterFile.Site(
                        name,
                        List.of(new ClusterFile.Node(name + "-1", "127.0.0.1", 0, 0, null, null))))
            .toList();
    return parseOptions(arguments).createTrafficPlan(new ClusterFile(sites, List.of(), "", "", ""));
  }

  @Test
  void probeRunsByDefaultOnlyWithASpareCore() {
    assertThat(parseOptions("payday").usesProbe(2)).isFalse();
    assertThat(parseOptions("payday").usesProbe(12)).isTrue();
    assertThat(parseOptions("payday", "--site=r01").usesProbe(1)).isFalse();
    assertThat(parseOptions("payday", "--site=r01").usesProbe(4)).isTrue();
    assertThat(parseOptions("payday", "--probe").usesProbe(2)).isTrue();
    assertThat(parseOptions("payday", "--no-probe").usesProbe(12)).isFalse();
    assertThat(parseOptions("outage").usesProbe(12)).isFalse();
    assertThatIllegalArgumentException()
        .isThrownBy(parseOptions("outage", "--probe")::validateRanges)
        .withMessageContaining("--probe");
  }

  private static BenchOptions parseOptions(String... arguments) {
    return CommandLine.populateCommand(new BenchOptions(), arguments);
  }
}
