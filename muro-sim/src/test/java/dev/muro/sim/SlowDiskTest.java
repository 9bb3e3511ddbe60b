package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowDiskTest {
  @ParameterizedTest
  @ValueSource(ints = {HOME_ACCOUNT + 2, NEAR_ACCOUNT})
  void noNodeLoopReadsTheDiskForATransfer(int target) {
    BankFixture fixture = new BankFixture(KvCluster.createWithMirrors(1, StagingLimits.DEFAULT), 1);
    KvCluster cluster = fixture.cluster;
    cluster.simulateSlowDisks();
    cluster.clearRowCaches();

    cluster.await(fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, target));
    cluster.await(fixture.bank.runDeferredTransfer(HOME_LEADER, HOME_ACCOUNT + 1, target + 1));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getLoopDiskReadCount()).isZero();
    fixture.bank.checkFinalState(HOME_LEADER);
  }
}
