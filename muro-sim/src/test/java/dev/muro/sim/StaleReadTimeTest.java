package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.simenv.SimulatedClock;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The time that a stale read reports, and its age bound, after faults of many clocks. */
class StaleReadTimeTest {
  private static final Bytes HOME_KEY = encodeLedgerKey(HOME_ACCOUNT, 1);
  private static final Bytes FAR_KEY = encodeLedgerKey(FAR_ACCOUNT, 1);
  private static final List<NodeId> HOME_NODES = KvCluster.listSiteNodes(0);

  private final KvCluster cluster = new BankFixture(5).cluster;

  /** In the last case, real time overtakes the timestamps during the partition. */
  @ParameterizedTest
  @CsvSource({"86400, false", "86400, true", "40, false"})
  void cutOffSiteReportsATimeBeforeAMissedCommitAfterClocksWereAhead(
      int leadSeconds, boolean restarts) {
    advanceTimestamps(Duration.ofSeconds(leadSeconds));
    long cutNanos = getWallNanos();
    cluster.getNetwork().partition(HOME_NODES);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.commitValue(KvCluster.listSiteNodes(1).getFirst(), HOME_KEY, 1);
    long acknowledgedNanos = getWallNanos();
    cluster.runFor(Duration.ofSeconds(35));
    if (restarts) {
      killHomeNodes();
      startHomeNodes();
    }

    KvSnapshot snapshot = beginStaleSnapshot(Duration.ofMinutes(5), HOME_KEY);
    assertThat(readValue(snapshot, HOME_KEY)).isNull();
    assertThat(snapshot.getEpochNanos())
        .isBetween(cutNanos - Duration.ofSeconds(restarts ? 8 : 1).toNanos(), acknowledgedNanos);
  }

  @Test
  void resultHasEveryGroupsCommitsBeforeItsTimeAfterClocksWereAhead() {
    advanceTimestamps(Duration.ofDays(1));
    for (int value = 1; value <= 20; value++) {
      Bytes key = value % 2 == 0 ? HOME_KEY : FAR_KEY;
      cluster.commitValue(cluster.getLayout(HOME_LEADER).locateKey(key).leader(), key, value);
      long acknowledgedNanos = getWallNanos();
      cluster.runFor(Duration.ofMillis(50L * value));

      try (KvSnapshot snapshot = beginStaleSnapshot(Duration.ofMinutes(5), HOME_KEY, FAR_KEY)) {
        assertThat(snapshot.getEpochNanos())
            .isLessThanOrEqualTo(
                Bytes.of(value).equals(readValue(snapshot, key))
                    ? getWallNanos()
                    : acknowledgedNanos);
      }
    }
  }

  /** A hypervisor that resumes a machine and corrects only its wall clock leaves such a jump. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void suspensionCountsTowardsStalenessAfterARestart(boolean whileRunning) {
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getNetwork().partition(HOME_NODES);
    cluster.runFor(Duration.ofSeconds(3));
    jumpWallClocks(HOME_NODES, Duration.ofMinutes(10));
    if (whileRunning) {
      cluster.runFor(Duration.ofSeconds(5));
    }
    killHomeNodes();
    startHomeNodes();

    assertThat(readValue(beginStaleSnapshot(Duration.ofMinutes(15), HOME_KEY), HOME_KEY)).isNull();
    assertThat(
            cluster.awaitSqlState(
                cluster
                    .getClient(HOME_LEADER)
                    .beginStaleSnapshot(1, List.of(Span.ofKey(HOME_KEY)), Duration.ofMinutes(5))
                    .thenCompose(tooOld -> tooOld.read(List.of(new ReadRequest.Get(HOME_KEY))))))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  @ParameterizedTest
  @ValueSource(ints = {-24, 0, 24})
  void provenAgeIsRightWhileMostWallClocksAreWrong(int errorHours) {
    jumpWallClocks(
        cluster.getNodeIds().stream().filter(node -> !HOME_NODES.contains(node)).toList(),
        Duration.ofHours(errorHours));
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getNetwork().partition(HOME_NODES);
    cluster.commitValue(KvCluster.listSiteNodes(1).getFirst(), HOME_KEY, 1);
    cluster.runFor(Duration.ofSeconds(30));

    KvSnapshot snapshot = beginStaleSnapshot(Duration.ofMinutes(5), HOME_KEY);

    assertThat(readValue(snapshot, HOME_KEY)).isNull();
    assertThat(snapshot.getProvenAge().coversAllSpans()).isTrue();
    assertThat(snapshot.getProvenAge().bound())
        .isBetween(Duration.ofSeconds(30), Duration.ofSeconds(38));
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(snapshot.getProvenAge().bound())
        .isBetween(Duration.ofSeconds(50), Duration.ofSeconds(60));
  }

  /**
   * The groups' timestamps advance separately, so the snapshot lies below the newest proof of one.
   */
  @Test
  void resultHasEveryCommitThatIsOlderThanItsProvenAge() {
    advanceTimestamps(Duration.ofDays(1));
    int missedCount = 0;
    for (int value = 1; value <= 20; value++) {
      Bytes key = value % 2 == 0 ? HOME_KEY : FAR_KEY;
      cluster.commitValue(HOME_LEADER, key, value);
      Duration commitAge = Duration.ofMillis(30L * value);
      cluster.runFor(commitAge);
      try (KvSnapshot snapshot = beginStaleSnapshot(Duration.ofMinutes(5), HOME_KEY, FAR_KEY)) {
        Duration provenAge = snapshot.getProvenAge().bound();
        if (!Bytes.of(value).equals(readValue(snapshot, key))) {
          missedCount++;
          assertThat(provenAge).isBetween(commitAge, Duration.ofSeconds(3));
        }
      }
    }
    assertThat(missedCount).isPositive();
  }

