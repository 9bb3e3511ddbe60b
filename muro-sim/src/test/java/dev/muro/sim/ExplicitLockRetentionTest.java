package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static dev.muro.sim.BankFixture.NEAR_LEADER;
import static dev.muro.sim.BankFixture.QUIET_LEADER;
import static dev.muro.sim.KvCluster.getNode;
import static dev.muro.sim.bank.BankKeys.encodeAccountKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupAdmin;
import dev.muro.sim.bank.BankKeys;
import dev.muro.txn.api.KvSavepoint;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.RevocableReads;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an explicit lock outlasts, and how its holder learns of a loss. */
class ExplicitLockRetentionTest {
  private static final Span PAIR = BankKeys.getAccountSpan(HOME_ACCOUNT, HOME_ACCOUNT + 2);
  private static final List<NodeId> OTHER_VOTERS =
      List.of(getNode(1, 0), HOME_LEADER, getNode(2, 0));

  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;
  private final GroupAdmin admin = cluster.getAdmin(HOME_NEIGHBOR);
  private final KvTransaction older = beginTransaction(NEAR_LEADER, FAR_ACCOUNT);
  private final KvTransaction holder = beginTransaction(QUIET_LEADER, FAR_ACCOUNT + 1);

  enum Event {
    NONE,
    LEADER_TRANSFER,
    LEADER_CRASH,
    RESTART_OF_ALL_COPIES,
    MOVE,
    SPLIT,
    SPLIT_AND_MERGE
  }

  @ParameterizedTest
  @EnumSource
  void olderTransactionWaitsUntilTheCommit(Event event) {
    cluster.await(lockAccount(holder, HOME_ACCOUNT));
    cluster.await(holder.confirmReads());
    CompletableFuture<?> waiter = lockAccount(older, HOME_ACCOUNT);

    runEvent(event);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(waiter).isNotDone();
    cluster.await(holder.confirmReads());
    holder.put(BankKeys.encodeLedgerKey(NEAR_ACCOUNT, 1), Bytes.of(1));
    cluster.await(holder.commit());
    assertThat(cluster.measureDuration(waiter)).isLessThan(Duration.ofMillis(200));
    cluster.await(waiter);
  }

  @Test
  void waitForARevokedLockIsNoDeadlock() {
    RevocableReads firstLock =
        holder.runRevocableReads(() -> cluster.await(lockAccount(holder, HOME_ACCOUNT)));
    CompletableFuture<?> waiter = lockAccount(older, HOME_ACCOUNT);
    cluster.runFor(Duration.ofSeconds(1));

    firstLock.revoke();
    CompletableFuture<?> secondLock = lockAccount(holder, HOME_ACCOUNT);
    cluster.await(waiter);
    cluster.runFor(Duration.ofSeconds(2));
    older.rollback();

    cluster.await(secondLock);
    cluster.await(holder.confirmReads());
  }

  @Test
  void woundTakesOnlyTheOrdinaryLocks() {
    cluster.await(lockAccount(holder, HOME_ACCOUNT));
    cluster.await(holder.read(List.of(new ReadRequest.Get(encodeAccountKey(HOME_ACCOUNT + 1)))));

    cluster.await(lockAccount(older, HOME_ACCOUNT + 1));
    CompletableFuture<?> waiter = lockAccount(older, HOME_ACCOUNT);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(waiter).isNotDone();
    cluster.await(holder.confirmReads());
    older.rollback();
    holder.put(BankKeys.encodeLedgerKey(HOME_ACCOUNT, 1), Bytes.of(1));
    cluster.await(holder.commit());
  }

  @Test
  void commitKeepsItsLocksWhileItWaitsInAnotherGroup() {
    Bytes key = BankKeys.encodeLedgerKey(NEAR_ACCOUNT, 1);
    cluster.await(older.read(List.of(new ReadRequest.Get(key))));
    cluster.await(lockAccount(holder, HOME_ACCOUNT));
    holder.put(key, Bytes.of(1));
    CompletableFuture<Long> commit = holder.commit();
    CompletableFuture<?> waiter =
        lockAccount(cluster.getClient(HOME_LEADER).begin(1, null), HOME_ACCOUNT);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(waiter).isNotDone();
    older.rollback();
    cluster.await(commit);
    cluster.await(waiter);
  }

