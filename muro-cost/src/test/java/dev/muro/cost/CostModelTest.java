package dev.muro.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import dev.muro.common.SiteId;
import java.util.List;
import org.junit.jupiter.api.Test;

class CostModelTest {
  private static final SiteId HOME = new SiteId(0);
  private static final SiteId NEAR = new SiteId(1);
  private static final SiteId FAR = new SiteId(2);
  private static final List<SiteId> SITES = List.of(HOME, NEAR, FAR);
  private static final Placement UNLEASED = new Placement(HOME, SITES, List.of());
  private static final Placement LEASED = new Placement(HOME, SITES, SITES);

  private final CostModel model =
      CostModel.of(
          NetworkModel.builder(SITES)
              .setLink(HOME, NEAR, Link.of(20, 1000))
              .setLink(HOME, FAR, Link.of(80, 100))
              .setLink(NEAR, FAR, Link.of(30, 1000))
              .build());
  private final PlacementCosts placementCosts = new PlacementCosts(model);

  @Test
  void sequentialStepsAddAndParallelStepsTakeTheMaximum() {
    assertThat(Cost.ofCpu(1).then(Cost.ofCpu(2))).isEqualTo(Cost.ofCpu(3));
    assertThat(Cost.ofCpu(1).alongside(Cost.ofCpu(2)))
        .isEqualTo(Cost.ofCpu(3).withResponseSeconds(2));
  }

  @Test
  void transferOf200GigabytesAtOneGigabitTakes27Minutes() {
    assertThat(model.estimateTransfer(HOME, NEAR, 200e9).responseSeconds() / 60)
        .isCloseTo(26.7, within(0.1));
  }

  @Test
  void transferInsideASiteUsesNoWideAreaBytes() {
    assertThat(model.estimateTransfer(HOME, HOME, 1e6).wideAreaBytes()).isZero();
  }

  @Test
  void utilizationInflatesTransmissionTime() {
    assertThat(new Link(0, 100, 0.5).getDeliverySeconds(100)).isEqualTo(2);
  }

  @Test
  void flowsIntoOneSiteShareItsInboundCapacity() {
    Cost gather =
        model.estimateExchange(List.of(new Flow(HOME, NEAR, 125e6), new Flow(FAR, NEAR, 125e6)));
    assertThat(gather.responseSeconds()).isCloseTo(2, within(0.02));
  }

  @Test
  void busyProcessorsServeQueriesMoreSlowly() {
    assertThat(new Processors(4, 0.5).getServiceRate()).isEqualTo(2);
    assertThat(new Processors(4, 1).getServiceRate()).isPositive();
  }

  @Test
  void commitWaitsForTheMajorityAndSendsToEveryFollower() {
    Cost commit = placementCosts.estimateCommit(HOME, UNLEASED, 500);
    assertThat(commit.responseSeconds()).isBetween(0.021, 0.025);
    assertThat(commit.wideAreaMessages()).isEqualTo(4);
  }

  @Test
  void commitAlsoWaitsForTheFarthestReadLeaseHolder() {
    assertThat(placementCosts.estimateCommit(HOME, LEASED, 500).responseSeconds())
        .isBetween(0.101, 0.105);
  }

  @Test
  void readLeasesPayWithoutWritesAndCostUnderWrites() {
    assertThat(computeScore(LEASED, 0)).isLessThan(computeScore(UNLEASED, 0));
    assertThat(computeScore(LEASED, 100)).isGreaterThan(computeScore(UNLEASED, 100));
  }

  @Test
  void lockWaitGrowsWithUtilization() {
    assertThat(placementCosts.estimateLockWait(25, 0.02).responseSeconds())
        .isCloseTo(0.01, within(1e-9));
  }

  @Test
  void leaderTransferCopiesNothing() {
    assertThat(placementCosts.estimateMigration(UNLEASED, new Placement(FAR, SITES, SITES), 1e9))
        .isEqualTo(Cost.ZERO);
  }

  @Test
  void siteRuleRejectsAMajorityInOneSite() {
    assertThat(UNLEASED.survivesSiteLoss()).isTrue();
    assertThat(new Placement(HOME, List.of(HOME, HOME, NEAR), List.of()).survivesSiteLoss())
        .isFalse();
  }

  @Test
  void placementRejectsALeaderWithoutACopy() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Placement(FAR, List.of(HOME), List.of()));
  }

  private double computeScore(Placement placement, double commitsPerSecond) {
    List<Demand> demands =
        SITES.stream().map(site -> new Demand(site, 100, 0, commitsPerSecond, 1e4, 0)).toList();
    return Objective.TRANSACTIONAL.computeScore(
        placementCosts.estimateWorkload(placement, demands, 1e6, 1));
  }
}
