package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.QUIET_ACCOUNT;
import static dev.muro.sim.KvCluster.getNode;
import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.simenv.SimulatedClock;
import dev.muro.simenv.SimulatedNode;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.StaleSchemaException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong wall clocks and suspended machines change neither answers nor timestamps. */
class ClockFaultTest {
  private static final Bytes HOME_KEY = encodeLedgerKey(HOME_ACCOUNT, 1);

  private final KvCluster cluster = new BankFixture(5).cluster;

  @ParameterizedTest
  @CsvSource({"2, 365", "4, 365", "4, -365"})
  void minorityOfWrongWallClocksShiftsNoTimestamp(int wrongClockCount, int errorDays) {
    List<NodeId> wrongNodes = cluster.getNodeIds().subList(4, 4 + wrongClockCount);
    wrongNodes.forEach(node -> getClock(node).jumpWallClock(Duration.ofDays(errorDays)));
    cluster.runFor(Duration.ofSeconds(5));
    assertStaleTimestampIsCurrent();

    // The restarted node reaches only the wrong clocks at first.
    cluster.crashNode(wrongNodes.getFirst());
    cluster.getNetwork().partition(wrongNodes);
    cluster.startNode(wrongNodes.getFirst());
    cluster.runFor(Duration.ofMillis(500));
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(5));
    assertStaleTimestampIsCurrent();

    cluster.getNodeIds().forEach(cluster::crashNode);
    cluster.getNodeIds().forEach(cluster::startNode);
    cluster.runFor(Duration.ofSeconds(10));
    assertStaleTimestampIsCurrent();
  }

  @Test
  void asymmetricDelaysShiftNoTimestampOfRightClocks() {
    cluster
        .getNetwork()
        .setMessageDelay(
            (from, to, _, _) -> from.value() < to.value() ? Duration.ofMillis(100) : Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(10));

    for (NodeId node : cluster.getNodeIds()) {
      long beforeNanos = getClock(node).getWallNanos();
      long timestamp = cluster.await(cluster.getClient(node).begin(1, null).commit());
      assertThat(timestamp).isBetween(beforeNanos, getClock(node).getWallNanos() + 1_000_000);
    }
  }

  /** The node leads the group of the first account, and holds a read lease for the second. */
  @ParameterizedTest
  @ValueSource(ints = {HOME_ACCOUNT, QUIET_ACCOUNT})
  void suspendedLeaseholderServesNoOutdatedRead(int account) {
    Bytes key = encodeLedgerKey(account, 1);
    cluster.commitValue(HOME_LEADER, key, 1);
    cluster.runFor(Duration.ofSeconds(3));
    runWhileSuspended(() -> cluster.commitValue(getNode(1, 0), key, 2));
    cluster.getNetwork().heal();

    assertThat(cluster.readValue(HOME_LEADER, key)).isEqualTo(Bytes.of(2));
  }

  @Test
  void suspensionCountsTowardsStaleness() {
    runWhileSuspended(() -> cluster.commitValue(getNode(1, 0), HOME_KEY, 2));

    CompletableFuture<?> read =
        beginStaleSnapshot(Duration.ofSeconds(9))
            .thenCompose(snapshot -> snapshot.read(List.of(new ReadRequest.Get(HOME_KEY))));

    assertThat(cluster.awaitSqlState(read)).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  /** Writers of the new schema may no longer write the key, so its old value is not fresh. */
  @Test
  void leaderWithLaggingClockServesNoNewSnapshotBelowAFence() {
    NodeId lagging = getNode(1, 0);
    List<Span> spans = List.of(Span.ofKey(HOME_KEY));
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, destination, service, _) ->
                service == Service.TXN && source.equals(lagging) != destination.equals(lagging));
    cluster.getNodeIds().stream()
        .filter(node -> !node.equals(lagging))
        .forEach(node -> getClock(node).jumpWallClock(Duration.ofHours(1)));
    cluster.runFor(Duration.ofSeconds(3));
    cluster.await(cluster.getClient(HOME_LEADER).fenceLaterTimestamps(spans, 2));
    cluster.await(
        cluster
            .getAdmin(HOME_LEADER)
            .transferLeader(
                cluster.getLayout(HOME_LEADER).locateKey(HOME_KEY).getGroupId(), lagging));

    KvSnapshot snapshot = cluster.await(cluster.getClient(lagging).beginFixedSnapshot(1, spans));

    assertThatThrownBy(() -> cluster.await(snapshot.read(List.of(new ReadRequest.Get(HOME_KEY)))))
        .isInstanceOf(StaleSchemaException.class);
  }

  /** Stops the home leader and its monotonic clock for 20 s, while its wall clock advances. */
  private void runWhileSuspended(Runnable action) {
    SimulatedNode machine = cluster.getSimulation().getNode(HOME_LEADER);
    cluster.getNetwork().partition(List.of(HOME_LEADER));
    machine.pause();
    machine.getClock().setMonotonicRate(1e-9);
    cluster.runFor(Duration.ofSeconds(10));
    action.run();
    cluster.runFor(Duration.ofSeconds(10));
    machine.getClock().setMonotonicRate(1);
    machine.resume();
  }

  private void assertStaleTimestampIsCurrent() {
    try (KvSnapshot snapshot = cluster.await(beginStaleSnapshot(Duration.ofMinutes(5)))) {
      assertThat(snapshot.isStale()).isTrue();
      assertThat(Duration.ofNanos(getClock(HOME_LEADER).getWallNanos() - snapshot.getTimestamp()))
          .isBetween(Duration.ofMillis(-10), Duration.ofSeconds(1));
    }
  }

  private CompletableFuture<KvSnapshot> beginStaleSnapshot(Duration maxStaleness) {
    return cluster
        .getClient(HOME_LEADER)
        .beginStaleSnapshot(1, List.of(Span.ofKey(HOME_KEY)), maxStaleness);
  }

  private SimulatedClock getClock(NodeId node) {
    return cluster.getSimulation().getNode(node).getClock();
  }
}
