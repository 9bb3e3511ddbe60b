package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.SqlState;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A commit that is cancelled or times out while it waits is never applied. */
class CommitCancellationTest {
  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;

  /** After 400 ms a commit in one group is sent again, and one in two groups drops its prepare. */
  @ParameterizedTest
  @CsvSource({"1, 100", "1, 1000", "8, 100", "8, 1000"})
  void cancellationEndsALockWaitAndReleasesTheOtherRow(int payee, int waitMillis) {
    KvTransaction holder = lockAccount(HOME_ACCOUNT);
    KvTransaction transfer = beginTransfer(HOME_ACCOUNT, payee);
    var commit = transfer.commit();
    cluster.runFor(Duration.ofMillis(waitMillis));
    assertThat(commit).isNotDone();
    long cancelledNanos = cluster.getNowNanos();
    transfer.cancel();
    assertThat(cluster.awaitSqlState(commit)).isEqualTo(SqlState.QUERY_CANCELED);
    lockAccount(payee).rollback();
    assertThat(Duration.ofNanos(cluster.getNowNanos() - cancelledNanos))
        .isLessThan(Duration.ofMillis(50));
    holder.rollback();
    assertUnchanged(HOME_ACCOUNT, payee);
  }

  @ParameterizedTest
  @CsvSource({"1, 5", "1, 900", "8, 100", "8, 1500"})
  void lockTimeoutEndsTheCommit(int payee, int timeoutMillis) {
    KvTransaction holder = lockAccount(HOME_ACCOUNT);
    KvTransaction transfer = beginTransfer(HOME_ACCOUNT, payee);
    transfer.setLockTimeout(Duration.ofMillis(timeoutMillis));
    var commit = transfer.commit();
    assertThat(cluster.measureDuration(commit).toMillis())
        .isBetween(timeoutMillis * 9L / 10, timeoutMillis * 11L / 10 + 2);
    assertThat(cluster.awaitSqlState(commit)).isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
    holder.rollback();
    assertUnchanged(HOME_ACCOUNT, payee);
  }

  @Test
  void commitInTheGatewaysBacklogIsNotSent() {
    KvTransaction transfer = beginTransfer(HOME_ACCOUNT, NEAR_ACCOUNT);
    var commit = transfer.commit();
    transfer.cancel();
    assertThat(cluster.awaitSqlState(commit)).isEqualTo(SqlState.QUERY_CANCELED);
    assertUnchanged(HOME_ACCOUNT, NEAR_ACCOUNT);
  }

  @Test
  void commitThatWaitsForReadLeasesIsNotAppended() {
    KvTransaction transfer =
        beginTransfer(BankFixture.QUIET_ACCOUNT, BankFixture.QUIET_ACCOUNT + 1);
    var commit = transfer.commit();
    cluster.runFor(Duration.ofMillis(10));
    transfer.cancel();
    assertThat(cluster.awaitSqlState(commit)).isEqualTo(SqlState.QUERY_CANCELED);
    assertUnchanged(BankFixture.QUIET_ACCOUNT, BankFixture.QUIET_ACCOUNT + 1);
  }

  @Test
  void commitThatHasReachedEveryLogIsAcknowledged() {
    KvTransaction transfer = beginTransfer(HOME_ACCOUNT, FAR_ACCOUNT);
    var commit = transfer.commit();
    cluster.runFor(Duration.ofMillis(10));
    transfer.cancel();
    assertThat(cluster.awaitSqlState(commit)).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
    assertThat(readBalance(FAR_ACCOUNT)).isEqualTo(BankWorkload.INITIAL_BALANCE + 5);
  }

  private KvTransaction lockAccount(int account) {
    KvTransaction holder = cluster.getClient(HOME_NEIGHBOR).begin(1, null);
    cluster.await(
        holder.readForUpdate(List.of(new ReadRequest.Get(BankKeys.encodeAccountKey(account)))));
    return holder;
  }

  private KvTransaction beginTransfer(int payer, int payee) {
    KvTransaction transfer = cluster.getClient(HOME_NEIGHBOR).begin(1, null);
    transfer.addDeltaAtCommit(BankKeys.encodeAccountKey(payer), BankKeys.encodeAmount(-5));
    transfer.addDeltaAtCommit(BankKeys.encodeAccountKey(payee), BankKeys.encodeAmount(5));
    return transfer;
  }

  private void assertUnchanged(int payer, int payee) {
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(List.of(readBalance(payer), readBalance(payee)))
        .containsOnly(BankWorkload.INITIAL_BALANCE);
  }

  private long readBalance(int account) {
    return cluster.await(fixture.bank.readAccount(HOME_LEADER, account)).balance();
  }
}
