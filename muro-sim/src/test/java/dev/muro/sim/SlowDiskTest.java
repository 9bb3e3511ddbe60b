package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.Transfer;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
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

  @ParameterizedTest
  @ValueSource(ints = {HOME_ACCOUNT + 1, NEAR_ACCOUNT})
  void followersReadNoWrittenRowOnceTheClusterIsFinalized(int target) {
    assertThat(countFollowerReads(KvCluster.createWithPreviousProtocol(1), target)).isPositive();
    assertThat(countFollowerReads(KvCluster.createWithMirrors(1, StagingLimits.DEFAULT), target))
        .isZero();
  }

  private static int countFollowerReads(KvCluster cluster, int target) {
    BankFixture fixture = new BankFixture(cluster, 1);
    AtomicInteger readCount = new AtomicInteger();
    for (NodeId follower : KvCluster.listSiteNodes(2)) {
      ((MemoryStore) cluster.getStore(follower)).simulateSlowDisk(readCount::incrementAndGet);
    }
    cluster.clearRowCaches();

    cluster.await(
        fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, target, 1, Transfer.Method.DELTA));
    KvTransaction blindWrite = cluster.getClient(HOME_LEADER).begin(1, null);
    for (int account : List.of(HOME_ACCOUNT, target)) {
      blindWrite.put(BankKeys.encodeLedgerKey(account, Long.MAX_VALUE), BankKeys.encodeAmount(0));
    }
    cluster.await(blindWrite.commit());
    cluster.runFor(Duration.ofSeconds(1));
    return readCount.get();
  }
}
