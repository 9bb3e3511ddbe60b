package dev.muro.raft.host;

import static dev.muro.raft.host.TestCluster.ROOT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.DiskSpace;
import dev.muro.common.NodeId;
import dev.muro.raft.ProposalOutcome;
import dev.muro.raft.RaftGroup;
import dev.muro.raft.host.TestCluster.DiskImage;
import dev.muro.simenv.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hung, full and rolled-back disks. All durations are virtual time. */
final class DiskFaultTest {
  private static final NodeId A = new NodeId(1);
  private static final NodeId B = new NodeId(2);
  private static final NodeId C = new NodeId(3);
  private static final NodeId D = new NodeId(4);
  private static final NodeId E = new NodeId(5);
  private static final Duration TIMEOUT = ofSeconds(10);

  private TestCluster cluster;

  /** Starts five nodes, with {@code A} leading the first {@code voterCount}. */
  private void startCluster(long seed, int voterCount) {
    cluster = new TestCluster(seed, 5, voterCount, TestCluster.SMALL_LOG);
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster.runFor(ofMillis(300));
    assertThat(cluster.findLeaseHolder(ROOT)).isEqualTo(A);
  }

  private RaftGroup getGroup(NodeId node) {
    return cluster.findGroup(node, ROOT);
  }

  private SimulatedNode getNode(NodeId node) {
    return cluster.getSimulation().getNode(node);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void leaderWithHungDiskIsReplacedWithinTwoSeconds(long seed) {
    startCluster(seed, 3);
    getNode(A).setMaxOffloadTime(Duration.ofHours(1));
    cluster.proposeWrite(getGroup(A), 0);
    cluster.runUntil(() -> getGroup(B).hasLease() || getGroup(C).hasLease(), ofSeconds(2));
    NodeId successor = cluster.findLeaseHolder(ROOT);
    cluster.commitWrite(ROOT, ofMillis(100));
    cluster.runFor(ofSeconds(1));
    assertThat(getGroup(successor).transferLeadership(A)).isFalse();

    long term = getGroup(A).getTerm();
    getGroup(successor).suspendApply();
    getGroup(A).campaign();
    cluster.runFor(ofSeconds(3));
    cluster.commitWrite(ROOT, ofMillis(100));
    assertThat(getGroup(A).getTerm()).as("A does not campaign").isEqualTo(term + 1);
  }

  @Test
  void leaderKeepsLeadingWhenAllDisksHang() {
    startCluster(1, 3);
    List.of(A, B, C).forEach(node -> getNode(node).setMaxOffloadTime(Duration.ofHours(1)));
    cluster.proposeWrite(getGroup(A), 0);
    assertThat(cluster.tryRunUntil(() -> !getGroup(A).hasLease(), TIMEOUT)).isFalse();
  }

  @Test
  void removalDropsFloorWhoseOnlyHolderIsDown() {
    startCluster(1, 3);
    // Only A stores the large entry, and B takes its position as the floor.
    cluster.getNetwork().setMessageFilter((_, _, _, bytes) -> bytes.length() > 500);
    cluster.proposeWrite(getGroup(A), 1000);
    cluster.crashNode(B);
    cluster.startNode(B);
    cluster.runUntil(() -> !getGroup(B).isRecovering(), TIMEOUT);
    cluster.crashNode(A);
    assertThat(cluster.tryRunUntil(() -> cluster.findLeaseHolder(ROOT) != null, TIMEOUT)).isFalse();
    assertThat(getGroup(B).getAwaitedVoters()).containsExactly(A);

    cluster.retireNode(A);
    cluster.commitWrite(ROOT, TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void recoveryWithoutARemovedVoterStillAdoptsLogsOfReachableVoters(long seed) {
    startCluster(seed, 5);
    DiskImage oldDisk = cluster.copyDisk(B);
    cluster.getNetwork().partition(List.of(D, E));
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster.crashNode(A);
    cluster.crashNode(C);
    cluster.replaceDisk(B, oldDisk);
    cluster.getNetwork().heal();
    cluster.startNode(B);
    cluster.startNode(C);
    cluster.retireNode(A);
    // C answers probes and holds the write, so B, D and E must not elect a leader without it.
    cluster.runFor(TIMEOUT);

    cluster.commitWrite(ROOT, TIMEOUT);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOW", "EXHAUSTED"})
  void leaderWithoutDiskSpaceTransfersLeadership(DiskSpace space) {
    startCluster(1, 3);
    getNode(A).getDisk().setReportedSpace(space);
    cluster.runUntil(() -> getGroup(B).hasLease() || getGroup(C).hasLease(), ofMillis(500));
    cluster.commitWrite(ROOT, ofMillis(100));
    cluster.runFor(ofMillis(300));
    RaftGroup leader = getGroup(cluster.findLeaseHolder(ROOT));
    assertThat(leader.getQuorumDiskSpace()).isEqualTo(DiskSpace.AVAILABLE);
    assertThat(leader.transferLeadership(A)).isFalse();

    getNode(A).getDisk().setReportedSpace(DiskSpace.AVAILABLE);
    cluster.runUntil(() -> cluster.isConverged(ROOT), TIMEOUT);
  }

  @Test
  void quorumDiskSpaceExcludesSilentVoter() {
    startCluster(1, 3);
    getNode(B).getDisk().setReportedSpace(DiskSpace.LOW);
    cluster.crashNode(C);
    cluster.runFor(ofSeconds(2));
    assertThat(getGroup(A).getQuorumDiskSpace()).isEqualTo(DiskSpace.LOW);
  }

  @Test
  void silentMajorityIsNotReportedAsAFullDisk() {
    startCluster(1, 3);
    cluster.crashNode(B);
    cluster.crashNode(C);
    for (int step = 0; step < 300; step++) {
      cluster.runFor(ofMillis(10));
      assertThat(getGroup(A).getQuorumDiskSpace()).isEqualTo(DiskSpace.AVAILABLE);
    }
  }

  @Test
  void writeCompletesWhenSpaceReturnsToAllDisks() {
    startCluster(1, 3);
    List.of(A, B, C).forEach(node -> getNode(node).getDisk().setFull(true));
    CompletableFuture<ProposalOutcome> write = cluster.proposeWrite(getGroup(A), 6000);
    cluster.runFor(TIMEOUT);
    assertThat(write).isNotDone();
    assertThat(getGroup(A).hasLease()).isTrue();
    assertThat(getGroup(A).getQuorumDiskSpace()).isEqualTo(DiskSpace.EXHAUSTED);

    List.of(A, B, C).forEach(node -> getNode(node).getDisk().setFull(false));
    cluster.await(write, TIMEOUT);
    cluster.commitWrite(ROOT, TIMEOUT);
    assertThat(cluster.getHistory(ROOT).getLatestState().getIndex()).isGreaterThanOrEqualTo(5);
    cluster.getNodeIds().forEach(cluster::crashNode);
    cluster.getNodeIds().forEach(cluster::startNode);
    cluster.commitWrite(ROOT, TIMEOUT);
  }
}
