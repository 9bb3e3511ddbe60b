package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.KvCluster.getNode;
import static dev.muro.sim.KvCluster.listSiteNodes;
import static dev.muro.sim.bank.BankKeys.encodeAccountKey;
import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static dev.muro.sim.bank.BankKeys.getAccountSpan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.testing.ExpectedFailure;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** 57P03 arrives only without a reachable majority, in time, and names the group that lacks it. */
class RefusalCauseTest {
  private static final NodeId GATEWAY = getNode(2, 1);

  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;
  private final KvClient client = cluster.getClient(GATEWAY);

  @ParameterizedTest
  @ValueSource(ints = {6000, 6100, 6200, 6300})
  void lockWaiterOutlastsAFailover(int waitMillis) {
    KvTransaction holder = beginLockHolder();
    var waiter = startLockWaiter();
    cluster.runFor(Duration.ofMillis(waitMillis));

    cluster.crashNode(HOME_LEADER);
    cluster.runFor(Duration.ofSeconds(4));
    holder.rollback();

    cluster.await(waiter);
  }

  /** The lost messages stand for a new leader that is slow to answer. */
  @ParameterizedTest
  @ValueSource(ints = {2600, 3100, 3300, 3500, 3700})
  void lockWaiterOutlastsAFailoverThatEndsAtItsDeadline(int waitMillis) {
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    KvTransaction holder = beginLockHolder();
    var waiter = startLockWaiter();
    cluster.runFor(Duration.ofMillis(waitMillis));

    cluster.getSimulation().getNode(HOME_LEADER).pause();
    cluster.getNetwork().setMessageFilter((_, _, service, _) -> service == Service.TXN);
    cluster.runFor(Duration.ofMillis(1200));
    cluster.getNetwork().setMessageFilter((_, _, _, _) -> false);
    cluster.runFor(Duration.ofSeconds(3));
    holder.rollback();

    cluster.await(waiter);
  }

  @ParameterizedTest
  @ValueSource(ints = {4200, 4400, 4600})
  void statementThatOutlastedAFailoverOutlastsAPlannedLeaderChange(int changeMillis) {
    GroupId farGroup = findGroup(FAR_ACCOUNT);
    client.startStatement(() -> false);
    cluster.crashNode(HOME_LEADER);
    Duration failover = cluster.measureDuration(readAccount(HOME_ACCOUNT));
    cluster.runFor(Duration.ofMillis(changeMillis).minus(failover));

    var transfer = cluster.getAdmin(FAR_LEADER).transferLeader(farGroup, getNode(4, 1));

    cluster.await(readAccount(FAR_ACCOUNT));
    cluster.await(transfer);
  }

  @Test
  void pauseOfTheGatewayDoesNotUseUpTheTimeoutOfItsCalls() {
    client.startStatement(() -> false);
    cluster.crashNode(HOME_LEADER);
    var read = readAccount(HOME_ACCOUNT);
    cluster.runFor(Duration.ofMillis(10));

    cluster.getSimulation().getNode(GATEWAY).pause();
    cluster.runFor(Duration.ofSeconds(6));
    cluster.getSimulation().getNode(GATEWAY).resume();

    cluster.await(read);
  }

  /** A refusal would be both late and wrong. */
  @Test
  void statementThatOutlastedAFailoverOutlastsAnotherAfterFiveSeconds() {
    client.startStatement(() -> false);
    cluster.crashNode(HOME_LEADER);
    Duration failover = cluster.measureDuration(readAccount(HOME_ACCOUNT));
    cluster.runFor(Duration.ofMillis(4900).minus(failover));
    cluster.crashNode(FAR_LEADER);

    cluster.await(readAccount(FAR_ACCOUNT));
  }

