package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static dev.muro.sim.bank.BankWorkload.ALL_ACCOUNTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupAdmin;
import dev.muro.sim.FaultInjector.Fault;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Packed and staged commits. The second node of each site stages a transaction beyond 2,000 bytes.
 */
class LargeTransactionTest {
  private static final long VERSION = KvClient.ANY_SCHEMA_VERSION;
  private static final StagingLimits LIMITS = new StagingLimits(2000, 4, 8, 1 << 20);
  private static final Bytes VALUE = Bytes.of(1);

  @ParameterizedTest
  @MethodSource("dev.muro.sim.BankSimulationTest#listSeeds")
  void batchesAreAtomicUnderFaultsAndLayoutChanges(long seed) {
    KvCluster cluster = createCluster(seed);
    cluster.setDetectionDelay(Duration.ofSeconds(seed % 2 == 0 ? 2 : 0));
    BatchWorkload batches = new BatchWorkload(cluster, seed);
    LayoutShuffler shuffler = new LayoutShuffler(cluster, 31 * seed + 1);
    shuffler.start();
    List<Fault> faults =
        seed % 3 == 0
            ? List.of(Fault.WIPE_DISK, Fault.ROLL_BACK_DISK)
            : Arrays.stream(Fault.values())
                .filter(fault -> fault != Fault.WIPE_DISK && fault != Fault.ROLL_BACK_DISK)
                .toList();
    new FaultInjector(cluster, 31 * seed + 2).runFaults(faults, Duration.ofSeconds(45));
    shuffler.stop();
    cluster.runFor(Duration.ofSeconds(20));
    batches.stop();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(batches.checkFinalState()).isPositive();
    assertNothingIsStaged(cluster);
  }

  @Test
  void groupIsSplitDuringOverlappingStagedCommits() {
    KvCluster cluster = createCluster(1);
    List<CompletableFuture<Long>> loads =
        IntStream.range(0, 4)
            .mapToObj(
                index -> loadRows(cluster, index * 10_000, (index + 1) * 10_000, 400 + 170 * index))
            .toList();
    cluster
        .getSimulation()
        .runUntil(() -> countStagedChunks(cluster, HOME_LEADER) > 0, KvCluster.AWAIT_TIMEOUT);
    Span span = new Span(encodeLedgerKey(0, 0), encodeLedgerKey(0, 40_000));
    GroupId group = cluster.getLayout(HOME_LEADER).locateKey(span.start()).getGroupId();
    GroupAdmin admin = cluster.getAdmin(HOME_LEADER);

    var split = admin.split(group, GroupAdmin.ANY_GENERATION, List.of(span));
    for (int retryCount = 0; retryCount < 10; retryCount++) {
      split =
          split.exceptionallyCompose(
              _ -> admin.split(group, GroupAdmin.ANY_GENERATION, List.of(span)));
    }
    cluster.getSimulation().runUntil(split::isDone, KvCluster.AWAIT_TIMEOUT);

    assertThat(loads).noneMatch(CompletableFuture::isDone);
    cluster.await(split);
  }

  @Test
  void loadBeyondTheDiskBudgetIsRefusedAndReleasesItsReservation() {
    KvCluster cluster = createCluster(1);
    setSpareBytes(cluster, 20_000);

    assertThat(cluster.awaitSqlState(beginInserts(cluster, HOME_NEIGHBOR, 0, 5000).commit()))
        .isEqualTo(SqlState.DISK_FULL);

    assertNothingIsStaged(cluster);
    cluster.await(beginInserts(cluster, HOME_NEIGHBOR, 0, 500).commit());
    assertThat(countLedgerRows(cluster)).isEqualTo(500);
  }