  /**
   * Until its lease ends, a cut-off leader proves its copy young, but an entry without a known
   * outcome holds back its closed timestamp. The other voters commit that entry.
   */
  @Test
  void resultHasAnUnacknowledgedCommitBeforeItsTime() {
    KvTransaction transaction = cluster.getClient(HOME_LEADER).begin(1, null);
    transaction.put(HOME_KEY, Bytes.of(1));
    var _ = transaction.commit();
    cluster.runFor(Duration.ofMillis(18));
    cluster.getNetwork().partition(HOME_NODES);
    long cutNanos = getWallNanos();
    cluster.runFor(Duration.ofSeconds(2));

    List<CompletableFuture<KvSnapshot>> snapshots = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      snapshots.add(
          cluster
              .getClient(HOME_LEADER)
              .beginStaleSnapshot(1, List.of(Span.ofKey(HOME_KEY)), Duration.ofSeconds(4)));
      cluster.runFor(Duration.ofMillis(100));
    }

    assertThat(cluster.readValue(BankFixture.FAR_LEADER, HOME_KEY)).isEqualTo(Bytes.of(1));
    assertThat(snapshots.stream().map(cluster::await).filter(KvSnapshot::isStale))
        .isNotEmpty()
        .allSatisfy(
            snapshot -> {
              assertThat(readValue(snapshot, HOME_KEY)).isNull();
              assertThat(snapshot.getEpochNanos()).isLessThan(cutNanos);
            });
  }

  /** Sets all wall clocks ahead for a moment, which leaves the cluster's timestamps ahead. */
  private void advanceTimestamps(Duration lead) {
    jumpWallClocks(cluster.getNodeIds(), lead);
    cluster.runFor(Duration.ofSeconds(6));
    jumpWallClocks(cluster.getNodeIds(), lead.negated());
    cluster.runFor(Duration.ofSeconds(15));
  }

  private void killHomeNodes() {
    HOME_NODES.forEach(node -> cluster.getSimulation().getNode(node).killProcess());
  }

  private void startHomeNodes() {
    HOME_NODES.forEach(cluster::startNode);
    cluster.runFor(Duration.ofSeconds(3));
  }

  private KvSnapshot beginStaleSnapshot(Duration maxStaleness, Bytes... keys) {
    List<Span> spans = List.of(keys).stream().map(Span::ofKey).toList();
    KvSnapshot snapshot =
        cluster.await(cluster.getClient(HOME_LEADER).beginStaleSnapshot(1, spans, maxStaleness));
    assertThat(snapshot.isStale()).isTrue();
    return snapshot;
  }

  private Bytes readValue(KvSnapshot snapshot, Bytes key) {
    return cluster.await(snapshot.read(List.of(new ReadRequest.Get(key)))).getFirst().getValue();
  }

  private void jumpWallClocks(List<NodeId> nodes, Duration offset) {
    nodes.forEach(node -> getClock(node).jumpWallClock(offset));
  }

  private long getWallNanos() {
    return getClock(HOME_LEADER).getWallNanos();
  }

  private SimulatedClock getClock(NodeId node) {
    return cluster.getSimulation().getNode(node).getClock();
  }
}
