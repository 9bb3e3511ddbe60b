package dev.muro.replica.host;

import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.host.SimulatedCluster.toNodeIds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.replica.BlockedGroup;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.Simulation;
import dev.muro.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A group moves away from the nodes 1, 2 and 3. Node 3 misses that, and the others are rolled back.
 */
final class FormerVoterTest {
  @Test
  void formerVotersDoNotReviveTheirGroupIfTheWitnessesMissedTheMove() {
    SimulatedCluster cluster = new SimulatedCluster(1, 9);
    moveGroupAndRollBack(cluster, toNodeIds(3, 4, 5, 6));
    cluster.getSimulation().getNetwork().partition(toNodeIds(7, 8, 9));
    cluster.startStoppedNodes();
    cluster.runForSeconds(30);

    assertThat(cluster.getAdmin(1).getLedGroups())
        .noneMatch(group -> group.descriptor().groupId().equals(INITIAL_USER_GROUP));
  }

  @Test
  @ExpectedFailure(bug = "moved-group-revived", message = "lease holders of key")
  void formerVotersDoNotReviveTheirGroupIfACurrentVoterIsRolledBackToo() {
    SimulatedCluster cluster = new SimulatedCluster(1, 9);
    cluster.runForSeconds(3);
    SimulatedDisk disk = cluster.getSimulation().getNode(new NodeId(7)).getDisk();
    SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
    moveGroupAndRollBack(cluster, toNodeIds(3, 4, 5, 6));
    cluster.crashNode(7);
    disk.restoreSnapshot(oldDisk);
    cluster.getSimulation().getNetwork().partition(toNodeIds(8, 9));

    cluster.startStoppedNodes();
    cluster.runForSeconds(30);

    assertThat(cluster.getAdmin(1).getLedGroups())
        .noneMatch(group -> group.descriptor().groupId().equals(INITIAL_USER_GROUP));
  }

  private static void moveGroupAndRollBack(SimulatedCluster cluster, List<NodeId> absentNodes) {
    Simulation simulation = cluster.getSimulation();
    cluster.runForSeconds(3);
    simulation.getNetwork().partition(absentNodes);
    Map<NodeId, SimulatedDisk.Snapshot> oldDisks = new TreeMap<>();
    toNodeIds(1, 2)
        .forEach(node -> oldDisks.put(node, simulation.getNode(node).getDisk().takeSnapshot()));
    cluster.await(cluster.getAdmin(7).changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(7, 8, 9)));
    cluster.runForSeconds(3);

    oldDisks.forEach(
        (node, disk) -> {
          cluster.crashNode(node.value());
          simulation.getNode(node).getDisk().restoreSnapshot(disk);
        });
    simulation.getNetwork().heal();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void formerVotersDoNotReviveTheirGroup(boolean reachWitnesses) {
    SimulatedCluster cluster = new SimulatedCluster(1, 9);
    Simulation simulation = cluster.getSimulation();
    moveGroupAndRollBack(cluster, toNodeIds(3));
    simulation.getNetwork().partition(reachWitnesses ? toNodeIds(7, 8, 9) : toNodeIds(1, 2, 3));
    cluster.startStoppedNodes();

    // The cluster's client fails on a second lease holder, and on a counter that is too low.
    cluster.runForSeconds(15);
    assertThat(cluster.getManager(1).getBlockedGroups())
        .extracting(BlockedGroup::groupId)
        .contains(INITIAL_USER_GROUP);
    simulation.getNetwork().heal();
    cluster.checkConvergence();
  }
}
