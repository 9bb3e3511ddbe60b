package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static dev.muro.sim.BankFixture.NEAR_LEADER;
import static dev.muro.sim.BankFixture.QUIET_ACCOUNT;
import static dev.muro.sim.BankFixture.QUIET_LEADER;
import static dev.muro.sim.bank.BankKeys.encodeAccountKey;
import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.simenv.SimulatedNetwork;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.SnapshotRestartException;
import dev.muro.txn.protocol.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One scenario for each safety rule whose removal the random bank runs do not detect. */
class SafetyRuleTest {
  private static final Span HOME_PAIR = BankKeys.getAccountSpan(HOME_ACCOUNT, HOME_ACCOUNT + 2);

  private final BankFixture fixture = new BankFixture(5);
  private final KvCluster cluster = fixture.cluster;
  private final BankWorkload bank = fixture.bank;

  @Test
  void outcomeOutlivesTheRetentionTimeWhileAParticipantIsUnresolved() {
    CompletableFuture<Long> transfer = bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, FAR_ACCOUNT);
    // The far participant has the prepare after 120 ms, and never gets the gateway's outcome.
    cluster.runFor(Duration.ofMillis(130));
    cluster
        .getNetwork()
        .setMessageFilter(
            (_, destination, service, _) ->
                service == Service.TXN && destination.equals(FAR_LEADER));
    cluster.await(transfer);
    cluster.runFor(Duration.ofNanos(2 * Timeouts.RETENTION_NANOS));

    cluster.getNetwork().setMessageFilter((_, _, _, _) -> false);
    cluster.runFor(Duration.ofSeconds(10));

