package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.KvCluster.getNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.sim.bank.BankKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadPauseTest {
  private static final int LARGE_ROW_COUNT = 1000;
  private static final int LARGE_ROW_BYTES = 500;

  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;
  private long sentCommitBytes;

  @BeforeEach
  void startSlowMove() {
    GroupAdmin admin = cluster.getAdmin(HOME_LEADER);
    List<NodeId> voters = List.of(HOME_LEADER, getNode(1, 0), getNode(3, 1));
    // The move waits for its snapshot, while all current voters remain reachable.
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, destination, service, message) -> {
              if (source.equals(HOME_NEIGHBOR) && destination.equals(HOME_LEADER)) {
                sentCommitBytes += message.length();
              }
              return service == Service.SNAPSHOT;
            });
    admin.changeReplicas(fixture.homeGroup, GroupAdmin.ANY_GENERATION, voters);
    cluster.runFor(Duration.ofMillis(100));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, LARGE_ROW_BYTES})
  void largeCommitDoesNotWaitForASlowMove(int rowBytes) {
    KvTransaction transaction = writeRows(HOME_LEADER, 0, 513, rowBytes);
    long startNanos = cluster.getNowNanos();
    cluster.await(transaction.commit());

    assertThat(Duration.ofNanos(cluster.getNowNanos() - startNanos))
        .as("virtual commit duration")
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void waitingLoadsAreSentOnce() {
    int commitCount = 12;

    List<CompletableFuture<Long>> commits = startLoads(commitCount);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(commits).anyMatch(Future::isDone).anyMatch(commit -> !commit.isDone());
    commits.forEach(cluster::await);

    long rowBytes = (long) commitCount * LARGE_ROW_COUNT * LARGE_ROW_BYTES;
    assertThat(sentCommitBytes).isBetween(rowBytes, rowBytes * 11 / 10);
  }

  /** Such as the entries of a global index, which many groups share. */
  @Test
  void smallPartsOfWaitingLoadsAreSentOnce() {
    int commitCount = 6;
    int rowBytes = 200;
    List<CompletableFuture<Long>> commits = new ArrayList<>();
    for (int index = 0; index < commitCount; index++) {
      int firstRow = index * LARGE_ROW_COUNT;
      KvTransaction transaction = writeRows(HOME_NEIGHBOR, firstRow, LARGE_ROW_COUNT / 2, rowBytes);
      for (int row = firstRow; row < firstRow + LARGE_ROW_COUNT; row++) {
        transaction.put(
            BankKeys.encodeLedgerKey(FAR_ACCOUNT, row), Bytes.wrap(new byte[LARGE_ROW_BYTES]));
      }
      commits.add(transaction.commit());
    }

    commits.forEach(cluster::await);

    long partBytes = (long) commitCount * LARGE_ROW_COUNT / 2 * rowBytes;
    assertThat(sentCommitBytes).isBetween(partBytes, partBytes * 3 / 2);
  }

  @Test
  void cancelledLoadEndsItsWaitAndWritesNothing() {
    KvTransaction transaction = writeRows(HOME_NEIGHBOR, 0, LARGE_ROW_COUNT, LARGE_ROW_BYTES);
    CompletableFuture<Long> commit = transaction.commit();
    cluster.runFor(Duration.ofMillis(100));

    transaction.cancel();
    cluster.runFor(Duration.ofMillis(10));

    assertThat(commit).isCompletedExceptionally();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(sentCommitBytes).isLessThan(LARGE_ROW_COUNT * LARGE_ROW_BYTES);
  }

  @Test
  void waitingLoadsOutlastTheirLeader() {
    List<CompletableFuture<Long>> commits = startLoads(6);
    cluster.runFor(Duration.ofMillis(300));

    cluster.crashNode(HOME_LEADER);

    commits.forEach(cluster::await);
  }

  @Test
  void waitingLoadsFollowASplit() {
    GroupAdmin admin = cluster.getAdmin(HOME_LEADER);
    List<CompletableFuture<Long>> commits = startLoads(6);
    cluster.runFor(Duration.ofMillis(100));
    Span laterRows =
        new Span(
            BankKeys.encodeLedgerKey(HOME_ACCOUNT, 5 * LARGE_ROW_COUNT / 2),
            BankKeys.encodeLedgerKey(HOME_ACCOUNT, 6 * LARGE_ROW_COUNT));

    cluster.await(
        admin
            .cancelReplicaChange(fixture.homeGroup)
            .thenCompose(
                _ ->
                    admin.split(fixture.homeGroup, GroupAdmin.ANY_GENERATION, List.of(laterRows))));

    assertThat(commits).noneMatch(Future::isDone);
    commits.forEach(cluster::await);
    // The commit that passes the pause meets the split, and is sent twice.
    assertThat(sentCommitBytes).isLessThan(8L * LARGE_ROW_COUNT * LARGE_ROW_BYTES);
  }

  private List<CompletableFuture<Long>> startLoads(int commitCount) {
    return IntStream.range(0, commitCount)
        .mapToObj(
            index ->
                writeRows(HOME_NEIGHBOR, index * LARGE_ROW_COUNT, LARGE_ROW_COUNT, LARGE_ROW_BYTES))
        .map(KvTransaction::commit)
        .toList();
  }

  private KvTransaction writeRows(NodeId gateway, int firstRow, int rowCount, int rowBytes) {
    KvTransaction transaction = cluster.getClient(gateway).begin(KvClient.ANY_SCHEMA_VERSION, null);
    for (int row = firstRow; row < firstRow + rowCount; row++) {
      transaction.put(BankKeys.encodeLedgerKey(HOME_ACCOUNT, row), Bytes.wrap(new byte[rowBytes]));
    }
    return transaction;
  }
}
