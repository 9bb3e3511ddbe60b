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
    StartHistory history = new StartHistory(starts, _ -> {});
    List.of(peers).forEach(peer -> history.recordPeer(GRID, peer, new Report(starts, false)));
    history.recordClusterStart();
    if (history.mayAppendStart(GRID)) {
      history.appendStart();
    }
    return history;
  }
}
