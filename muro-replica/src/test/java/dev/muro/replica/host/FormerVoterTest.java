package dev.muro.replica.host;

import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.GroupDescriptor.SYSTEM_GROUP;
import static dev.muro.replica.host.SimulatedCluster.toNodeIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.raft.RaftGroup;
import dev.muro.replica.BlockedGroup;
import dev.muro.replica.host.lifecycle.HostedReplica;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.Simulation;
import dev.muro.testing.ExpectedFailure;
import java.util.List;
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
    moveSystemGroupToTheDestination(cluster);
    moveGroupAndRollBack(cluster, toNodeIds(3, 4, 5, 6));
    cluster.getSimulation().getNetwork().partition(toNodeIds(7, 8, 9));
    cluster.startStoppedNodes();
    cluster.runForSeconds(30);

    assertThat(cluster.getAdmin(1).getLedGroups())
        .noneMatch(group -> group.descriptor().groupId().equals(INITIAL_USER_GROUP));
  }

  @Test
  void formerVotersDoNotReviveTheirGroupIfACurrentVoterIsRolledBackToo() {
    SimulatedCluster cluster = new SimulatedCluster(1, 9);
    cluster.runForSeconds(3);
    SimulatedDisk disk = cluster.getSimulation().getNode(new NodeId(7)).getDisk();
    SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
    moveSystemGroupToTheDestination(cluster);
    moveGroupAndRollBack(cluster, toNodeIds(3, 4, 5, 6));
    cluster.crashNode(7);
    disk.restoreSnapshot(oldDisk);
    cluster.getSimulation().getNetwork().partition(toNodeIds(8, 9));

    cluster.startStoppedNodes();
    cluster.runForSeconds(30);

    assertThat(cluster.getAdmin(1).getLedGroups())
        .noneMatch(group -> group.descriptor().groupId().equals(INITIAL_USER_GROUP));
  }

  @Test
  void formerVotersDoNotReviveTheirGroupIfTheAnsweringVoterMissedItsPromotion() {
    SimulatedCluster cluster = new SimulatedCluster(1, 6);
    Simulation simulation = cluster.getSimulation();
    cluster.runForSeconds(3);
    simulation.getNetwork().partition(toNodeIds(3));
    Runnable rollback = cluster.prepareRollback(1, 2, 5);
    var move = cluster.getAdmin(6).changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(6, 5, 4));
    RaftGroup leader =
        ((HostedReplica) cluster.getManager(1).findReplica(INITIAL_USER_GROUP)).getRaftGroup();
    simulation.runUntil(() -> leader.getConfiguration().isJoint(), SimulatedCluster.TIMEOUT);
    simulation.getNetwork().partition(toNodeIds(4));
    cluster.await(move);
    rollBackDisks(cluster, rollback);
    cluster.crashNode(6);
    toNodeIds(1, 2, 5).forEach(node -> cluster.startNode(node.value()));
    cluster.runForSeconds(30);

    assertThat(cluster.isServed(SimulatedCluster.getRegion(0).start())).isFalse();
    cluster.startStoppedNodes();
    cluster.checkConvergence();
  }

  /**
   * Node 1 leads. A rollback of the two others leaves only {@code lostNode} to report the
   * destination, and its log ends during the copy.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void moveThatOutlastsARetainedVoterIsNotForgotten(int lostNode) {
    SimulatedCluster cluster = new SimulatedCluster(1, 5);
    // The final restart blocks the system group, which has the record.
    cluster.await(cluster.getAdmin(1).changeReplicas(SYSTEM_GROUP, 0, toNodeIds(3, 4, 5)));
    cluster.runForSeconds(3);
    Runnable rollback = cluster.prepareRollback(3 - lostNode, 3);
    cluster.crashNode(5);
    cluster.getSimulation().getNetwork().partition(toNodeIds(4));
    var move = cluster.getAdmin(3).changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(1, 2, 4));
    cluster.runForSeconds(2);
    cluster.crashNode(lostNode);
    cluster.getSimulation().getNetwork().heal();

    assertThat(cluster.await(move).descriptor().voters()).isEqualTo(toNodeIds(1, 2, 4));

    cluster.runForSeconds(3);
    cluster.crashAllNodes();
    rollback.run();
    cluster.startStoppedNodesExcept(toNodeIds(4));
    cluster.runForSeconds(30);
    assertThat(cluster.isServed(SimulatedCluster.getRegion(0).start())).isFalse();
    cluster.startStoppedNodes();
    cluster.checkConvergence();
  }

  @Test
  @ExpectedFailure(
      bug = "move-fails-without-retained-voter",
      message = "required voters .n2. are silent")
  void moveOfTheSystemGroupOutlastsARetainedVoter() {
    SimulatedCluster cluster = new SimulatedCluster(1, 4);
    cluster.runForSeconds(3);
    cluster.getSimulation().getNetwork().partition(toNodeIds(4));
    var move = cluster.getAdmin(1).changeReplicas(SYSTEM_GROUP, 0, toNodeIds(1, 2, 4));
    cluster.runForSeconds(2);
    cluster.crashNode(2);
    cluster.getSimulation().getNetwork().heal();

    assertThat(cluster.await(move).descriptor().voters()).isEqualTo(toNodeIds(1, 2, 4));
  }

  /**
   * The nodes 1 to 3 have the same disks as after the move above and a rollback of 1 and 3. So only
   * one of the two tests can pass.
   */
  @Test
  void systemGroupRestartsWithoutTheDestinationOfItsCopy() {
    SimulatedCluster cluster = new SimulatedCluster(1, 4);
    cluster.runForSeconds(3);
    cluster.getSimulation().getNetwork().partition(toNodeIds(4));
    var _ = cluster.getAdmin(1).changeReplicas(SYSTEM_GROUP, 0, toNodeIds(1, 2, 4));
    cluster.runForSeconds(2);
    cluster.crashAllNodes();

    cluster.startStoppedNodesExcept(toNodeIds(4));
    cluster.runForSeconds(10);

    assertThat(cluster.getManager(1).getBlockedGroups()).isEmpty();
  }

  /** Only node 4 would know of that move after a rollback of the nodes 1 and 2. */
  @Test
  void groupOfThreeDoesNotMoveWithoutARetainedVoter() {
    SimulatedCluster cluster = new SimulatedCluster(1, 4);
    cluster.runForSeconds(3);
    cluster.crashNode(3);

    assertThatThrownBy(
            () ->
                cluster.await(
                    cluster.getAdmin(1).changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(1, 3, 4))))
        .hasStackTraceContaining("required voters");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void votersRestartWithoutTheirRecordAndTheOnlyOtherNodeUnlessTheirGroupIsProvisional(
      boolean provisional) {
    SimulatedCluster cluster = new SimulatedCluster(1, 4);
    // The restarts block the system group, which has the record.
    cluster.await(cluster.getAdmin(1).changeReplicas(SYSTEM_GROUP, 0, toNodeIds(1, 2, 4)));
    Span region = SimulatedCluster.getRegion(0);
    cluster.await(
        cluster.getAdmin(1).split(INITIAL_USER_GROUP, 0, List.of(region), /* provisional= */ true));
    cluster.runForSeconds(provisional ? 0 : 62);
    cluster.crashNode(4);
    cluster.runForSeconds(3);
    for (int node = 1; node <= 2; node++) {
      cluster.crashNode(node);
      cluster.startNode(node);
    }
    cluster.runForSeconds(10);

    assertThat(cluster.isServed(region.start())).isEqualTo(!provisional);
  }

  @Test
  void recoveryEndsTheWaitForTwoOtherSitesWithoutLoss() {
    SimulatedCluster cluster = new SimulatedCluster(1, 7);
    cluster.runForSeconds(3);
    cluster.crashAllNodes();
    toNodeIds(1, 2, 3, 4, 5).forEach(node -> cluster.startNode(node.value()));
    cluster.runForSeconds(10);
    assertThat(cluster.getManager(1).getBlockedGroups())
        .contains(new BlockedGroup(INITIAL_USER_GROUP, true, toNodeIds(6, 7)));

    assertThat(cluster.recoverWithout(6, 7)).isEmpty();
    cluster.runForSeconds(5);

    assertThat(cluster.isServed(SimulatedCluster.getRegion(0).start())).isTrue();
    cluster.startStoppedNodes();
    cluster.checkConvergence();
  }

  @Test
  void votersRestartWithoutTheDestinationOfAnUnfinishedMove() {
    SimulatedCluster cluster = restartWithoutDestination(/* completesMove= */ false);

    assertThat(cluster.isServed(SimulatedCluster.getRegion(0).start()))
        .as("service without the destination")
        .isTrue();
  }

  /** Of the voters 1, 3 and 4, only node 1 has an old disk. */
  @Test
  void votersWaitForTheDestinationOfACompletedMove() {
    SimulatedCluster cluster = restartWithoutDestination(/* completesMove= */ true);

    assertThat(cluster.isServed(SimulatedCluster.getRegion(0).start())).isFalse();
    cluster.startStoppedNodes();
    cluster.checkConvergence();
  }

  /**
   * The nodes 1 and 2 restart with disks from the copy. Node 3 stops at the last entry that the
   * move needs it for.
   */
  private static SimulatedCluster restartWithoutDestination(boolean completesMove) {
    SimulatedCluster cluster = new SimulatedCluster(1, 4);
    cluster.runForSeconds(3);
    cluster.getSimulation().getNetwork().partition(toNodeIds(4));
    var move = cluster.getAdmin(1).changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(1, 3, 4));
    cluster.runForSeconds(1);
    Runnable rollback = cluster.prepareRollback(1, 2);
    if (completesMove) {
      cluster.getSimulation().getNetwork().heal();
      RaftGroup leader =
          ((HostedReplica) cluster.getManager(1).findReplica(INITIAL_USER_GROUP)).getRaftGroup();
      cluster
          .getSimulation()
          .runUntil(() -> leader.getConfiguration().isJoint(), SimulatedCluster.TIMEOUT);
      cluster.crashNode(3);
      cluster.await(move);
      cluster.runForSeconds(3);
    }
    cluster.crashAllNodes();
    rollBackDisks(cluster, rollback);
    toNodeIds(1, 2, 3).forEach(node -> cluster.startNode(node.value()));
    cluster.runForSeconds(30);
    return cluster;
  }

  /**
   * The move then needs none of the nodes 3 to 6, and its voter record is unavailable without the
   * new voters.
   */
  private static void moveSystemGroupToTheDestination(SimulatedCluster cluster) {
    cluster.await(cluster.getAdmin(1).changeReplicas(SYSTEM_GROUP, 0, toNodeIds(7, 8, 9)));
  }

  private static void moveGroupAndRollBack(SimulatedCluster cluster, List<NodeId> absentNodes) {
    Simulation simulation = cluster.getSimulation();
    cluster.runForSeconds(3);
    simulation.getNetwork().partition(absentNodes);
    Runnable rollback = cluster.prepareRollback(1, 2);
    cluster.await(cluster.getAdmin(7).changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(7, 8, 9)));
    rollBackDisks(cluster, rollback);
  }

  private static void rollBackDisks(SimulatedCluster cluster, Runnable rollback) {
    cluster.runForSeconds(3);
    rollback.run();
    cluster.getSimulation().getNetwork().heal();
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