  @Test
  void longSpilledValuesAreCommittedAndLeaveNoFile() {
    KvCluster cluster = createCluster(1);
    KvTransaction transaction = beginInserts(cluster, HOME_NEIGHBOR, 0, 100);
    Random random = new Random(1);
    Map<Bytes, Bytes> expected = new TreeMap<>();
    for (int count = 0; count < 300; count++) {
      byte[] value = new byte[random.nextInt(2000)];
      random.nextBytes(value);
      Bytes key = encodeLedgerKey(0, random.nextInt(200));
      expected.put(key, Bytes.wrap(value));
      transaction.put(key, Bytes.wrap(value));
    }
    cluster.await(transaction.commit());

    List<ReadRequest> requests =
        expected.keySet().stream().<ReadRequest>map(ReadRequest.Get::new).toList();
    assertThat(
            cluster.await(
                cluster.getClient(HOME_LEADER).beginAdaptiveSnapshot(VERSION).read(requests)))
        .extracting(ReadResult::getValue)
        .containsExactlyElementsOf(expected.values());
    assertThat(cluster.getSimulation().getNode(HOME_NEIGHBOR).getDisk().list())
        .noneMatch(name -> name.startsWith("spill"));
  }

  @Test
  void smallCommitsOutlastLoadsOnAFillingDisk() {
    KvCluster cluster = createCluster(1);
    setSpareBytes(cluster, -1);

    assertThat(cluster.awaitSqlState(beginInserts(cluster, HOME_LEADER, 0, 600).commit()))
        .isEqualTo(SqlState.DISK_FULL);
    cluster.await(beginInserts(cluster, HOME_LEADER, 0, 10).commit());
  }

  private static void setSpareBytes(KvCluster cluster, long byteCount) {
    cluster
        .getNodeIds()
        .forEach(node -> cluster.getSimulation().getNode(node).getDisk().setSpareBytes(byteCount));
    cluster.runFor(Duration.ofSeconds(1));
  }

  private static CompletableFuture<Long> loadRows(
      KvCluster cluster, int firstRow, int endRow, int rowsPerCommit) {
    int nextRow = Math.min(firstRow + rowsPerCommit, endRow);
    CompletableFuture<Long> commit =
        beginInserts(cluster, HOME_NEIGHBOR, firstRow, nextRow).commit();
    return nextRow == endRow
        ? commit
        : commit.thenCompose(_ -> loadRows(cluster, nextRow, endRow, rowsPerCommit));
  }

  @Test
  void pointReadsOfOwnWritesAreSkippedBeyondTheLimitOfTheirRound() {
    KvCluster cluster = createCluster(1);
    KvTransaction transaction = beginInserts(cluster, HOME_NEIGHBOR, 0, 2000);
    List<KeyValue> rows =
        IntStream.range(0, 6)
            .mapToObj(
                index ->
                    new KeyValue(encodeLedgerKey(0, index), Bytes.wrap(new byte[1000 + index])))
            .toList();
    rows.forEach(row -> transaction.put(row.key(), row.value()));
    List<ReadRequest> requests =
        List.of(
            new ReadRequest.Get(rows.get(0).key(), 1),
            new ReadRequest.Get(rows.get(1).key(), 1500),
            new ReadRequest.Get(rows.get(2).key(), 1500),
            new ReadRequest.Get(rows.get(3).key()),
            new ReadRequest.Get(rows.get(4).key(), 1500),
            new ReadRequest.Scan(
                Span.ofKey(rows.get(5).key()), false, 10, 10_000, ReadRequest.Scan.NO_ROWS));

    List<ReadResult> results = cluster.await(transaction.read(requests));

    assertThat(results).hasSameSizeAs(requests);
    for (int index = 0; index < results.size(); index++) {
      boolean isSkipped = index == 2 || index == 4;
      assertThat(results.get(index).resumeSpan() != null)
          .as("read %d is skipped", index)
          .isEqualTo(isSkipped);
      assertThat(results.get(index).rows())
          .isEqualTo(isSkipped ? List.of() : List.of(rows.get(index)));
    }
  }

