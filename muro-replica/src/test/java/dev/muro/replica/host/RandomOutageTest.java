package dev.muro.replica.host;

import static dev.muro.replica.GroupAdmin.ANY_GENERATION;
import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.host.SimulatedCluster.getRegion;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.Layout;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.Simulation;
import dev.muro.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random changes of the layout while a node is away. The client fails on any lost increment. */
final class RandomOutageTest {
  private static final int NODE_COUNT = 5;
  private static final int USED_REGION_COUNT = 5;

  private SimulatedCluster cluster;
  private Simulation simulation;
  private RandomGenerator random;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keysThatMoveWithoutAVoterLoseNothing(long seed) {
    startCluster(seed);
    for (int round = 0; round < 3; round++) {
      List<NodeId> nodes = drawNodes(NODE_COUNT);
      NodeId absent = nodes.get(0);
      SimulatedDisk disk = simulation.getNode(nodes.get(1)).getDisk();
      SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
      simulation.getNetwork().partition(List.of(absent));
      cluster.runForSeconds(random.nextBoolean() ? 3 : 23);
      for (int count = random.nextInt(3); count > 0; count--) {
        awaitOutcome(moveRegion(nodes.get(2), absent));
      }
      CompletableFuture<?> move = moveRegion(nodes.get(2), absent);
      simulation.runFor(Duration.ofMillis(random.nextInt(3500)));
      simulation.getNetwork().heal();
      simulation.runFor(Duration.ofMillis(random.nextInt(500)));
      cluster.crashNode(nodes.get(1).value());
      if (random.nextBoolean()) {
        disk.restoreSnapshot(oldDisk);
      }
      cluster.runForSeconds(random.nextInt(6));
      cluster.startStoppedNodes();
      awaitOutcome(move);
      cluster.runForSeconds(8);
      cluster.checkConvergence();
    }
  }

  /** Node 3 has the only remaining copy of the groups that stay on the nodes 1, 2 and 3. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void forcedRecoveriesServeEachRemainingGroupAndDeleteNoLastCopy(long seed) {
    startCluster(seed);
    cluster.runForSeconds(3);
    SimulatedDisk disk = simulation.getNode(new NodeId(3)).getDisk();
    SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
    changeLayout();
    loseDisks(oldDisk);
    List<Bytes> storedKeys =
        listKeys().stream().filter(key -> hasReplica(group -> group.containsKey(key))).toList();
    forceRecoveries();

    assertThat(storedKeys).allMatch(key -> hasReplica(group -> group.containsKey(key)));
    Layout layout = cluster.getManager(NODE_COUNT).getDirectory().getLayout();
    List<Bytes> recoverableKeys =
        listKeys().stream()
            .filter(
                key ->
                    hasReplica(group -> group.groupId().equals(layout.locateKey(key).getGroupId())))
            .toList();
    assertThat(recoverableKeys).allMatch(cluster::isServed);
    if (recoverableKeys.equals(listKeys())) {
      cluster.checkConvergence();
    }
  }

  @Test
  @ExpectedFailure(
      bug = "routes-outlast-forced-recovery",
      message = "service of the remaining copy")
  void olderCopyIsServedIfTheSplitOfALostGroupHasSurvived() {
    cluster = new SimulatedCluster(1, NODE_COUNT);
    simulation = cluster.getSimulation();
    cluster.runForSeconds(3);
    SimulatedDisk.Snapshot oldDisk = simulation.getNode(new NodeId(3)).getDisk().takeSnapshot();
    GroupAdmin admin = cluster.getAdmin(NODE_COUNT);
    cluster.await(admin.split(INITIAL_USER_GROUP, 0, List.of(getRegion(0))));
    cluster.await(
        admin.changeReplicas(
            INITIAL_USER_GROUP, ANY_GENERATION, SimulatedCluster.toNodeIds(1, 4, 5)));
    loseDisks(oldDisk);
    forceRecoveries();

    Bytes key = getRegion(0).start();
    assertThat(hasReplica(group -> group.containsKey(key))).isTrue();
    assertThat(cluster.isServed(key)).as("service of the remaining copy").isTrue();
  }

  private void loseDisks(SimulatedDisk.Snapshot remainingDisk) {
    cluster.runForSeconds(3);
    cluster.wipeNode(1);
    cluster.wipeNode(2);
    cluster.crashNode(3);
    simulation.getNode(new NodeId(3)).getDisk().restoreSnapshot(remainingDisk);
    cluster.acceptDataLoss();
    cluster.startStoppedNodes();
  }

  /** The client ignores the routes, so it would find keys that a group is about to release. */
  private void forceRecoveries() {
    cluster.setClientPaused(true);
    for (int round = 0; round < 5; round++) {
      cluster.runForSeconds(15);
      for (int node = 1; node <= NODE_COUNT; node++) {
        cluster.getManager(node).forceRecovery();
      }
    }
    cluster.setClientPaused(false);
    cluster.runForSeconds(3);
  }

