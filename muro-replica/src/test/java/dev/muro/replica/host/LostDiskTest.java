package dev.muro.replica.host;

import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.host.SimulatedCluster.toNodeIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.CorruptDataException;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.BlockedGroup;
import dev.muro.replica.GroupAdmin;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The user group is on the nodes 1, 2 and 3. The cluster's client fails on any lost increment. */
final class LostDiskTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 6);

  @BeforeEach
  void writeCounters() {
    cluster.runForSeconds(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupWaitsForAnOperatorAfterTheLossOfMostDisks(boolean restartsAgain) {
    cluster.crashNode(3);
    cluster.runForSeconds(3);
    cluster.wipeNode(1);
    cluster.wipeNode(2);
    cluster.startStoppedNodes();
    cluster.runForSeconds(20);
    if (restartsAgain) {
      cluster.crashAllNodes();
      cluster.startStoppedNodes();
      cluster.runForSeconds(20);
    }

    for (int node = 1; node <= 3; node++) {
      assertThat(cluster.getManager(node).getBlockedGroups())
          .containsExactly(new BlockedGroup(INITIAL_USER_GROUP, true, List.of()));
      assertThat(cluster.getManager(node).getLostVoters(INITIAL_USER_GROUP))
          .isEqualTo(toNodeIds(1, 2));
    }

    forceRecovery(1);
    cluster.checkConvergence();
  }

  @Test
  void emptiedLogBesideStoredReplicasIsReported() throws IOException {
    cluster.crashNode(1);
    SimulatedDisk disk = cluster.getSimulation().getNode(new NodeId(1)).getDisk();
    for (String name : disk.list()) {
      if (name.startsWith("raft-")) {
        disk.delete(name);
      }
    }

    // A failed start must not leave a new log that the next one accepts.
    for (int startCount = 0; startCount < 2; startCount++) {
      assertThatThrownBy(() -> cluster.startNode(1))
          .hasRootCauseInstanceOf(CorruptDataException.class);
      cluster.crashNode(1);
    }
  }

  @Test
  void wipedNodeReportsItsGroupsUntilItHasCaughtUp() {
    cluster.wipeNode(2);
    cluster.startNode(2);
    ReplicaManager wiped = cluster.getManager(2);
    cluster.await(wiped.getLayoutFetch());
    assertThat(wiped.getReplicas()).isEmpty();
    assertThat(wiped.getRecoveringGroups()).hasSize(2);

    for (int next : List.of(1, 3, 2)) {
      waitUntilCaughtUp();
      cluster.wipeNode(next);
      cluster.startNode(next);
    }
    cluster.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "move", "force"})
  void copyWithAbandonedUpdatesIsNeitherUsedNorDeleted(String laterChange) {
    abandonUpdatesOfFirstNode();
    if (laterChange.equals("force")) {
      cluster.crashNode(2);
      cluster.crashNode(3);
      cluster.startStoppedNodes();
      cluster.runForSeconds(5);
      forceRecovery(2, 3);
    } else if (!laterChange.equals("none")) {
      cluster.await(cluster.getAdmin(2).changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(4, 5, 6)));
      cluster.runForSeconds(10);
    }

    assertFirstNodeKeepsItsCopy();
  }

  @Test
  void copyWithAbandonedUpdatesIsKeptAfterAMerge() {
    abandonUpdatesOfFirstNode();
    GroupAdmin admin = cluster.getAdmin(2);
    long generation =
        cluster
            .await(admin.changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(4, 5, 6)))
            .descriptor()
            .generation();
    GroupId child =
        cluster
            .await(
                admin.split(INITIAL_USER_GROUP, generation, List.of(SimulatedCluster.getRegion(0))))
            .newGroup()
            .groupId();
    cluster.await(admin.merge(child, INITIAL_USER_GROUP));
    cluster.runForSeconds(10);

    assertFirstNodeKeepsItsCopy();
  }

  @Test
  void copyOfAnEarlierForcedRecoveryIsNeitherUsedNorDeleted() {
    cluster.getSimulation().getNetwork().partition(toNodeIds(3));
    cluster.wipeNode(2);
    cluster.crashNode(1);
    cluster.startStoppedNodes();
    cluster.runForSeconds(15);
    forceRecovery(1, 2);

    cluster.getSimulation().getNetwork().heal();
    cluster.getSimulation().getNetwork().partition(toNodeIds(1));
    cluster.wipeNode(2);
    cluster.crashNode(3);
    cluster.startStoppedNodes();
    cluster.runForSeconds(15);
    forceRecovery(2, 3);

    assertFirstNodeKeepsItsCopy();
  }

  @Test
  void routesOfAnAbandonedSplitAreReplaced() {
    abandonUpdatesOfFirstNode(() -> splitRegion(0), () -> splitRegion(1));

    assertThat(cluster.getManager(6).getDirectory().getLayout().getRoutes()).hasSize(2);
    assertFirstNodeKeepsItsCopy();
    cluster.wipeNode(1);
    cluster.startStoppedNodes();
    splitRegion(0);
    cluster.checkConvergence();
  }

  @Test
  void sourceOfAnAbandonedMergeIsServed() {
    GroupId source = splitRegion(0);
    cluster.runForSeconds(3);
    SimulatedDisk disk = cluster.getSimulation().getNode(new NodeId(3)).getDisk();
    SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
    cluster.await(cluster.getAdmin(1).merge(INITIAL_USER_GROUP, source));

    abandonUpdatesOfFirstNode(() -> disk.restoreSnapshot(oldDisk));
    assertThat(cluster.getManager(3).findReplica(source)).isNotNull();
    // Node 2 lists the source only once the target has recovered.
    forceRecovery(2, 3);

    assertThat(cluster.isServed(SimulatedCluster.getRegion(0).start()))
        .as("service of the merged keys")
        .isTrue();
  }

  @Test
  void groupDoesNotChangeUntilItHasReleasedTheKeysOfASurvivingSplit() {
    abandonMovedSplit(toNodeIds(5, 6));
    GroupAdmin admin = cluster.getAdmin(2);
    assertThatThrownBy(
            () ->
                cluster.await(
                    admin.setReadLeaseHolders(
                        INITIAL_USER_GROUP, GroupAdmin.ANY_GENERATION, toNodeIds(2))))
        .hasStackTraceContaining("accepted the request");

    reconnectOtherNodes();
    // The client ignores the routes, and so has written to the released copy.
    cluster.acceptDataLoss();
    cluster.checkConvergence();
    assertThat(
            cluster
                .getManager(2)
                .findReplica(INITIAL_USER_GROUP)
                .getDescriptor()
                .containsSpan(SimulatedCluster.getRegion(0)))
        .isFalse();
  }

  @Test
  @ExpectedFailure(bug = "routes-outlast-forced-recovery", message = "counter 0000010000")
  void updatesAfterAForcedRecoveryOutlastTheReturnOfAnUnknownSplit() {
    abandonMovedSplit(toNodeIds(4, 5, 6));
    reconnectOtherNodes();

    cluster.checkConvergence();
  }

  private void abandonMovedSplit(List<NodeId> isolatedNodes) {
    abandonUpdatesOfFirstNode(
        () -> {
          cluster.await(
              cluster
                  .getAdmin(2)
                  .changeReplicas(splitRegion(0), GroupAdmin.ANY_GENERATION, toNodeIds(4, 5, 6)));
          isolatedNodes.forEach(
              node -> cluster.getSimulation().getNetwork().partition(List.of(node)));
        });
  }

  private void reconnectOtherNodes() {
    cluster.setClientPaused(true);
    cluster.wipeNode(1);
    cluster.startStoppedNodes();
    cluster.getSimulation().getNetwork().heal();
    cluster.runForSeconds(15);
  }

  private GroupId splitRegion(int region) {
    List<Span> spans = List.of(SimulatedCluster.getRegion(region));
    return cluster
        .await(cluster.getAdmin(2).split(INITIAL_USER_GROUP, GroupAdmin.ANY_GENERATION, spans))
        .newGroup()
        .groupId();
  }

  private void abandonUpdatesOfFirstNode(Runnable... changes) {
    cluster.crashNode(3);
    List.of(changes).forEach(Runnable::run);
    cluster.runForSeconds(3);
    cluster.getSimulation().getNetwork().partition(toNodeIds(1));
    cluster.wipeNode(2);
    cluster.startStoppedNodes();
    cluster.runForSeconds(15);
    forceRecovery(2, 3);
  }

  private void assertFirstNodeKeepsItsCopy() {
    cluster.getSimulation().getNetwork().heal();

    assertThatThrownBy(() -> cluster.runForSeconds(30))
        .rootCause()
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("forced recovery");
    assertThat(cluster.getManager(1).findReplica(INITIAL_USER_GROUP)).isNotNull();
  }

  private void waitUntilCaughtUp() {
    cluster
        .getSimulation()
        .runUntil(
            () ->
                IntStream.rangeClosed(1, 3)
                    .noneMatch(node -> cluster.getManager(node).isDiskLost()),
            SimulatedCluster.TIMEOUT);
  }

  private void forceRecovery(int... nodes) {
    cluster.acceptDataLoss();
    for (int node : nodes) {
      cluster.getManager(node).forceRecovery();
    }
    cluster.runForSeconds(20);
    assertThat(cluster.getAcknowledgedCount()).isPositive();
  }
}