  @Test
  void scansOfOwnWritesAreSkippedBeyondTheLimitOfTheirRound() {
    KvCluster cluster = createCluster(1);
    KvTransaction transaction = beginInserts(cluster, HOME_NEIGHBOR, 0, 2000);
    KeyValue row = new KeyValue(encodeLedgerKey(0, 0), Bytes.wrap(new byte[128 << 10]));
    transaction.put(row.key(), row.value());
    Span span = Span.ofKey(row.key());
    ReadRequest scan = new ReadRequest.Scan(span, false, 10, 1 << 20);

    List<ReadResult> results = cluster.await(transaction.read(Collections.nCopies(200, scan)));

    assertThat(results.subList(0, 128)).containsOnly(new ReadResult(List.of(row), null));
    assertThat(results.subList(128, 200)).extracting(ReadResult::resumeSpan).containsOnly(span);
    assertThat(results.subList(128, 200)).flatExtracting(ReadResult::rows).isEmpty();
  }

  @Test
  void crashOfTheGatewayDuringStagingLeavesNothing() {
    KvCluster cluster = createCluster(1);
    beginInserts(cluster, HOME_NEIGHBOR, 0, 2000).commit();
    cluster
        .getSimulation()
        .runUntil(() -> countStagedChunks(cluster, HOME_LEADER) > 20, KvCluster.AWAIT_TIMEOUT);

    cluster.crashNode(HOME_NEIGHBOR);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.startNode(HOME_NEIGHBOR);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(countLedgerRows(cluster)).isZero();
    assertNothingIsStaged(cluster);
  }

  @Test
  void commitOutlivesACrashOfTheLeaderDuringStaging() {
    KvCluster cluster = createCluster(1);
    CompletableFuture<Long> commit = beginInserts(cluster, HOME_NEIGHBOR, 0, 2000).commit();
    cluster
        .getSimulation()
        .runUntil(() -> countStagedChunks(cluster, HOME_LEADER) > 20, KvCluster.AWAIT_TIMEOUT);

    cluster.crashNode(HOME_LEADER);
    cluster.await(commit);
    cluster.startNode(HOME_LEADER);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(countLedgerRows(cluster)).isEqualTo(2000);
    assertNothingIsStaged(cluster);
  }

  @Test
  void lookupSeesACommitWhoseChunksAreStillBeingApplied() {
    KvCluster cluster = createCluster(1);
    CompletableFuture<Long> commit = beginInserts(cluster, HOME_NEIGHBOR, 0, 2000).commit();
    cluster
        .getSimulation()
        .runUntil(
            () ->
                Mvcc.get(cluster.getStore(HOME_LEADER), encodeLedgerKey(0, 0), Mvcc.MAX_TIMESTAMP)
                        .value()
                    != null,
            KvCluster.AWAIT_TIMEOUT);

    var lookup =
        cluster
            .getClient(HOME_LEADER)
            .beginAdaptiveSnapshot(VERSION)
            .read(List.of(new ReadRequest.Get(encodeLedgerKey(0, 1999))));

    assertThat(cluster.measureDuration(lookup)).isLessThan(Duration.ofMillis(2));
    assertThat(lookup.resultNow().getFirst().getValue()).isEqualTo(VALUE);
    assertThat(commit).isNotDone();
  }

