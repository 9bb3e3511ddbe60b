package dev.muro.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.bank.BankParameters;
import dev.muro.bench.bank.IdLayout;
import dev.muro.bench.cluster.ClusterFile;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OperationGeneratorTest {
  private final List<OperationGenerator.Draw> draws = drawAtHeadOffice();

  private static List<OperationGenerator.Draw> drawAtHeadOffice() {
    List<ClusterFile.Site> sites =
        Stream.of("hq", "r01", "r02")
            .map(
                name ->
                    new ClusterFile.Site(
                        name,
                        List.of(new ClusterFile.Node(name + "-1", "127.0.0.1", 0, 0, null, null))))
            .toList();
    List<ClusterFile.Link> links =
        List.of(
            new ClusterFile.Link("hq", "r01", 30, 1000),
            new ClusterFile.Link("r02", "hq", 50, 400),
            new ClusterFile.Link("r01", "r02", 20, 1000));
    Bank bank = new Bank(new BankParameters(1, IdLayout.CLUSTERED, 3, 3_000, 7_500, 0, 24, 0));
    OperationGenerator generator =
        new OperationGenerator(
            bank,
            new ClusterFile(sites, links, "", "", ""),
            TransferKeys.LOCAL,
            TransferForm.PLAIN,
            new SplittableRandom(1));
    return Stream.generate(() -> generator.drawOperation(0)).limit(340_000).toList();
  }

  private Stream<Long> listBaselineMillis(OperationClass operationClass) {
    return draws.stream()
        .filter(draw -> draw.operationClass() == operationClass)
        .map(draw -> draw.baselineNanos() / 1_000_000);
  }

  private void assertCount(OperationClass operationClass, long expectedCount) {
    assertThat(listBaselineMillis(operationClass).count())
        .isCloseTo(expectedCount, withinPercentage(8));
  }

  @Test
  void drawsTheSpecifiedMix() {
    assertCount(OperationClass.HOME_READ, 285_000);
    assertCount(OperationClass.REMOTE_READ, 15_000);
    assertCount(OperationClass.HOME_TRANSFER, 19_200);
    assertCount(OperationClass.HOME_TRANSFER_INTERACTIVE, 4_800);
    assertCount(OperationClass.CROSS_TRANSFER, 4_800);
    assertCount(OperationClass.CROSS_TRANSFER_INTERACTIVE, 1_200);
    assertCount(OperationClass.HOME_SALARY, 5_760);
    assertCount(OperationClass.HOME_SALARY_INTERACTIVE, 1_440);
    assertCount(OperationClass.CROSS_SALARY, 640);
    assertCount(OperationClass.CROSS_SALARY_INTERACTIVE, 160);
    assertCount(OperationClass.ADDRESS_CHANGE, 2_000);
  }

  @Test
  void baselinesFollowTheLinks() {
    assertThat(listBaselineMillis(OperationClass.HOME_READ).distinct()).containsOnly(0L);
    assertThat(listBaselineMillis(OperationClass.REMOTE_READ).distinct()).containsOnly(30L, 50L);
    assertThat(listBaselineMillis(OperationClass.HOME_TRANSFER_INTERACTIVE).distinct())
        .containsOnly(30L);
    assertThat(listBaselineMillis(OperationClass.CROSS_TRANSFER).distinct()).containsOnly(50L, 70L);
    assertThat(listBaselineMillis(OperationClass.CROSS_TRANSFER_INTERACTIVE).distinct())
        .containsOnly(110L, 170L);
  }

  @Test
  void paydayReachesSixtyPercentWithinThirtySeconds() {
    LoadSchedule schedule = LoadSchedule.create(Scenario.PAYDAY, 5, 1, Duration.ofSeconds(600));
    assertThat(schedule.hotSiteIndex()).isPositive();
    assertThat(schedule.getHotShare(Duration.ofSeconds(100).toNanos())).isEqualTo(0.2);
    assertThat(schedule.getHotShare(Duration.ofSeconds(130).toNanos())).isEqualTo(0.6);
  }
}
