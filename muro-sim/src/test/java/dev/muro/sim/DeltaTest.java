package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.sim.bank.Transfer.Method;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deltas on a hot account, on virtual time. */
class DeltaTest {
  private static final long VERSION = KvClient.ANY_SCHEMA_VERSION;
  private static final Bytes HOT_KEY = BankKeys.encodeAccountKey(HOME_ACCOUNT);

  /** The prepare's trip to the far group and its replication there. */
  private static final long FAR_COMMIT_MILLIS = 160;

  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;
  private final BankWorkload bank = fixture.bank;

  @ParameterizedTest
  @EnumSource(names = {"DELTA", "RESERVED_DELTA"})
  void transfersFromOneAccountTakeOnlyTheirOwnTripsAndReadsOneCommitRound(Method method) {
    List<Integer> targets = List.of(HOME_ACCOUNT + 1, NEAR_ACCOUNT, FAR_ACCOUNT);
    List<Long> baselineMillis =
        method == Method.DELTA ? List.of(20L, 40L, 160L) : List.of(20L, 60L, 240L);
    List<CompletableFuture<Long>> excessMillis = new ArrayList<>();
    List<CompletableFuture<Long>> readMillis = new ArrayList<>();
    for (int index = 0; index < 900; index++) {
      long baseline = baselineMillis.get(index % 3);
      excessMillis.add(
          measureMillis(
                  bank.runTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, targets.get(index % 3), 1, method))
              .thenApply(millis -> millis - baseline));
      if (index % 10 == 0) {
        readMillis.add(measureMillis(bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT)));
        readMillis.add(
            measureMillis(bank.readInRounds(HOME_NEIGHBOR, HOME_ACCOUNT + 2, HOME_ACCOUNT)));
      }
      cluster.runFor(Duration.ofNanos(500_000));
    }

    assertThat(Collections.max(cluster.await(Futures.collectAll(excessMillis)))).isLessThan(8);

    long longestReadMillis = Collections.max(cluster.await(Futures.collectAll(readMillis)));
    assertThat(longestReadMillis).isLessThan(FAR_COMMIT_MILLIS + 8);
    bank.checkFinalState(HOME_LEADER);
  }

  @Test
  void readDoesNotWaitForTheReplicationOfAnOutcome() {
    cluster.await(bank.runTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, NEAR_ACCOUNT, 7, Method.DELTA));

    var read = bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT);

    assertThat(cluster.await(measureMillis(read))).isLessThan(2);
    assertThat(read.join().balance()).isEqualTo(993);
  }

  @Test
  void readSkipsAPrepareOfItsSiteUnlessALaterDeltaIsAcknowledged() {
    var far = bank.runTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, FAR_ACCOUNT, 7, Method.DELTA);
    cluster.runFor(Duration.ofMillis(30));

    var read = bank.readAccount(HOME_LEADER, HOME_ACCOUNT);
    assertThat(cluster.await(measureMillis(read))).isLessThan(2);
    assertThat(read.join().balance()).isEqualTo(1000);

    cluster.await(bank.runTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, 1, 10, Method.DELTA));
    assertThat(far).isNotDone();
    assertThat(cluster.await(bank.readAccount(HOME_LEADER, HOME_ACCOUNT)).balance())
        .isLessThanOrEqualTo(990);
  }

  @Test
  void readSeesAnAcknowledgedCommitAboveTheLeadersOwnTimestamp() {
    var far = bank.runTransfer(BankFixture.NEAR_LEADER, HOME_ACCOUNT, FAR_ACCOUNT, 7, Method.DELTA);
    cluster.runFor(Duration.ofMillis(34));
    // An unreplicated commit keeps the home leader's read timestamps below the far prepare's.
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, _, service, _) -> service == Service.RAFT && source.equals(HOME_LEADER));
    bank.runTransfer(HOME_LEADER, 2, 3, 1, Method.DELTA);
    cluster.await(far);
    cluster.getNetwork().setMessageFilter((_, _, _, _) -> false);

    assertThat(cluster.await(bank.readAccount(HOME_LEADER, HOME_ACCOUNT)).balance()).isEqualTo(993);
  }

  @Test
  void hundredClientsAcrossASlowLinkDoNotWaitForEachOther() {
    List<CompletableFuture<Long>> transferMillis = new ArrayList<>();
    for (int client = 0; client < 100; client++) {
      transferMillis.add(
          measureMillis(
              bank.runTransfer(HOME_LEADER, FAR_ACCOUNT, HOME_ACCOUNT, 10, Method.RESERVED_DELTA)));
    }

    assertThat(Collections.max(cluster.await(Futures.collectAll(transferMillis))))
        .isLessThan(80 + FAR_COMMIT_MILLIS + 8);
    assertThat(cluster.await(bank.readAccount(HOME_LEADER, FAR_ACCOUNT)).balance()).isZero();
  }

  @Test
  void debitWaitsForTheOutcomeOfAPendingDebit() {
    KvTransaction pending = reserveDelta(-600);
    var debit = bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, NEAR_ACCOUNT, 600, Method.DELTA);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(debit).isNotDone();

    pending.rollback();

    assertThat(cluster.awaitSqlState(debit)).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
  }

  @Test
  void debitIsNotDeclinedBeforeAPendingCreditCommits() {
    var credit = bank.runTransfer(HOME_LEADER, FAR_ACCOUNT, HOME_ACCOUNT, 500, Method.DELTA);
    cluster.runFor(Duration.ofMillis(5));

    cluster.await(bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, 1, 1400, Method.DELTA));

    assertThat(credit).isCompleted();
    bank.checkFinalState(HOME_LEADER);
  }

  @Test
  void debitThatDependsOnPendingDeltasHoldsUpNoOther() {
    reserveDelta(-600);
    var debit = bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, 1, 600, Method.DELTA);
    cluster.runFor(Duration.ofMillis(100));
    assertThat(debit).isNotDone();
    assertThat(
            cluster.await(
                measureMillis(bank.runTransfer(HOME_LEADER, 2, HOME_ACCOUNT, 200, Method.DELTA))))
        .isLessThan(28);
    assertThat(cluster.await(measureMillis(debit))).isLessThan(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastAssignmentInTimestampOrderWins(boolean changesLeader) {
    var far = bank.runTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, FAR_ACCOUNT, 7, Method.DELTA);
    // Both prepares have their timestamps by then.
    cluster.runFor(Duration.ofMillis(50));
    // The far vote has yet to be sent. At its usual speed, it would race with the leader change.
    cluster.getNetwork().setRoundTrip(new SiteId(0), new SiteId(3), Duration.ofMillis(200));
    long laterTimestamp =
        cluster.await(bank.runTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, 1, 3, Method.DELTA));
    NodeId leader = changesLeader ? KvCluster.getNode(1, 0) : HOME_LEADER;
    cluster.await(cluster.getAdmin(HOME_LEADER).transferLeader(fixture.homeGroup, leader));
    assertThat(far).isNotDone();
    var lockedRead =
        cluster.getClient(leader).begin(VERSION, null).read(List.of(new ReadRequest.Get(HOT_KEY)));
    var snapshotRead = bank.readAccount(leader, HOME_ACCOUNT);
    assertThat(cluster.await(far)).isLessThan(laterTimestamp);
    BankKeys.Account expected = new BankKeys.Account(990, 2, -3);
    assertThat(BankKeys.Account.decode(cluster.await(lockedRead).getFirst().getValue()))
        .isEqualTo(expected);
    assertThat(cluster.await(snapshotRead)).isEqualTo(expected);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.await(bank.readAccount(leader, HOME_ACCOUNT))).isEqualTo(expected);
  }

  @Test
  void newLeaderRebuildsEscrowAndQueuedDeltas() {
    var far = bank.runTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, FAR_ACCOUNT, 600, Method.DELTA);
    cluster.runFor(Duration.ofMillis(2));
    cluster.await(bank.runTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, 1, 300, Method.DELTA));
    NodeId successor = KvCluster.getNode(1, 0);
    cluster.await(cluster.getAdmin(HOME_LEADER).transferLeader(fixture.homeGroup, successor));
    assertThat(far).isNotDone();

    var overdraft = bank.runTransfer(successor, HOME_ACCOUNT, 1, 101, Method.DELTA);

    assertThat(cluster.awaitSqlState(overdraft)).isEqualTo(SqlState.CHECK_VIOLATION);
    assertThat(cluster.await(bank.readAccount(HOME_LEADER, HOME_ACCOUNT)).balance()).isEqualTo(100);
  }

  @Test
  void busyAccountsAtTheirLimitFormNoConvoy() {
    List<NodeId> leaders = List.of(HOME_LEADER, BankFixture.NEAR_LEADER, BankFixture.FAR_LEADER);
    SplittableRandom random = new SplittableRandom(2);
    List<CompletableFuture<Long>> millis = new ArrayList<>();
    while (millis.size() < 5000) {
      int[] accounts =
          IntStream.generate(() -> 8 * random.nextInt(3) + Math.max(0, random.nextInt(-16, 8)))
              .distinct()
              .limit(2)
              .toArray();
      NodeId node = leaders.get(accounts[0] / 8);
      long amount = random.nextInt(1, 100);
      var transfer =
          random.nextInt(5) == 0
              ? bank.runTransfer(node, accounts[0], accounts[1], amount, Method.RESERVED_DELTA)
              : bank.runReplayedTransfer(node, accounts[0], accounts[1], amount);
      millis.add(
          measureMillis(
              transfer.exceptionally(
                  failure -> {
                    assertThat(failure).hasMessageContaining("overdraw");
                    return 0L;
                  })));
      cluster.runFor(Duration.ofMillis(2));
    }
    List<Long> sortedMillis = cluster.await(Futures.collectAll(millis)).stream().sorted().toList();
    assertThat(sortedMillis.getLast()).isLessThan(5000);
    assertThat(sortedMillis.get(sortedMillis.size() / 2)).isLessThan(2 * FAR_COMMIT_MILLIS);
    bank.checkFinalState(HOME_LEADER);
  }

  @Test
  void lockingWriterIsNotStarvedByOverlappingDeltas() {
    CompletableFuture<Long> writerMillis = new CompletableFuture<>();
    List<CompletableFuture<Long>> deltas = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      deltas.add(
          bank.runTransfer(
              HOME_LEADER, index % 2 == 0 ? 1 : FAR_ACCOUNT, HOME_ACCOUNT, 1, Method.DELTA));
      if (index == 50) {
        writerMillis = measureMillis(bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, 2));
      }
      cluster.runFor(Duration.ofMillis(4));
    }

    assertThat(cluster.await(writerMillis)).isLessThan(FAR_COMMIT_MILLIS + 20 + 8);
    cluster.await(Futures.collectAll(deltas));
    bank.checkFinalState(HOME_LEADER);
  }

  @Test
  void transactionsThatReadTheirOwnDeltasDoNotDeadlock() {
    List<KvTransaction> transactions = List.of(reserveDelta(1), reserveDelta(1));
    List<CompletableFuture<Long>> balances = new ArrayList<>();
    for (KvTransaction transaction : transactions) {
      balances.add(
          transaction
              .read(List.of(new ReadRequest.Get(HOT_KEY)))
              .thenCompose(
                  results ->
                      transaction
                          .commit()
                          .thenApply(
                              _ ->
                                  BankKeys.Account.decode(results.getFirst().getValue())
                                      .balance())));
    }

    assertThat(cluster.await(Futures.collectAll(balances))).containsExactly(1001L, 1002L);
  }

  @Test
  void presenceLockWaitsOnlyForADeletionOrAnInsert() {
    KvTransaction writer = cluster.getClient(HOME_LEADER).begin(VERSION, null);
    cluster.await(writer.readForUpdate(List.of(new ReadRequest.Get(HOT_KEY))));
    KvTransaction child = cluster.getClient(HOME_LEADER).begin(VERSION, null);
    assertThat(cluster.await(measureMillis(child.lockPresence(List.of(HOT_KEY))))).isZero();

    Bytes insertedKey = BankKeys.encodeLedgerKey(HOME_ACCOUNT, 1);
    writer.put(insertedKey, Bytes.EMPTY);
    writer.put(BankKeys.encodeLedgerKey(FAR_ACCOUNT, 1), Bytes.EMPTY);
    cluster.await(writer.commit());
    cluster.runFor(Duration.ofSeconds(1));
    KvTransaction inserter = cluster.getClient(BankFixture.FAR_LEADER).begin(VERSION, null);
    Bytes preparedKey = BankKeys.encodeLedgerKey(HOME_ACCOUNT, 2);
    inserter.put(preparedKey, Bytes.EMPTY);
    inserter.put(BankKeys.encodeLedgerKey(FAR_ACCOUNT, 2), Bytes.EMPTY);
    cluster.await(inserter.commit());
    // The insert is acknowledged, and its outcome is still on the way to the home group.
    assertThat(cluster.await(child.lockPresence(List.of(insertedKey, preparedKey)))).isTrue();

    KvTransaction deleter = cluster.getClient(HOME_LEADER).begin(VERSION, null);
    deleter.delete(insertedKey);
    var deletion = deleter.commit();
    cluster.runFor(Duration.ofMillis(200));
    assertThat(deletion).isNotDone();
    cluster.await(child.commit());
    cluster.await(deletion);
  }

  private KvTransaction reserveDelta(long amount) {
    KvTransaction transaction = cluster.getClient(HOME_LEADER).begin(VERSION, null);
    assertThat(cluster.await(transaction.reserveDelta(HOT_KEY, BankKeys.encodeAmount(amount))))
        .isTrue();
    return transaction;
  }

  private CompletableFuture<Long> measureMillis(CompletableFuture<?> operation) {
    long startNanos = cluster.getNowNanos();
    return operation.thenApply(_ -> (cluster.getNowNanos() - startNanos) / 1_000_000);
  }
}
