package dev.muro.sim;

import static dev.muro.sim.KvCluster.getNode;
import static dev.muro.sim.bank.BankKeys.encodeAccountKey;
import static dev.muro.sim.bank.BankKeys.getAccountSpan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.MemberState;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupAdmin;
import dev.muro.testing.ExpectedFailure;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.WorkloadObserver;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group whose majority runs on intact disks serves. */
class BlockedMajorityTest {
  private static final String BLOCKED = "commit with a running majority.*CANNOT_CONNECT_NOW";
  private static final Bytes KEY = encodeAccountKey(6);
  private static final NodeId LEADER = getNode(0, 1);
  private static final NodeId SECOND_VOTER = getNode(1, 1);
  private static final NodeId THIRD_VOTER = getNode(2, 1);

  private final KvCluster cluster = new KvCluster(1, WorkloadObserver.NONE, 3);
  private final GroupId group =
      cluster.placeSpan(getAccountSpan(0, 8), List.of(LEADER, SECOND_VOTER, THIRD_VOTER));

  @BeforeEach
  void commitFirstValue() {
    cluster.runFor(Duration.ofSeconds(3));
    cluster.commitValue(LEADER, KEY, 1);
  }

  @Test
  void voterRestartsSoonAfterAnotherWasLost() {
    crashThirdVoter(Duration.ofSeconds(5));
    restartNode(SECOND_VOTER);

    assertGroupCommits();
  }

  @Test
  void voterReturnsAfterAnotherWasLost() {
    cluster.getNetwork().partition(List.of(THIRD_VOTER));
    cluster.runFor(Duration.ofSeconds(30));
    cluster.crashNode(SECOND_VOTER);
    cluster.getNetwork().heal();

    assertGroupCommits();
  }

  /** The leader revokes its token at the witness. */
  @Test
  void voterReturnsSoonAndAnotherIsCutOff() {
    cluster.getNetwork().partition(List.of(THIRD_VOTER));
    cluster.runFor(Duration.ofSeconds(5));

    cluster.getNetwork().heal();
    cluster.getNetwork().partition(List.of(SECOND_VOTER));

    assertGroupCommits();
  }

  @Test
  void leaderRestartsSoonAfterALossThatTookTwoSecondsToDetect() {
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    crashThirdVoter(Duration.ofSeconds(3));
    restartNode(LEADER);

    assertGroupCommits();
  }

  @Test
  void voterRestartsDuringASplit() {
    crashThirdVoter(Duration.ofSeconds(35));
    cluster.stopNodeCleanly(SECOND_VOTER);
    startSplit();
    cluster.runFor(Duration.ofSeconds(3));
    cluster.startNode(SECOND_VOTER);

    assertGroupCommits();
  }

  /** The leader may have applied the split, and its new group has no token of its own yet. */
  @Test
  void leaderRestartsDuringASplit() {
    crashThirdVoter(Duration.ofSeconds(35));
    startSplit();
    cluster.runFor(Duration.ofMillis(15));
    restartNode(LEADER);

    assertGroupCommits();
  }

  private void startSplit() {
    var _ =
        cluster
            .getAdmin(LEADER)
            .split(group, GroupAdmin.ANY_GENERATION, List.of(getAccountSpan(4, 8)));
  }

  /** The voters change at an unknown time, so each delay has a cluster of its own. */
  @Test
  void voterRestartsWhileALostOneIsReplaced() {
    for (int delayMillis = 0; delayMillis < 600; delayMillis += 20) {
      new BlockedMajorityTest().restartDuringReplacement(Duration.ofMillis(delayMillis));
    }
  }

  private void restartDuringReplacement(Duration delay) {
    commitFirstValue();
    crashThirdVoter(Duration.ofSeconds(25));
    var _ =
        cluster
            .getAdmin(LEADER)
            .changeReplicas(
                group, GroupAdmin.ANY_GENERATION, List.of(LEADER, SECOND_VOTER, getNode(2, 0)));
    cluster.runFor(delay);
    restartNode(SECOND_VOTER);

    assertGroupCommits();
  }

  /** Those nodes have all copies of the system group, and so of the voter record. */
  @Test
  @ExpectedFailure(bug = "restart-waits-for-witness", message = BLOCKED)
  void twoVotersRestartWhileTheNodesWithoutCopiesAreDown() {
    restartTwoVotersWithoutOtherNodes();

    assertGroupCommits();
  }

  @Test
  void twoVotersRestartWhileMostNodesWithoutCopiesAreRemoved() {
    restartTwoVotersWithoutOtherNodes();
    cluster.runFor(Duration.ofSeconds(10));

    ClusterTopology topology = cluster.getSimulation().getTopology();
    List.of(getNode(1, 0), getNode(2, 0))
        .forEach(
            node -> topology.update(topology.getMembership().withState(node, MemberState.REMOVED)));

    assertGroupCommits();
  }

  private void restartTwoVotersWithoutOtherNodes() {
    List.of(getNode(0, 0), getNode(1, 0), getNode(2, 0)).forEach(cluster::crashNode);
    cluster.runFor(Duration.ofSeconds(3));
    restartNode(LEADER);
    restartNode(SECOND_VOTER);
  }

  @Test
  void voterRestartsAfterAStepOfTheLeadersWallClock() {
    crashThirdVoter(Duration.ofSeconds(35));
    cluster.crashNode(SECOND_VOTER);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getSimulation().getNode(LEADER).getClock().jumpWallClock(Duration.ofMinutes(3));
    cluster.startNode(SECOND_VOTER);

    assertGroupCommits();
  }

  @Test
  void leadersWallClockRunsFiftyTimesTooFast() {
    accelerateWallClock();

    assertGroupCommits();
  }

  @Test
  void roundTripsTakeOneSecond() {
    cluster
        .getNetwork()
        .setMessageDelay(
            (from, to, _, _) -> from.equals(to) ? Duration.ZERO : Duration.ofMillis(500));

    assertGroupCommits();
  }

  @Test
  void anotherSiteCommitsAtRoundTripsOfOneSecondAfterARestartOfAllNodes() {
    for (int site = 0; site < 3; site++) {
      cluster
          .getNetwork()
          .setRoundTrip(new SiteId(site), new SiteId((site + 1) % 3), Duration.ofSeconds(1));
    }
    cluster.getNodeIds().forEach(this::restartNode);
    cluster.runFor(Duration.ofSeconds(30));

    cluster.commitValue(THIRD_VOTER, KEY, 2);

    assertThat(cluster.readValue(SECOND_VOTER, KEY)).isEqualTo(Bytes.of(2));
  }

  private void accelerateWallClock() {
    cluster.getSimulation().getNode(LEADER).getClock().jumpWallClock(Duration.ofMillis(49));
    cluster.schedule(Duration.ofMillis(1).toNanos(), this::accelerateWallClock);
  }

  private void crashThirdVoter(Duration outage) {
    cluster.crashNode(THIRD_VOTER);
    cluster.runFor(outage);
  }

  private void restartNode(NodeId node) {
    cluster.crashNode(node);
    cluster.startNode(node);
  }

  private void assertGroupCommits() {
    cluster.runFor(Duration.ofSeconds(10));
    KvTransaction transaction = cluster.getClient(LEADER).begin(1, null);
    transaction.put(encodeAccountKey(7), Bytes.of(2));

    assertThat(cluster.awaitSqlState(transaction.commit()))
        .as("commit with a running majority")
        .isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
    assertThat(cluster.readValue(LEADER, KEY)).isEqualTo(Bytes.of(1));
  }
}
