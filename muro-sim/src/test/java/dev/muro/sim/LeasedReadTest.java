package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.BankFixture.QUIET_ACCOUNT;
import static dev.muro.sim.BankFixture.QUIET_LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.sim.bank.Transfer;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Read leases that serve read-write transactions, and that writes revoke key by key. */
class LeasedReadTest {
  private static final Bytes HOME_KEY = BankKeys.encodeAccountKey(HOME_ACCOUNT);
  private static final Bytes QUIET_KEY = BankKeys.encodeAccountKey(QUIET_ACCOUNT);

  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;
  private final BankWorkload bank = fixture.bank;

  @Test
  void writerReadsAndChecksLeasedRowsWithoutATrip() {
    for (Transfer.Method method : List.of(Transfer.Method.DELTA, Transfer.Method.RESERVED_DELTA)) {
      var transfer =
          bank.runWitnessedTransfer(
              HOME_NEIGHBOR, HOME_ACCOUNT, HOME_ACCOUNT + 1, QUIET_ACCOUNT, method);
      assertThat(cluster.measureDuration(transfer).toMillis()).isBetween(20L, 25L);
    }
    bank.checkFinalState(HOME_LEADER);
  }

  @Test
  void writesLeaveTheLeaseOnOtherRows() {
    for (int step = 0; step < 200; step++) {
      if (step % 10 == 0) {
        bank.runTransfer(QUIET_LEADER, QUIET_ACCOUNT + 1 + step % 7, BankFixture.FAR_ACCOUNT);
      }
      assertThat(cluster.measureDuration(bank.readAccount(HOME_NEIGHBOR, QUIET_ACCOUNT)))
          .isLessThan(Duration.ofMillis(2));
      bank.readAccount(HOME_LEADER, QUIET_ACCOUNT + 1 + step % 7);
      cluster.runFor(Duration.ofMillis(20));
    }
    cluster.runFor(Duration.ofSeconds(1));
    bank.checkFinalState(HOME_LEADER);
  }

  @Test
  void concurrentWriterIsOrderedAfterTheReader() {
    KvTransaction reader = beginAfterLeasedRead();
    var write = bank.runTransfer(QUIET_LEADER, QUIET_ACCOUNT, QUIET_ACCOUNT + 1);
    cluster.runFor(Duration.ofMillis(95));
    assertThat(cluster.await(reader.commit())).isLessThan(cluster.await(write));
  }

  @Test
  void lateCommitValidatesItsReadInTheSite() {
    KvTransaction reader = beginAfterLeasedRead();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.measureDuration(reader.commit()).toMillis()).isBetween(20L, 25L);
  }

  @Test
  void lateCommitFailsIfTheRowHasChanged() {
    KvTransaction reader = beginAfterLeasedRead();
    cluster.await(bank.runTransfer(QUIET_LEADER, QUIET_ACCOUNT, QUIET_ACCOUNT + 1));
    cluster.runFor(Duration.ofSeconds(3));
    assertThatThrownBy(() -> cluster.await(reader.commit())).hasMessageContaining("changed");
  }

  @Test
  void commitThatWaitsBeyondItsLeasedReadFailsIfTheRowHasChanged() {
    KvTransaction blocker = beginTransaction();
    cluster.await(blocker.readForUpdate(List.of(new ReadRequest.Get(HOME_KEY))));
    CompletableFuture<Long> commit = beginAfterLeasedRead().commit();
    cluster.await(bank.runTransfer(QUIET_LEADER, QUIET_ACCOUNT, QUIET_ACCOUNT + 1));
    blocker.rollback();
    assertThatThrownBy(() -> cluster.await(commit)).hasMessageContaining("changed");
  }

  @Test
  void commitFailsIfACheckedRowWasDeleted() {
    KvTransaction child = beginTransaction();
    assertThat(cluster.await(child.lockPresence(List.of(QUIET_KEY)))).isTrue();
    child.put(HOME_KEY, Bytes.EMPTY);
    KvTransaction deletion = beginTransaction();
    deletion.delete(QUIET_KEY);
    cluster.await(deletion.commit());
    cluster.runFor(Duration.ofSeconds(3));
    assertThatThrownBy(() -> cluster.await(child.commit()))
        .isInstanceOf(ConditionFailedException.class);
  }

  private KvTransaction beginTransaction() {
    KvTransaction transaction =
        cluster.getClient(HOME_NEIGHBOR).begin(KvClient.ANY_SCHEMA_VERSION, null);
    transaction.setReadOptions(transaction.getReadOptions().withLeases(true));
    return transaction;
  }

  private KvTransaction beginAfterLeasedRead() {
    KvTransaction transaction = beginTransaction();
    cluster.await(transaction.read(List.of(new ReadRequest.Get(QUIET_KEY))));
    transaction.put(HOME_KEY, Bytes.EMPTY);
    return transaction;
  }
}