  @Test
  @ExpectedFailure(
      bug = "refusal-after-long-lock-wait",
      message = "time until the refusal.*actual:\\s+6\\.\\d+S")
  void lockWaiterIsRefusedWithinFiveSecondsOfItsStart() {
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    beginLockHolder();
    var waiter = startLockWaiter();
    cluster.schedule(
        Duration.ofSeconds(4).toNanos(), () -> cluster.getNetwork().partition(listSiteNodes(2)));

    Duration duration = cluster.measureDuration(waiter);

    assertThat(cluster.awaitSqlState(waiter)).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    assertThat(duration.minusSeconds(4)).isLessThan(Duration.ofSeconds(5));
    assertThat(duration).as("time until the refusal").isLessThan(Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {2100, 2600, 2700, 2800, 2900, 2990})
  void lockWaiterAtItsCutOffLeaderIsRefusedWithTimeToDeliverTheError(int cutMillis) {
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    beginLockHolder();
    KvClient leaderClient = cluster.getClient(HOME_LEADER);
    leaderClient.startStatement(() -> false);
    var waiter = lockAccount(leaderClient.begin(1, null), HOME_ACCOUNT);
    cluster.schedule(
        Duration.ofMillis(cutMillis).toNanos(),
        () -> cluster.getNetwork().partition(listSiteNodes(0)));

    Duration duration = cluster.measureDuration(waiter);

    assertThat(cluster.awaitSqlState(waiter)).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    assertThat(duration).as("time until the refusal").isLessThan(Duration.ofMillis(4700));
  }

  @ParameterizedTest
  @ValueSource(ints = {2700, 2800, 2900, 2990})
  void readThatStallsWithinThreeSecondsIsRefusedWithTimeToDeliverTheError(int stallMillis) {
    client.startStatement(() -> false);
    cluster.runFor(Duration.ofMillis(stallMillis));
    cluster.getNetwork().setMessageFilter((_, _, service, _) -> service == Service.TXN);

    var read = readAccount(FAR_ACCOUNT);

    assertThat(cluster.measureDuration(read).plusMillis(stallMillis))
        .isLessThan(Duration.ofMillis(4700));
    assertRefusalNamesFarGroup(read);
  }

  /** The lost messages stand for a leader whose process has just started. */
  @ParameterizedTest
  @ValueSource(ints = {4000, 4100})
  void statementThatOutlastedAFailoverOutlastsASlowLeaderAtItsDeadline(int readMillis) {
    client.startStatement(() -> false);
    cluster.crashNode(HOME_LEADER);
    Duration failover = cluster.measureDuration(readAccount(HOME_ACCOUNT));
    cluster.runFor(Duration.ofMillis(readMillis).minus(failover));
    cluster.getNetwork().setMessageFilter((_, _, service, _) -> service == Service.TXN);

    var read = readAccount(FAR_ACCOUNT);
    cluster.runFor(Duration.ofMillis(300));
    cluster.getNetwork().setMessageFilter((_, _, _, _) -> false);

    cluster.await(read);
  }

  @Test
  void snapshotIncludesAGroupThatRecoveredDuringTheWaitForAnother() {
    dropRequestsTo(Set.of(FAR_LEADER));
    var _ = readAccount(FAR_ACCOUNT);
    client.startStatement(() -> false);
    cluster.runFor(Duration.ofMillis(3800));
    dropRequestsTo(Set.of(FAR_LEADER, HOME_LEADER));
    List<Span> spans =
        List.of(
            getAccountSpan(HOME_ACCOUNT, HOME_ACCOUNT + 1),
            getAccountSpan(FAR_ACCOUNT, FAR_ACCOUNT + 1));

    var snapshot = client.beginFixedSnapshot(1, spans);
    cluster.runFor(Duration.ofMillis(300));
    dropRequestsTo(Set.of());
    cluster.runFor(Duration.ofMillis(400));
    client.startStatement(() -> false);
    cluster.await(readAccount(FAR_ACCOUNT));
    assertThat(snapshot).isNotDone();

    assertThatCode(() -> cluster.await(snapshot).requireConfirmed(spans))
        .doesNotThrowAnyException();
  }

  @Test
  void lockWaitersOutlastTwoPlannedLeaderChanges() {
    KvTransaction holder = cluster.getClient(HOME_NEIGHBOR).begin(1, null);
    cluster.await(lockAccount(holder, FAR_ACCOUNT));
    client.startStatement(() -> false);
    List<CompletableFuture<?>> waiters = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      cluster.runFor(Duration.ofMillis(25));
      waiters.add(lockAccount(client.begin(1, null), FAR_ACCOUNT));
    }

    for (NodeId leader : List.of(getNode(4, 1), FAR_LEADER)) {
      cluster.runFor(Duration.ofMillis(1800));
      cluster.await(cluster.getAdmin(leader).transferLeader(findGroup(FAR_ACCOUNT), leader));
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(waiters)
        .noneMatch(
            waiter ->
                waiter.isCompletedExceptionally()
                    && waiter.exceptionNow() instanceof GroupUnavailableException);
  }

  @Test
  void longLockQueueIsRefusedInTime() {
    crashFarMajority();
    cluster.runFor(Duration.ofSeconds(5));
    KvClient homeClient = cluster.getClient(HOME_LEADER);
    homeClient.startStatement(() -> false);
    List<CompletableFuture<?>> transfers = new ArrayList<>();
    for (int count = 0; count < 400; count++) {
      KvTransaction transaction = homeClient.begin(1, null);
      transfers.add(
          lockAccount(transaction, HOME_ACCOUNT)
              .thenCompose(_ -> lockAccount(transaction, FAR_ACCOUNT))
              .whenComplete((_, _) -> transaction.rollback()));
    }

    assertThat(
            cluster.measureDuration(
                CompletableFuture.allOf(transfers.toArray(CompletableFuture<?>[]::new))))
        .isLessThan(Duration.ofSeconds(5));
    assertRefusalNamesFarGroup(transfers.getLast());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalBehindAnUndecidedCommitNamesItsUnavailableGroup(boolean locksRow) {
    startCommitWithFarGroup();
    crashFarMajority();
    cluster.runFor(Duration.ofSeconds(3));

    assertRefusalNamesFarGroup(
        locksRow ? lockAccount(client.begin(1, null), HOME_ACCOUNT) : readAccount(HOME_ACCOUNT));
  }

  @Test
  void readBehindAnUndecidedCommitIsRefusedWhileAllNodesAreReachable() {
    Set<NodeId> voters = Set.of(FAR_LEADER, getNode(4, 1));
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, _, service, _) -> service == Service.RAFT && voters.contains(source));
    KvTransaction writer = cluster.getClient(HOME_LEADER).begin(1, null);
    writer.put(encodeAccountKey(HOME_ACCOUNT), Bytes.of(1));
    writer.put(encodeAccountKey(FAR_ACCOUNT), Bytes.of(1));
    assertThat(cluster.awaitSqlState(writer.commit()))
        .isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
    client.startStatement(() -> false);

    var read = readAccount(HOME_ACCOUNT);

    assertThat(cluster.measureDuration(read)).isLessThan(Duration.ofSeconds(5));
    assertRefusalNamesFarGroup(read);
  }

