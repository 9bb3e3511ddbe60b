package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.PayrollWorkload.BALANCE_COUNT;
import static dev.muro.sim.PayrollWorkload.INITIAL_BALANCE;
import static dev.muro.sim.bank.BankWorkload.ACCOUNT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.SqlState;
import dev.muro.sim.FaultInjector.Fault;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Staged deltas and checks. The second node of each site stages three or more deltas. */
class StagedDeltaTest {
  private static final StagingLimits LIMITS = new StagingLimits(2000, 2, 8, 1 << 20);

  /** The home group has the balances whose index is below this, modulo the number of accounts. */
  private static final int HOME_ACCOUNT_COUNT = 8;

  @ParameterizedTest
  @MethodSource("dev.muro.sim.BankSimulationTest#listSeeds")
  void payrollsAreAtomicUnderFaultsAndLayoutChanges(long seed) {
    KvCluster cluster = new BankFixture(KvCluster.createWithMirrors(seed, LIMITS), seed).cluster;
    cluster.setDetectionDelay(Duration.ofSeconds(seed % 2 == 0 ? 2 : 0));
    PayrollWorkload payrolls = new PayrollWorkload(cluster, seed);
    payrolls.startClients();
    LayoutShuffler shuffler = new LayoutShuffler(cluster, 31 * seed + 1);
    shuffler.start();
    new FaultInjector(cluster, 31 * seed + 2)
        .runFaults(
            Arrays.stream(Fault.values())
                .filter(fault -> fault != Fault.WIPE_DISK && fault != Fault.ROLL_BACK_DISK)
                .toList(),
            Duration.ofSeconds(30));
    shuffler.stop();
    cluster.runFor(Duration.ofSeconds(10));
    payrolls.stopClients();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(payrolls.checkFinalState()).isPositive();
    LargeTransactionTest.assertNothingIsStaged(cluster);
  }

