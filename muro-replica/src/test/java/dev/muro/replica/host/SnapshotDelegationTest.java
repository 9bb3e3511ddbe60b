package dev.muro.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 leads, and node 4 replaces node 3. Only the follower on node 2 is near node 4. */
final class SnapshotDelegationTest {
  private static final int ROW_COUNT = 6000;
  private static final int ROW_BYTES = 500;
  private static final long TOTAL_BYTES = (long) ROW_COUNT * ROW_BYTES;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
  private final Simulation simulation = cluster.getSimulation();
  private final long[] sentBytesByNode = new long[6];

  @BeforeEach
  void createGroup() {
    for (int node = 1; node <= 3; node++) {
      simulation
          .getNetwork()
          .setRoundTrip(getSite(node), getSite(4), Duration.ofMillis(node == 2 ? 10 : 80));
    }
    cluster.runForSeconds(3);
    cluster.addBallast(ROW_COUNT, ROW_BYTES);
    cluster.await(
        cluster.getAdmin(5).transferLeader(GroupDescriptor.INITIAL_USER_GROUP, new NodeId(1)));
    simulation
        .getNetwork()
        .setMessageFilter(
            (source, _, service, message) -> {
              sentBytesByNode[source.value()] += service == Service.SNAPSHOT ? message.length() : 0;
              return false;
            });
  }

  @Test
  void nearestFollowerSendsAndTheLeaderCountsTheBytes() {
    assertThat(cluster.await(moveCopy()).copiedBytes()).isGreaterThan(TOTAL_BYTES);
    assertThat(sentBytesByNode[2]).isGreaterThan(TOTAL_BYTES);
    assertThat(sentBytesByNode[1]).isLessThan(TOTAL_BYTES / 100);
    cluster.checkConvergence();
  }

  @Test
  void leaderResumesTheTransferOfACrashedFollower() {
    CompletableFuture<?> move = moveCopy();
    simulation.runUntil(() -> sentBytesByNode[2] > TOTAL_BYTES * 2 / 3, SimulatedCluster.TIMEOUT);
    cluster.crashNode(2);

    cluster.await(move);

    assertThat(sentBytesByNode[1]).isBetween(TOTAL_BYTES / 10, TOTAL_BYTES * 3 / 4);
    cluster.startStoppedNodes();
    cluster.checkConvergence();
  }

  private CompletableFuture<GroupAdmin.ReplicaChangeResult> moveCopy() {
    return cluster
        .getAdmin(5)
        .changeReplicas(GroupDescriptor.INITIAL_USER_GROUP, 0, SimulatedCluster.toNodeIds(1, 2, 4));
  }

  private SiteId getSite(int node) {
    return simulation.getTopology().getSiteOf(new NodeId(node));
  }
}
