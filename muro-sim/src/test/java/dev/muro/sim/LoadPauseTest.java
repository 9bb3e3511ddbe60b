package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.KvCluster.getNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.sim.bank.BankKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadPauseTest {
  @Test
  void largeCommitDoesNotWaitForASlowMove() {
    BankFixture fixture = new BankFixture(1);
    KvCluster cluster = fixture.cluster;
    GroupAdmin admin = cluster.getAdmin(HOME_LEADER);
    List<NodeId> voters = List.of(HOME_LEADER, getNode(1, 0), getNode(3, 1));
    // The move waits for its snapshot, while all current voters remain reachable.
    cluster.getNetwork().setMessageFilter((_, _, service, _) -> service == Service.SNAPSHOT);
    admin.changeReplicas(fixture.homeGroup, GroupAdmin.ANY_GENERATION, voters);
    cluster.runFor(Duration.ofMillis(100));

    KvTransaction transaction =
        cluster.getClient(HOME_LEADER).begin(KvClient.ANY_SCHEMA_VERSION, null);
    for (int row = 0; row < 513; row++) {
      transaction.put(BankKeys.encodeLedgerKey(HOME_ACCOUNT, row), Bytes.of(1));
    }
    long startNanos = cluster.getNowNanos();
    cluster.await(transaction.commit());

    assertThat(Duration.ofNanos(cluster.getNowNanos() - startNanos))
        .as("virtual commit duration")
        .isLessThan(Duration.ofSeconds(1));
  }
}
