package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static dev.muro.sim.bank.BankKeys.encodeAccountKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.resource.WarmUpState;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes that would serve a busy group next hold its rows before any client reads there. */
class StandbyMirrorTest {
  private static final long SEED = Long.getLong("muro.sim.firstSeed", 1);
  private static final NodeId STANDBY = KvCluster.getNode(1, 0);
  private static final NodeId STANDBY_NEIGHBOR = KvCluster.getNode(1, 1);

  private final BankFixture fixture =
      new BankFixture(KvCluster.createWithMirrors(SEED, StagingLimits.DEFAULT), SEED);
  private final KvCluster cluster = fixture.cluster;
  private final BankWorkload bank = fixture.bank;
  private int deletionCount;

  @AfterEach
  void checkHistory() {
    cluster.runFor(Duration.ofSeconds(2));
    bank.checkFinalState(STANDBY);
  }

  @Test
  void neighborOfTheStandbyAnswersItsFirstReadAfterAFailover() {
    runPeak(HOME_LEADER);
    cluster.await(bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));
    assertThat(bank.readAccount(STANDBY_NEIGHBOR, HOME_ACCOUNT)).as("without a lease").isNotDone();

    cluster.getSimulation().getNode(HOME_LEADER).pause();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(readVersionFromMirror(STANDBY_NEIGHBOR)).isOne();
    cluster.await(bank.runTransfer(STANDBY, HOME_ACCOUNT, HOME_ACCOUNT + 1));
    assertThat(cluster.await(bank.readAccount(STANDBY_NEIGHBOR, HOME_ACCOUNT)).version())
        .isEqualTo(2);
    cluster.getSimulation().getNode(HOME_LEADER).resume();
  }

  @Test
  void predecessorsSiteIsLoadedAgain() {
    runPeak(HOME_LEADER);
    transferLeader(STANDBY);
    runPeak(STANDBY);

    transferLeader(HOME_LEADER);

    assertThat(readVersionFromMirror(HOME_NEIGHBOR)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leadershipReturnsWithTheClientsOnlyAfterALoss(boolean isLost) {
    runPeak(HOME_LEADER);
    if (isLost) {
      pauseNode(HOME_LEADER, Duration.ofSeconds(4));
    } else {
      transferLeader(STANDBY);
    }
    runCommits(STANDBY_NEIGHBOR);
    assertThat(fixture.findLeader(HOME_ACCOUNT)).isEqualTo(STANDBY);

    runCommits(HOME_NEIGHBOR);

    assertThat(fixture.findLeader(HOME_ACCOUNT)).isEqualTo(isLost ? HOME_LEADER : STANDBY);
  }

  @Test
  void leadershipReturnsOnlyToAWarmNode() {
    WarmUpState state = cluster.getSimulation().getNode(HOME_LEADER).getControls().warmUp();
    runPeak(HOME_LEADER);
    state.beginCompiling();
    pauseNode(HOME_LEADER, Duration.ofSeconds(4));
    runCommits(HOME_NEIGHBOR);
    assertThat(fixture.findLeader(HOME_ACCOUNT)).isEqualTo(STANDBY);

    state.endCompiling();
    cluster.runFor(Duration.ofSeconds(1));
    runCommits(HOME_NEIGHBOR);

    assertThat(fixture.findLeader(HOME_ACCOUNT)).isEqualTo(HOME_LEADER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbySucceedsTheLeaderOnlyOnceItIsWarm(boolean isWarm) {
    WarmUpState state = cluster.getSimulation().getNode(STANDBY).getControls().warmUp();
    state.beginCompiling();
    cluster.runFor(Duration.ofSeconds(1));
    if (isWarm) {
      state.endCompiling();
    }
    cluster.runFor(Duration.ofSeconds(1));

    pauseNode(HOME_LEADER, Duration.ofSeconds(3));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(fixture.findLeader(HOME_ACCOUNT))
        .isNotEqualTo(HOME_LEADER)
        .matches(leader -> leader.equals(STANDBY) == isWarm);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatReturnsIsColdOnlyDuringAPeak(boolean isPeak) {
    WarmUpState state = cluster.getSimulation().getNode(HOME_LEADER).getControls().warmUp();
    state.beginCompiling();
    state.endCompiling();
    runPeak(HOME_LEADER);
    assertThat(state.isCold()).isFalse();

    pauseNode(HOME_LEADER, Duration.ofSeconds(6));
    for (int tick = 0; isPeak && tick < 10; tick++) {
      cluster.schedule(
          Duration.ofMillis(300L * tick).toNanos(),
          () -> simulatePeak(cluster, STANDBY, HOME_ACCOUNT + 3));
    }

    assertThat(cluster.getSimulation().tryRunUntil(state::isCold, Duration.ofSeconds(3)))
        .isEqualTo(isPeak);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(state.isCold()).isEqualTo(isPeak);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(state.isCold()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 900})
  void busyMirrorsNodeIsNotReadyWhileItsSiteLacksACopy(int readsPerTick) {
    WarmUpState state = cluster.getSimulation().getNode(HOME_NEIGHBOR).getControls().warmUp();
    for (int tick = 0; tick < 5; tick++) {
      for (int count = 0; count < readsPerTick; count++) {
        var _ = bank.readAccount(HOME_NEIGHBOR, HOME_ACCOUNT);
      }
      cluster.runFor(Duration.ofMillis(300));
    }
    assertThat(state.isCopyLost()).isFalse();

    pauseNode(HOME_LEADER, Duration.ofSeconds(20));
    assertThat(state.isCopyLost()).isEqualTo(readsPerTick == 900);

    cluster.runFor(Duration.ofSeconds(12));
    assertThat(state.isCopyLost()).isFalse();
  }

  private void pauseNode(NodeId node, Duration duration) {
    cluster.getSimulation().getNode(node).pause();
    cluster.runFor(duration);
    cluster.getSimulation().getNode(node).resume();
  }

  /** Commits 1,000 deletions of absent keys a second for 1.2 s. */
  private void runCommits(NodeId gateway) {
    for (int count = 0; count < 1200; count++) {
      KvTransaction deletion = cluster.getClient(gateway).begin(1, null);
      deletion.delete(BankKeys.encodeLedgerKey(HOME_ACCOUNT, ++deletionCount));
      var _ = deletion.commit();
      cluster.runFor(Duration.ofMillis(1));
    }
  }

  @Test
  void standbyMirrorEndsAfterThePeak() {
    runPeak(HOME_LEADER);
    cluster.runFor(Duration.ofSeconds(31));

    transferLeader(STANDBY);

    assertThat(bank.readAccount(STANDBY_NEIGHBOR, HOME_ACCOUNT)).isNotDone();
  }

  @Test
  void rowThatWasSplitOffWrittenAndMergedBackIsReadAgain() {
    GroupAdmin admin = cluster.getAdmin(HOME_LEADER);
    runPeak(HOME_LEADER);
    GroupId child =
        cluster
            .await(
                admin.split(
                    fixture.homeGroup,
                    GroupAdmin.ANY_GENERATION,
                    List.of(BankKeys.getAccountSpan(HOME_ACCOUNT, HOME_ACCOUNT + 2))))
            .newGroup()
            .groupId();
    cluster.await(bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, HOME_ACCOUNT + 1));
    cluster.await(admin.merge(fixture.homeGroup, child));

    transferLeader(STANDBY);

    assertThat(cluster.await(bank.readAccount(STANDBY_NEIGHBOR, HOME_ACCOUNT)).version()).isOne();
  }

  @Test
  void coldNeighborLoadsItsLeadersRowsAndThenIsWarm() {
    WarmUpState state = cluster.getSimulation().getNode(HOME_NEIGHBOR).getControls().warmUp();
    state.beginCompiling();
    runPeak(HOME_LEADER);
    assertThat(state.isCold()).isTrue();

    state.endCompiling();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(state.isCold()).isFalse();
    assertThat(readVersionFromMirror(HOME_NEIGHBOR)).isZero();
  }

  @Test
  void followerIsColdUntilItHasCaughtUp() {
    WarmUpState state = cluster.getSimulation().getNode(STANDBY).getControls().warmUp();
    state.beginCompiling();
    cluster
        .getNetwork()
        .setMessageFilter(
            (_, destination, service, _) -> destination.equals(STANDBY) && service == Service.TXN);
    cluster.runFor(Duration.ofSeconds(2));
    state.endCompiling();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(state.getPhase()).isEqualTo(WarmUpState.Phase.CATCHING_UP);

    cluster.getNetwork().setMessageFilter((_, _, _, _) -> false);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(state.isCold()).isFalse();
  }

  private long readVersionFromMirror(NodeId node) {
    var account = bank.readAccount(node, HOME_ACCOUNT);
    assertThat(account).as("the read at %s", node).isDone();
    return cluster.await(account).version();
  }

  private void transferLeader(NodeId target) {
    cluster.await(cluster.getAdmin(target).transferLeader(fixture.homeGroup, target));
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void runPeak(NodeId leader) {
    for (int count = 0; count < 10; count++) {
      simulatePeak(cluster, leader, HOME_ACCOUNT + 3);
      cluster.runFor(Duration.ofMillis(300));
    }
  }

  /** Makes {@code leader} sample as many reads as those of a peak in one tick. */
  static void simulatePeak(KvCluster cluster, NodeId leader, int account) {
    for (int count = 0; count < 2500; count++) {
      Mvcc.get(cluster.getStore(leader), encodeAccountKey(account), Mvcc.MAX_TIMESTAMP);
    }
  }
}