  /** Returns a key of each used region, and one of the remainder. */
  private static List<Bytes> listKeys() {
    return IntStream.rangeClosed(0, USED_REGION_COUNT)
        .mapToObj(region -> getRegion(region).start())
        .toList();
  }

  private boolean hasReplica(Predicate<GroupDescriptor> condition) {
    return IntStream.rangeClosed(1, NODE_COUNT)
        .mapToObj(cluster::getManager)
        .flatMap(manager -> manager.getReplicas().stream())
        .anyMatch(replica -> condition.test(replica.getDescriptor()));
  }

  private void startCluster(long seed) {
    cluster = new SimulatedCluster(seed, NODE_COUNT);
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    changeLayout();
  }

  private void changeLayout() {
    GroupAdmin admin = cluster.getAdmin(NODE_COUNT);
    NodeId caller = new NodeId(NODE_COUNT);
    for (int count = 1 + random.nextInt(6); count > 0; count--) {
      Span region = drawRegion();
      GroupId groupId = findOwner(caller, region).groupId();
      awaitOutcome(
          switch (random.nextInt(5)) {
            case 0, 1 -> admin.split(groupId, ANY_GENERATION, List.of(region));
            case 2, 3 -> admin.merge(findOwner(caller, drawRegion()).groupId(), groupId);
            default -> admin.changeReplicas(groupId, ANY_GENERATION, drawNodes(3));
          });
    }
  }

  /** Takes the steps that place a new key space. */
  private CompletableFuture<?> moveRegion(NodeId caller, NodeId absent) {
    GroupAdmin admin = cluster.getAdmin(caller.value());
    Span region = drawRegion();
    GroupDescriptor target = findOwner(caller, drawRegion());
    List<NodeId> absentVoters = target.voters().stream().filter(absent::equals).toList();
    return admin
        .split(
            findOwner(caller, region).groupId(),
            ANY_GENERATION,
            List.of(region),
            /* provisional= */ true)
        .thenCompose(
            split ->
                admin.changeReplicas(
                    split.newGroup().groupId(), ANY_GENERATION, target.voters(), absentVoters))
        .thenCompose(
            moved -> admin.merge(target.groupId(), moved.descriptor().groupId(), absentVoters));
  }

  /** Random requests can be invalid. */
  private void awaitOutcome(CompletableFuture<?> change) {
    simulation.runUntil(change::isDone, SimulatedCluster.TIMEOUT);
  }

  private GroupDescriptor findOwner(NodeId node, Span region) {
    return cluster
        .getManager(node.value())
        .getDirectory()
        .getLayout()
        .locateKey(region.start())
        .descriptor();
  }

  private Span drawRegion() {
    return getRegion(random.nextInt(USED_REGION_COUNT));
  }

  private List<NodeId> drawNodes(int count) {
    List<NodeId> nodes = new ArrayList<>(simulation.getTopology().getNodeIds());
    Collections.shuffle(nodes, random);
    return nodes.subList(0, count);
  }
}