  /** The node that still receives the other's messages notices the failure much later. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readOutlastsAOneWayLinkFailure(boolean losesRequests) {
    NodeId gateway = getNode(4, 1);
    NodeId sender = losesRequests ? gateway : HOME_LEADER;
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    cluster.setDetectionDelay(sender, Duration.ofSeconds(7));
    cluster.getNetwork().blockDirection(sender, losesRequests ? HOME_LEADER : gateway);
    cluster.getClient(gateway).startStatement(() -> false);

    cluster.await(fixture.bank.readAccount(gateway, HOME_ACCOUNT));
  }

  /** The merge must fall between the group's last chunk and the prepare. */
  @Test
  void stagedCommitOutlastsAMergeOfAGroupThatItOnlyWrites() {
    BankFixture staging =
        new BankFixture(new KvCluster(1, new StagingLimits(100, 1, 2, 1 << 20)), 1);
    GroupAdmin admin = staging.cluster.getAdmin(HOME_LEADER);
    GroupId source =
        staging.cluster.placeSpan(
            getAccountSpan(0, 2), List.of(getNode(1, 0), HOME_LEADER, getNode(2, 0)));
    KvTransaction transaction = staging.cluster.getClient(GATEWAY).begin(1, null);
    transaction.put(encodeLedgerKey(HOME_ACCOUNT, 1), Bytes.of(1));
    for (int index = 0; index < 3000; index++) {
      transaction.put(encodeLedgerKey(FAR_ACCOUNT, index), Bytes.of(1));
    }
    var commit = transaction.commit();
    staging.cluster.runFor(Duration.ofMillis(200));

    staging.cluster.await(admin.transferLeader(source, HOME_LEADER));
    staging.cluster.await(admin.merge(staging.homeGroup, source));

    assertThat(commit).isNotDone();
    staging.cluster.await(commit);
    assertThat(staging.cluster.readValue(GATEWAY, encodeLedgerKey(HOME_ACCOUNT, 1)))
        .isEqualTo(Bytes.of(1));
  }

