package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.sim.FaultInjector.Fault;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.Transfer;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Commits that a session prepares for a leader on its own node. */
class DirectCommitTest {
  private static final Duration RUN_TIME = Duration.ofSeconds(12);
  private static final Duration PREEMPTION_TIME = Duration.ofMillis(300);

  static LongStream listSeeds() {
    return BankSimulationTest.listSeeds();
  }

  /**
   * On odd seeds, the cluster starts with the previous protocol and is finalized during the run.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void preemptedCommitsSurviveFaultsDuringLayoutChanges(long seed) {
    KvCluster cluster =
        seed % 2 == 0
            ? KvCluster.createWithMirrors(seed, StagingLimits.DEFAULT)
            : KvCluster.createWithPreviousProtocol(seed);
    BankFixture fixture = new BankFixture(cluster, seed);
    SplittableRandom random = new SplittableRandom(seed);
    ClusterTopology topology = cluster.getSimulation().getTopology();
    cluster.schedule(
        random.nextLong(RUN_TIME.toNanos()),
        () ->
            topology.update(
                topology.getMembership().forceActiveVersion(Membership.NEWEST_VERSION)));
    for (NodeId node : cluster.getNodeIds()) {
      ((MemoryStore) cluster.getStore(node)).setColdReads(() -> random.nextInt(20) == 0);
      // From 1 microsecond to 1 s, evenly over the orders of magnitude.
      cluster
          .getSimulation()
          .getNode(node)
          .setPreemption(() -> random.nextBoolean() ? 0 : 1L << random.nextInt(10, 31));
    }
    AtomicInteger committedCount = new AtomicInteger();
    for (int burst = 0; burst < 500; burst++) {
      long startNanos = random.nextLong(RUN_TIME.toNanos());
      int firstAccount = 8 * random.nextInt(3);
      for (int count = random.nextInt(8); count > 0; count--) {
        cluster.schedule(
            startNanos + random.nextLong(2_000_000),
            () ->
                startTransferAtLeader(fixture, firstAccount, random)
                    .thenRun(committedCount::incrementAndGet));
      }
    }
    fixture.bank.divideArrivalRate(16);

    List<Fault> faults = BankSimulationTest.listFaultsWithoutDiskLoss();
    BankSimulationTest.runBank(
        fixture, seed, faults, true, RUN_TIME, () -> cluster.runFor(Duration.ofSeconds(15)));

    assertThat(committedCount.get()).isGreaterThan(200);
  }

  @Test
  void commitSeesTheWriteThatFollowedItsPrefetch() {
    BankFixture fixture = new BankFixture(1);
    preemptNextStep(fixture.cluster);
    CompletableFuture<Long> preempted = transferByDeltas(fixture, HOME_LEADER, 1);

    fixture.cluster.await(transferByDeltas(fixture, HOME_NEIGHBOR, 2));
    assertThat(preempted).isNotDone();
    fixture.cluster.await(preempted);

    assertThat(
            fixture.cluster.await(fixture.bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT)).version())
        .isEqualTo(2);
    fixture.bank.checkFinalState(HOME_NEIGHBOR);
  }

  @Test
  void insertFailsIfItsKeyWasInsertedAfterItsPrefetch() {
    KvCluster cluster = new BankFixture(1).cluster;
    Bytes key = BankKeys.encodeLedgerKey(HOME_ACCOUNT, 1);
    preemptNextStep(cluster);
    KvTransaction insertion = cluster.getClient(HOME_LEADER).begin(1, null);
    insertion.putIfAbsent(key, Bytes.of(1));
    CompletableFuture<Long> preempted = insertion.commit();

    cluster.commitValue(HOME_NEIGHBOR, key, 2);

    assertThat(cluster.awaitSqlState(preempted)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(cluster.readValue(HOME_LEADER, key)).isEqualTo(Bytes.of(2));
  }

  @Test
  void concurrentCommitsShareEntriesAndNoneWaitsForALaterOne() {
    BankFixture fixture = new BankFixture(1);
    KvCluster cluster = fixture.cluster;
    Duration alone = cluster.measureDuration(transferByDeltas(fixture, HOME_LEADER, 1));
    long firstIndex = cluster.getLastIndex(HOME_LEADER, fixture.homeGroup);
    List<Duration> durations = new ArrayList<>();
    for (int count = 0; count < 200; count++) {
      long startNanos = cluster.getNowNanos();
      // The amounts alternate in sign, so that the account stays within its limit.
      transferByDeltas(fixture, HOME_LEADER, count % 2 == 0 ? 1 : -1)
          .thenRun(() -> durations.add(Duration.ofNanos(cluster.getNowNanos() - startNanos)));
      cluster.runFor(Duration.ofNanos(150_000));
    }
    cluster.runFor(Duration.ofMillis(100));

    assertThat(cluster.getLastIndex(HOME_LEADER, fixture.homeGroup) - firstIndex).isLessThan(40);
    assertThat(alone).isLessThan(Duration.ofMillis(23));
    assertThat(durations).hasSize(200).allMatch(each -> each.compareTo(alone.plusMillis(4)) < 0);
    fixture.bank.checkFinalState(HOME_NEIGHBOR);
  }

  @Test
  void commitThatItsLeaderLosesIsRepeatedAtTheNextOne() {
    BankFixture fixture = new BankFixture(1);
    KvCluster cluster = fixture.cluster;
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, _, service, _) -> service == Service.RAFT && source.equals(HOME_LEADER));

    cluster.await(transferByDeltas(fixture, HOME_LEADER, 1));

    assertThat(fixture.findLeader(HOME_ACCOUNT)).isNotEqualTo(HOME_LEADER);
    assertThat(cluster.await(fixture.bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT)).version())
        .isEqualTo(1);
  }

  private static CompletableFuture<Long> startTransferAtLeader(
      BankFixture fixture, int firstAccount, SplittableRandom random) {
    int from = firstAccount + random.nextInt(8);
    int to = from ^ random.nextInt(1, 8);
    NodeId leader = fixture.findLeader(from);
    Transfer.Method method =
        random.nextInt(8) == 0 ? Transfer.Method.TRANSFORM : Transfer.Method.DELTA;
    return fixture.cluster.isRunning(leader)
        ? fixture.bank.runTransfer(leader, from, to, random.nextInt(1, 40), method)
        : new CompletableFuture<>();
  }

  private static CompletableFuture<Long> transferByDeltas(
      BankFixture fixture, NodeId gateway, long amount) {
    return fixture.bank.runTransfer(
        gateway, HOME_ACCOUNT, HOME_ACCOUNT + 1, amount, Transfer.Method.DELTA);
  }

  private static void preemptNextStep(KvCluster cluster) {
    AtomicInteger stepCount = new AtomicInteger();
    cluster
        .getSimulation()
        .getNode(HOME_LEADER)
        .setPreemption(() -> stepCount.getAndIncrement() == 0 ? PREEMPTION_TIME.toNanos() : 0);
  }
}
