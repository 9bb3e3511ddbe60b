package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static dev.muro.sim.bank.BankKeys.encodeAccountKey;
import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static dev.muro.sim.bank.BankWorkload.ALL_ACCOUNTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.StaleSchemaException;
import dev.muro.txn.api.WorkloadObserver;
import dev.muro.txn.api.WorkloadSample;
import dev.muro.txn.protocol.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior that the key-value API documents, on a cluster without faults. */
class TransactionSemanticsTest {
  private static final long VERSION = 5;
  private static final Bytes VALUE = Bytes.of(1);

  private final List<WorkloadSample> samples = new ArrayList<>();
  private final KvCluster cluster = new KvCluster(3, new SampleCollector());
  private final BankFixture fixture = new BankFixture(cluster, 3);
  private final KvClient client = cluster.getClient(HOME_LEADER);

  private final class SampleCollector implements WorkloadObserver {
    @Override
    public double drawSampleWeight(boolean analytic) {
      return 1;
    }

    @Override
    public void recordSample(WorkloadSample sample) {
      samples.add(sample);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME_ACCOUNT, FAR_ACCOUNT})
  void exactlyOneOfTwoSitesInsertsAUniqueKey(int otherRowAccount) {
    Bytes uniqueKey = encodeLedgerKey(HOME_ACCOUNT, 1);
    List<CompletableFuture<Long>> commits = new ArrayList<>();
    for (NodeId gateway : List.of(BankFixture.QUIET_LEADER, FAR_LEADER)) {
      KvTransaction transaction = cluster.getClient(gateway).begin(VERSION, null);
      transaction.putIfAbsent(uniqueKey, VALUE);
      transaction.put(encodeLedgerKey(otherRowAccount, 100 + gateway.value()), VALUE);
      commits.add(transaction.commit());
    }

    commits.forEach(cluster::measureDuration);

    assertThat(commits)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .singleElement()
        .satisfies(
            loser -> assertThat(loser.exceptionNow()).isInstanceOf(ConditionFailedException.class));
    assertThat(scanFresh(ALL_ACCOUNTS)).hasSize(BankWorkload.ACCOUNT_COUNT + 2);
  }

  @Test
  void missingRequiredKeyFailsTheCommitInEveryGroup() {
    KvTransaction transaction = client.begin(VERSION, null);
    Bytes missing = encodeLedgerKey(FAR_ACCOUNT, 1);
    transaction.put(encodeLedgerKey(HOME_ACCOUNT, 1), VALUE);
    transaction.requirePresent(missing);

    assertThatThrownBy(() -> cluster.await(transaction.commit()))
        .isInstanceOfSatisfying(
            ConditionFailedException.class, e -> assertThat(e.getKey()).isEqualTo(missing));
    assertThat(scanFresh(ALL_ACCOUNTS)).hasSize(BankWorkload.ACCOUNT_COUNT);
  }

  @Test
  void pagedScansSeeBufferedWritesLikeASortedMap() {
    NavigableMap<Bytes, Bytes> expected = new TreeMap<>();
    scanFresh(ALL_ACCOUNTS).forEach(row -> expected.put(row.key(), row.value()));
    KvTransaction transaction = client.begin(VERSION, null);
    Random random = new Random(1);
    for (int step = 0; step < 60; step++) {
      int account = random.nextInt(BankWorkload.ACCOUNT_COUNT);
      Bytes key = random.nextBoolean() ? encodeAccountKey(account) : encodeLedgerKey(account, 1);
      if (random.nextBoolean()) {
        transaction.put(key, Bytes.of(step));
        expected.put(key, Bytes.of(step));
      } else {
        transaction.delete(key);
        expected.remove(key);
      }
      ReadRequest.Scan scan =
          new ReadRequest.Scan(
              ALL_ACCOUNTS, random.nextBoolean(), 1 + random.nextInt(20), 1 + random.nextInt(900));

      assertThat(readPages(transaction, scan))
          .containsExactlyElementsOf(
              (scan.reverse() ? expected.descendingMap() : expected)
                  .entrySet().stream()
                      .map(row -> new KeyValue(row.getKey(), row.getValue()))
                      .toList());
    }
    cluster.await(transaction.commit());
    assertThat(scanFresh(ALL_ACCOUNTS)).hasSize(expected.size());
  }