  @Test
  void spanLockCoversKeysThatWereNotReadAndAreSplitOff() {
    ReadRequest scan = new ReadRequest.Scan(BankKeys.getAccountSpan(0, 8), true, 1, 1);
    cluster.await(holder.lockSpans(List.of(scan), false, ReadMode.EXPLICIT));
    runEvent(Event.SPLIT);

    CompletableFuture<?> writer = fixture.bank.runTransfer(HOME_LEADER, 0, 1);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(writer).isNotDone();
    cluster.await(holder.confirmReads());
    holder.rollback();
    cluster.await(writer);
  }

  /** The other transaction writes nothing, so no version shows that it had the lock. */
  @ParameterizedTest
  @EnumSource
  void holderWhoseGatewayWasCutOffIsTold(Event laterEvent) {
    cluster.await(lockAccount(holder, HOME_ACCOUNT));
    cluster.await(lockAccount(older, NEAR_ACCOUNT));
    cluster.getNetwork().partition(List.of(QUIET_LEADER));
    cluster.await(lockAccount(older, HOME_ACCOUNT));
    older.rollback();
    cluster.getNetwork().heal();
    runEvent(laterEvent);

    assertThat(cluster.awaitSqlState(holder.confirmReads()))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(cluster.awaitSqlState(holder.commit())).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void lockThatWasLostAfterASplitIsNotRestoredByAMerge() {
    cluster.await(lockAccount(holder, HOME_ACCOUNT));
    cluster.await(lockAccount(holder, HOME_ACCOUNT + 4));
    GroupId child = cluster.placeSpan(PAIR, OTHER_VOTERS);
    NodeId childLeader = OTHER_VOTERS.getFirst();
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, destination, _, _) ->
                source.equals(childLeader) && destination.equals(QUIET_LEADER));
    cluster.await(lockAccount(older, HOME_ACCOUNT));
    older.rollback();
    cluster.getNetwork().setMessageFilter((_, _, _, _) -> false);
    cluster.await(admin.merge(fixture.homeGroup, child));

