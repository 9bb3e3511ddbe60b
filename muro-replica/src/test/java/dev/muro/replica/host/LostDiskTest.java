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
import dev.muro.replica.Replica;
import dev.muro.simenv.SimulatedDisk;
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

  /** The process of node 1, which stays in the previous cluster. */
  private ReplicaManager firstNode;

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

    assertThat(cluster.recoverWithout()).hasSize(1);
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
  @ValueSource(strings = {"none", "move", "recovery"})
  void copyWithAbandonedUpdatesIsNeitherUsedNorDeleted(String laterChange) {
    abandonUpdatesOfFirstNode();
    if (laterChange.equals("recovery")) {
      cluster.crashNode(2);
      recoverWithout(2);
    } else if (!laterChange.equals("none")) {
      cluster.await(
          cluster
              .getAdmin(2)
              .changeReplicas(INITIAL_USER_GROUP, GroupAdmin.ANY_GENERATION, toNodeIds(4, 5, 6)));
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
            .await(
                admin.changeReplicas(
                    INITIAL_USER_GROUP, GroupAdmin.ANY_GENERATION, toNodeIds(4, 5, 6)))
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
  void routesOfAnAbandonedSplitAreReplaced() {
    abandonUpdatesOfFirstNode(() -> splitRegion(0), () -> splitRegion(1));

    assertThat(cluster.getManager(6).getDirectory().getLayout().getRoutes()).hasSize(2);
    assertFirstNodeKeepsItsCopy();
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

    assertThat(cluster.isServed(SimulatedCluster.getRegion(0).start()))
        .as("service of the merged keys")
        .isTrue();
  }

  @Test
  void olderCopyReleasesTheKeysOfASurvivingSplit() {
    abandonUpdatesOfFirstNode(this::moveSplitRegion);

    cluster.checkConvergence();
    assertThat(
            cluster
                .getManager(3)
                .findReplica(INITIAL_USER_GROUP)
                .getDescriptor()
                .containsSpan(SimulatedCluster.getRegion(0)))
        .isFalse();
  }

  /** The absent nodes have a majority of the split, which keeps serving in the previous cluster. */
  @Test
  void updatesAfterARecoveryOutlastTheReturnOfAnUnknownSplit() {
    cluster.crashNode(3);
    GroupId split = moveSplitRegion();
    cluster.runForSeconds(3);
    List<ReplicaManager> absentNodes = IntStream.of(4, 5, 6).mapToObj(cluster::getManager).toList();
    cluster.getSimulation().getNetwork().partition(toNodeIds(2, 3));
    cluster.wipeNode(2);
    cluster.startStoppedNodes();
    cluster.runForSeconds(15);
    recoverWithout(1, 4, 5, 6);

    cluster.getSimulation().getNetwork().heal();
    cluster.runForSeconds(15);

    assertThat(absentNodes).anyMatch(node -> node.findReplica(split).hasLease());
    cluster.checkConvergence();
  }

  private GroupId moveSplitRegion() {
    GroupId split = splitRegion(0);
    cluster.await(
        cluster.getAdmin(2).changeReplicas(split, GroupAdmin.ANY_GENERATION, toNodeIds(4, 5, 6)));
    return split;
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
    firstNode = cluster.getManager(1);
    recoverWithout(1);
  }

  private void assertFirstNodeKeepsItsCopy() {
    long lastIndex = firstNode.findReplica(INITIAL_USER_GROUP).getLastIndex();
    cluster.getSimulation().getNetwork().heal();
    cluster.runForSeconds(30);
    assertThat(firstNode.findReplica(INITIAL_USER_GROUP).getLastIndex()).isEqualTo(lastIndex);
    assertThat(firstNode.getReplicas()).noneMatch(Replica::hasLease);
    cluster.checkConvergence();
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

  private void recoverWithout(int... lostNodes) {
    cluster.recoverWithout(lostNodes);
    long acknowledgedCount = cluster.getAcknowledgedCount();
    cluster.runForSeconds(20);
    assertThat(cluster.getAcknowledgedCount()).isGreaterThan(acknowledgedCount);
  }
}
