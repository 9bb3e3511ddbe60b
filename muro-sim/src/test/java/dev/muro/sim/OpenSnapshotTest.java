package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.KvCluster.getNode;
import static dev.muro.sim.KvCluster.listSiteNodes;
import static dev.muro.sim.bank.BankKeys.encodeAccountKey;
import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static dev.muro.sim.bank.BankKeys.getAccountSpan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.DiskSpace;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupAdmin;
import dev.muro.simenv.SimulatedNode;
import dev.muro.testing.ExpectedFailure;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.StaleSchemaException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An open snapshot stays readable, and a young enough copy serves stale reads. */
class OpenSnapshotTest {
  private static final Bytes KEY = encodeLedgerKey(HOME_ACCOUNT + 6, 1);
  private static final Span UPPER_HALF = getAccountSpan(HOME_ACCOUNT + 4, HOME_ACCOUNT + 8);
  private static final List<Span> ALL_ACCOUNTS = List.of(getAccountSpan(0, 32));

  private enum LayoutChange {
    SPLIT,
    MOVE,
    MERGE
  }

  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;

  @BeforeEach
  void commitFirstValue() {
    cluster.commitValue(HOME_LEADER, KEY, 1);
    cluster.runFor(Duration.ofSeconds(10));
  }

  /** Site 1 has a copy of the key. Site 3 has copies of other keys only. */
  @ParameterizedTest
  @CsvSource({"SPLIT, 1", "MOVE, 1", "MERGE, 1", "SPLIT, 3", "MOVE, 3", "MERGE, 3"})
  void staleSnapshotOutlastsALayoutChangeAndAFence(LayoutChange change, int site) {
    GroupAdmin admin = cluster.getAdmin(HOME_LEADER);
    if (change == LayoutChange.MERGE) {
      splitHomeGroup();
    }
    KvSnapshot snapshot = beginStaleSnapshot(getNode(site, 0));
    assertReadsFirstValue(snapshot);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.commitValue(HOME_LEADER, KEY, 2);

    switch (change) {
      case SPLIT -> splitHomeGroup();
      case MOVE ->
          cluster.await(
              admin.changeReplicas(
                  fixture.homeGroup,
                  GroupAdmin.ANY_GENERATION,
                  List.of(getNode(1, 1), getNode(2, 1), getNode(4, 1))));
      case MERGE ->
          cluster.await(
              admin.merge(
                  fixture.homeGroup, cluster.getLayout(HOME_LEADER).locateKey(KEY).getGroupId()));
    }
    cluster.runFor(Duration.ofSeconds(3));
    assertReadsFirstValue(snapshot);

    cluster.await(cluster.getClient(HOME_LEADER).fenceLaterTimestamps(List.of(UPPER_HALF), 2));
    cluster.runFor(Duration.ofSeconds(1));
    assertReadsFirstValue(snapshot);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotOutlastsTheReturnOfANodeThatMissedItsPins(boolean isPaused) {
    KvSnapshot snapshot = beginFreshSnapshot(getNode(1, 0));
    SimulatedNode machine = cluster.getSimulation().getNode(HOME_LEADER);
    if (isPaused) {
      cluster.runFor(Duration.ofSeconds(70));
      machine.pause();
    }
    cluster.getNetwork().partition(listSiteNodes(0));
    cluster.runFor(Duration.ofSeconds(70));
    cluster.getNetwork().heal();
    if (isPaused) {
      machine.resume();
    }
    cluster.await(cluster.getAdmin(getNode(1, 0)).transferLeader(fixture.homeGroup, HOME_LEADER));
    cluster.runFor(Duration.ofSeconds(3));

    assertReadsFirstValue(snapshot);
  }

  /** A backup keeps its versions this way. */
  @Test
  void snapshotAtAGivenTimestampPinsItsVersionsBeforeItsFirstRead() {
    KvSnapshot original = beginFreshSnapshot(getNode(1, 0));
    KvSnapshot snapshot =
        cluster.getClient(getNode(3, 1)).openSnapshotAt(1, original.getTimestamp());
    original.close();
    cluster.runFor(Duration.ofSeconds(150));

    assertReadsFirstValue(snapshot);
  }

  /** A backup does this when its owner changes. */
  @Test
  void oldTimestampPassesToAnotherNodeBesideANewerSnapshot() {
    KvSnapshot snapshot = beginFreshSnapshot(getNode(1, 0));
    cluster.runFor(Duration.ofSeconds(70));
    cluster.commitValue(HOME_LEADER, KEY, 2);
    for (int site = 0; site < 2; site++) {
      cluster.await(cluster.getClient(getNode(site, 0)).beginFixedSnapshot(1, ALL_ACCOUNTS));
    }
    for (int step = 0; step < 3; step++) {
      cluster.runFor(Duration.ofSeconds(43));
      snapshot.close();
      snapshot = cluster.getClient(getNode(step % 2, 0)).openSnapshotAt(1, snapshot.getTimestamp());
    }

    assertReadsFirstValue(snapshot);
  }

  @Test
  void snapshotOutlastsALongPartitionOfItsOwnSite() {
    KvSnapshot snapshot = beginFreshSnapshot(getNode(3, 1));
    cluster.getNetwork().partition(listSiteNodes(3));
    cluster.runFor(Duration.ofSeconds(70));
    cluster.getNetwork().heal();

    assertReadsFirstValue(snapshot);
  }

  @Test
  @ExpectedFailure(bug = "cut-off-reader-loses-snapshot", message = "snapshot too old")
  void snapshotOutlastsALongPartitionWhileDiskSpaceIsLow() {
    cluster
        .getSimulation()
        .getNodes()
        .forEach(node -> node.getDisk().setReportedSpace(DiskSpace.LOW));

    snapshotOutlastsALongPartitionOfItsOwnSite();
  }

  /** The first fence stands for dropped data, and so exempts no snapshot. */
  @Test
  void snapshotOutlastsManyFencesAfterADropOfOtherKeys() {
    KvSnapshot snapshot = beginFreshSnapshot(HOME_LEADER);
    KvClient client = cluster.getClient(HOME_LEADER);
    cluster.await(client.fence(List.of(getAccountSpan(0, 1)), 2));
    for (int version = 3; version < 100; version++) {
      cluster.await(client.fenceLaterTimestamps(List.of(UPPER_HALF), version));
    }

    assertReadsFirstValue(snapshot);
    assertThatThrownBy(
            () -> cluster.await(snapshot.read(List.of(new ReadRequest.Get(encodeAccountKey(0))))))
        .isInstanceOf(StaleSchemaException.class);
  }

  @Test
  void snapshotOutlastsAnyNumberOfFences() {
    KvSnapshot snapshot = beginFreshSnapshot(HOME_LEADER);
    KvClient client = cluster.getClient(HOME_LEADER);
    cluster.await(client.fence(List.of(getAccountSpan(0, 1)), 2));
    for (int version = 3; version < 1100; version++) {
      cluster.await(client.fenceLaterTimestamps(List.of(UPPER_HALF), version));
    }

    assertThatCode(() -> assertReadsFirstValue(snapshot))
        .as("read after the fences")
        .doesNotThrowAnyException();
  }

  @Test
  void cutOffSiteServesStaleReadsAfterItsWallClockWasCorrected() {
    cluster.getNetwork().partition(listSiteNodes(0));
    for (int stepMinutes : new int[] {10, -10}) {
      cluster.runFor(Duration.ofSeconds(3));
      cluster
          .getSimulation()
          .getNode(HOME_LEADER)
          .getClock()
          .jumpWallClock(Duration.ofMinutes(stepMinutes));
    }

    assertReadsFirstValue(beginStaleSnapshot(HOME_LEADER));
  }

  @Test
  @ExpectedFailure(
      bug = "rebooted-site-refuses-stale-reads",
      message = "stale read after the reboot.*cannot reach a majority")
  void cutOffSiteServesStaleReadsAfterAllItsMachinesRebooted() {
    cluster.getNetwork().partition(listSiteNodes(0));
    listSiteNodes(0).forEach(cluster::crashNode);
    listSiteNodes(0).forEach(cluster::startNode);
    cluster.runFor(Duration.ofSeconds(5));

    assertThatCode(() -> assertReadsFirstValue(beginStaleSnapshot(HOME_LEADER)))
        .as("stale read after the reboot")
        .doesNotThrowAnyException();
  }

  /**
   * The site has the same disks and clocks as in the test above, so only one of the two can pass.
   */
  @Test
  void rebootedSiteDoesNotTrustItsWallClocks() {
    Duration downtime = Duration.ofSeconds(30);
    cluster.getNetwork().partition(listSiteNodes(0));
    listSiteNodes(0).forEach(cluster::crashNode);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.commitValue(getNode(1, 0), KEY, 2);
    cluster.runFor(downtime.minusSeconds(5));
    for (NodeId node : listSiteNodes(0)) {
      cluster.getSimulation().getNode(node).getClock().jumpWallClock(downtime.negated());
      cluster.startNode(node);
    }
    cluster.runFor(Duration.ofSeconds(5));

    KvSnapshot snapshot =
        cluster.await(
            cluster
                .getClient(HOME_LEADER)
                .beginStaleSnapshot(1, ALL_ACCOUNTS, Duration.ofSeconds(25)));

    assertThat(cluster.awaitSqlState(snapshot.read(List.of(new ReadRequest.Get(KEY)))))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  @Test
  void staleSnapshotThatBeginsDuringASplitIsReadable() {
    cluster.commitValue(HOME_LEADER, KEY, 2);
    KvSnapshot snapshot = beginStaleSnapshot(getNode(3, 0));
    cluster.await(
        cluster
            .getAdmin(HOME_LEADER)
            .split(fixture.homeGroup, GroupAdmin.ANY_GENERATION, List.of(UPPER_HALF)));

    assertReadsFirstValue(snapshot);
  }

  /** A poll must reach a new leader before its first ceiling is replicated. */
  @Test
  void reportedTimeIsWithinTheBoundAfterAllNodesRestarted() {
    Duration bound = Duration.ofSeconds(5);
    List<Duration> ages = new ArrayList<>();
    for (int restartCount = 0; restartCount < 5; restartCount++) {
      cluster.getNodeIds().forEach(cluster::crashNode);
      cluster.runFor(Duration.ofSeconds(12));
      for (NodeId node : cluster.getNodeIds()) {
        cluster.startNode(node);
        cluster.runFor(Duration.ofMillis(20 + 7L * restartCount));
      }
      for (int round = 0; round < 100; round++) {
        cluster.runFor(Duration.ofMillis(40));
        cluster.getNodeIds().forEach(node -> collectReportedAge(node, bound, ages));
      }
    }

    assertThat(Collections.max(ages)).isLessThanOrEqualTo(bound);
  }

  private void collectReportedAge(NodeId node, Duration bound, List<Duration> ages) {
    long startNanos = cluster.getSimulation().getNode(node).getClock().getWallNanos();
    var _ =
        cluster
            .getClient(node)
            .beginStaleSnapshot(1, ALL_ACCOUNTS, bound)
            .thenAccept(
                snapshot -> {
                  if (snapshot.isStale()) {
                    ages.add(Duration.ofNanos(startNanos - snapshot.getEpochNanos()));
                  }
                  snapshot.close();
                });
  }

  private void splitHomeGroup() {
    cluster.await(
        cluster
            .getAdmin(HOME_LEADER)
            .split(fixture.homeGroup, GroupAdmin.ANY_GENERATION, List.of(UPPER_HALF)));
    cluster.runFor(Duration.ofSeconds(3));
  }

  private KvSnapshot beginFreshSnapshot(NodeId gateway) {
    KvSnapshot snapshot =
        cluster.await(cluster.getClient(gateway).beginFixedSnapshot(1, ALL_ACCOUNTS));
    assertReadsFirstValue(snapshot);
    return snapshot;
  }

  private KvSnapshot beginStaleSnapshot(NodeId gateway) {
    return cluster.await(
        cluster.getClient(gateway).beginStaleSnapshot(1, ALL_ACCOUNTS, Duration.ofMinutes(5)));
  }

  private void assertReadsFirstValue(KvSnapshot snapshot) {
    assertThat(
            cluster.await(snapshot.read(List.of(new ReadRequest.Get(KEY)))).getFirst().getValue())
        .isEqualTo(Bytes.of(1));
  }
}