  @Test
  void phantomsPreventWriteSkew() {
    Span homeLedger = BankKeys.getAccountSpan(HOME_ACCOUNT, HOME_ACCOUNT + 1);
    Span nearLedger = BankKeys.getAccountSpan(NEAR_ACCOUNT, NEAR_ACCOUNT + 1);
    KvTransaction first = client.begin(VERSION, null);
    KvTransaction second = client.begin(VERSION, null);
    cluster.await(BankWorkload.scanAll(first, homeLedger, false));
    cluster.await(BankWorkload.scanAll(second, nearLedger, false));
    first.put(encodeLedgerKey(NEAR_ACCOUNT, 1), VALUE);
    second.put(encodeLedgerKey(HOME_ACCOUNT, 1), VALUE);

    List<CompletableFuture<Long>> commits = List.of(first.commit(), second.commit());

    assertThat(commits.stream().map(cluster::awaitSqlState))
        .containsExactlyInAnyOrder(SqlState.SUCCESSFUL_COMPLETION, SqlState.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transactionOutlivesASplitAndLeaderChangeUnlessItsRowChanged(boolean rowChanges) {
    KvTransaction transaction = client.begin(VERSION, null);
    cluster.await(transaction.readForUpdate(getAccount(HOME_ACCOUNT)));
    cluster.placeSpan(
        BankKeys.getAccountSpan(HOME_ACCOUNT, HOME_ACCOUNT + 2),
        List.of(KvCluster.getNode(1, 0), HOME_LEADER, KvCluster.getNode(2, 0)));
    if (rowChanges) {
      cluster.await(fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));
    }
    transaction.put(encodeAccountKey(HOME_ACCOUNT), VALUE);

    assertThat(cluster.awaitSqlState(transaction.commit()))
        .isEqualTo(rowChanges ? SqlState.SERIALIZATION_FAILURE : SqlState.SUCCESSFUL_COMPLETION);
  }

  @Test
  void lockWaitOutlastsTheUnavailabilityTimeoutAndEndsWithRollback() {
    KvTransaction holder = client.begin(VERSION, null);
    cluster.await(holder.readForUpdate(getAccount(FAR_ACCOUNT)));
    KvTransaction cancelled = client.begin(VERSION, null);
    var cancelledRead = cancelled.read(getAccount(FAR_ACCOUNT));
    var waitingRead = client.begin(VERSION, null).read(getAccount(FAR_ACCOUNT));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(waitingRead).isNotDone();

    cancelled.rollback();
    assertThat(cluster.awaitSqlState(cancelledRead)).isEqualTo(SqlState.QUERY_CANCELED);
    holder.rollback();

    assertThat(cluster.await(waitingRead)).hasSize(1);
  }

  @Test
  void readOfALostWriteIsNeverConfirmed() {
    // A gateway that already knew of the partition would not send the commit.
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    cluster.getNetwork().partition(KvCluster.listSiteNodes(0));
    fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1);
    cluster.runFor(Duration.ofMillis(5));
    KvTransaction reader = client.begin(VERSION, null);
    Bytes value = cluster.await(reader.read(getAccount(HOME_ACCOUNT))).getFirst().getValue();
    assertThat(BankKeys.Account.decode(value).version()).isOne();
    CompletableFuture<Void> confirmation = reader.confirmReads();
    cluster.runFor(Duration.ofSeconds(3));

    cluster.getNetwork().heal();

    assertThat(cluster.awaitSqlState(confirmation)).isNotEqualTo(SqlState.SUCCESSFUL_COMPLETION);
    // That attempt may have reached no leader. The next leader has another entry at the same index.
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.awaitSqlState(reader.confirmReads()))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.awaitSqlState(reader.commit())).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void fenceRejectsOlderVersionsEvenAfterASplit() {
    KvTransaction older = client.begin(VERSION, null);
    older.put(encodeLedgerKey(HOME_ACCOUNT, 1), VALUE);

    cluster.await(client.fence(List.of(ALL_ACCOUNTS), VERSION + 1));
    cluster.placeSpan(
        BankKeys.getAccountSpan(HOME_ACCOUNT, HOME_ACCOUNT + 2),
        List.of(HOME_LEADER, KvCluster.getNode(1, 0), KvCluster.getNode(2, 0)));

    assertThatThrownBy(() -> cluster.await(older.commit()))
        .isInstanceOf(StaleSchemaException.class);
    var leasedRead =
        client.beginAdaptiveSnapshot(VERSION).read(getAccount(BankFixture.QUIET_ACCOUNT));
    assertThatThrownBy(() -> cluster.await(leasedRead)).isInstanceOf(StaleSchemaException.class);
    cluster.await(client.beginAdaptiveSnapshot(VERSION + 1).read(getAccount(HOME_ACCOUNT)));
  }

  @Test
  void clearSpansRemovesRowsAcrossGroups() {
    cluster.await(
        client.clearSpans(List.of(BankKeys.getAccountSpan(4, 28)), KvClient.ANY_SCHEMA_VERSION));

    assertThat(scanFresh(ALL_ACCOUNTS)).hasSize(8);
  }

  @Test
  void openSnapshotKeepsItsVersionsUntilItIsClosed() {
    KvSnapshot snapshot =
        cluster.await(
            cluster.getClient(FAR_LEADER).beginFixedSnapshot(VERSION, List.of(ALL_ACCOUNTS)));
    List<KeyValue> before = scanFresh(ALL_ACCOUNTS);
    cluster.await(fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));
    Bytes key = encodeAccountKey(HOME_ACCOUNT);

    cluster.runFor(Duration.ofSeconds(130));
    assertThat(cluster.await(BankWorkload.scanAll(snapshot, ALL_ACCOUNTS, false)))
        .isEqualTo(before);
    snapshot.close();
    cluster.runFor(Duration.ofSeconds(90));
    // The old version is a patch, which the next write of its key drops.
    cluster.await(fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));

    assertThat(Mvcc.get(cluster.getStore(HOME_LEADER), key, snapshot.getTimestamp()).value())
        .isNull();
    var lateRead =
        client.openSnapshotAt(VERSION, snapshot.getTimestamp()).read(getAccount(HOME_ACCOUNT));
    assertThatThrownBy(() -> cluster.await(lateRead)).hasMessageContaining("snapshot too old");
  }

  @Test
  void largeCommitIsReadBackAndAnOversizedOneIsRejected() {
    KvTransaction transaction = client.begin(VERSION, null);
    Bytes value = Bytes.wrap(new byte[200]);
    for (int row = 0; row < 10_000; row++) {
      transaction.putIfAbsent(encodeLedgerKey(row % BankWorkload.ACCOUNT_COUNT, row), value);
    }
    cluster.await(transaction.commit());
    assertThat(scanFresh(ALL_ACCOUNTS)).hasSize(BankWorkload.ACCOUNT_COUNT + 10_000);

    Bytes oversized = Bytes.wrap(new byte[KvTransaction.MAX_WRITE_BYTES]);
    assertThatThrownBy(() -> client.begin(VERSION, null).put(encodeAccountKey(0), oversized))
        .isInstanceOfSatisfying(
            MuroException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
  }

  @Test
  void lookupsBeyondTheSizeLimitAreRefused() {
    Bytes key = encodeLedgerKey(0, 1);
    KvTransaction writer = client.begin(VERSION, null);
    writer.put(key, Bytes.wrap(new byte[1 << 20]));
    cluster.await(writer.commit());
    List<ReadRequest> lookups = Collections.nCopies(10_000, new ReadRequest.Get(key));

    for (KvReader reader :
        List.of(client.beginAdaptiveSnapshot(VERSION), client.begin(VERSION, null))) {
      assertThat(cluster.await(reader.read(lookups.subList(0, 30)))).hasSize(30);
      assertThat(cluster.awaitSqlState(reader.read(lookups)))
          .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    }
  }

  @Test
  void observerSeesReadRoundsAndWrittenKeys() {
    samples.clear();

    cluster.await(fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, NEAR_ACCOUNT));
    try (KvSnapshot snapshot = client.withoutSampling().beginAdaptiveSnapshot(VERSION)) {
      cluster.await(snapshot.read(getAccount(HOME_ACCOUNT)));
    }
    cluster.await(fixture.bank.readAccount(HOME_LEADER, FAR_ACCOUNT));
    cluster.runFor(Duration.ofNanos(Timeouts.TICK_NANOS));

    assertThat(samples).extracting(WorkloadSample::readOnly).containsExactly(false, true);
    assertThat(samples.getFirst().writtenKeys()).hasSize(4);
    assertThat(samples.getLast().readRounds().getFirst().keys())
        .containsExactly(encodeAccountKey(FAR_ACCOUNT));
  }

  private static List<ReadRequest> getAccount(int account) {
    return List.of(new ReadRequest.Get(encodeAccountKey(account)));
  }

  private List<KeyValue> readPages(KvReader reader, ReadRequest.Scan scan) {
    List<KeyValue> rows = new ArrayList<>();
    for (Span span = scan.span(); span != null; ) {
      ReadResult page = cluster.await(reader.read(List.of(scan.withSpan(span)))).getFirst();
      assertThat(page.rows()).hasSizeLessThanOrEqualTo(scan.maxRows());
      rows.addAll(page.rows());
      span = page.resumeSpan();
    }
    return rows;
  }

  private List<KeyValue> scanFresh(Span span) {
    try (KvSnapshot snapshot = cluster.await(client.beginFixedSnapshot(VERSION, List.of(span)))) {
      return cluster.await(BankWorkload.scanAll(snapshot, span, false));
    }
  }
}
