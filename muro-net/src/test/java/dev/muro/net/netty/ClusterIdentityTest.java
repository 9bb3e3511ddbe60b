package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
import dev.muro.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

final class ClusterIdentityTest {
  @Test
  @ExpectedFailure(bug = "data-directory-without-identity", message = "conflict with foreign data")
  void upgradedClusterRefusesAnotherClustersDataOfAnEarlierRelease() {
    ClusterIdentity upgraded = startCluster(ClusterIdentity.NONE_AFTER_UPGRADE);

    assertThat(upgraded.conflictsWith(ClusterIdentity.NONE_AFTER_UPGRADE))
        .as("conflict with foreign data of an earlier release")
        .isTrue();
  }

  @Test
  @ExpectedFailure(bug = "data-directory-without-identity", message = "conflict with the clone")
  void clusterRefusesDataOfACloneRestoredFromItsBackup() {
    ClusterIdentity original = startCluster(ClusterIdentity.NONE);
    ClusterIdentity clone = startCluster(original.getClusterId());

    assertThat(original.conflictsWith(clone.getClusterId())).as("conflict with the clone").isTrue();
  }

  /** Returns the identity of the first of three nodes that all start with {@code storedId}. */
  private static ClusterIdentity startCluster(long storedId) {
    PeerGrid grid = new PeerGrid(ClusterTopology.createUniform(3, 1), new NodeId(1));
    ClusterIdentity identity = new ClusterIdentity(storedId, _ -> {});
    grid.getNeighbors().forEach(peer -> identity.recordPeer(grid, peer, storedId));
    identity.recordClusterStart(grid);
    assertThat(identity.getClusterId())
        .isNotIn(ClusterIdentity.NONE, ClusterIdentity.NONE_AFTER_UPGRADE);
    return identity;
  }
}
