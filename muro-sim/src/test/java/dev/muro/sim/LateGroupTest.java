package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.Transfer;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Snapshots of all keys while one group does not answer. All durations are virtual time. */
class LateGroupTest {
  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;

  @Test
  void blockedGroupDoesNotDelayReadersOfOtherGroups() {
    cluster.crashNode(FAR_LEADER);
    cluster.crashNode(KvCluster.getNode(4, 1));
    cluster.startNode(FAR_LEADER);

    assertThat(cluster.measureDuration(openSnapshot()).toMillis()).isLessThan(400);
    CompletableFuture<KvSnapshot> second = openSnapshot();
    assertThat(cluster.measureDuration(second).toMillis()).isLessThan(130);
    assertThat(cluster.await(readBalance(second.join(), HOME_ACCOUNT))).isEqualTo(1000);
    assertThat(cluster.awaitSqlState(readBalance(second.join(), FAR_ACCOUNT)))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  @Test
  void snapshotFromAFailoverReadsRowsThatHaveChangedSince() {
    transferFromHome(HOME_LEADER);
    cluster.crashNode(FAR_LEADER);
    CompletableFuture<KvSnapshot> snapshot = openSnapshot();
    assertThat(cluster.measureDuration(snapshot).toMillis()).isLessThan(400);

    cluster.runFor(Duration.ofSeconds(2));
    transferFromHome(HOME_LEADER);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.await(readBalance(snapshot.join(), FAR_ACCOUNT))).isEqualTo(1007);
    assertThat(cluster.await(readBalance(snapshot.join(), HOME_ACCOUNT))).isEqualTo(993);
  }

  @Test
  void gatewayWhoseClockLagsNeverMissesAnAcknowledgedCommit() {
    NodeId gateway = KvCluster.getNode(3, 1);
    cluster.getNetwork().partition(List.of(gateway));
    cluster.getNodeIds().stream()
        .filter(node -> !node.equals(gateway))
        .forEach(
            node ->
                cluster
                    .getSimulation()
                    .getNode(node)
                    .getClock()
                    .jumpWallClock(Duration.ofHours(1)));
    cluster.runFor(Duration.ofSeconds(30));
    transferFromHome(FAR_LEADER);

    KvSnapshot snapshot =
        cluster.await(cluster.getClient(gateway).beginFixedSnapshot(1, List.of(Span.ALL)));
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.awaitSqlState(readBalance(snapshot, FAR_ACCOUNT)))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  /** An earlier request has waited for {@code silenceMillis} when the snapshot begins. */
  @ParameterizedTest
  @CsvSource({"500, 0", "500, 400", "850, 0", "850, 700"})
  void snapshotReadsRowsThatOthersChangeWhileItsRequestIsDelayed(
      int delayMillis, int silenceMillis) {
    cluster
        .getNetwork()
        .setMessageDelay(
            (source, destination, service, _) ->
                Duration.ofMillis(
                    service == Service.TXN
                            && source.equals(HOME_LEADER)
                            && destination.equals(FAR_LEADER)
                        ? delayMillis
                        : 0));
    var _ = openSnapshot();
    cluster.runFor(Duration.ofMillis(silenceMillis));
    CompletableFuture<KvSnapshot> snapshot = openSnapshot();

    for (long endNanos = cluster.getNowNanos() + 2_000_000_000;
        cluster.getNowNanos() < endNanos; ) {
      cluster.await(
          fixture.bank.runTransfer(
              FAR_LEADER, FAR_ACCOUNT, FAR_ACCOUNT + 1, 1, Transfer.Method.DELTA));
    }

    assertThat(
            cluster.await(readBalance(snapshot.join(), FAR_ACCOUNT))
                + cluster.await(readBalance(snapshot.join(), FAR_ACCOUNT + 1)))
        .isEqualTo(2000);
  }

  private void transferFromHome(NodeId gateway) {
    cluster.await(
        fixture.bank.runTransfer(gateway, HOME_ACCOUNT, FAR_ACCOUNT, 7, Transfer.Method.DELTA));
  }

  private CompletableFuture<KvSnapshot> openSnapshot() {
    return cluster.getClient(HOME_LEADER).beginFixedSnapshot(1, List.of(Span.ALL));
  }

  private static CompletableFuture<Long> readBalance(KvSnapshot snapshot, int account) {
    return snapshot
        .read(List.of(new ReadRequest.Get(BankKeys.encodeAccountKey(account))))
        .thenApply(results -> BankKeys.Account.decode(results.getFirst().getValue()).balance());
  }
}