  /** The payroll locks its first {@code lockedCount} balances, and reads them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void transfersDoNotWaitForAPayrollAndReadsOnlyForItsRound(int lockedCount) {
    KvCluster cluster = createCluster();
    PayrollWorkload payrolls = new PayrollWorkload(cluster, 1);
    KvClient teller = cluster.getClient(HOME_LEADER);
    Map<Integer, Long> salaries = createSalaries();
    List<Integer> lockedIndexes = salaries.keySet().stream().limit(lockedCount).toList();
    Duration roundTime =
        cluster.measureDuration(payrolls.changeBalances(teller, Map.of(1, 1L, 17, -1L), List.of()));
    int paidIndex = 5 * ACCOUNT_COUNT + 2;
    int unpaidIndex = 5 * ACCOUNT_COUNT + 3;

    CompletableFuture<Long> payroll =
        payrolls.changeBalances(cluster.getClient(HOME_NEIGHBOR), salaries, lockedIndexes);
    List<Duration> paidReadTimes = new ArrayList<>();
    for (long amount = 1; !payroll.isDone(); amount = -amount) {
      Map<Integer, Long> transfer = Map.of(paidIndex, amount, unpaidIndex, -amount);
      assertThat(cluster.measureDuration(payrolls.changeBalances(teller, transfer, List.of())))
          .isLessThan(Duration.ofMillis(30));
      assertThat(payrolls.readBalance(teller, unpaidIndex)).isCompleted();
      paidReadTimes.add(cluster.measureDuration(payrolls.readBalance(teller, paidIndex)));
    }

    assertThat(paidReadTimes).hasSizeGreaterThan(5);
    assertThat(paidReadTimes.stream().reduce(Duration.ZERO, Duration::plus))
        .isLessThan(roundTime.plusMillis(5));
    cluster.await(payroll);
    payrolls.checkFinalState();
  }

  @Test
  void mirrorServesUnpaidBalancesDuringAPayroll() {
    KvCluster cluster = new BankFixture(KvCluster.createWithMirrors(1, LIMITS), 1).cluster;
    PayrollWorkload payrolls = new PayrollWorkload(cluster, 1);
    KvClient teller = cluster.getClient(HOME_NEIGHBOR);
    int unpaidIndex = 5 * ACCOUNT_COUNT + 3;
    for (int readCount = 0; readCount < 3000; readCount++) {
      cluster.await(payrolls.readBalance(teller, unpaidIndex));
      cluster.runFor(Duration.ofMillis(1));
    }

    CompletableFuture<Long> payroll = payrolls.changeBalances(teller, createSalaries(), List.of());
    for (int millis = 0; millis < 1000; millis++) {
      assertThat(payrolls.readBalance(teller, unpaidIndex)).as("at %d ms", millis).isCompleted();
      cluster.runFor(Duration.ofMillis(1));
    }

    cluster.await(payroll);
    payrolls.checkFinalState();
  }

  /** Transfers of a paid balance are queued behind the payroll when the node crashes. */
  @ParameterizedTest
  @ValueSource(ints = {100, 260, 320, 400, 450})
  void payrollOutlivesACrashOfItsLeader(int crashMillis) {
    KvCluster cluster = createCluster();
    PayrollWorkload payrolls = new PayrollWorkload(cluster, 1);
    CompletableFuture<Long> payroll =
        payrolls.changeBalances(cluster.getClient(HOME_NEIGHBOR), createSalaries(), List.of());
    for (int millis = 0; millis < crashMillis; millis += 20) {
      payrolls.changeBalances(
          cluster.getClient(HOME_LEADER), Map.of(5 * ACCOUNT_COUNT + 6, 1L, 7, -1L), List.of());
      cluster.runFor(Duration.ofMillis(20));
    }

    cluster.crashNode(HOME_LEADER);
    cluster.await(payroll);
    cluster.startNode(HOME_LEADER);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.await(payrolls.readBalance(cluster.getClient(HOME_LEADER), 2)))
        .isEqualTo(INITIAL_BALANCE + 1);
    payrolls.checkFinalState();
    LargeTransactionTest.assertNothingIsStaged(cluster);
  }

  @Test
  void declinedDeltaFailsTheWholePayroll() {
    KvCluster cluster = createCluster();
    PayrollWorkload payrolls = new PayrollWorkload(cluster, 1);
    Map<Integer, Long> salaries = createSalaries();
    salaries.merge(2, 100L, Long::sum);
    salaries.merge(0, -100L, Long::sum);

    assertThat(
            cluster.awaitSqlState(
                payrolls.changeBalances(cluster.getClient(HOME_NEIGHBOR), salaries, List.of())))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);

    payrolls.checkFinalState();
    LargeTransactionTest.assertNothingIsStaged(cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stagedReadIsValidatedAfterItsLockWasLost(boolean isChanged) {
    KvCluster cluster = createCluster();
    PayrollWorkload payrolls = new PayrollWorkload(cluster, 1);
    cluster.runFor(Duration.ofSeconds(1));
    KvTransaction transaction =
        cluster.getClient(HOME_NEIGHBOR).begin(KvClient.ANY_SCHEMA_VERSION, null);
    for (int index = 0; index < BALANCE_COUNT; index += 4) {
      cluster.await(
          transaction.read(List.of(new ReadRequest.Get(PayrollWorkload.encodeKey(index, 0)))));
    }
    cluster.crashNode(HOME_LEADER);
    cluster.runFor(Duration.ofSeconds(5));
    // Both lie between keys that were read last.
    int index = 5 * ACCOUNT_COUNT + (isChanged ? 4 : 3);
    cluster.await(
        payrolls.changeBalances(
            cluster.getClient(FAR_LEADER), Map.of(index, 1L, 1, -1L), List.of()));

    transaction.delete(PayrollWorkload.encodeKey(0, 1000));

    assertThat(cluster.awaitSqlState(transaction.commit()))
        .isEqualTo(isChanged ? SqlState.SERIALIZATION_FAILURE : SqlState.SUCCESSFUL_COMPLETION);
  }

  private static KvCluster createCluster() {
    return new BankFixture(new KvCluster(1, LIMITS), 1).cluster;
  }

  /** Pays the even balances of the home group and of the far one from the balance 0. */
  private static Map<Integer, Long> createSalaries() {
    Map<Integer, Long> salaries = new TreeMap<>();
    IntStream.range(1, BALANCE_COUNT)
        .filter(index -> index % 2 == 0 && index % (2 * HOME_ACCOUNT_COUNT) < HOME_ACCOUNT_COUNT)
        .forEach(index -> salaries.put(index, 1L));
    salaries.put(0, (long) -salaries.size());
    return salaries;
  }
}
