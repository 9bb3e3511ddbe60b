package dev.muro.replica.host;

import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.host.SimulatedCluster.toNodeIds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.simenv.SimulatedDisk;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SnapshotBudgetTest {
  @Test
  void snapshotStartsOnlyOnceTheReceiverHasSpaceForAllOfIt() {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    SimulatedDisk disk = cluster.getSimulation().getNode(new NodeId(4)).getDisk();
    disk.setSpareBytes(10 << 20);
    cluster.runForSeconds(3);
    cluster.addBallast(2000, 10_000);

    CompletableFuture<?> move =
        cluster.getAdmin(5).changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(1, 2, 4));
    cluster.runForSeconds(3);
    assertThat(cluster.getStore(4).listImports()).isEmpty();
    assertThat(move).isNotDone();

    disk.setSpareBytes(30 << 20);
    cluster.await(move);
    cluster.checkConvergence();
  }
}