  /** Two voters return, one with an old disk, and later the third. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 3100, 6200})
  void statementThatBeginsWhenAllVotersRunAgainIsServed(int outageMillis) {
    SimulatedDisk disk = cluster.getSimulation().getNode(getNode(1, 0)).getDisk();
    SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
    cluster.crashNode(getNode(2, 0));
    cluster.commitValue(GATEWAY, encodeAccountKey(HOME_ACCOUNT), 7);
    List.of(HOME_LEADER, getNode(1, 0)).forEach(cluster::crashNode);
    disk.restoreSnapshot(oldDisk);
    List.of(getNode(1, 0), getNode(2, 0)).forEach(cluster::startNode);
    cluster.runFor(Duration.ofMillis(outageMillis));
    cluster.startNode(HOME_LEADER);
    client.startStatement(() -> false);

    assertThat(cluster.readValue(GATEWAY, encodeAccountKey(HOME_ACCOUNT))).isEqualTo(Bytes.of(7));
  }

  private void assertRefusalNamesFarGroup(CompletableFuture<?> request) {
    assertThatThrownBy(() -> cluster.await(request))
        .isInstanceOfSatisfying(
            GroupUnavailableException.class,
            e -> assertThat(e.getGroupId()).isEqualTo(findGroup(FAR_ACCOUNT)));
  }

  private void dropRequestsTo(Set<NodeId> targets) {
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, target, service, _) ->
                service == Service.TXN && source.equals(GATEWAY) && targets.contains(target));
  }

  private GroupId findGroup(int account) {
    return cluster.getLayout(GATEWAY).locateKey(encodeAccountKey(account)).getGroupId();
  }

  /** Returns when only the home group has the prepare. */
  private void startCommitWithFarGroup() {
    fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, FAR_ACCOUNT);
    cluster.runFor(Duration.ofMillis(110));
  }

  private void crashFarMajority() {
    List.of(FAR_LEADER, getNode(4, 1)).forEach(cluster::crashNode);
  }

  private KvTransaction beginLockHolder() {
    KvTransaction holder = cluster.getClient(HOME_NEIGHBOR).begin(1, null);
    cluster.await(lockAccount(holder, HOME_ACCOUNT));
    // More than the skew of the clocks, so that the holder is the older transaction.
    cluster.runFor(Duration.ofMillis(50));
    return holder;
  }

  private CompletableFuture<?> startLockWaiter() {
    client.startStatement(() -> false);
    return lockAccount(client.begin(1, null), HOME_ACCOUNT);
  }

  private CompletableFuture<?> readAccount(int account) {
    return client
        .beginAdaptiveSnapshot(1)
        .read(List.of(new ReadRequest.Get(encodeAccountKey(account))));
  }

  private static CompletableFuture<List<ReadResult>> lockAccount(
      KvTransaction transaction, int account) {
    return transaction.readForUpdate(List.of(new ReadRequest.Get(encodeAccountKey(account))));
  }
}
