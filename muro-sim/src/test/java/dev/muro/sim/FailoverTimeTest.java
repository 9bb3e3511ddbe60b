package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static dev.muro.sim.BankFixture.NEAR_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows of a commit that a lost site left half done are writable again within 1.5 s. */
class FailoverTimeTest {
  @ParameterizedTest
  @ValueSource(ints = {15, 25, 35, 45, 55, 65})
  void abandonedCommitIsResolvedWithTheElection(int lossMillis) {
    BankFixture fixture = new BankFixture(lossMillis);
    KvCluster cluster = fixture.cluster;
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, NEAR_ACCOUNT);
    cluster.runFor(Duration.ofMillis(lossMillis));
    cluster.getNetwork().partition(KvCluster.listSiteNodes(0));

    var transfer =
        fixture.bank.runTransferWithRetries(NEAR_LEADER, NEAR_ACCOUNT, HOME_ACCOUNT, false);

    assertThat(cluster.measureDuration(transfer)).isLessThan(Duration.ofMillis(1500));
    cluster.await(transfer);
  }
}
