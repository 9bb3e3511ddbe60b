package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static dev.muro.sim.BankFixture.NEAR_LEADER;
import static dev.muro.sim.BankFixture.QUIET_ACCOUNT;
import static dev.muro.sim.BankFixture.QUIET_LEADER;
import static dev.muro.sim.bank.BankKeys.encodeAccountKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads at {@code HOME_NEIGHBOR} from its mirror of the group that {@code HOME_LEADER} leads. */
class MirrorTest {

  private static final long SEED = Long.getLong("muro.sim.firstSeed", 1);
  private static final NodeId FOLLOWER = KvCluster.getNode(1, 0);
  private static final List<Span> HOME_PAIR =
      List.of(BankKeys.getAccountSpan(HOME_ACCOUNT, HOME_ACCOUNT + 2));
  private static final List<ReadRequest> HOME_READ =
      List.of(new ReadRequest.Get(encodeAccountKey(HOME_ACCOUNT)));

  private final BankFixture fixture =
      new BankFixture(KvCluster.createWithMirrors(SEED, StagingLimits.DEFAULT), SEED);
  private final KvCluster cluster = fixture.cluster;
  private final BankWorkload bank = fixture.bank;
  private final GroupAdmin admin = cluster.getAdmin(HOME_LEADER);

  @BeforeEach
  void startMirror() {
    fillMirror(HOME_READ);
  }

  @AfterEach
  void checkHistory() {
    restoreBatches();
    cluster.runFor(Duration.ofSeconds(2));
    bank.checkFinalState(FOLLOWER);
  }

  @Test
  void writesUpdateRowsAndScansWithoutWaitingForTheMirror() {
    Span ledger = Span.ofPrefix(encodeAccountKey(HOME_ACCOUNT));
    List<ReadRequest> scan = List.of(new ReadRequest.Scan(ledger, true, 10, 4096));
    fillMirror(scan);

    Duration commitTime =
        cluster.measureDuration(
            bank.runDeferredTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));
    assertThat(readAt(HOME_NEIGHBOR, HOME_READ)).isNotDone();
    cluster.runFor(Duration.ofMillis(10));