    assertThat(cluster.awaitSqlState(holder.confirmReads()))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  /** The grant's entry reaches no follower. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 700})
  void lockOfADeposedLeaderIsNotConfirmed(int delayMillis) {
    KvTransaction local = cluster.getClient(HOME_NEIGHBOR).begin(1, null);
    cluster.getNetwork().partition(KvCluster.listSiteNodes(0));
    cluster.runFor(Duration.ofMillis(delayMillis));
    CompletableFuture<?> grant = lockAccount(local, HOME_ACCOUNT);

    cluster.await(lockAccount(older, HOME_ACCOUNT));

    assertThat(cluster.awaitSqlState(grant.thenCompose(_ -> local.confirmReads())))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME_ACCOUNT + 1, NEAR_ACCOUNT})
  void deadlockOfTwoAbortsTheYoungerWithoutATimeout(int otherAccount) {
    cluster.await(lockAccount(holder, HOME_ACCOUNT));
    cluster.await(lockAccount(older, otherAccount));
    CompletableFuture<?> survivor = lockAccount(older, HOME_ACCOUNT);
    CompletableFuture<?> victim = lockAccount(holder, otherAccount);

    assertThat(cluster.measureDuration(survivor)).isLessThan(Duration.ofMillis(300));
    cluster.await(survivor);
    assertThat(cluster.awaitSqlState(victim)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  /** The youngest blocks an older transaction, and waits for an idle one. */
  @ParameterizedTest
  @EnumSource(names = {"NONE", "LEADER_CRASH"})
  void chainOfWaitsIsNoDeadlock(Event event) {
    KvTransaction youngest = beginTransaction(HOME_NEIGHBOR, FAR_ACCOUNT + 2);
    List<ReadRequest> row = List.of(new ReadRequest.Get(encodeAccountKey(NEAR_ACCOUNT)));
    cluster.await(older.readForUpdate(row));
    cluster.await(lockAccount(youngest, HOME_ACCOUNT));
    CompletableFuture<?> middle = youngest.readForUpdate(row);
    CompletableFuture<?> last = lockAccount(holder, HOME_ACCOUNT);
    runEvent(event);
    cluster.runFor(Duration.ofSeconds(20));

    older.rollback();
    cluster.await(middle);
    cluster.await(youngest.commit());
    cluster.await(last);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleSharerHidesNoDeadlock(boolean idleLocksFirst) {
    KvTransaction youngest = beginTransaction(HOME_LEADER, FAR_ACCOUNT + 2);
    KvTransaction idle = beginTransaction(HOME_LEADER, FAR_ACCOUNT + 2);
    List<ReadRequest> row = List.of(new ReadRequest.Get(encodeAccountKey(HOME_ACCOUNT)));
    for (KvTransaction sharer : idleLocksFirst ? List.of(idle, older) : List.of(older, idle)) {
      cluster.await(sharer.read(row, false, ReadMode.EXPLICIT));
    }
    cluster.await(lockAccount(holder, NEAR_ACCOUNT));
    cluster.await(lockAccount(youngest, FAR_ACCOUNT + 3));

    CompletableFuture<?> anyEnd =
        CompletableFuture.anyOf(
            lockAccount(older, NEAR_ACCOUNT),
            lockAccount(holder, FAR_ACCOUNT + 3),
            lockAccount(youngest, HOME_ACCOUNT));

    assertThat(cluster.measureDuration(anyEnd)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void deadlockOfThreeEnds() {
    KvTransaction youngest = beginTransaction(HOME_LEADER, FAR_ACCOUNT + 2);
    cluster.await(lockAccount(older, HOME_ACCOUNT));
    cluster.await(lockAccount(holder, NEAR_ACCOUNT));
    cluster.await(lockAccount(youngest, FAR_ACCOUNT + 3));
    CompletableFuture<?> first = lockAccount(older, FAR_ACCOUNT + 3);
    var _ = lockAccount(holder, HOME_ACCOUNT);
    CompletableFuture<?> victim = lockAccount(youngest, NEAR_ACCOUNT);

    assertThat(cluster.measureDuration(first)).isLessThan(Duration.ofSeconds(2));
    assertThat(cluster.awaitSqlState(victim)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void laterLeaderRestoresNoLockThatASavepointHasReleased() {
    cluster.await(lockAccount(holder, HOME_ACCOUNT + 1));
    KvSavepoint savepoint = holder.createSavepoint();
    cluster.await(lockAccount(holder, HOME_ACCOUNT));
    savepoint.releaseLocks();
    cluster.runFor(Duration.ofSeconds(1));
    runEvent(Event.LEADER_TRANSFER);

    cluster.await(lockAccount(older, HOME_ACCOUNT));
    cluster.await(holder.confirmReads());
    CompletableFuture<?> waiter = lockAccount(older, HOME_ACCOUNT + 1);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(waiter).isNotDone();
  }

  private void runEvent(Event event) {
    switch (event) {
      case NONE -> {}
      case LEADER_TRANSFER -> cluster.await(admin.transferLeader(fixture.homeGroup, getNode(1, 0)));
      case LEADER_CRASH -> cluster.crashNode(HOME_LEADER);
      case RESTART_OF_ALL_COPIES -> {
        for (NodeId voter : OTHER_VOTERS) {
          cluster.crashNode(voter);
          cluster.runFor(Duration.ofSeconds(3));
          cluster.startNode(voter);
          cluster.runFor(Duration.ofSeconds(5));
        }
      }
      case MOVE ->
          cluster.await(
              admin.changeReplicas(
                  fixture.homeGroup,
                  GroupAdmin.ANY_GENERATION,
                  List.of(HOME_NEIGHBOR, NEAR_LEADER, getNode(2, 1))));
      case SPLIT -> cluster.placeSpan(PAIR, OTHER_VOTERS);
      case SPLIT_AND_MERGE ->
          cluster.await(admin.merge(fixture.homeGroup, cluster.placeSpan(PAIR, OTHER_VOTERS)));
    }
  }

  /** Begins a transaction whose age starts with a read of {@code account}. */
  private KvTransaction beginTransaction(NodeId gateway, int account) {
    KvTransaction transaction = cluster.getClient(gateway).begin(1, null);
    cluster.await(transaction.read(List.of(new ReadRequest.Get(encodeAccountKey(account)))));
    return transaction;
  }

  private static CompletableFuture<?> lockAccount(KvTransaction transaction, int account) {
    return transaction.read(
        List.of(new ReadRequest.Get(encodeAccountKey(account))), true, ReadMode.EXPLICIT);
  }
}
