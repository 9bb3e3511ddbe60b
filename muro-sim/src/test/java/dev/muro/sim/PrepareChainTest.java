package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Transactions that read and replace the value of an undecided prepare. */
class PrepareChainTest {
  private static final Bytes HOT_KEY = BankKeys.encodeAccountKey(HOME_ACCOUNT);
  private static final Bytes DOOMED_VALUE = new BankKeys.Account(77, 77).encode();

  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;
  private final BankWorkload bank = fixture.bank;

  @Test
  void successorsCommitInTheRoundOfTheirPredecessorAndAboveIt() {
    CompletableFuture<List<Long>> timestamps = Futures.collectAll(startChain());
    assertThat(cluster.measureDuration(timestamps)).isLessThan(Duration.ofMillis(160));
    assertThat(timestamps.join()).isSorted().doesNotHaveDuplicates();
    bank.checkFinalState(HOME_NEIGHBOR);
  }

  @Test
  void remoteReadsMoveAheadOfTheContendedLock() {
    List<CompletableFuture<Long>> transfers =
        IntStream.range(0, 8)
            .mapToObj(
                index ->
                    bank.runSpeculativeTransfer(
                        HOME_NEIGHBOR, HOME_ACCOUNT, FAR_ACCOUNT + index, -1))
            .toList();
    assertThat(cluster.measureDuration(Futures.collectAll(transfers)))
        .isLessThan(Duration.ofMillis(340));
    transfers.forEach(cluster::await);
    bank.checkFinalState(HOME_NEIGHBOR);
  }

  @Test
  void abortReachesPreparedAndUnpreparedSuccessors() {
    CompletableFuture<Long> doomed = startDoomedCommit();
    CompletableFuture<Long> prepared =
        bank.runSpeculativeTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, 1, -1);
    cluster.runFor(Duration.ofMillis(5));
    KvTransaction unprepared = beginAfterRead();
    assertThat(doomed).isNotDone();
    cluster.runFor(Duration.ofMillis(80));
    unprepared.put(HOT_KEY, DOOMED_VALUE);

    assertThatThrownBy(() -> cluster.await(unprepared.commit())).hasMessageContaining("serialize");
    assertThatThrownBy(() -> cluster.await(doomed)).isInstanceOf(ConditionFailedException.class);
    cluster.await(prepared);
    assertThat(cluster.await(bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT)).version()).isOne();
    bank.checkFinalState(HOME_NEIGHBOR);
  }

  @Test
  void successorIsAbortedIfItsVoteWouldOutlastItsLeasedRead() {
    Bytes farKey = BankKeys.encodeAccountKey(FAR_ACCOUNT);
    KvTransaction blocker =
        cluster.getClient(BankFixture.FAR_LEADER).begin(KvClient.ANY_SCHEMA_VERSION, null);
    cluster.await(blocker.readForUpdate(List.of(new ReadRequest.Get(farKey))));
    cluster.runFor(Duration.ofMillis(50));
    KvTransaction predecessor = beginAfterRead();
    List.of(HOT_KEY, farKey).forEach(key -> predecessor.put(key, Bytes.EMPTY));
    CompletableFuture<Long> first = predecessor.commit();
    KvTransaction successor = beginAfterRead();
    successor.setReadOptions(successor.getReadOptions().withLeases(true));
    cluster.await(
        successor.read(
            List.of(new ReadRequest.Get(BankKeys.encodeAccountKey(BankFixture.QUIET_ACCOUNT)))));
    successor.put(HOT_KEY, DOOMED_VALUE);
    CompletableFuture<Long> second = successor.commit();
    cluster.runFor(Duration.ofMillis(250));
    assertThat(first).isNotDone();
    blocker.rollback();

    cluster.await(first);
    assertThatThrownBy(() -> cluster.await(second)).hasMessageContaining("serialize");
    assertThat(cluster.readValue(HOME_NEIGHBOR, HOT_KEY)).isEqualTo(Bytes.EMPTY);
  }

  @Test
  void speculativeReadIsConfirmedOnlyByACommitWithWrites() {
    startDoomedCommit();
    assertThatThrownBy(() -> cluster.await(beginAfterRead().confirmReads()))
        .isInstanceOf(ConditionFailedException.class);
    assertThatThrownBy(() -> cluster.await(beginAfterRead().commit()))
        .isInstanceOf(ConditionFailedException.class);
  }

  @Test
  void newLeaderRepeatsTheRaisedVotesWhoseEntriesWereLost() {
    List<Long> timestamps = cluster.await(Futures.collectAll(startChain()));
    cluster.crashNode(HOME_LEADER);
    cluster.runFor(Duration.ofSeconds(10));
    for (int index = 0; index < timestamps.size(); index++) {
      try (KvSnapshot snapshot =
          cluster
              .getClient(HOME_NEIGHBOR)
              .openSnapshotAt(KvClient.ANY_SCHEMA_VERSION, timestamps.get(index))) {
        Bytes value =
            cluster
                .await(snapshot.read(List.of(new ReadRequest.Get(HOT_KEY))))
                .getFirst()
                .getValue();
        assertThat(BankKeys.Account.decode(value).version()).isEqualTo(index + 1);
      }
    }
    bank.checkFinalState(HOME_NEIGHBOR);
  }

  /** Starts a transfer to the far group, and 20 in the home group once that one has prepared. */
  private List<CompletableFuture<Long>> startChain() {
    List<CompletableFuture<Long>> transfers = new ArrayList<>();
    transfers.add(bank.runSpeculativeTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, FAR_ACCOUNT, -1));
    cluster.runFor(Duration.ofMillis(85));
    for (int index = 0; index < 20; index++) {
      transfers.add(bank.runSpeculativeTransfer(HOME_NEIGHBOR, HOME_ACCOUNT, 1 + index % 7, -1));
      cluster.runFor(Duration.ofMillis(1));
    }
    return transfers;
  }

  /** Prepares {@link #DOOMED_VALUE} in a commit that the far group rejects. */
  private CompletableFuture<Long> startDoomedCommit() {
    KvTransaction transaction = beginAfterRead();
    transaction.put(HOT_KEY, DOOMED_VALUE);
    transaction.putIfAbsent(BankKeys.encodeAccountKey(FAR_ACCOUNT), DOOMED_VALUE);
    return transaction.commit();
  }

  private KvTransaction beginAfterRead() {
    KvTransaction transaction =
        cluster.getClient(HOME_NEIGHBOR).begin(KvClient.ANY_SCHEMA_VERSION, null);
    transaction.setReadOptions(transaction.getReadOptions().withSpeculation());
    cluster.await(transaction.readForUpdate(List.of(new ReadRequest.Get(HOT_KEY))));
    return transaction;
  }
}
