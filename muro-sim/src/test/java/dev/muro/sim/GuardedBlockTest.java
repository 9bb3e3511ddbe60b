package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static dev.muro.sim.BankFixture.QUIET_ACCOUNT;
import static dev.muro.sim.BankFixture.QUIET_LEADER;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.Transfer;
import dev.muro.txn.api.BlockSnapshot;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The rules of a {@link BlockSnapshot}. The farthest site is 80 ms away, the nearest 20 ms. */
class GuardedBlockTest {
  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;

  static Stream<NodeId> listHomeNodes() {
    return Stream.of(HOME_LEADER, HOME_NEIGHBOR);
  }

  @ParameterizedTest
  @MethodSource("listHomeNodes")
  void homeReadsMakeNoWideAreaTripAndAnEndedBlockDelaysNoWriter(NodeId gateway) {
    BlockSnapshot block = beginBlock(gateway);

    for (int account : List.of(HOME_ACCOUNT, QUIET_ACCOUNT, HOME_ACCOUNT + 1)) {
      assertThat(cluster.measureDuration(readBalance(block, account)).toMillis()).isZero();
    }
    block.close();

    assertThat(cluster.measureDuration(transfer(HOME_ACCOUNT, HOME_ACCOUNT + 1)).toMillis())
        .isLessThan(25);
  }

  @ParameterizedTest
  @MethodSource("listHomeNodes")
  void writerWaitsOnlyUntilTheBlockEnds(NodeId gateway) {
    BlockSnapshot block = beginBlock(gateway);
    cluster.await(readBalance(block, HOME_ACCOUNT));
    cluster.schedule(Duration.ofMillis(15).toNanos(), block::close);

    assertThat(cluster.measureDuration(transfer(HOME_ACCOUNT, HOME_ACCOUNT + 1)).toMillis())
        .isBetween(35L, 40L);
  }

  @ParameterizedTest
  @MethodSource("listHomeNodes")
  void writerWaitsOneRoundForAnOpenBlockWhichThenReadsAnywhere(NodeId gateway) {
    BlockSnapshot block = beginBlock(gateway);
    cluster.await(readBalance(block, HOME_ACCOUNT));

    var write = transfer(HOME_ACCOUNT, HOME_ACCOUNT + 1);
    assertThat(cluster.measureDuration(write).toMillis()).isBetween(100L, 106L);
    cluster.await(transfer(HOME_ACCOUNT, FAR_ACCOUNT));

    assertSeesNoTransfer(block);
  }

  @Test
  void writersOfOtherKeysDoNotWait() {
    cluster.await(readBalance(beginBlock(HOME_LEADER), HOME_ACCOUNT));

    assertThat(cluster.measureDuration(transfer(HOME_ACCOUNT + 1, HOME_ACCOUNT + 2)).toMillis())
        .isLessThan(25);
  }

  @Test
  void laterBlocksDoNotProlongAWritersWait() {
    cluster.await(readBalance(beginBlock(HOME_LEADER), HOME_ACCOUNT));
    for (long millis = 10; millis < 500; millis += 10) {
      cluster.schedule(
          Duration.ofMillis(millis).toNanos(),
          () -> readBalance(beginBlock(HOME_NEIGHBOR), HOME_ACCOUNT + 1));
    }

    assertThat(cluster.measureDuration(transfer(HOME_ACCOUNT, HOME_ACCOUNT + 1)).toMillis())
        .isLessThan(106);
  }

  @Test
  void laterHomeReadRaisesTheTimestampWithoutATrip() {
    BlockSnapshot block = beginBlock(HOME_NEIGHBOR);
    cluster.await(readBalance(block, HOME_ACCOUNT));
    long firstTimestamp = block.getPresentTimestamp();
    cluster.await(transfer(HOME_ACCOUNT + 1, HOME_ACCOUNT + 2));

    var read = readBalance(block, HOME_ACCOUNT + 2);

    assertThat(cluster.measureDuration(read).toMillis()).isLessThan(3);
    assertThat(read.join()).isEqualTo(1007);
    assertThat(block.getPresentTimestamp()).isGreaterThan(firstTimestamp);
  }