  /** The first node of a site packs these commits, and the second stages them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void exactlyOneOfTwoConcurrentLoadsInsertsTheirCommonKey(int nodeIndex) {
    KvCluster cluster = createCluster(1);
    NodeId gateway = KvCluster.getNode(0, nodeIndex);
    KvTransaction second = beginInserts(cluster, gateway, 500, 1000);
    second.putIfAbsent(encodeLedgerKey(0, 400), VALUE);

    List<CompletableFuture<Long>> commits =
        List.of(beginInserts(cluster, gateway, 0, 500).commit(), second.commit());

    assertThat(commits.stream().map(cluster::awaitSqlState))
        .containsExactly(SqlState.SUCCESSFUL_COMPLETION, SqlState.SERIALIZATION_FAILURE);
    assertThat(commits.getLast().exceptionNow())
        .isInstanceOfSatisfying(
            ConditionFailedException.class,
            failure -> assertThat(failure.getKey()).isEqualTo(encodeLedgerKey(0, 400)));
    assertThat(countLedgerRows(cluster)).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 400, 999})
  void duplicateKeyOfAStagedChunkIsReportedBeforeLaterAnswers(int duplicateRow) {
    KvCluster cluster = createCluster(1);
    cluster.await(beginInserts(cluster, HOME_NEIGHBOR, duplicateRow, duplicateRow + 1).commit());
    cluster.getSimulation().getNetwork().setReordering(0.5, Duration.ofMillis(100));

    for (int attempt = 0; attempt < 5; attempt++) {
      assertThatThrownBy(
              () -> cluster.await(beginInserts(cluster, HOME_NEIGHBOR, 0, 1000).commit()))
          .isInstanceOfSatisfying(
              ConditionFailedException.class,
              failure -> assertThat(failure.getKey()).isEqualTo(encodeLedgerKey(0, duplicateRow)));
    }

    cluster.runFor(Duration.ofSeconds(20));
    assertThat(countLedgerRows(cluster)).isOne();
    assertNothingIsStaged(cluster);
  }

  @Test
  void writesBeyondTheLimitAreRefusedBeforeTheCommit() {
    KvCluster cluster = createCluster(1);

    assertThatThrownBy(() -> beginInserts(cluster, HOME_NEIGHBOR, 0, 40_000))
        .isInstanceOfSatisfying(
            MuroException.class,
            failure ->
                assertThat(failure.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
  }

  static void assertNothingIsStaged(KvCluster cluster) {
    cluster.runFor(Duration.ofSeconds(3));
    for (NodeId node : cluster.getNodeIds()) {
      assertThat(countStagedChunks(cluster, node)).as("chunks on %s", node).isZero();
      assertThat(
              countKeys(cluster, node, StoreKeys.encodeNodeKey(Bytes.ofUtf8("spill/")), _ -> true))
          .as("spilled writes on %s", node)
          .isZero();
    }
  }

  private static KvCluster createCluster(long seed) {
    return new BankFixture(new KvCluster(seed, LIMITS), seed).cluster;
  }

  private static KvTransaction beginInserts(
      KvCluster cluster, NodeId gateway, int firstRow, int endRow) {
    KvTransaction transaction = cluster.getClient(gateway).begin(VERSION, null);
    IntStream.range(firstRow, endRow)
        .forEach(row -> transaction.putIfAbsent(encodeLedgerKey(0, row), VALUE));
    return transaction;
  }

  private static int countLedgerRows(KvCluster cluster) {
    KvSnapshot snapshot =
        cluster.await(
            cluster.getClient(HOME_LEADER).beginFixedSnapshot(VERSION, List.of(ALL_ACCOUNTS)));
    return cluster.await(BankWorkload.scanAll(snapshot, ALL_ACCOUNTS, false)).size()
        - BankWorkload.ACCOUNT_COUNT;
  }

  /** Counts the records in section 126 of all groups. */
  private static int countStagedChunks(KvCluster cluster, NodeId node) {
    return countKeys(
        cluster, node, Bytes.of(3), key -> StoreKeys.decodeGroupKey(key).get(0) == 126);
  }

  private static int countKeys(
      KvCluster cluster, NodeId node, Bytes prefix, Predicate<Bytes> filter) {
    int count = 0;
    try (StoreIterator iterator =
        cluster.getStore(node).openIterator(Span.ofPrefix(prefix), Direction.FORWARD)) {
      while (iterator.next()) {
        count += filter.test(iterator.getKey()) ? 1 : 0;
      }
    }
    return count;
  }
}
