package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
import dev.muro.net.netty.StartHistory.Report;
import dev.muro.net.netty.StartHistory.Start;
import dev.muro.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ClusterIdentityTest {
  private static final NodeId FIRST = new NodeId(1);
  private static final NodeId SECOND = new NodeId(2);
  private static final NodeId THIRD = new NodeId(3);
  private static final PeerGrid GRID = new PeerGrid(ClusterTopology.createUniform(3, 1), FIRST);

  private final StartHistory original = startCluster(List.of(), SECOND, THIRD);
  private final List<Start> backup = original.getReport().starts();

  @Test
  void clusterRefusesDataOfACloneRestoredFromItsBackup() {
    Report cloneDisk = describeDisk(startCluster(backup, SECOND, THIRD));

    assertThat(original.conflictsWith(cloneDisk)).isTrue();
    assertThat(startCluster(backup, SECOND, THIRD).conflictsWith(cloneDisk)).isTrue();
  }

  @Test
  @ExpectedFailure(bug = "data-directory-without-identity", message = "conflict with the clone")
  void clusterRefusesDataOfACloneThatRanWithoutOneNode() {
    assertThat(original.conflictsWith(describeDisk(startCluster(backup, SECOND))))
        .as("conflict with the clone")
        .isTrue();
  }

  @Test
  @ExpectedFailure(bug = "data-directory-without-identity", message = "conflict during an upgrade")
  void upgradingClusterRefusesAnotherClustersDataOfTheEarlierRelease() {
    ClusterIdentity upgrading = new ClusterIdentity(ClusterIdentity.NONE_AFTER_UPGRADE, _ -> {});
    ClusterIdentity foreign = new ClusterIdentity(ClusterIdentity.NONE_AFTER_UPGRADE, _ -> {});

    assertThat(upgrading.conflictsWith(foreign.getClusterId()))
        .as("conflict during an upgrade")
        .isTrue();
  }

  @Test
  @ExpectedFailure(bug = "data-directory-without-identity", message = "conflict before a restart")
  void stoppedClusterRefusesDataOfAClone() {
    StartHistory stopped = new StartHistory(backup, _ -> {});

    assertThat(stopped.conflictsWith(describeDisk(startCluster(backup, SECOND, THIRD))))
        .as("conflict before a restart")
        .isTrue();
  }

  /** As in a cluster of over 128 nodes, the first node is not connected to all others. */
  @Test
  @ExpectedFailure(
      bug = "data-directory-without-identity",
      message = "conflict without a full mesh")
  void clusterWithoutAFullMeshRefusesDataOfAClone() {
    PeerGrid grid =
        new PeerGrid(ClusterTopology.createUniform(3, 6), FIRST, /* maxColumnSize= */ 6);
    StartHistory running = startCluster(grid, List.of(), grid.getNeighbors());
    StartHistory clone = startCluster(grid, running.getReport().starts(), grid.getNeighbors());

    assertThat(running.conflictsWith(describeDisk(clone)))
        .as("conflict without a full mesh")
        .isTrue();
  }

  @Test
  void oldAndEmptyDisksAreAcceptedAfterManyStarts() {
    StartHistory latest = original;
    for (int startCount = 0; startCount < 40; startCount++) {
      latest = startCluster(latest.getReport().starts(), SECOND, THIRD);

      assertThat(latest.conflictsWith(describeDisk(original))).isFalse();
      assertThat(latest.conflictsWith(new Report(List.of(), false))).isFalse();
    }
  }

  @Test
  void nodeThatTheFirstOneHasCountedAcceptsItsStart() {
    PeerGrid grid = new PeerGrid(GRID.getTopology(), SECOND);
    StartHistory second = new StartHistory(backup, _ -> {});
    second.recordPeer(grid, FIRST, describeDisk(original));
    second.recordPeer(grid, THIRD, original.getReport());

    assertThat(second.conflictsWith(startCluster(backup, SECOND, THIRD).getReport())).isFalse();
  }

  private static Report describeDisk(StartHistory history) {
    return new Report(history.getReport().starts(), false);
  }

  /** Returns the history of the first node, which starts with {@code peers} from {@code starts}. */
  private static StartHistory startCluster(List<Start> starts, NodeId... peers) {
    return startCluster(GRID, starts, List.of(peers));
  }

  private static StartHistory startCluster(
      PeerGrid grid, List<Start> starts, Iterable<NodeId> peers) {
    StartHistory history = new StartHistory(starts, _ -> {});
    peers.forEach(peer -> history.recordPeer(grid, peer, new Report(starts, false)));
    history.recordClusterStart();
    if (history.mayAppendStart(grid)) {
      history.appendStart();
    }
    return history;
  }
}
