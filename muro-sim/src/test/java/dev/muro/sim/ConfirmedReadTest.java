package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.BankFixture.QUIET_ACCOUNT;
import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadPolicy;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads in a site whose machines were suspended with both clocks, while another site wrote. */
class ConfirmedReadTest {
  private static final Bytes HOME_KEY = encodeLedgerKey(HOME_ACCOUNT, 1);
  private static final Bytes LEASED_KEY = encodeLedgerKey(QUIET_ACCOUNT, 1);
  private static final NodeId WRITER = KvCluster.getNode(1, 0);
  private static final List<NodeId> HOME_NODES = KvCluster.listSiteNodes(0);

  private enum ReadPath {
    DIRECT,
    MIRROR,
    READ_LEASE,
    FIXED_SNAPSHOT,
    SHARED_TIMESTAMP,
    TRANSACTION_SNAPSHOT,
    LOCKED,
    LEASED_IN_TRANSACTION,
    PEEK;

    Bytes getKey() {
      return this == READ_LEASE || this == LEASED_IN_TRANSACTION ? LEASED_KEY : HOME_KEY;
    }
  }

  private final KvCluster cluster =
      new BankFixture(KvCluster.createWithMirrors(1, StagingLimits.DEFAULT), 1).cluster;

  @ParameterizedTest
  @EnumSource
  void confirmedReadIsFresh(ReadPath path) {
    assertThat(readAfterSuspension(path, /* isConfirmed= */ true)).isEqualTo(Bytes.of(2));
  }

