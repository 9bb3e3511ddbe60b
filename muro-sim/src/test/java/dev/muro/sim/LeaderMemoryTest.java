package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.SqlState;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader with memory for about 1,000 locks. */
class LeaderMemoryTest {
  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;

  @BeforeEach
  void restartLeaderWithLimit() {
    cluster.getSimulation().getNode(HOME_LEADER).setMemoryLimit(256_000);
    cluster.crashNode(HOME_LEADER);
    cluster.startNode(HOME_LEADER);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.await(cluster.getAdmin(HOME_LEADER).transferLeader(fixture.homeGroup, HOME_LEADER));
    cluster.runFor(Duration.ofSeconds(1));
  }

  @Test
  void largestIdleTransactionLosesItsLocksToAnother() {
    KvTransaction small = beginTransaction();
    KvTransaction large = beginTransaction();
    cluster.await(lockKeys(small, 0, 200));
    cluster.await(lockKeys(large, 200, 900));
    assertThat(cluster.awaitSqlState(lockKeys(beginTransaction(), 1000, 1500)))
        .isEqualTo(SqlState.OUT_OF_MEMORY);
    cluster.runFor(Duration.ofSeconds(5));

    KvTransaction active = beginTransaction();
    cluster.await(lockKeys(active, 200, 700));
    cluster.await(writeAndCommit(active, 200));

    cluster.await(writeAndCommit(small, 0));
    assertThat(cluster.awaitSqlState(writeAndCommit(large, 200)))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void idleExplicitLocksFailNoOtherTransaction() {
    KvTransaction small = beginTransaction();
    KvTransaction large = beginTransaction();
    cluster.await(small.read(listReads(0, 100), true, ReadMode.EXPLICIT));
    cluster.await(large.read(listReads(100, 900), true, ReadMode.EXPLICIT));
    cluster.runFor(Duration.ofSeconds(5));

    cluster.await(lockKeys(beginTransaction(), 1000, 1500));

    assertThat(cluster.awaitSqlState(large.confirmReads()))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(cluster.awaitSqlState(writeAndCommit(large, 100)))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    cluster.await(writeAndCommit(small, 0));
  }

  @Test
  void explicitLocksStayWhileTheirTransactionWorksInAnotherGroup() {
    KvTransaction holder = beginTransaction();
    cluster.await(holder.read(listReads(0, 900), true, ReadMode.EXPLICIT));
    cluster.runFor(Duration.ofSeconds(5));
    cluster.await(
        holder.read(List.of(new ReadRequest.Get(encodeLedgerKey(BankFixture.FAR_ACCOUNT, 0)))));

    assertThat(cluster.awaitSqlState(lockKeys(beginTransaction(), 1000, 1500)))
        .isEqualTo(SqlState.OUT_OF_MEMORY);
    cluster.await(holder.confirmReads());
  }

  private KvTransaction beginTransaction() {
    return cluster.getClient(HOME_NEIGHBOR).begin(1, null);
  }

  private static CompletableFuture<?> lockKeys(KvTransaction transaction, int start, int end) {
    return transaction.readForUpdate(listReads(start, end));
  }

  private static List<ReadRequest> listReads(int start, int end) {
    return IntStream.range(start, end)
        .<ReadRequest>mapToObj(index -> new ReadRequest.Get(encodeLedgerKey(HOME_ACCOUNT, index)))
        .toList();
  }

  private static CompletableFuture<?> writeAndCommit(KvTransaction transaction, int index) {
    transaction.put(encodeLedgerKey(HOME_ACCOUNT, index), Bytes.of(1));
    return transaction.commit();
  }
}
