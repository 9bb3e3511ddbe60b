package dev.muro.raft.host;

import static dev.muro.raft.host.TestCluster.ROOT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.raft.RaftGroup;
import dev.muro.simenv.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that are slow but run. All durations are virtual time. */
final class GrayFailureTest {
  private static final NodeId LEADER = new NodeId(1);
  private final TestCluster cluster = new TestCluster(1, 3, 3, TestCluster.SMALL_LOG);

  @BeforeEach
  void electLeader() {
    cluster.commitWrite(ROOT, ofSeconds(10));
    cluster.runFor(ofMillis(300));
    assertThat(cluster.findLeaseHolder(ROOT)).isEqualTo(LEADER);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400, 600, 900})
  void leaderWithASlowDiskHandsOverUntilItIsFastAgain(int syncMillis) {
    getNode(LEADER).setOffloadTime(ofMillis(syncMillis));
    RaftGroup successor = assertOneHandover();

    getNode(LEADER).setMaxOffloadTime(ofMillis(2));
    writeForSeconds(8);
    assertThat(successor.transferLeadership(LEADER)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 450, 700})
  void starvedLeaderHandsOver(int pauseMillis) {
    getNode(LEADER).starveProcess(ofMillis(pauseMillis), 200);
    assertOneHandover();
  }

  @Test
  void leaderWithManyShortStallsHandsOver() {
    getNode(LEADER).starveProcess(ofMillis(120), 1000);
    writeForSeconds(30);
    assertThat(cluster.findLeaseHolder(ROOT))
        .as("leader after 30 s")
        .isNotNull()
        .isNotEqualTo(LEADER);
  }

  @Test
  void leaderWithSomeSlowSyncsHandsOver() {
    for (int period = 0; period < 10; period++) {
      getNode(LEADER).setOffloadTime(ofMillis(600));
      writeForSeconds(2);
      getNode(LEADER).setMaxOffloadTime(ofMillis(2));
      writeForSeconds(1);
    }
    assertThat(cluster.findLeaseHolder(ROOT))
        .as("leader after 30 s")
        .isNotNull()
        .isNotEqualTo(LEADER);
  }

  @Test
  void leaderStaysWhenAllDisksAreSlow() {
    long term = getGroup(LEADER).getTerm();
    cluster.getNodeIds().forEach(node -> getNode(node).setOffloadTime(ofMillis(400)));
    writeForSeconds(20);
    assertThat(getGroup(LEADER).getTerm()).isEqualTo(term);
  }

  @Test
  void leaderStaysWhenAllNodesHaveManyShortStalls() {
    long term = getGroup(LEADER).getTerm();
    cluster.getNodeIds().forEach(node -> getNode(node).starveProcess(ofMillis(120), 1000));

    writeForSeconds(60);

    assertThat(getGroup(LEADER).getTerm()).isEqualTo(term);
  }

  @Test
  void leaderStaysAfterShortBursts() {
    long term = getGroup(LEADER).getTerm();
    for (int burst = 0; burst < 5; burst++) {
      getNode(LEADER).setOffloadTime(ofMillis(400));
      getNode(LEADER).starveProcess(ofMillis(300), 2);
      writeForSeconds(1);
      getNode(LEADER).setMaxOffloadTime(ofMillis(2));
      writeForSeconds(2);
    }
    assertThat(getGroup(LEADER).getTerm()).isEqualTo(term);
  }

  /** Returns the replica that leads after 5 s, and for 15 s more. */
  private RaftGroup assertOneHandover() {
    writeForSeconds(5);
    assertThat(cluster.findLeaseHolder(ROOT)).isNotNull().isNotEqualTo(LEADER);
    RaftGroup successor = getGroup(cluster.findLeaseHolder(ROOT));
    long term = successor.getTerm();
    for (int second = 0; second < 15; second++) {
      writeForSeconds(1);
      assertThat(successor.transferLeadership(LEADER)).isFalse();
    }
    assertThat(successor.getTerm()).isEqualTo(term);
    return successor;
  }

  private void writeForSeconds(int seconds) {
    for (int step = 0; step < 4 * seconds; step++) {
      NodeId leader = cluster.findLeaseHolder(ROOT);
      if (leader != null && !getNode(leader).isPaused()) {
        cluster.proposeWrite(getGroup(leader), 0);
      }
      cluster.runFor(ofMillis(250));
    }
  }

  private RaftGroup getGroup(NodeId node) {
    return cluster.findGroup(node, ROOT);
  }

  private SimulatedNode getNode(NodeId node) {
    return cluster.getSimulation().getNode(node);
  }
}