  /**
   * Shows that each path of {@link #confirmedReadIsFresh} meets a lease that has outlasted the
   * suspension. A transaction's snapshot also asks the leaders in other sites.
   */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "TRANSACTION_SNAPSHOT")
  void leasedReadIsOutdatedOnlyForTheRestOfItsLease(ReadPath path) {
    assertThat(readAfterSuspension(path, /* isConfirmed= */ false)).isEqualTo(Bytes.of(1));

    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.await(readValue(path, /* isConfirmed= */ false))).isEqualTo(Bytes.of(2));
  }

  @Test
  void writeAfterAnOutdatedReadLosesNoUpdate() {
    cluster.commitValue(WRITER, HOME_KEY, 1);
    suspendHomeSite(() -> cluster.commitValue(WRITER, HOME_KEY, 2));
    KvTransaction transaction = cluster.getClient(HOME_LEADER).begin(1, null);
    assertThat(cluster.await(readKey(transaction, HOME_KEY))).isEqualTo(Bytes.of(1));

    transaction.put(HOME_KEY, Bytes.of(3));

    assertThat(cluster.awaitSqlState(transaction.commit()))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(cluster.readValue(WRITER, HOME_KEY)).isEqualTo(Bytes.of(2));
  }

  @Test
  void confirmedInsertDoesNotConflictWithADeletedRow() {
    cluster.commitValue(WRITER, HOME_KEY, 1);
    suspendHomeSite(
        () -> {
          KvTransaction deletion = cluster.getClient(WRITER).begin(1, null);
          deletion.delete(HOME_KEY);
          cluster.await(deletion.commit());
        });
    KvTransaction insertion = startStatement(HOME_LEADER, /* isConfirmed= */ true).begin(1, null);

    insertion.putIfAbsent(HOME_KEY, Bytes.of(3));

    assertThat(cluster.awaitSqlState(insertion.commit())).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
  }

  /** The leader keeps its term, but by its clock the read arrives before the gateway's decision. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAConfirmedReadSeesACommitThatWasDecidedDuringAShortSuspension(boolean isConfirmed) {
    KvTransaction transaction = cluster.getClient(WRITER).begin(1, null);
    transaction.put(HOME_KEY, Bytes.of(2));
    transaction.put(encodeLedgerKey(BankFixture.FAR_ACCOUNT, 1), Bytes.of(2));
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    delayRequestsTo(BankFixture.FAR_LEADER);
    CompletableFuture<Long> commit = transaction.commit();
    cluster.runFor(Duration.ofMillis(60));
    delayRequestsTo(HOME_LEADER);
    cluster.getSimulation().getNode(HOME_LEADER).suspendWithClocks(() -> cluster.await(commit));

    assertThat(cluster.await(readValue(ReadPath.DIRECT, isConfirmed)))
        .isEqualTo(isConfirmed ? Bytes.of(2) : null);
  }

  @Test
  void confirmationTakesOneRoundTripToTheNearestFollower() {
    assertThat(
            cluster.measureDuration(readValue(ReadPath.DIRECT, /* isConfirmed= */ true)).toMillis())
        .isBetween(20L, 22L);
  }

  @Test
  void cutOffSiteRefusesAConfirmedReadDuringItsLease() {
    cluster.getNetwork().partition(HOME_NODES);

    CompletableFuture<Bytes> value = readValue(ReadPath.DIRECT, /* isConfirmed= */ true);

    assertThat(cluster.measureDuration(value)).isLessThan(Duration.ofSeconds(5));
    assertThat(cluster.awaitSqlState(value)).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  private Bytes readAfterSuspension(ReadPath path, boolean isConfirmed) {
    cluster.commitValue(WRITER, path.getKey(), 1);
    // The reads fill the mirror, and the time lets the read lease cover the key again.
    for (int readCount = 0; readCount < 5; readCount++) {
      cluster.readValue(HOME_NEIGHBOR, path.getKey());
      cluster.runFor(Duration.ofMillis(400));
    }
    suspendHomeSite(() -> cluster.commitValue(WRITER, path.getKey(), 2));
    return cluster.await(readValue(path, isConfirmed));
  }

  /** The site learns nothing for the first 100 ms after the suspension. */
  private void suspendHomeSite(Runnable absence) {
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    cluster.getNetwork().partition(HOME_NODES);
    cluster
        .getSimulation()
        .getNode(HOME_LEADER)
        .suspendWithClocks(
            () -> cluster.getSimulation().getNode(HOME_NEIGHBOR).suspendWithClocks(absence));
    cluster.schedule(Duration.ofMillis(100).toNanos(), cluster.getNetwork()::heal);
  }

  private void delayRequestsTo(NodeId node) {
    cluster
        .getNetwork()
        .setMessageDelay(
            (_, destination, service, _) ->
                Duration.ofMillis(destination.equals(node) && service != Service.RAFT ? 250 : 0));
  }

  private KvClient startStatement(NodeId gateway, boolean isConfirmed) {
    KvClient client = cluster.getClient(gateway);
    client.startStatement(() -> false);
    client.setReadConfirmation(isConfirmed);
    return client;
  }

  private CompletableFuture<Bytes> readValue(ReadPath path, boolean isConfirmed) {
    KvClient client =
        startStatement(path == ReadPath.MIRROR ? HOME_NEIGHBOR : HOME_LEADER, isConfirmed);
    Bytes key = path.getKey();
    List<Span> spans = List.of(Span.ofKey(key));
    return switch (path) {
      case DIRECT, MIRROR, READ_LEASE -> readKey(client.beginAdaptiveSnapshot(1), key);
      case FIXED_SNAPSHOT ->
          client.beginFixedSnapshot(1, spans).thenCompose(snapshot -> readKey(snapshot, key));
      // The tasks of a distributed query read like this.
      case SHARED_TIMESTAMP ->
          client
              .beginFixedSnapshot(1, spans)
              .thenCompose(
                  snapshot ->
                      readKey(
                          cluster
                              .getClient(HOME_NEIGHBOR)
                              .openSnapshotAt(1, snapshot.getTimestamp()),
                          key));
      case PEEK -> client.begin(1, null).peekValue(key).thenApply(result -> result.getValue());
      case TRANSACTION_SNAPSHOT, LOCKED, LEASED_IN_TRANSACTION -> {
        KvTransaction transaction = client.begin(1, null);
        transaction.setReadOptions(
            transaction
                .getReadOptions()
                .withPolicy(
                    path == ReadPath.TRANSACTION_SNAPSHOT ? ReadPolicy.SNAPSHOT : ReadPolicy.LOCK));
        transaction.setReadOptions(
            transaction.getReadOptions().withLeases(path == ReadPath.LEASED_IN_TRANSACTION));
        yield readKey(transaction, key)
            .thenCompose(value -> transaction.commit().thenApply(_ -> value));
      }
    };
  }

  private static CompletableFuture<Bytes> readKey(KvReader reader, Bytes key) {
    return reader
        .read(List.of(new ReadRequest.Get(key)))
        .thenApply(results -> results.getFirst().getValue());
  }
}