  @Test
  void readOfAPendingWriteWaitsForItInsteadOfTheRound() {
    var write = transfer(HOME_ACCOUNT, HOME_ACCOUNT + 1);
    cluster.runFor(Duration.ofMillis(5));

    var read = readBalance(beginBlock(HOME_NEIGHBOR), HOME_ACCOUNT);

    assertThat(cluster.measureDuration(read).toMillis()).isLessThan(25);
    assertThat(read.join()).isEqualTo(993);
    assertThat(write).isDone();
  }

  @Test
  void distantReadSeesAnAcknowledgedWriteWhoseTimestampIsAhead() {
    long aheadTimestamp = cluster.await(transfer(NEAR_ACCOUNT, NEAR_ACCOUNT + 1)) + 500_000_000;
    cluster.getClient(FAR_LEADER).observeTimestamp(aheadTimestamp);
    cluster.await(
        fixture.bank.runTransfer(
            FAR_LEADER, FAR_ACCOUNT, FAR_ACCOUNT + 1, 7, Transfer.Method.DELTA));
    BlockSnapshot block = beginBlock(HOME_LEADER);
    cluster.await(readBalance(block, HOME_ACCOUNT));
    var write = transfer(HOME_ACCOUNT, HOME_ACCOUNT + 1);

    assertThat(cluster.await(readBalance(block, FAR_ACCOUNT))).isEqualTo(993);
    assertThat(cluster.await(readBalance(block, HOME_ACCOUNT + 1))).isEqualTo(1000);
    assertThat(cluster.await(write)).isGreaterThan(block.getPresentTimestamp());
  }

  @Test
  void firstReadOfAnotherSiteTakesOneTripAndItsWriterWaitsAtMostOneRound() {
    BlockSnapshot block = beginBlock(HOME_LEADER);
    assertThat(cluster.measureDuration(readBalance(block, NEAR_ACCOUNT)).toMillis()).isLessThan(25);

    Duration guarded = cluster.measureDuration(transfer(NEAR_ACCOUNT, NEAR_ACCOUNT + 1));
    Duration unguarded = cluster.measureDuration(transfer(NEAR_ACCOUNT, NEAR_ACCOUNT + 1));
    assertThat(guarded.minus(unguarded).toMillis()).isBetween(1L, 80L);
    cluster.await(transfer(NEAR_ACCOUNT, FAR_ACCOUNT));
    assertThat(cluster.await(readBalance(block, FAR_ACCOUNT))).isEqualTo(1000);
    assertThat(cluster.await(readBalance(block, NEAR_ACCOUNT))).isEqualTo(1000);
  }

  @Test
  void sweepStartsFewRoundsForManyOldBlocksAndAllWithinASecond() {
    List<BlockSnapshot> blocks = Stream.generate(() -> beginBlock(HOME_LEADER)).limit(400).toList();
    blocks.forEach(block -> cluster.await(readBalance(block, HOME_ACCOUNT)));
    long guardedTimestamp = blocks.getLast().getPresentTimestamp();
    cluster.await(transfer(HOME_ACCOUNT + 1, HOME_ACCOUNT + 2));

    cluster.runFor(Duration.ofMillis(150));
    assertThat(
            blocks.stream().filter(block -> block.getPresentTimestamp() > guardedTimestamp).count())
        .isBetween(1L, 40L);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(blocks).allMatch(block -> block.getPresentTimestamp() > guardedTimestamp);
  }

