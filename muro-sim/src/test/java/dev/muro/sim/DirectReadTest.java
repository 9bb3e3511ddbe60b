package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.BankFixture.NEAR_LEADER;
import static dev.muro.sim.BankFixture.QUIET_ACCOUNT;
import static dev.muro.sim.bank.BankKeys.encodeAccountKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdmin;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.StagingLimits;
import dev.muro.txn.api.StaleSchemaException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads on the caller's thread, which is preempted before the store read or the validation. */
class DirectReadTest {
  private static final long SEED = Long.getLong("muro.sim.firstSeed", 1);
  private static final List<ReadRequest> HOME_READ =
      List.of(new ReadRequest.Get(encodeAccountKey(HOME_ACCOUNT)));

  private final BankFixture fixture =
      new BankFixture(KvCluster.createWithMirrors(SEED, StagingLimits.DEFAULT), SEED);
  private final KvCluster cluster = fixture.cluster;
  private final BankWorkload bank = fixture.bank;
  private final SplittableRandom random = new SplittableRandom(SEED);
  private boolean isReading = true;
  private int directCount;
  private int mirroredCount;

  @AfterEach
  void checkHistory() {
    assertThat(bank.getHistory().getViolations()).isEmpty();
  }

  @Test
  void leaderAndReadLeaseHolderAnswerWithoutTheirLoop() {
    cluster.await(bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));