    bank.checkFinalState(HOME_LEADER);
  }

  @Test
  void readThatLostItsLockIsValidatedAfterTheRetentionTime() {
    KvTransaction transaction =
        cluster.getClient(HOME_LEADER).begin(KvClient.ANY_SCHEMA_VERSION, null);
    cluster.await(
        transaction.read(
            List.of(new ReadRequest.Get(encodeAccountKey(HOME_ACCOUNT))), false, ReadMode.DEFAULT));
    cluster.await(splitHomePair());
    cluster.await(bank.runTransfer(HOME_LEADER, HOME_ACCOUNT + 4, HOME_ACCOUNT + 5));
    cluster.runFor(Duration.ofNanos(2 * Timeouts.RETENTION_NANOS));
    transaction.put(encodeLedgerKey(HOME_ACCOUNT, 1), Bytes.of(1));

    assertThat(cluster.await(transaction.commit())).isPositive();
  }

  @Test
  void fenceWaitsForPreparesOfOlderVersions() {
    KvClient client = cluster.getClient(HOME_LEADER);
    KvTransaction older = client.begin(1, null);
    older.put(encodeLedgerKey(HOME_ACCOUNT, 1), Bytes.of(1));
    older.put(encodeLedgerKey(FAR_ACCOUNT, 1), Bytes.of(1));
    CompletableFuture<Long> commit = older.commit();
    cluster.runFor(Duration.ofMillis(5));

    cluster.await(client.fence(List.of(HOME_PAIR), 2));

    assertThat(commit).isCompleted();
  }

  @Test
  void splitWaitsForPreparesInItsSpans() {
    CompletableFuture<Long> transfer = bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, FAR_ACCOUNT);
    cluster.runFor(Duration.ofMillis(90));

    cluster.await(splitHomePair());

    assertThat(transfer).isCompleted();
  }

  @Test
  void leaderThatHasNotAppliedItsSplitServesNoReadOfTheMovedSpans() {
    // The followers commit and apply the split, while the leader's own log is not synced.
    cluster.getSimulation().getNode(HOME_LEADER).setMaxOffloadTime(Duration.ofDays(1));
    cluster
        .getNetwork()
        .setMessageFilter(
            (_, destination, service, _) ->
                service == Service.DIRECTORY && destination.equals(HOME_LEADER));
    splitHomePair();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.await(bank.runTransfer(KvCluster.getNode(1, 0), HOME_ACCOUNT, HOME_ACCOUNT + 1));
    cluster.runFor(Duration.ofMillis(1));

    bank.readAccount(HOME_LEADER, HOME_ACCOUNT);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(bank.getHistory().getViolations()).isEmpty();
  }

  @Test
  void readOfTheMovedSpansWaitsWhileTheSplitIsInTheLog() {
    cluster.getSimulation().getNode(HOME_LEADER).setMaxOffloadTime(Duration.ofDays(1));
    splitHomePair();
    cluster.runFor(Duration.ofMillis(100));

    var movedRead = bank.readAccount(HOME_LEADER, HOME_ACCOUNT);
    var otherRead = bank.readAccount(HOME_LEADER, HOME_ACCOUNT + 4);
    cluster.runFor(Duration.ofMillis(100));

    assertThat(otherRead).isCompleted();
    assertThat(movedRead).isNotDone();
  }

  @Test
  void pollAnswerThatARevocationOvertookRenewsNoLease() {
    SimulatedNetwork network = cluster.getNetwork();
    network.setMessageDelay(
        (source, destination, service, _) ->
            Duration.ofMillis(
                service == Service.TXN
                        && source.equals(QUIET_LEADER)
                        && destination.equals(HOME_LEADER)
                    ? 500
                    : 0));
    cluster.runFor(Duration.ofNanos(Timeouts.TICK_NANOS).plusMillis(10));
    network.setReordering(0, Duration.ZERO);
    network.setMessageFilter(
        (_, destination, service, _) -> service == Service.RAFT && destination.equals(HOME_LEADER));
    cluster.await(bank.runTransfer(QUIET_LEADER, QUIET_ACCOUNT, QUIET_ACCOUNT + 1));

    for (int readCount = 0; readCount < 20; readCount++) {
      cluster.runFor(Duration.ofMillis(40));
      bank.readAccount(HOME_LEADER, QUIET_ACCOUNT);
    }

    assertThat(bank.getHistory().getViolations()).isEmpty();
  }

  @Test
  void writeAfterARecoveredCommitIsAboveAPrepareTimestampThatNoLiveClockHasSeen() {
    long now = cluster.await(bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, _, service, _) -> service == Service.TXN && source.equals(HOME_LEADER));
    long future = now + Duration.ofHours(1).toNanos();
    try (KvSnapshot snapshot =
        cluster.getClient(HOME_LEADER).openSnapshotAt(KvClient.ANY_SCHEMA_VERSION, future)) {
      cluster.await(snapshot.read(List.of(new ReadRequest.Get(encodeAccountKey(HOME_ACCOUNT)))));
    }
    NodeId gateway = KvCluster.getNode(2, 1);
    KvTransaction first = cluster.getClient(gateway).begin(KvClient.ANY_SCHEMA_VERSION, null);
    first.put(encodeLedgerKey(HOME_ACCOUNT, 1), Bytes.of(1));
    first.put(encodeLedgerKey(FAR_ACCOUNT, 1), Bytes.of(1));
    first.commit();
    cluster.runFor(Duration.ofMillis(200));
    cluster.crashNode(gateway);
    cluster.crashNode(HOME_LEADER);

    KvTransaction second = cluster.getClient(FAR_LEADER).begin(KvClient.ANY_SCHEMA_VERSION, null);
    second.put(encodeLedgerKey(FAR_ACCOUNT, 1), Bytes.of(2));

    assertThat(cluster.await(second.commit())).isGreaterThan(future);
  }

  @Test
  void writeAfterAnExpiredReadLeaseIsAboveEveryTimestampThatItsHolderServed() {
    long now = cluster.await(bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));
    // Ahead of physical time, the leader's clock does not pass the lease's bound by itself.
    long future = now + Duration.ofHours(1).toNanos();
    readQuietAccount(QUIET_LEADER, future);
    cluster.runFor(Duration.ofSeconds(2));
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, destination, service, _) ->
                service == Service.TXN
                    && source.equals(HOME_LEADER)
                    && !destination.equals(HOME_LEADER));
    long leasedTimestamp = future + Duration.ofMillis(10).toNanos();
    readQuietAccount(HOME_LEADER, leasedTimestamp);

    assertThat(cluster.await(bank.runTransfer(QUIET_LEADER, QUIET_ACCOUNT, QUIET_ACCOUNT + 1)))
        .isGreaterThan(leasedTimestamp);
  }

  @Test
  void transactionThatReadALostWriteDoesNotCommitUnderTheNextLeader() {
    // A gateway that already knew of the partition would not send the commit.
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    cluster.getNetwork().partition(KvCluster.listSiteNodes(0));
    bank.runTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, HOME_ACCOUNT + 1);
    cluster.runFor(Duration.ofMillis(5));
    // Otherwise the writer's gateway commits again, and the newer version fails the reader.
    cluster.crashNode(HOME_NEIGHBOR);
    KvTransaction reader = cluster.getClient(HOME_LEADER).begin(KvClient.ANY_SCHEMA_VERSION, null);
    List<ReadRequest> request = List.of(new ReadRequest.Get(encodeAccountKey(HOME_ACCOUNT)));
    Bytes value = cluster.await(reader.read(request)).getFirst().getValue();
    assertThat(BankKeys.Account.decode(value).version()).isOne();
    cluster.runFor(Duration.ofSeconds(3));
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(1));
    reader.put(encodeAccountKey(HOME_ACCOUNT), value);

    assertThat(cluster.awaitSqlState(reader.commit())).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void scanWithARowLimitIsCheckedAgainWhenARestartExtendsIt() {
    Bytes deletedKey = encodeLedgerKey(HOME_ACCOUNT, 1);
    Bytes updatedKey = encodeLedgerKey(HOME_ACCOUNT, 2);
    Bytes nearKey = encodeLedgerKey(NEAR_ACCOUNT, 1);
    cluster.await(commitValue(HOME_LEADER, deletedKey, 1));
    cluster.await(commitValue(HOME_LEADER, updatedKey, 1));
    KvTransaction deletion = cluster.getClient(HOME_LEADER).begin(1, null);
    deletion.delete(deletedKey);
    deletion.put(encodeLedgerKey(FAR_ACCOUNT, 1), Bytes.of(1));
    var deletionCommit = deletion.commit();
    cluster.runFor(Duration.ofMillis(15));
    commitValue(NEAR_LEADER, nearKey, 1);
    cluster.runFor(Duration.ofMillis(45));
    // A slow commit holds the near group's read timestamps between the deletion and the update.
    cluster
        .getNetwork()
        .setMessageDelay(
            (source, _, service, _) ->
                Duration.ofMillis(service == Service.RAFT && source.equals(NEAR_LEADER) ? 300 : 0));
    commitValue(NEAR_LEADER, encodeLedgerKey(NEAR_ACCOUNT, 2), 1);
    cluster.runFor(Duration.ofMillis(15));
    cluster.await(commitValue(HOME_LEADER, updatedKey, 2));

    KvSnapshot snapshot = cluster.getClient(HOME_LEADER).beginAdaptiveSnapshot(1);
    List<ReadRequest> nearRead = List.of(new ReadRequest.Get(nearKey));
    List<ReadRequest> scan =
        List.of(new ReadRequest.Scan(new Span(deletedKey, updatedKey.successor()), false, 1, 1024));
    assertThat(cluster.await(snapshot.read(scan)).getFirst().rows())
        .containsExactly(new KeyValue(deletedKey, Bytes.of(1)));
    cluster.await(deletionCommit);
    cluster.runFor(Duration.ofMillis(30));
    assertThatThrownBy(() -> cluster.await(snapshot.read(nearRead)))
        .isInstanceOf(SnapshotRestartException.class);

    assertThat(cluster.await(snapshot.read(scan)).getFirst().rows())
        .containsExactly(new KeyValue(updatedKey, Bytes.of(2)));
  }

  private CompletableFuture<Long> commitValue(NodeId gateway, Bytes key, int value) {
    KvTransaction transaction = cluster.getClient(gateway).begin(1, null);
    transaction.put(key, Bytes.of(value));
    return transaction.commit();
  }

  private CompletableFuture<?> splitHomePair() {
    return cluster
        .getAdmin(HOME_LEADER)
        .split(fixture.homeGroup, GroupAdmin.ANY_GENERATION, List.of(HOME_PAIR));
  }

  private void readQuietAccount(NodeId node, long timestamp) {
    try (KvSnapshot snapshot =
        cluster.getClient(node).openSnapshotAt(KvClient.ANY_SCHEMA_VERSION, timestamp)) {
      cluster.await(snapshot.read(List.of(new ReadRequest.Get(encodeAccountKey(QUIET_ACCOUNT)))));
    }
  }
}