  @Test
  void revocationOfAReadLeaseWaitsForItsGuards() {
    var write =
        fixture.bank.runTransfer(
            QUIET_LEADER, QUIET_ACCOUNT, QUIET_ACCOUNT + 1, 7, Transfer.Method.DELTA);
    // The revocation arrives after 40 ms, and the writer's timestamp would follow after 80.
    cluster.runFor(Duration.ofMillis(35));
    BlockSnapshot block = beginBlock(HOME_NEIGHBOR);
    assertThat(cluster.measureDuration(readBalance(block, QUIET_ACCOUNT)).toMillis()).isZero();

    cluster.await(write);
    cluster.await(transfer(HOME_ACCOUNT, FAR_ACCOUNT));

    assertThat(cluster.await(readBalance(block, QUIET_ACCOUNT + 1))).isEqualTo(1000);
    assertSeesNoTransfer(block);
  }

  @Test
  void plannedLeaderChangeKeepsTheGuards() {
    BlockSnapshot block = beginBlock(HOME_NEIGHBOR);
    cluster.await(readBalance(block, HOME_ACCOUNT));
    NodeId successor = KvCluster.getNode(1, 0);

    cluster.await(cluster.getAdmin(HOME_LEADER).transferLeader(fixture.homeGroup, successor));
    var write =
        fixture.bank.runTransfer(
            successor, HOME_ACCOUNT, HOME_ACCOUNT + 1, 7, Transfer.Method.DELTA);

    assertThat(cluster.measureDuration(write).toMillis()).isLessThan(250);
    cluster.await(transfer(HOME_ACCOUNT, FAR_ACCOUNT));
    assertSeesNoTransfer(block);
  }

  @Test
  void writerOutwaitsAPausedGatewayWhoseBlockThenShowsNoChangedRow() {
    BlockSnapshot block = beginBlock(HOME_NEIGHBOR);
    cluster.await(readBalance(block, HOME_ACCOUNT));
    cluster.getSimulation().getNode(HOME_NEIGHBOR).pause();

    var write = transfer(HOME_ACCOUNT, HOME_ACCOUNT + 1);
    assertThat(cluster.measureDuration(write).toMillis()).isBetween(250L, 300L);
    cluster.await(transfer(HOME_ACCOUNT, FAR_ACCOUNT));
    cluster.getSimulation().getNode(HOME_NEIGHBOR).resume();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.await(readBalance(block, NEAR_ACCOUNT))).isEqualTo(1000);
    // Without trusted clocks, that transfer may have been acknowledged before the block began.
    var read = readBalance(block, FAR_ACCOUNT);
    cluster.measureDuration(read);
    assertThat(read.isCompletedExceptionally() ? cluster.awaitSqlState(read) : read.join())
        .isIn(SqlState.CANNOT_CONNECT_NOW, 1000L);
  }

  @Test
  void clusterWithThePreviousProtocolTakesTheRound() {
    KvCluster previous = KvCluster.createWithPreviousProtocol(1);

    assertThat(previous.getClient(HOME_LEADER).tryBeginBlockSnapshot(1)).isNull();
  }

  private void assertSeesNoTransfer(BlockSnapshot block) {
    for (int account : List.of(FAR_ACCOUNT, HOME_ACCOUNT, HOME_ACCOUNT + 1)) {
      assertThat(cluster.await(readBalance(block, account))).isEqualTo(1000);
    }
  }

  private BlockSnapshot beginBlock(NodeId gateway) {
    return requireNonNull(cluster.getClient(gateway).tryBeginBlockSnapshot(1));
  }

  private CompletableFuture<Long> transfer(int from, int to) {
    return fixture.bank.runTransfer(HOME_LEADER, from, to, 7, Transfer.Method.DELTA);
  }

  private static CompletableFuture<Long> readBalance(BlockSnapshot block, int account) {
    return block
        .read(List.of(new ReadRequest.Get(BankKeys.encodeAccountKey(account))))
        .thenApply(results -> BankKeys.Account.decode(results.getFirst().getValue()).balance());
  }
}
