package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.KvCluster.getNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.Transfer;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** 57P03 is due within 5 s of a statement's start, however many groups it waits for in turn. */
class RefusalDeadlineTest {
  private static final List<Span> HOME_SPANS =
      List.of(BankKeys.getAccountSpan(HOME_ACCOUNT, HOME_ACCOUNT + 1));

  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;

  @Test
  void consecutiveStallsShareOneDeadline() {
    // With the real delay, the first wait is not cut short.
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    crashFarMajority();
    cluster.crashNode(HOME_LEADER);
    cluster.crashNode(getNode(1, 0));

    KvSnapshot snapshot = cluster.getClient(HOME_NEIGHBOR).beginAdaptiveSnapshot(1);

    var secondRead =
        readAccount(snapshot, FAR_ACCOUNT)
            .exceptionallyCompose(_ -> readAccount(snapshot, HOME_ACCOUNT));

    assertThat(cluster.measureDuration(secondRead)).isLessThan(Duration.ofSeconds(5));
    assertThat(cluster.awaitSqlState(secondRead).getCode()).isEqualTo("57P03");
  }

  @Test
  void consecutiveStallsShareOneDeadlineWhileAllNodesAreReachable() {
    cluster.getNetwork().setMessageFilter((_, _, service, _) -> service == Service.RAFT);
    cluster.runFor(Duration.ofSeconds(2));
    KvSnapshot snapshot = cluster.getClient(HOME_NEIGHBOR).beginAdaptiveSnapshot(1);

    var secondRead =
        readAccount(snapshot, FAR_ACCOUNT)
            .exceptionallyCompose(_ -> readAccount(snapshot, HOME_ACCOUNT));

    assertThat(cluster.measureDuration(secondRead)).isLessThan(Duration.ofSeconds(5));
    assertThat(cluster.awaitSqlState(secondRead).getCode()).isEqualTo("57P03");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 2400})
  void separateSnapshotsOfOneStatementShareItsDeadline(int earlierMillis) {
    cluster.getNetwork().setMessageFilter((_, _, service, _) -> service == Service.RAFT);
    cluster.runFor(Duration.ofSeconds(2));
    KvClient client = cluster.getClient(HOME_NEIGHBOR);
    client.startStatement(() -> false);
    // Stands for a lock wait, a shipped query that got no answer, or a lost task.
    cluster.runFor(Duration.ofMillis(earlierMillis));

    var retry =
        readAccount(client.beginAdaptiveSnapshot(1), FAR_ACCOUNT)
            .exceptionallyCompose(_ -> readAccount(client.beginAdaptiveSnapshot(1), HOME_ACCOUNT));

    assertThat(cluster.measureDuration(retry).plusMillis(earlierMillis))
        .isLessThan(Duration.ofSeconds(5));
    assertThat(cluster.awaitSqlState(retry).getCode()).isEqualTo("57P03");
  }

  /** A stale reader tries a fresh snapshot, then a stale one, and both again in a replay. */
  @Test
  void statementDoesNotWaitAgainForTheGroupThatUsedUpItsTimeout() {
    KvClient client = cluster.getClient(HOME_NEIGHBOR);
    stopFarGroup();
    cluster.runFor(Duration.ofSeconds(2));
    client.startStatement(() -> false);
    cluster.awaitSqlState(readAccount(client.beginAdaptiveSnapshot(1), FAR_ACCOUNT));

    var replay = readAccount(client.beginAdaptiveSnapshot(1), FAR_ACCOUNT);

    assertThat(cluster.measureDuration(replay)).isLessThan(Duration.ofMillis(200));
    assertThat(cluster.awaitSqlState(replay).getCode()).isEqualTo("57P03");
  }

  /** The SQL layer rejects each stale snapshot that lacks a definition or a copy that it needs. */
  @Test
  void staleReaderIsRefusedInTimeAlthoughEachFreshRoundMeetsNewPrepares() {
    KvClient client = cluster.getClient(HOME_NEIGHBOR);
    stopFarGroup();
    for (int index = 0; index < 100; index++) {
      int ledgerId = index;
      cluster.schedule(
          Duration.ofMillis(150L * index).toNanos(),
          () -> {
            KvTransaction writer = cluster.getClient(HOME_LEADER).begin(1, null);
            writer.put(BankKeys.encodeLedgerKey(HOME_ACCOUNT, ledgerId), BankKeys.encodeAmount(0));
            writer.put(BankKeys.encodeLedgerKey(FAR_ACCOUNT, ledgerId), BankKeys.encodeAmount(0));
            var _ = writer.commit();
          });
    }
    cluster.runFor(Duration.ofSeconds(2));
    List<Span> spans = List.of(Span.USER);
    client.startStatement(() -> false);
    long startNanos = cluster.getNowNanos();

    for (int count = 0; count < 6; count++) {
      cluster.await(client.beginStaleSnapshot(1, spans, Duration.ofSeconds(4))).close();
    }
    var read = readAccount(cluster.await(client.beginFixedSnapshot(1, spans)), FAR_ACCOUNT);

    assertThat(cluster.awaitSqlState(read).getCode()).isEqualTo("57P03");
    assertThat(Duration.ofNanos(cluster.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void remoteTaskInheritsTheDeadlineOfItsStatement() {
    KvClient gateway = cluster.getClient(HOME_NEIGHBOR);
    gateway.startStatement(() -> false);
    KvSnapshot snapshot = cluster.await(gateway.beginFixedSnapshot(1, HOME_SPANS));
    cluster.getNetwork().setMessageFilter((_, _, service, _) -> service == Service.TXN);
    cluster.runFor(Duration.ofMillis(2400));

    KvSnapshot remote =
        cluster
            .getClient(getNode(4, 0))
            .openSnapshotAt(1, snapshot.getTimestamp(), snapshot.getStatementAge());
    var read = readAccount(remote, HOME_ACCOUNT);

    assertThat(cluster.measureDuration(read).plusMillis(2400)).isLessThan(Duration.ofSeconds(5));
    assertThat(cluster.awaitSqlState(read).getCode()).isEqualTo("57P03");
  }

  @Test
  void statementThatWaitedForAStalledLockHolderIsRefusedInTime() {
    KvClient client = cluster.getClient(HOME_NEIGHBOR);
    stopFarGroup();
    cluster.runFor(Duration.ofSeconds(2));
    client.startStatement(() -> false);
    List<CompletableFuture<?>> transfers = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      transfers.add(
          fixture.bank.runTransferWithRetries(HOME_NEIGHBOR, HOME_ACCOUNT, FAR_ACCOUNT, true));
    }
    assertThat(cluster.measureDuration(transfers.getLast())).isLessThan(Duration.ofSeconds(5));
    assertThat(cluster.awaitSqlState(transfers.getLast()).getCode()).isEqualTo("57P03");
  }

  @Test
  void statementThatMeetsAKnownOutageLateIsRefusedInTime() {
    KvClient client = cluster.getClient(HOME_NEIGHBOR);
    stopFarGroup();
    cluster.runFor(Duration.ofSeconds(2));
    var otherSession = readAccount(client.beginAdaptiveSnapshot(1), FAR_ACCOUNT);
    client.startStatement(() -> false);
    // Stands for the wait for a lock that the other session holds until it is refused.
    Duration lockWait = cluster.measureDuration(otherSession);
    var read = readAccount(client.beginAdaptiveSnapshot(1), FAR_ACCOUNT);
    assertThat(cluster.measureDuration(read).plus(lockWait)).isLessThan(Duration.ofSeconds(5));
    assertThat(cluster.awaitSqlState(read).getCode()).isEqualTo("57P03");
  }

  @Test
  void cancellationEndsASnapshotRead() {
    KvClient client = cluster.getClient(HOME_NEIGHBOR);
    stopFarGroup();
    cluster.runFor(Duration.ofSeconds(2));
    long cancelNanos = cluster.getNowNanos() + Duration.ofMillis(300).toNanos();
    client.startStatement(() -> cluster.getNowNanos() > cancelNanos);
    assertThat(cluster.measureDuration(readAccount(client.beginAdaptiveSnapshot(1), FAR_ACCOUNT)))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void stuckPrepareMakesOnlyItsOwnRowsUnreadable() {
    fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, FAR_ACCOUNT);
    cluster.runFor(Duration.ofMillis(110));
    crashFarMajority();
    cluster.runFor(Duration.ofSeconds(2));
    for (NodeId node : List.of(HOME_LEADER, getNode(1, 0))) {
      KvSnapshot snapshot =
          cluster.await(
              cluster
                  .getClient(node)
                  .beginFixedSnapshot(1, List.of(BankKeys.getAccountSpan(0, 8))));
      var unrelated = readAccount(snapshot, HOME_ACCOUNT + 1);
      assertThat(cluster.measureDuration(unrelated)).isLessThan(Duration.ofMillis(100));
      cluster.await(unrelated);
      assertThat(cluster.awaitSqlState(readAccount(snapshot, HOME_ACCOUNT)).getCode())
          .isEqualTo("57P03");
    }
  }

  @Test
  void snapshotContainsAnAcknowledgedCommitWhosePrepareIsStuck() {
    var transfer =
        fixture.bank.runTransfer(
            getNode(2, 1), HOME_ACCOUNT, FAR_ACCOUNT, 7, Transfer.Method.DELTA);
    cluster.runFor(Duration.ofMillis(60));
    Set<NodeId> informed = Set.of(getNode(2, 1), FAR_LEADER);
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, target, service, _) ->
                service == Service.TXN && informed.contains(source) && target.equals(HOME_LEADER));
    long commitTimestamp = cluster.await(transfer);
    cluster.runFor(Duration.ofMillis(1200));
    KvSnapshot snapshot =
        cluster.await(cluster.getClient(HOME_NEIGHBOR).beginFixedSnapshot(1, HOME_SPANS));
    assertThat(snapshot.getTimestamp()).isGreaterThanOrEqualTo(commitTimestamp);
    cluster.getNetwork().setMessageFilter((_, _, _, _) -> false);
    Bytes value = cluster.await(readAccount(snapshot, HOME_ACCOUNT)).getFirst().getValue();
    assertThat(BankKeys.Account.decode(value).balance()).isEqualTo(993);
  }

  @Test
  void longStatementSurvivesAFailoverAtItsDeadline() {
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    KvClient client = cluster.getClient(HOME_NEIGHBOR);
    client.startStatement(() -> false);
    cluster.runFor(Duration.ofMillis(3800));
    cluster.crashNode(HOME_LEADER);

    cluster.await(readAccount(client.beginAdaptiveSnapshot(1), HOME_ACCOUNT));
  }

  @Test
  void writeAtACutOffSiteIsRefusedAlthoughTheSitesReplicaDiesMeanwhile() {
    cluster.getNetwork().partition(KvCluster.listSiteNodes(0));
    cluster.runFor(Duration.ofSeconds(3));
    // A commit that reached the replica would get no answer, and so have an unknown outcome.
    cluster.getNetwork().setMessageFilter((source, _, _, _) -> source.equals(HOME_LEADER));
    KvTransaction writer = cluster.getClient(HOME_NEIGHBOR).begin(1, null);
    writer.put(BankKeys.encodeLedgerKey(HOME_ACCOUNT, 1), BankKeys.encodeAmount(0));
    var commit = writer.commit();
    cluster.runFor(Duration.ofMillis(50));
    cluster.crashNode(HOME_LEADER);

    assertThat(cluster.awaitSqlState(commit).getCode()).isEqualTo("57P03");
  }

  @Test
  void knownLossOfTheMajorityIsRefusedWithoutTheFullWait() {
    crashFarMajority();

    var read = fixture.bank.readAccount(HOME_NEIGHBOR, FAR_ACCOUNT);

    assertThat(cluster.measureDuration(read)).isLessThan(Duration.ofSeconds(1));
    assertThat(cluster.awaitSqlState(read).getCode()).isEqualTo("57P03");
  }

  @Test
  void deadGroupDoesNotFailCallsThatWaitForAnotherElection() {
    crashFarMajority();
    for (int i = 0; i < 10; i++) {
      cluster.awaitSqlState(fixture.bank.readAccount(HOME_NEIGHBOR, FAR_ACCOUNT));
    }
    cluster.crashNode(HOME_LEADER);

    assertThat(cluster.awaitSqlState(fixture.bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT)))
        .isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
  }

  @Test
  void waitForStuckPrepareCountsTowardsTheDeadline() {
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, FAR_ACCOUNT);
    cluster.runFor(Duration.ofMillis(110));
    crashFarMajority();

    // The first round picks a timestamp above the prepare, so the second can't skip it.
    var read = fixture.bank.readInRounds(getNode(3, 1), HOME_ACCOUNT + 1, HOME_ACCOUNT);

    assertThat(cluster.measureDuration(read)).isLessThan(Duration.ofMillis(4400));
    assertThat(cluster.awaitSqlState(read).getCode()).isEqualTo("57P03");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prepareThatWaitsForPlannedLeaderChangesCausesNoRefusal(boolean isOtherVoterDown) {
    if (isOtherVoterDown) {
      cluster.crashNode(getNode(4, 1));
      cluster.runFor(Duration.ofSeconds(3));
    }
    Bytes quietKey = BankKeys.encodeLedgerKey(BankFixture.QUIET_ACCOUNT, 1);
    GroupId quietGroup = cluster.getLayout(HOME_LEADER).locateKey(quietKey).getGroupId();
    GroupAdmin admin = cluster.getAdmin(HOME_LEADER);
    // Each new leader of a group with read leases holds writes for 1.1 s.
    cluster.await(admin.transferLeader(quietGroup, HOME_LEADER));
    KvTransaction writer = cluster.getClient(HOME_LEADER).begin(1, null);
    writer.put(BankKeys.encodeAccountKey(HOME_ACCOUNT), new BankKeys.Account(0, 0).encode());
    writer.put(quietKey, BankKeys.encodeAmount(0));
    var commit = writer.commit();
    cluster.runFor(Duration.ofMillis(200));

    cluster.getClient(HOME_NEIGHBOR).startStatement(() -> false);
    var read = fixture.bank.readInRounds(HOME_NEIGHBOR, HOME_ACCOUNT + 1, HOME_ACCOUNT);
    for (int change = 0; change < 8; change++) {
      cluster.await(
          admin.transferLeader(quietGroup, change % 2 == 0 ? getNode(2, 1) : HOME_LEADER));
      cluster.runFor(Duration.ofMillis(600));
    }

    assertThat(read).isNotDone();
    assertThat(cluster.awaitSqlState(read)).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
    assertThat(cluster.awaitSqlState(commit)).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
  }

  @Test
  void writabilityCheckFailsAtALeaderWhoseLeaseOutlivesItsMajority() {
    cluster.crashNode(getNode(1, 0));
    cluster.crashNode(getNode(2, 0));
    KvClient client = cluster.getClient(HOME_LEADER);

    var check = client.checkWritable(HOME_SPANS, client.begin(1, null));

    assertThat(cluster.awaitSqlState(check).getCode()).isEqualTo("57P03");
  }

  @Test
  void writabilityCheckFailsBehindAStuckPrepare() {
    fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, FAR_ACCOUNT);
    cluster.runFor(Duration.ofMillis(110));
    crashFarMajority();
    KvClient client = cluster.getClient(HOME_LEADER);

    var check = client.checkWritable(HOME_SPANS, client.begin(1, null));

    assertThat(cluster.measureDuration(check)).isLessThan(Duration.ofSeconds(5));
    assertThat(cluster.awaitSqlState(check).getCode()).isEqualTo("57P03");
  }

  @Test
  void writabilityCheckDoesNotDeadlockWithACommitThatWaitsForItsTransaction() {
    KvClient client = cluster.getClient(FAR_LEADER);
    KvTransaction holder = client.begin(1, null);
    Bytes farKey = BankKeys.encodeAccountKey(FAR_ACCOUNT);
    cluster.await(holder.readForUpdate(List.of(new ReadRequest.Get(farKey))));
    // More than the skew of the two clocks, so that the holder is the older transaction.
    cluster.runFor(Duration.ofMillis(5));
    KvTransaction writer = cluster.getClient(HOME_LEADER).begin(1, null);
    writer.put(BankKeys.encodeAccountKey(HOME_ACCOUNT), BankKeys.encodeAmount(0));
    writer.put(farKey, BankKeys.encodeAmount(0));
    var commit = writer.commit();
    cluster.runFor(Duration.ofMillis(100));

    cluster.await(client.checkWritable(HOME_SPANS, holder));

    assertThat(commit).isNotDone();
  }

  private static CompletableFuture<List<ReadResult>> readAccount(KvSnapshot snapshot, int account) {
    return snapshot.read(List.of(new ReadRequest.Get(BankKeys.encodeAccountKey(account))));
  }

  private void crashFarMajority() {
    cluster.crashNode(FAR_LEADER);
    cluster.crashNode(getNode(4, 1));
  }

  /** Leaves the far group without a leader while all nodes stay reachable. */
  private void stopFarGroup() {
    Set<NodeId> voters = Set.of(FAR_LEADER, getNode(4, 1));
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, _, service, _) -> service == Service.RAFT && voters.contains(source));
  }
}
