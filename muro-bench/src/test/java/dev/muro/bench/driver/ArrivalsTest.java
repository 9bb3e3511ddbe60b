package dev.muro.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.bank.BankParameters;
import dev.muro.bench.bank.IdLayout;
import dev.muro.bench.check.ClientHistory;
import dev.muro.bench.check.Violations;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.SiteRouting;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Region 1 of three shifts to site 3, which has no region, a second into a run of six. */
class ArrivalsTest {
  private static final Duration DURATION = Duration.ofSeconds(6);
  private static final long SHIFT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int SHIFTED_REGION = 1;
  private static final int GUEST_SITE = 3;

  @Test
  void formerHomeSiteHasNoArrivalsAfterTheShift() {
    assertThat(drawOwnRequests(SHIFTED_REGION))
        .hasSizeBetween(900, 1_100)
        .allMatch(request -> request.intendedNanos() < SHIFT_NANOS);
  }

  @Test
  void siteWithoutRegionServesTheShiftedOne() {
    List<Arrivals.Request> requests = drawOwnRequests(GUEST_SITE);

    assertThat(requests)
        .hasSizeBetween(4_800, 5_200)
        .allMatch(request -> request.intendedNanos() >= SHIFT_NANOS)
        .allMatch(request -> request.draw().region() == SHIFTED_REGION);
    assertThat(requests)
        .filteredOn(request -> request.draw().operationClass() == OperationClass.HOME_TRANSFER)
        .extracting(request -> request.draw().baselineNanos())
        .containsOnly(Duration.ofMillis(25).toNanos());
  }

  private static List<Arrivals.Request> drawOwnRequests(int generatorSite) {
    List<String> names = List.of("hq", "r01", "r02", "r03");
    ClusterFile cluster =
        new ClusterFile(
            names.stream()
                .map(
                    name ->
                        new ClusterFile.Site(
                            name, List.of(new ClusterFile.Node(name, "host", 0, 0, null, null))))
                .toList(),
            names.stream()
                .limit(GUEST_SITE)
                .map(name -> new ClusterFile.Link(name, "r03", 25, 1_000))
                .toList(),
            "",
            "",
            "");
    RunContext context =
        new RunContext(
            new Bank(new BankParameters(1, IdLayout.CLUSTERED, 3, 3_000, 7_500, 0, 24, 0)),
            cluster,
            new SiteRouting(),
            new ClientHistory(),
            new Violations(),
            new FailureCounts());
    TrafficPlan plan =
        new TrafficPlan(
            Scenario.SHIFT,
            LoadSchedule.create(Scenario.SHIFT, 3, 1, DURATION).withHotSite(SHIFTED_REGION),
            names.size(),
            DURATION,
            3_000,
            1,
            List.of(GUEST_SITE),
            0,
            TransferKeys.LOCAL,
            TransferForm.PLAIN,
            ReadForm.PREPARED,
            0,
            Surge.NONE,
            new TrafficPlan.Payroll(false, 0),
            false,
            null,
            generatorSite);
    Arrivals arrivals = new Arrivals(context, plan, 1);
    arrivals.setMeasurementStart(0);
    return Stream.iterate(
            arrivals.drawRequest(0),
            request -> request.intendedNanos() < DURATION.toNanos(),
            request -> arrivals.drawRequest(request.intendedNanos()))
        .filter(request -> plan.hasClientsAt(request.draw().clientSite()))
        .toList();
  }
}
