package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static dev.muro.sim.BankFixture.NEAR_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Span;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockedFollowerTest {
  @Test
  void readDoesNotWaitForAFollowerThatCannotCatchUp() {
    BankFixture fixture = new BankFixture(1);
    KvCluster cluster = fixture.cluster;
    cluster.getSimulation().getNode(HOME_NEIGHBOR).getDisk().setFull(true);
    for (int count = 0; count < 2; count++) {
      cluster.await(
          fixture.bank.runTransferWithRetries(NEAR_LEADER, NEAR_ACCOUNT, NEAR_ACCOUNT + 1, true));
      cluster.runFor(Duration.ofSeconds(2));
    }
    Span accounts = BankKeys.getAccountSpan(NEAR_ACCOUNT, NEAR_ACCOUNT + 2);
    KvSnapshot snapshot =
        cluster.await(
            cluster
                .getClient(HOME_NEIGHBOR)
                .beginFixedSnapshot(KvClient.ANY_SCHEMA_VERSION, List.of(accounts)));

    assertThat(cluster.measureDuration(BankWorkload.scanAll(snapshot, accounts, false)))
        .as("virtual time of one read")
        .isLessThan(Duration.ofMillis(200));
  }
}
