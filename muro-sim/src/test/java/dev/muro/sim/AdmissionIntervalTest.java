package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.SqlState;
import dev.muro.sim.bank.BankKeys;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When two reserved deltas need a round that confirms the first. */
class AdmissionIntervalTest {
  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;
  private final KvTransaction transaction = cluster.getClient(HOME_NEIGHBOR).begin(1, null);

  @Test
  void admissionOnAnOlderVersionNeedsNoConfirmation() {
    reserveDelta(FAR_ACCOUNT, -1);
    reserveDelta(HOME_ACCOUNT, 1);

    assertThat(transaction.confirmReads()).isCompleted();
    cluster.await(transaction.commit());
  }

  /** The accounts hold 2,000 together, so no state covers both debits. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void admissionsThatSpendOneAmountTwiceAreNotConfirmed(int delayMillis) {
    KvTransaction older = cluster.getClient(HOME_NEIGHBOR).begin(1, null);
    cluster.await(
        older.read(List.of(new ReadRequest.Get(BankKeys.encodeAccountKey(HOME_ACCOUNT + 1)))));
    reserveDelta(FAR_ACCOUNT, -1000);
    cluster.await(
        older.readForUpdate(List.of(new ReadRequest.Get(BankKeys.encodeAccountKey(FAR_ACCOUNT)))));
    older.addDeltaAtCommit(BankKeys.encodeAccountKey(FAR_ACCOUNT), BankKeys.encodeAmount(-500));
    older.addDeltaAtCommit(BankKeys.encodeAccountKey(HOME_ACCOUNT), BankKeys.encodeAmount(500));
    cluster.await(older.commit());
    cluster.getSimulation().runFor(Duration.ofMillis(delayMillis));
    reserveDelta(HOME_ACCOUNT, -1500);

    assertThat(cluster.awaitSqlState(transaction.confirmReads()))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @ValueSource(ints = {FAR_ACCOUNT, HOME_ACCOUNT})
  void admissionBesideAnUnreplicatedDeltaNeedsNoConfirmation(int hotAccount) {
    reserveDeltaBesideCommit(FAR_ACCOUNT, -1, hotAccount == FAR_ACCOUNT ? -1 : 0);
    reserveDeltaBesideCommit(HOME_ACCOUNT, 1, hotAccount == HOME_ACCOUNT ? -1 : 0);

    assertThat(transaction.confirmReads()).isCompleted();
    cluster.await(transaction.commit());
  }

  @Test
  void admissionThatNeedsAnUnreplicatedCreditIsConfirmed() {
    reserveDelta(FAR_ACCOUNT, 1);
    reserveDeltaBesideCommit(HOME_ACCOUNT, -1500, 500);

    CompletableFuture<Void> confirmation = transaction.confirmReads();
    assertThat(confirmation).isNotCompleted();
    cluster.await(confirmation);
  }

  /** The events that end a reservation without a message to its gateway. */
  enum ReservationLoss {
    WOUND,
    LEADER_CHANGE,
    SPLIT
  }

  /** Both row counts hold at the timestamps of the intervals, but the first not at the commit. */
  @ParameterizedTest
  @EnumSource
  void rowCountOfALostReservationIsNeverCommitted(ReservationLoss loss) {
    Bytes key = BankKeys.encodeAccountKey(FAR_ACCOUNT);
    KvTransaction older = cluster.getClient(HOME_NEIGHBOR).begin(1, null);
    cluster.await(
        older.read(List.of(new ReadRequest.Get(BankKeys.encodeAccountKey(HOME_ACCOUNT + 1)))));
    reserveDelta(FAR_ACCOUNT, -1000);
    switch (loss) {
      case WOUND -> cluster.await(older.readForUpdate(List.of(new ReadRequest.Get(key))));
      case LEADER_CHANGE ->
          cluster.await(
              cluster
                  .getAdmin(FAR_LEADER)
                  .transferLeader(
                      cluster.getLayout(FAR_LEADER).locateKey(key).getGroupId(), HOME_NEIGHBOR));
      case SPLIT ->
          cluster.placeSpan(
              BankKeys.getAccountSpan(FAR_ACCOUNT, FAR_ACCOUNT + 1),
              List.of(FAR_LEADER, HOME_NEIGHBOR, KvCluster.getNode(4, 1)));
    }
    older.addDeltaAtCommit(key, BankKeys.encodeAmount(-1));
    cluster.await(older.commit());
    reserveDelta(HOME_ACCOUNT, 1000);
    cluster.await(transaction.confirmReads());

    assertThat(cluster.awaitSqlState(transaction.commit()))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(cluster.await(fixture.bank.readAccount(FAR_LEADER, FAR_ACCOUNT)).balance())
        .isEqualTo(999);
    assertThat(cluster.await(fixture.bank.readAccount(FAR_LEADER, HOME_ACCOUNT)).balance())
        .isEqualTo(1000);
  }

  /** The commit of {@code otherAmount}, unless that is 0, arrives 2 ms before the reservation. */
  private void reserveDeltaBesideCommit(int account, long amount, long otherAmount) {
    if (otherAmount != 0) {
      KvTransaction other = cluster.getClient(HOME_NEIGHBOR).begin(1, null);
      other.addDeltaAtCommit(
          BankKeys.encodeAccountKey(account), BankKeys.encodeAmount(otherAmount));
      var _ = other.commit();
      cluster.getSimulation().runFor(Duration.ofMillis(2));
    }
    reserveDelta(account, amount);
  }

  private void reserveDelta(int account, long amount) {
    assertThat(
            cluster.await(
                transaction.reserveDelta(
                    BankKeys.encodeAccountKey(account), BankKeys.encodeAmount(amount))))
        .isTrue();
  }
}
