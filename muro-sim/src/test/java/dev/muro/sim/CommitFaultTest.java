package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static dev.muro.sim.BankFixture.NEAR_LEADER;
import static dev.muro.sim.BankFixture.QUIET_ACCOUNT;
import static dev.muro.sim.BankFixture.QUIET_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankKeys.Account;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.simenv.SimulatedNode;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Places one fault at a chosen point of a transaction. */
class CommitFaultTest {
  private static final long VERSION = KvClient.ANY_SCHEMA_VERSION;
  private static final NodeId GATEWAY = KvCluster.getNode(3, 1);

  private final BankFixture fixture = new BankFixture(2);
  private final KvCluster cluster = fixture.cluster;
  private final BankWorkload bank = fixture.bank;

  @ParameterizedTest
  @ValueSource(ints = {HOME_ACCOUNT + 1, NEAR_ACCOUNT})
  void commitSurvivesTheLossOfEachOfItsMessages(int recipient) {
    // GATEWAY has no replica, so its messages are those of the commit and a few clock samples.
    for (int droppedNumber = 1; droppedNumber <= 20; droppedNumber++) {
      AtomicLong countdown = new AtomicLong(droppedNumber);
      cluster
          .getNetwork()
          .setMessageFilter(
              (source, destination, service, _) ->
                  service == Service.TXN
                      && (source.equals(GATEWAY) || destination.equals(GATEWAY))
                      && countdown.decrementAndGet() == 0);

      cluster.await(bank.runTransferWithRetries(GATEWAY, HOME_ACCOUNT, recipient, false));
      cluster.runFor(Duration.ofSeconds(2));
    }

    assertThat(cluster.await(bank.readAccount(HOME_LEADER, HOME_ACCOUNT)).version()).isEqualTo(20);
    bank.checkFinalState(HOME_LEADER);
  }

  @Test
  void crashOfTheGatewayAtEachStepLeavesNoLocks() {
    for (int delayMillis = 10; delayMillis <= 250; delayMillis += 20) {
      bank.runTransfer(GATEWAY, HOME_ACCOUNT, NEAR_ACCOUNT);
      cluster.runFor(Duration.ofMillis(delayMillis));
      cluster.crashNode(GATEWAY);

      var next = bank.runTransferWithRetries(HOME_LEADER, HOME_ACCOUNT, NEAR_ACCOUNT, false);

      assertThat(cluster.measureDuration(next)).isLessThan(Duration.ofSeconds(2));
      cluster.await(next);
      cluster.startNode(GATEWAY);
      cluster.runFor(Duration.ofSeconds(1));
    }
    bank.checkFinalState(HOME_LEADER);
  }