    assertThat(commitTime).isLessThan(Duration.ofMillis(25));
    List<ReadResult> expected = cluster.await(readAt(HOME_LEADER, scan));
    assertThat(readAt(HOME_NEIGHBOR, scan)).isCompletedWithValue(expected);
    assertThat(expected.getFirst().rows())
        .hasSize(2)
        .allSatisfy(
            row ->
                assertThat(readAt(HOME_NEIGHBOR, List.of(new ReadRequest.Get(row.key()))))
                    .isCompletedWithValue(List.of(ReadResult.ofValue(row.key(), row.value()))));
  }

  @Test
  void onlyTheFirstCommitWaitsForTheLeaseOfAnUnreachableMirror() {
    dropBatches();

    assertThat(cluster.measureDuration(transferAt(HOME_LEADER)))
        .isBetween(Duration.ofMillis(100), Duration.ofMillis(300));

    assertThat(bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT)).isNotDone();
    assertThat(cluster.measureDuration(transferAt(HOME_LEADER))).isLessThan(Duration.ofMillis(25));
  }

  @Test
  void leaderTransferWaitsForTheLease() {
    dropBatches();

    cluster.await(admin.transferLeader(fixture.homeGroup, FOLLOWER));

    assertThat(readAt(HOME_NEIGHBOR, HOME_READ)).isNotDone();
  }

  @Test
  void leaderTransferRevokesTheLeaseOfAReachableMirror() {
    assertThat(cluster.measureDuration(admin.transferLeader(fixture.homeGroup, FOLLOWER)))
        .isLessThan(Duration.ofMillis(220));
  }

  @Test
  void splitWaitsForTheLease() {
    dropBatches();

    cluster.await(admin.split(fixture.homeGroup, GroupAdmin.ANY_GENERATION, HOME_PAIR));

    assertThat(readAt(HOME_NEIGHBOR, HOME_READ)).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fenceRejectsOlderSchemaVersions(boolean dropsBatches) {
    if (dropsBatches) {
      dropBatches();
    }

    cluster.await(cluster.getClient(HOME_LEADER).fence(HOME_PAIR, 2));

    assertThat(readAt(HOME_NEIGHBOR, HOME_READ)).isNotDone();
    cluster.runFor(Duration.ofMillis(500));
    assertThat(readAt(HOME_NEIGHBOR, HOME_READ)).isNotDone();
    assertThat(bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT).isDone()).isEqualTo(!dropsBatches);
  }

  @Test
  void rowThatWasSplitOffWrittenAndMergedBackIsReadAgain() {
    GroupId child =
        cluster
            .await(admin.split(fixture.homeGroup, GroupAdmin.ANY_GENERATION, HOME_PAIR))
            .newGroup()
            .groupId();
    cluster.await(transferAt(HOME_LEADER));
    cluster.await(admin.merge(fixture.homeGroup, child));
    cluster.runFor(Duration.ofMillis(500));

    assertThat(cluster.await(bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT)).version()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3 << 20})
  void largeValuesAndClearedSpansReplaceCachedRows(int valueBytes) {
    Bytes key = BankKeys.encodeLedgerKey(HOME_ACCOUNT, 1);
    List<ReadRequest> read = List.of(new ReadRequest.Get(key));
    fillMirror(read);

    KvTransaction insertion = cluster.getClient(HOME_LEADER).begin(1, null);
    insertion.put(key, Bytes.wrap(new byte[valueBytes]));
    cluster.await(insertion.commit());
    cluster.runFor(Duration.ofMillis(100));
    assertThat(cluster.await(readAt(HOME_NEIGHBOR, read)).getFirst().rows().size()).isOne();

    cluster.await(
        cluster
            .getClient(HOME_LEADER)
            .clearSpans(List.of(Span.ofPrefix(key)), KvClient.ANY_SCHEMA_VERSION));
    cluster.runFor(Duration.ofMillis(100));
    assertThat(cluster.await(readAt(HOME_NEIGHBOR, read))).containsExactly(ReadResult.EMPTY);
  }

  @Test
  void pausedMirrorServesNothingUntilItHasCaughtUpAndKeepsItsCache() {
    cluster.getSimulation().getNode(HOME_NEIGHBOR).pause();
    cluster.runFor(Duration.ofMillis(400));
    cluster.await(transferAt(HOME_LEADER));
    cluster.runFor(Duration.ofMillis(1));
    cluster.getSimulation().getNode(HOME_NEIGHBOR).resume();

    // It reads the old row before the next batch, and validates under that batch's lease.
    preemptNextValidation();
    assertThat(cluster.await(bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT)).version()).isOne();

    assertThat(bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT)).isCompleted();
  }

  @Test
  void timestampAboveTheLastBatchIsReadAtTheLeader() {
    cluster
        .getNetwork()
        .setMessageDelay(
            (source, destination, _, _) ->
                Duration.ofMillis(isBatchDirection(source, destination) ? 70 : 0));
    CompletableFuture<Long> earlier = transferAt(HOME_LEADER);
    cluster.runFor(Duration.ofMillis(10));
    cluster.getNetwork().setMessageDelay((_, _, _, _) -> Duration.ZERO);
    cluster.await(bank.runTransfer(NEAR_LEADER, NEAR_ACCOUNT, NEAR_ACCOUNT + 1));
    KvSnapshot snapshot = cluster.getClient(HOME_NEIGHBOR).beginAdaptiveSnapshot(1);
    cluster.await(snapshot.read(List.of(new ReadRequest.Get(encodeAccountKey(NEAR_ACCOUNT)))));

    preemptNextValidation();
    Bytes value = cluster.await(snapshot.read(HOME_READ)).getFirst().getValue();

    assertThat(cluster.await(earlier)).isLessThan(snapshot.getTimestamp());
    assertThat(BankKeys.Account.decode(value).version()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readLeaseIsRevokedWithItsMirror(boolean dropsBatches) {
    List<ReadRequest> read = List.of(new ReadRequest.Get(encodeAccountKey(QUIET_ACCOUNT)));
    NodeId leader = KvCluster.getNode(2, 1);
    GroupId group =
        cluster.getLayout(QUIET_LEADER).locateKey(encodeAccountKey(QUIET_ACCOUNT)).getGroupId();
    cluster.await(admin.transferLeader(group, leader));
    cluster.runFor(Duration.ofSeconds(2));
    fillMirror(read);
    // Its first round picks a timestamp above the clock in the last batch under the read lease.
    cluster.await(transferAt(HOME_LEADER));
    cluster.runFor(Duration.ofMillis(10));
    assertThat(bank.readInRounds(HOME_NEIGHBOR, HOME_ACCOUNT, QUIET_ACCOUNT)).isCompleted();
    if (dropsBatches) {
      dropBatches();
    }

    Duration commitTime =
        cluster.measureDuration(bank.runTransfer(leader, QUIET_ACCOUNT, QUIET_ACCOUNT + 1));

    assertThat(readAt(HOME_NEIGHBOR, read)).isNotDone();
    assertThat(commitTime).isLessThan(Duration.ofMillis(dropsBatches ? 330 : 45));
    restoreBatches();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.await(bank.readAccount(HOME_NEIGHBOR, QUIET_ACCOUNT)).version()).isOne();
    fillMirror(read);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void frequentReadsLoadTheirNeighborsDuringWrites(boolean scans) {
    IntFunction<List<ReadRequest>> reads =
        account ->
            List.of(
                scans
                    ? new ReadRequest.Scan(Span.ofPrefix(encodeAccountKey(account)), true, 3, 4096)
                    : new ReadRequest.Get(encodeAccountKey(account)));
    for (int count = 0; count < 5; count++) {
      cluster.await(bank.runDeferredTransfer(HOME_LEADER, 2, 3));
    }
    for (int count = 0; count < 120; count++) {
      var _ = bank.runDeferredTransfer(HOME_LEADER, 4, 5);
      cluster.runFor(Duration.ofMillis(3));
      for (int readCount = 0; count == 10 && readCount < 10; readCount++) {
        var _ = readAt(HOME_NEIGHBOR, reads.apply(HOME_ACCOUNT));
      }
    }
    cluster.runFor(Duration.ofMillis(100));

    for (int account = 1; account < 8; account++) {
      CompletableFuture<List<ReadResult>> read = readAt(HOME_NEIGHBOR, reads.apply(account));
      assertThat(read).as("account %d", account).isDone();
      assertThat(cluster.await(read))
          .isEqualTo(cluster.await(readAt(HOME_LEADER, reads.apply(account))));
    }
  }

  @Test
  void scanThatWasFilledBeforeItsFirstLookupFollowsWrites() {
    List<ReadRequest> round =
        List.of(
            new ReadRequest.Get(encodeAccountKey(HOME_ACCOUNT + 2)),
            new ReadRequest.Scan(Span.ofPrefix(encodeAccountKey(HOME_ACCOUNT)), false, 10, 4096));
    cluster.await(readAt(HOME_NEIGHBOR, round));
    cluster.runFor(Duration.ofMillis(200));

    cluster.await(transferAt(HOME_LEADER));
    cluster.runFor(Duration.ofMillis(10));

    List<ReadResult> expected = cluster.await(readAt(HOME_LEADER, round));
    assertThat(readAt(HOME_NEIGHBOR, round)).isCompletedWithValue(expected);
  }

  @Test
  void busyLeaderLoadsItsOwnAndItsStandbysCache() {
    for (int count = 0; count < 64; count++) {
      var _ =
          readAt(
              HOME_LEADER,
              List.of(new ReadRequest.Scan(Span.ofPrefix(encodeAccountKey(0)), true, 3, 4096)));
    }

    cluster.runFor(Duration.ofMillis(400));

    assertThat(List.of(HOME_LEADER, FOLLOWER, KvCluster.getNode(2, 0)))
        .map(
            node ->
                cluster
                    .getStore(node)
                    .getRowCache()
                    .getResidentSpans()
                    .isResident(Mvcc.getStoreRanges(Span.ofPrefix(encodeAccountKey(5))).getFirst()))
        .as("whether the scanned keys are resident")
        .containsExactly(true, true, false);
  }

  @Test
  void mirrorLastsOnlyWhileReadsAreFrequent() {
    BankFixture defaults = new BankFixture(SEED);
    for (int intervalMillis : new int[] {20, 5}) {
      int mirroredCount = 0;
      for (int count = 0; count < 200; count++) {
        mirroredCount += defaults.bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT).isDone() ? 1 : 0;
        defaults.cluster.runFor(Duration.ofMillis(intervalMillis));
      }
      assertThat(mirroredCount > 0).isEqualTo(intervalMillis == 5);
    }

    defaults.cluster.runFor(Duration.ofSeconds(61));

    assertThat(defaults.bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT)).isNotDone();
    for (int count = 0; count < 1000; count++) {
      var _ = defaults.bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT);
      defaults.cluster.runFor(Duration.ofMillis(1));
    }
    assertThat(defaults.bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT)).as("after a surge").isDone();
  }

  private CompletableFuture<Long> transferAt(NodeId gateway) {
    return bank.runTransfer(gateway, HOME_ACCOUNT, HOME_ACCOUNT + 1);
  }

  private CompletableFuture<List<ReadResult>> readAt(NodeId gateway, List<ReadRequest> reads) {
    return cluster.getClient(gateway).beginAdaptiveSnapshot(1).read(reads);
  }

  /** The first read starts the mirror, and the second misses it. */
  private void fillMirror(List<ReadRequest> reads) {
    for (int count = 0; count < 2; count++) {
      cluster.await(readAt(HOME_NEIGHBOR, reads));
      cluster.runFor(Duration.ofMillis(400));
    }
    assertThat(readAt(HOME_NEIGHBOR, reads)).isCompleted();
  }

  private void preemptNextValidation() {
    AtomicInteger nextStep = new AtomicInteger();
    cluster
        .getSimulation()
        .getNode(HOME_NEIGHBOR)
        .setPreemption(() -> nextStep.getAndIncrement() == 1 ? Duration.ofMillis(50).toNanos() : 0);
  }

  private void dropBatches() {
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, destination, service, _) ->
                service == Service.TXN && isBatchDirection(source, destination));
  }

  private void restoreBatches() {
    cluster.getNetwork().setMessageFilter((_, _, _, _) -> false);
  }

  private static boolean isBatchDirection(NodeId source, NodeId destination) {
    return source.equals(HOME_LEADER) && destination.equals(HOME_NEIGHBOR);
  }
}
