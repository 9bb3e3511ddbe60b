package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.bank.BankKeys.encodeAccountKey;
import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.StaleSchemaException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the target of a merge must inherit from its source, which another node leads. */
class MergeSemanticsTest {
  private static final Span SOURCE_SPAN = BankKeys.getAccountSpan(HOME_ACCOUNT, HOME_ACCOUNT + 2);
  private static final NodeId SOURCE_LEADER = KvCluster.getNode(1, 0);
  private static final int TARGET_ACCOUNT = HOME_ACCOUNT + 4;

  private final BankFixture fixture = new BankFixture(5);
  private final KvCluster cluster = fixture.cluster;
  private final BankWorkload bank = fixture.bank;
  private final KvClient client = cluster.getClient(HOME_LEADER);

  @Test
  void targetEnforcesTheFenceOfItsSource() {
    GroupId source = splitSource();
    cluster.await(client.fence(List.of(SOURCE_SPAN), 2));
    mergeSource(source);

    KvTransaction older = client.begin(1, null);
    older.put(encodeLedgerKey(HOME_ACCOUNT, 1), Bytes.of(1));

    assertThatThrownBy(() -> cluster.await(older.commit()))
        .isInstanceOf(StaleSchemaException.class);
  }

  @Test
  void lockDoesNotCoverAKeyThatWasWrittenInAnotherGroupMeanwhile() {
    KvTransaction reader = client.begin(KvClient.ANY_SCHEMA_VERSION, null);
    Bytes key = encodeAccountKey(HOME_ACCOUNT);
    Bytes value =
        cluster.await(reader.read(List.of(new ReadRequest.Get(key)))).getFirst().getValue();
    GroupId source = splitSource();
    cluster.await(bank.runTransfer(SOURCE_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));
    mergeSource(source);

    reader.put(key, value);

    assertThat(cluster.awaitSqlState(reader.commit())).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @ValueSource(ints = {TARGET_ACCOUNT, FAR_ACCOUNT})
  void commitThatOnlyTheSourceHasNotPreparedIsNotAppliedInPart(int otherAccount) {
    GroupId source = splitSource();
    NodeId gateway = KvCluster.getNode(4, 0);
    cluster
        .getNetwork()
        .setMessageFilter(
            (_, destination, service, _) ->
                service == Service.TXN && destination.equals(SOURCE_LEADER));
    KvTransaction writer = cluster.getClient(gateway).begin(KvClient.ANY_SCHEMA_VERSION, null);
    List<Bytes> keys = List.of(encodeLedgerKey(HOME_ACCOUNT, 1), encodeLedgerKey(otherAccount, 1));
    keys.forEach(key -> writer.put(key, Bytes.of(1)));
    writer.commit();
    cluster.runFor(Duration.ofMillis(150));
    cluster.crashNode(gateway);

    mergeSource(source);

    try (KvSnapshot snapshot = client.beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION)) {
      List<ReadRequest> reads = keys.stream().<ReadRequest>map(ReadRequest.Get::new).toList();
      assertThat(cluster.await(snapshot.read(reads))).allMatch(result -> result.rows().isEmpty());
    }
  }

  @Test
  void commitWhoseAnswerWasLostBeforeTheMergeIsReportedAsCommitted() {
    GroupId source = splitSource();
    NodeId gateway = KvCluster.getNode(4, 0);
    cluster
        .getNetwork()
        .setMessageFilter(
            (from, destination, service, _) ->
                service == Service.TXN
                    && from.equals(SOURCE_LEADER)
                    && destination.equals(gateway));
    KvTransaction writer = cluster.getClient(gateway).begin(KvClient.ANY_SCHEMA_VERSION, null);
    // A repetition of the commit would fail this condition.
    writer.putIfAbsent(encodeLedgerKey(HOME_ACCOUNT, 1), Bytes.of(1));
    CompletableFuture<Long> commit = writer.commit();
    cluster.runFor(Duration.ofMillis(100));

    mergeSource(source);

    assertThat(cluster.awaitSqlState(commit)).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
  }

  @Test
  void targetWritesAtOnceAndAboveEveryReadOfItsSource() {
    GroupId source = splitSource();
    long now = cluster.await(bank.runTransfer(SOURCE_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));
    // Messages of the transaction service would carry the source's clock.
    cluster
        .getNetwork()
        .setMessageFilter(
            (from, destination, service, _) -> service == Service.TXN && !from.equals(destination));
    long future = now + Duration.ofHours(1).toNanos();
    try (KvSnapshot snapshot =
        cluster.getClient(SOURCE_LEADER).openSnapshotAt(KvClient.ANY_SCHEMA_VERSION, future)) {
      cluster.await(snapshot.read(List.of(new ReadRequest.Get(encodeAccountKey(HOME_ACCOUNT)))));
    }
    mergeSource(source);

    CompletableFuture<Long> transfer =
        bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1);

    assertThat(cluster.measureDuration(transfer)).isLessThan(Duration.ofMillis(50));
    assertThat(cluster.await(transfer)).isGreaterThan(future);
  }

  private GroupId splitSource() {
    return cluster.placeSpan(
        SOURCE_SPAN, List.of(SOURCE_LEADER, HOME_LEADER, KvCluster.getNode(2, 0)));
  }

  private void mergeSource(GroupId source) {
    cluster.await(cluster.getAdmin(HOME_LEADER).merge(fixture.homeGroup, source));
  }
}