  @Test
  void crashOfAParticipantAtEachStepGivesADefiniteOutcome() {
    GroupId group =
        cluster
            .getLayout(HOME_LEADER)
            .locateKey(BankKeys.encodeAccountKey(NEAR_ACCOUNT))
            .getGroupId();
    for (int delayMillis = 5; delayMillis <= 95; delayMillis += 10) {
      cluster.await(cluster.getAdmin(HOME_LEADER).transferLeader(group, NEAR_LEADER));
      cluster.runFor(Duration.ofMillis(500));
      CompletableFuture<Long> transfer = bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, NEAR_ACCOUNT);
      cluster.runFor(Duration.ofMillis(delayMillis));

      cluster.crashNode(NEAR_LEADER);

      assertThat(cluster.awaitSqlState(transfer)).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
      cluster.startNode(NEAR_LEADER);
      cluster.runFor(Duration.ofSeconds(4));
    }
    bank.checkFinalState(HOME_LEADER);
  }

  @Test
  void commitWithoutAnyAnswerIsUnknown() {
    CompletableFuture<Long> transfer = bank.runTransfer(GATEWAY, HOME_ACCOUNT, NEAR_ACCOUNT);
    cluster.runFor(Duration.ofMillis(130));

    cluster.getNetwork().partition(List.of(GATEWAY));

    assertThat(cluster.awaitSqlState(transfer)).isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
    assertThat(cluster.await(bank.readAccount(HOME_LEADER, NEAR_ACCOUNT)).version()).isOne();
    bank.checkFinalState(HOME_LEADER);
  }

  @Test
  void frozenLeaderWithItsClockSetBackServesNoStaleRead() {
    SimulatedNode leader = cluster.getSimulation().getNode(HOME_LEADER);
    leader.pause();
    cluster.await(bank.runTransferWithRetries(NEAR_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1, false));
    leader.getClock().jumpWallClock(Duration.ofHours(-1));
    CompletableFuture<Account> read = bank.readAccount(HOME_LEADER, HOME_ACCOUNT);

    leader.resume();

    assertThat(cluster.await(read).version()).isOne();
  }

  @Test
  void leaderThatHasNotHeardOfItsSuccessorServesNoStaleRead() {
    NodeId successor = KvCluster.getNode(1, 0);
    cluster.getNodeIds().forEach(node -> cluster.getNetwork().blockDirection(node, HOME_LEADER));
    cluster.getAdmin(HOME_LEADER).transferLeader(fixture.homeGroup, successor);
    cluster.runFor(Duration.ofMillis(200));
    cluster.await(bank.runTransfer(successor, HOME_ACCOUNT, HOME_ACCOUNT + 1));

    assertThat(cluster.awaitSqlState(bank.readAccount(HOME_LEADER, HOME_ACCOUNT)))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  @Test
  void isolatedLeaderServesNoStaleReadBeforeItStepsDown() {
    // The successor is elected at a random time around the old leader's step-down.
    for (int round = 1; round <= 6; round++) {
      cluster.getNetwork().partition(KvCluster.listSiteNodes(0));
      cluster.await(bank.runTransfer(NEAR_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));

      assertThat(cluster.awaitSqlState(bank.readAccount(HOME_LEADER, HOME_ACCOUNT)))
          .isEqualTo(SqlState.CANNOT_CONNECT_NOW);

      cluster.getNetwork().heal();
      cluster.runFor(Duration.ofSeconds(1));
      cluster.await(cluster.getAdmin(HOME_LEADER).transferLeader(fixture.homeGroup, HOME_LEADER));
      cluster.runFor(Duration.ofSeconds(1));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorCommitsAboveEveryTimestampThatWasRead(boolean planned) {
    long now = cluster.await(bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));
    long future = now + Duration.ofHours(1).toNanos();
    // Only the log may tell the other nodes of this timestamp.
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, _, service, _) -> source.equals(HOME_LEADER) && service == Service.TXN);
    KvSnapshot snapshot = cluster.getClient(HOME_LEADER).openSnapshotAt(VERSION, future);
    cluster.await(
        snapshot.read(List.of(new ReadRequest.Get(BankKeys.encodeAccountKey(HOME_ACCOUNT)))));

    if (planned) {
      cluster.await(
          cluster.getAdmin(HOME_LEADER).transferLeader(fixture.homeGroup, KvCluster.getNode(1, 0)));
    } else {
      cluster.crashNode(HOME_LEADER);
    }

    assertThat(cluster.await(bank.runTransfer(NEAR_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1)))
        .isGreaterThan(future);
  }

  @Test
  void oneWrongWallClockDoesNotMoveTimestamps() {
    long before = cluster.await(bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));

    cluster.getSimulation().getNode(HOME_LEADER).getClock().jumpWallClock(Duration.ofDays(365));
    cluster.runFor(Duration.ofSeconds(10));

    long after = cluster.await(bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));
    assertThat(Duration.ofNanos(after - before))
        .isBetween(Duration.ofSeconds(8), Duration.ofSeconds(11));
  }

  @Test
  void successorWaitsOutTheReadLeasesOfItsPredecessor() {
    NodeId successor = KvCluster.getNode(2, 1);
    GroupId group =
        cluster
            .getLayout(successor)
            .locateKey(BankKeys.encodeAccountKey(QUIET_ACCOUNT))
            .getGroupId();
    cluster.getNetwork().partition(KvCluster.listSiteNodes(0));
    cluster.getAdmin(QUIET_LEADER).transferLeader(group, successor);
    cluster.runFor(Duration.ofMillis(300));

    cluster.await(bank.runTransfer(successor, QUIET_ACCOUNT, QUIET_ACCOUNT + 1));

    assertThat(cluster.awaitSqlState(bank.readAccount(HOME_LEADER, QUIET_ACCOUNT)))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  @Test
  void writeWaitsOutTheLeaseOfAnUnreachableHolder() {
    cluster.getNetwork().partition(KvCluster.listSiteNodes(0));

    cluster.await(bank.runTransfer(QUIET_LEADER, QUIET_ACCOUNT, QUIET_ACCOUNT + 1));

    assertThat(cluster.awaitSqlState(bank.readAccount(HOME_LEADER, QUIET_ACCOUNT)))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  @Test
  void cutOffSiteRefusesWritesAndFreshReadsButServesStaleReads() {
    cluster.await(bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, FAR_ACCOUNT));
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNetwork().partition(KvCluster.listSiteNodes(0));
    cluster.runFor(Duration.ofSeconds(30));

    for (CompletableFuture<?> refused :
        List.of(
            bank.runTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, HOME_ACCOUNT + 1),
            bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT))) {
      assertThat(cluster.measureDuration(refused)).isLessThan(Duration.ofSeconds(5));
      assertThat(cluster.awaitSqlState(refused)).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    }
    KvSnapshot stale = openStale(Duration.ofMinutes(5));
    assertThat(stale.isStale()).isTrue();
    assertThat(cluster.await(BankWorkload.scanAll(stale, BankWorkload.ALL_ACCOUNTS, false)))
        .hasSize(BankWorkload.ACCOUNT_COUNT + 2);
    KvSnapshot tooOld = openStale(Duration.ofSeconds(10));
    assertThat(cluster.awaitSqlState(BankWorkload.scanAll(tooOld, BankWorkload.ALL_ACCOUNTS, true)))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -40, -3600})
  void cutOffSiteServesStaleReadsAfterARestartWithinTheirBound(int wallClockJumpSeconds) {
    cluster.await(bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, FAR_ACCOUNT));
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getNetwork().partition(KvCluster.listSiteNodes(0));
    cluster.crashNode(HOME_LEADER);
    cluster.runFor(Duration.ofSeconds(40));
    cluster
        .getSimulation()
        .getNode(HOME_LEADER)
        .getClock()
        .jumpWallClock(Duration.ofSeconds(wallClockJumpSeconds));
    cluster.startNode(HOME_LEADER);
    cluster.runFor(Duration.ofSeconds(3));

    KvSnapshot stale = openStale(Duration.ofMinutes(5));
    assertThat(stale.isStale()).isTrue();
    assertThat(cluster.await(BankWorkload.scanAll(stale, BankWorkload.ALL_ACCOUNTS, false)))
        .hasSize(BankWorkload.ACCOUNT_COUNT + 2);
    KvSnapshot tooOld = openStale(Duration.ofSeconds(30));
    assertThat(cluster.awaitSqlState(BankWorkload.scanAll(tooOld, BankWorkload.ALL_ACCOUNTS, true)))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartedSiteDatesItsCopiesByUptimeOrRefusesThem(boolean rebooted) {
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getNetwork().partition(KvCluster.listSiteNodes(0));
    for (NodeId id : KvCluster.listSiteNodes(0)) {
      SimulatedNode node = cluster.getSimulation().getNode(id);
      if (rebooted) {
        node.crash();
      } else {
        node.killProcess();
      }
      // Every wall clock of the site hides most of the outage.
      node.getClock().jumpWallClock(Duration.ofSeconds(-35));
    }
    cluster.runFor(Duration.ofSeconds(40));
    KvCluster.listSiteNodes(0).forEach(cluster::startNode);
    cluster.runFor(Duration.ofSeconds(3));

    KvSnapshot tooOld = openStale(Duration.ofSeconds(30));
    assertThat(cluster.awaitSqlState(BankWorkload.scanAll(tooOld, BankWorkload.ALL_ACCOUNTS, true)))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    KvSnapshot stale = openStale(Duration.ofMinutes(5));
    assertThat(cluster.awaitSqlState(BankWorkload.scanAll(stale, BankWorkload.ALL_ACCOUNTS, true)))
        .isEqualTo(rebooted ? SqlState.CANNOT_CONNECT_NOW : SqlState.SUCCESSFUL_COMPLETION);
  }

  @Test
  void undetectedPartitionIsReportedWithinFiveSeconds() {
    cluster.setDetectionDelay(Duration.ofHours(1));
    cluster.getNetwork().partition(KvCluster.listSiteNodes(0));

    var transfer = bank.runTransfer(HOME_NEIGHBOR, FAR_ACCOUNT, FAR_ACCOUNT + 1);
    var read = bank.readAccount(HOME_NEIGHBOR, NEAR_ACCOUNT);
    var audit =
        cluster
            .getClient(HOME_NEIGHBOR)
            .beginFixedSnapshot(VERSION, List.of(BankWorkload.ALL_ACCOUNTS))
            .thenCompose(
                snapshot -> BankWorkload.scanAll(snapshot, BankWorkload.ALL_ACCOUNTS, false));

    assertThat(cluster.measureDuration(CompletableFuture.allOf(transfer, read, audit)))
        .isLessThan(Duration.ofSeconds(5));
    assertThat(List.of(transfer, read, audit))
        .extracting(cluster::awaitSqlState)
        .containsOnly(SqlState.CANNOT_CONNECT_NOW);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600, 900})
  void requestsFollowAnUndetectedLeaderCrashWithinTwoSeconds(int delayMillis) {
    cluster.setDetectionDelay(Duration.ofHours(1));
    cluster.crashNode(HOME_LEADER);
    cluster.runFor(Duration.ofMillis(delayMillis));

    var transfer = bank.runTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, HOME_ACCOUNT + 1);

    assertThat(cluster.measureDuration(transfer).plusMillis(delayMillis))
        .isLessThan(Duration.ofSeconds(2));
    cluster.await(transfer);
  }

  private KvSnapshot openStale(Duration maxStaleness) {
    return cluster.await(
        cluster
            .getClient(HOME_NEIGHBOR)
            .beginStaleSnapshot(VERSION, List.of(BankWorkload.ALL_ACCOUNTS), maxStaleness));
  }
}
