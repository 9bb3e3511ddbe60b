package dev.muro.replica.host;

import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.host.SimulatedCluster.toNodeIds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.net.Service;
import dev.muro.simenv.Simulation;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 5 moves a copy from node 3 to node 4, and the transfer is interrupted after two thirds. */
final class SnapshotResumptionTest {
  private static final int ROW_COUNT = 6000;
  private static final int ROW_BYTES = 500;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
  private final Simulation simulation = cluster.getSimulation();
  private long transferredBytes;

  @BeforeEach
  void startMove() {
    cluster.runForSeconds(3);
    cluster.await(cluster.getAdmin(5).transferLeader(INITIAL_USER_GROUP, new NodeId(1)));
    cluster.addBallast(ROW_COUNT, ROW_BYTES);
    simulation
        .getNetwork()
        .setMessageFilter(
            (_, destination, service, message) -> {
              // The window that is sent to a dead node does not depend on the size of the snapshot.
              transferredBytes +=
                  service == Service.SNAPSHOT && simulation.getNode(destination).isRunning()
                      ? message.length()
                      : 0;
              return false;
            });
    moveCopy();
    simulation.runUntil(
        () -> transferredBytes > ROW_COUNT * ROW_BYTES * 2 / 3, SimulatedCluster.TIMEOUT);
  }

  @ParameterizedTest(name = "crash of node {0}")
  @ValueSource(ints = {1, 4, 5})
  void transferResumesAfterACrashOfTheSenderReceiverOrCoordinator(int node) {
    cluster.crashNode(node);
    cluster.runForSeconds(3);
    cluster.startStoppedNodes();

    cluster.await(moveCopy());

    // A restart would need five thirds.
    assertThat(transferredBytes).isLessThan((long) (ROW_COUNT * ROW_BYTES * 1.35));
    cluster.checkConvergence();
  }

  @Test
  void rowsThatChangedAfterTheirStagingArePatched() {
    cluster.crashNode(4);
    cluster.addBallast(ROW_COUNT / 100, ROW_BYTES - 1);
    cluster.runForSeconds(12);
    cluster.startStoppedNodes();

    cluster.await(moveCopy());

    assertThat(transferredBytes).isLessThan((long) (ROW_COUNT * ROW_BYTES * 1.35));
    cluster.checkConvergence();
  }

  @Test
  void cancellationDeletesTheStagedData() {
    assertThat(cluster.getStore(4).listImports()).isNotEmpty();

    cluster.await(cluster.getAdmin(2).cancelReplicaChange(INITIAL_USER_GROUP));
    cluster.runForSeconds(3);

    assertThat(cluster.getStore(4).listImports()).isEmpty();
    cluster.checkConvergence();
  }

  private CompletableFuture<?> moveCopy() {
    return cluster.getAdmin(5).changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(1, 2, 4));
  }
}
