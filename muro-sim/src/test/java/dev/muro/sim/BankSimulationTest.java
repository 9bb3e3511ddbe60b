package dev.muro.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.sim.FaultInjector.Fault;
import dev.muro.sim.bank.BankHistory;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.sim.bank.Transfer;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the bank under random faults and layout changes, and checks everything its clients saw. The
 * system properties {@code muro.sim.firstSeed} and {@code muro.sim.seedCount} select other seeds.
 */
class BankSimulationTest {
  private static final Logger LOG = LoggerFactory.getLogger(BankSimulationTest.class);
  private static final Duration RUN_TIME = Duration.ofSeconds(30);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(15);
  private static final Duration MAX_STALL_TIME = Duration.ofSeconds(5);
  private static final Duration MAX_BACKLOG_TIME = Duration.ofSeconds(180);

  /** A backlog of staged transfers shrinks by 6 to 10 operations a second. */
  private static final int MIN_DRAINED_PER_SECOND = 5;

  /** The third write of a transfer exceeds the buffer. */
  private static final StagingLimits STAGE_EVERY_TRANSFER = new StagingLimits(100, 1, 2, 1 << 20);

  static LongStream listSeeds() {
    long first = Long.getLong("muro.sim.firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("muro.sim.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void layoutChangesCauseNoUnavailabilityOrUnknownOutcome(long seed) {
    BankFixture fixture = runBank(seed, List.of(), true, RUN_TIME);

    assertThat(fixture.bank.getResultCounts().keySet())
        .noneMatch(result -> result.endsWith("57P03") || result.endsWith("40003"))
        .doesNotContain("read 40001", "adaptive sum 40001", "audit 40001", "stale sum 40001");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void survivesProcessAndNetworkFaults(long seed) {
    runBank(seed, listFaultsWithoutDiskLoss(), false, RUN_TIME);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void survivesFaultsDuringLayoutChanges(long seed) {
    // Longer than the retention time, so that versions and outcomes are collected meanwhile.
    runBank(seed, listFaultsWithoutDiskLoss(), true, Duration.ofSeconds(100));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void survivesEmptyAndOldDisks(long seed) {
    runBank(seed, List.of(Fault.WIPE_DISK, Fault.ROLL_BACK_DISK), true, RUN_TIME);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void stagedTransfersSurviveFaultsDuringLayoutChanges(long seed) {

    KvCluster cluster = new KvCluster(seed, STAGE_EVERY_TRANSFER);
    BankFixture fixture = new BankFixture(cluster, seed);
    runBank(
        fixture,
        seed,
        listFaultsWithoutDiskLoss(),
        true,
        RUN_TIME,
        () -> awaitStagedBacklog(fixture));
    LargeTransactionTest.assertNothingIsStaged(cluster);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void survivesSlowNodesBesideOtherFaults(long seed) {
    BankFixture fixture = new BankFixture(seed);
    SlowNodes.scheduleFaults(fixture.cluster.getSimulation(), RUN_TIME);
    runBank(
        fixture, seed, listFaultsWithoutDiskLoss(), true, RUN_TIME, () -> awaitSettling(fixture));
  }

  /** At the full rate, nothing but the clients' queue may outlast the settling time. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void stagedTransfersSettleLikeOthersOnceTheirClientsDisconnect(long seed) {
    BankFixture fixture = new BankFixture(new KvCluster(seed, STAGE_EVERY_TRANSFER), seed);
    runBank(
        fixture,
        seed,
        listFaultsWithoutDiskLoss(),
        true,
        RUN_TIME,
        () -> {
          fixture.bank.cancelTransactions();
          awaitSettling(fixture);
        });
    LargeTransactionTest.assertNothingIsStaged(fixture.cluster);
  }

  /** At this rate no backlog builds up, so the settling time of the other scenarios applies. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void stagedTransfersBelowCapacitySettleLikeOthers(long seed) {
    BankFixture fixture = new BankFixture(new KvCluster(seed, STAGE_EVERY_TRANSFER), seed);
    fixture.bank.divideArrivalRate(8);
    runBank(
        fixture,
        seed,
        listFaultsWithoutDiskLoss(),
        true,
        RUN_TIME.multipliedBy(3),
        () -> awaitSettling(fixture));
    LargeTransactionTest.assertNothingIsStaged(fixture.cluster);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void mirroredReadsSurviveFaultsDuringLayoutChanges(long seed) {
    StagingLimits limits = seed % 2 == 0 ? STAGE_EVERY_TRANSFER : StagingLimits.DEFAULT;
    BankFixture fixture = new BankFixture(KvCluster.createWithMirrors(seed, limits), seed);
    // Otherwise most accounts always have a pending write.
    fixture.bank.divideArrivalRate(8);
    SplittableRandom random = new SplittableRandom(seed);
    AtomicInteger mirroredCount = new AtomicInteger();
    for (int count = 0; count < 6000; count++) {
      int account = random.nextInt(BankWorkload.ACCOUNT_COUNT);
      fixture.cluster.schedule(
          random.nextLong(RUN_TIME.toNanos()),
          () -> {
            NodeId neighbor = KvCluster.getNeighbor(fixture.findLeader(account));
            if (fixture.cluster.isRunning(neighbor)
                && fixture.bank.readInRounds(neighbor, account, account ^ 1).isDone()) {
              mirroredCount.incrementAndGet();
            }
          });
    }
    // A peak starts standby mirrors, which failovers and leader moves then promote.
    for (int count = 0; count < 150; count++) {
      int account = count / 50 * BankWorkload.ACCOUNT_COUNT / 3;
      fixture.cluster.schedule(
          count * RUN_TIME.toNanos() / 150,
          () -> {
            NodeId leader = fixture.findLeader(account);
            if (fixture.cluster.isRunning(leader)) {
              StandbyMirrorTest.simulatePeak(fixture.cluster, leader, account);
            }
          });
    }

    runBank(
        fixture, seed, listFaultsWithoutDiskLoss(), true, RUN_TIME, () -> awaitSettling(fixture));

    assertThat(mirroredCount.get()).isGreaterThan(100);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void prefetchesFromSlowDisksSurviveFaultsDuringLayoutChanges(long seed) {
    BankFixture fixture =
        new BankFixture(KvCluster.createWithMirrors(seed, StagingLimits.DEFAULT), seed);
    fixture.cluster.simulateSlowDisks();
    for (long delayNanos = 0;
        delayNanos < RUN_TIME.toNanos();
        delayNanos += Duration.ofMillis(100).toNanos()) {
      fixture.cluster.schedule(delayNanos, fixture.cluster::clearRowCaches);
    }

    runBank(
        fixture, seed, listFaultsWithoutDiskLoss(), true, RUN_TIME, () -> awaitSettling(fixture));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void leasedReadsOfWritersSurviveFaults(long seed) {
    BankFixture fixture = new BankFixture(seed);
    fixture.bank.divideArrivalRate(8);
    SplittableRandom random = new SplittableRandom(seed);
    List<NodeId> nodes = fixture.cluster.getNodeIds();
    for (int count = 0; count < 1500; count++) {
      NodeId node = nodes.get(random.nextInt(nodes.size()));
      int quiet = random.nextInt(BankWorkload.FIRST_QUIET_ACCOUNT, BankWorkload.ACCOUNT_COUNT);
      int from = random.nextInt(BankWorkload.FIRST_QUIET_ACCOUNT);
      int draw = random.nextInt(20);
      fixture.cluster.schedule(
          random.nextLong(RUN_TIME.toNanos()),
          () -> {
            if (!fixture.cluster.isRunning(node)) {
              return;
            }
            if (draw == 0) {
              fixture.bank.runTransfer(
                  node, quiet, from % 2 == 0 ? quiet ^ 1 : from, 1, Transfer.Method.DELTA);
            } else if (draw < 10) {
              fixture.bank.readAccount(node, quiet);
            } else {
              fixture.bank.runWitnessedTransfer(node, from, from ^ 1, quiet, Transfer.Method.DELTA);
            }
          });
    }
    runBank(
        fixture,
        seed,
        listFaultsWithoutDiskLoss(),
        seed % 4 < 2,
        RUN_TIME,
        () -> awaitSettling(fixture));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void chainedPreparesSurviveFaults(long seed) {
    BankFixture fixture = new BankFixture(seed);
    fixture.bank.divideArrivalRate(8);
    SplittableRandom random = new SplittableRandom(seed);
    AtomicInteger committedCount = new AtomicInteger();
    for (int count = 0; count < 2500; count++) {
      NodeId node = KvCluster.getNode(random.nextInt(20) == 0 ? 1 : 0, random.nextInt(2));
      int hot = BankFixture.HOME_ACCOUNT + 2;
      int other = random.nextInt(hot + 2, BankWorkload.FIRST_QUIET_ACCOUNT);
      int draw = random.nextInt(40);
      fixture.cluster.schedule(
          random.nextLong(RUN_TIME.toNanos()),
          () -> {
            if (!fixture.cluster.isRunning(node)) {
              return;
            }
            if (draw >= 20) {
              fixture.bank.readInRounds(node, hot, other);
            } else {
              fixture
                  .bank
                  .runSpeculativeTransfer(
                      node,
                      draw < 10 ? hot : other,
                      draw < 10 ? other : hot,
                      draw == 0 ? hot + 1 : -1)
                  .thenRun(committedCount::incrementAndGet);
            }
          });
    }
    runBank(
        fixture,
        seed,
        listFaultsWithoutDiskLoss(),
        seed % 4 < 2,
        RUN_TIME,
        () -> awaitBacklog(fixture));
    assertThat(committedCount.get()).isGreaterThan(200);
  }

  @Test
  void sameSeedGivesSameTrace() {
    Supplier<Long> run =
        () ->
            runBank(7, listFaultsWithoutDiskLoss(), true, Duration.ofSeconds(10))
                .cluster
                .getSimulation()
                .getTraceHash();

    assertThat(run.get()).isEqualTo(run.get());
  }

  /**
   * Staged commits on one span run one at a time, and the open loop starts them faster than that.
   * The backlog must shrink steadily and to zero, so that a stall or a starved operation fails.
   */
  private static void awaitBacklog(BankFixture fixture) {
    long deadlineNanos = fixture.cluster.getNowNanos() + MAX_BACKLOG_TIME.toNanos();
    for (long count = fixture.bank.countPendingOperations();
        count > 0;
        count = fixture.bank.countPendingOperations()) {
      assertThat(fixture.cluster.getNowNanos()).isLessThan(deadlineNanos);
      fixture.cluster.runFor(MAX_STALL_TIME);
      assertThat(fixture.bank.countPendingOperations())
          .as("pending operations after another %s", MAX_STALL_TIME)
          .isLessThan(count);
    }
    fixture.cluster.runFor(SETTLING_TIME);
  }

  private static void awaitStagedBacklog(BankFixture fixture) {
    long startNanos = fixture.cluster.getNowNanos();
    long operationCount = fixture.bank.countPendingOperations();
    awaitBacklog(fixture);
    assertThat(Duration.ofNanos(fixture.cluster.getNowNanos() - startNanos).minus(SETTLING_TIME))
        .as("time to end %d pending operations", operationCount)
        .isLessThanOrEqualTo(SETTLING_TIME.plusSeconds(operationCount / MIN_DRAINED_PER_SECOND));
  }

  private static void awaitSettling(BankFixture fixture) {
    fixture.cluster.runFor(SETTLING_TIME);
    assertThat(fixture.bank.countPendingOperations()).as("pending operations").isZero();
  }

  static List<Fault> listFaultsWithoutDiskLoss() {
    return Arrays.stream(Fault.values())
        .filter(fault -> fault != Fault.WIPE_DISK && fault != Fault.ROLL_BACK_DISK)
        .toList();
  }

  private static BankFixture runBank(
      long seed, List<Fault> faults, boolean changesLayout, Duration duration) {
    BankFixture fixture = new BankFixture(seed);
    return runBank(fixture, seed, faults, changesLayout, duration, () -> awaitSettling(fixture));
  }

  static BankFixture runBank(
      BankFixture fixture,
      long seed,
      List<Fault> faults,
      boolean changesLayout,
      Duration duration,
      Runnable settle) {
    KvCluster cluster = fixture.cluster;
    cluster.setDetectionDelay(Duration.ofSeconds(seed % 2 == 0 ? 2 : 0));
    LayoutShuffler shuffler = new LayoutShuffler(cluster, 31 * seed + 1);
    fixture.bank.start();
    if (changesLayout) {
      shuffler.start();
    }
    if (faults.isEmpty()) {
      cluster.runFor(duration);
    } else {
      new FaultInjector(cluster, 31 * seed + 2).runFaults(faults, duration);
    }
    shuffler.stop();
    fixture.bank.stop();
    settle.run();
    LOG.info(
        "seed {}: {} layout changes, {}",
        seed,
        shuffler.getChangeCount(),
        fixture.bank.getResultCounts());
    assertThat(fixture.bank.getHistory().getViolations()).isEmpty();
    // No lock or prepare may be left behind: every account must accept a transfer at once.
    for (int account = 0; account < BankWorkload.ACCOUNT_COUNT; account += 2) {
      cluster.await(
          fixture.bank.runTransfer(
              BankFixture.HOME_LEADER, account, account + 1, 0, Transfer.Method.TRANSFORM));
    }
    fixture.bank.checkFinalState(BankFixture.HOME_NEIGHBOR);
    assertThat(fixture.bank.getHistory().countOutcomes(BankHistory.Outcome.ACKNOWLEDGED))
        .isGreaterThan(40);
    return fixture;
  }
}