    assertThat(bank.readInRounds(HOME_LEADER, HOME_ACCOUNT, QUIET_ACCOUNT)).isCompleted();
  }

  @Test
  void readStaysBelowAnUnappliedCommitOfItsKey() {
    CompletableFuture<Long> transfer =
        bank.runDeferredTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1);
    cluster.runFor(Duration.ofMillis(10));

    assertThat(bank.readAccount(HOME_LEADER, HOME_ACCOUNT))
        .isCompletedWithValueMatching(account -> account.version() == 0);
    cluster.await(transfer);
  }

  @Test
  void onlyTheKeysOfAnUnresolvedPrepareNeedTheLoop() {
    cluster.await(bank.runTransfer(FAR_LEADER, FAR_ACCOUNT, HOME_ACCOUNT));
    cluster.runFor(Duration.ofMillis(1));

    assertThat(bank.readAccount(HOME_LEADER, HOME_ACCOUNT + 1)).isCompleted();
    CompletableFuture<?> read = bank.readAccount(HOME_LEADER, HOME_ACCOUNT);
    assertThat(read).isNotDone();
    cluster.await(read);
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME_ACCOUNT, QUIET_ACCOUNT})
  void expiredLeaseEndsThePermitBeforeTheLoopNotices(int account) {
    cluster.getSimulation().getNode(HOME_LEADER).pause();
    cluster.runFor(Duration.ofSeconds(3));
    cluster.await(bank.runTransfer(NEAR_LEADER, account, account + 1));
    cluster.runFor(Duration.ofMillis(1));
    cluster.getSimulation().getNode(HOME_LEADER).resume();

    cluster.await(bank.readAccount(HOME_LEADER, account));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readThatOutlastsAMoveFindsTheRow(int step) {
    CompletableFuture<List<ReadResult>> read = startPreemptedRead(step);
    List<NodeId> voters = List.of(HOME_NEIGHBOR, KvCluster.getNode(1, 0), KvCluster.getNode(2, 0));
    cluster.await(
        cluster
            .getAdmin(HOME_NEIGHBOR)
            .changeReplicas(fixture.homeGroup, GroupAdmin.ANY_GENERATION, voters));

    assertThat(cluster.await(read).getFirst().rows()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readThatOutlastsAFenceIsRejected(int step) {
    CompletableFuture<List<ReadResult>> read = startPreemptedRead(step);
    List<Span> spans = List.of(BankKeys.getAccountSpan(HOME_ACCOUNT, HOME_ACCOUNT + 1));
    cluster.await(cluster.getClient(HOME_NEIGHBOR).fence(spans, 2));
    cluster.await(cluster.getClient(HOME_NEIGHBOR).clearSpans(spans, KvClient.ANY_SCHEMA_VERSION));

    assertThatThrownBy(() -> cluster.await(read)).isInstanceOf(StaleSchemaException.class);
  }

  @Test
  void entryThatIsAppliedBeforeASplitDoesNotRenewThePermit() {
    CompletableFuture<Long> transfer =
        bank.runDeferredTransfer(HOME_LEADER, HOME_ACCOUNT + 2, HOME_ACCOUNT + 3);
    cluster.runFor(Duration.ofMillis(10));
    List<Span> moved = List.of(BankKeys.getAccountSpan(HOME_ACCOUNT, HOME_ACCOUNT + 2));
    var _ =
        cluster.getAdmin(HOME_LEADER).split(fixture.homeGroup, GroupAdmin.ANY_GENERATION, moved);
    cluster.await(transfer);

    assertThat(bank.readAccount(HOME_LEADER, HOME_ACCOUNT)).isNotDone();
  }

  @Test
  void indexScanAtAnotherNodeBringsItsRowsAlong() {
    Bytes rowKey = encodeAccountKey(HOME_ACCOUNT);
    Bytes entryKey = BankKeys.encodeLedgerKey(HOME_ACCOUNT + 1, 1);
    KvTransaction insertion = cluster.getClient(HOME_LEADER).begin(1, null);
    insertion.put(entryKey, rowKey.slice(Integer.BYTES, rowKey.length()));
    cluster.await(insertion.commit());
    KvSnapshot snapshot = cluster.getClient(HOME_NEIGHBOR).beginAdaptiveSnapshot(1);
    int rowKeySpaceId = new BytesReader(rowKey).readInt();

    cluster.await(
        snapshot.read(
            List.of(
                new ReadRequest.Scan(Span.ofPrefix(entryKey), false, 10, 4096, rowKeySpaceId))));

    assertThat(snapshot.read(HOME_READ))
        .isCompletedWithValue(
            cluster.getClient(HOME_LEADER).beginAdaptiveSnapshot(1).read(HOME_READ).getNow(null));
  }

  @Test
  void preemptedReadsAreFreshAndConsistentUnderFaultsAndLayoutChanges() {
    for (NodeId node : cluster.getNodeIds()) {
      ((MemoryStore) cluster.getStore(node)).setColdReads(() -> random.nextInt(4) == 0);
      // From 1 microsecond to 4 s, evenly over the orders of magnitude.
      cluster
          .getSimulation()
          .getNode(node)
          .setPreemption(() -> random.nextBoolean() ? 0 : 1L << random.nextInt(10, 33));
    }
    cluster.directCalls.enableCalls();
    LayoutShuffler shuffler = new LayoutShuffler(cluster, SEED);
    bank.start();
    shuffler.start();
    readAtLeaders();
    new FaultInjector(cluster, SEED)
        .runFaults(BankSimulationTest.listFaultsWithoutDiskLoss(), Duration.ofSeconds(30));
    isReading = false;
    shuffler.stop();
    bank.stop();
    cluster.runFor(Duration.ofSeconds(15));

    bank.checkFinalState(HOME_NEIGHBOR);
    assertThat(directCount).isGreaterThan(20);
    assertThat(mirroredCount).isGreaterThan(20);
    assertThat(cluster.directCalls.getAnsweredCount()).isGreaterThan(100);
  }

  private void readAtLeaders() {
    int account = random.nextInt(BankWorkload.ACCOUNT_COUNT);
    NodeId leader = fixture.findLeader(account);
    if (cluster.isRunning(leader)) {
      directCount += bank.readAccount(leader, account).isDone() ? 1 : 0;
      var _ = bank.readInRounds(leader, random.nextInt(BankWorkload.ACCOUNT_COUNT), account);
    }
    NodeId neighbor = KvCluster.getNeighbor(leader);
    if (cluster.isRunning(neighbor)) {
      mirroredCount += bank.readAccount(neighbor, account).isDone() ? 1 : 0;
      var _ = bank.readInRounds(neighbor, account, random.nextInt(BankWorkload.ACCOUNT_COUNT));
    }
    if (isReading) {
      cluster.schedule(random.nextLong(10_000_000), this::readAtLeaders);
    }
  }

  private CompletableFuture<List<ReadResult>> startPreemptedRead(int step) {
    AtomicInteger nextStep = new AtomicInteger();
    cluster
        .getSimulation()
        .getNode(HOME_LEADER)
        .setPreemption(
            () -> nextStep.getAndIncrement() == step ? Duration.ofSeconds(30).toNanos() : 0);
    return cluster.getClient(HOME_LEADER).beginAdaptiveSnapshot(1).read(HOME_READ);
  }
}
