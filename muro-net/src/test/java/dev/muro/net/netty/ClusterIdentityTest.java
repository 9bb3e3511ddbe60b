package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
import dev.muro.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

final class ClusterIdentityTest {
  /** With the same credentials, nothing else distinguishes the clone. */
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
