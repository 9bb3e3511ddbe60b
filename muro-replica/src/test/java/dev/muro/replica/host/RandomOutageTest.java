package dev.muro.replica.host;

import static dev.muro.replica.GroupAdmin.ANY_GENERATION;
import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.host.SimulatedCluster.getRegion;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.Layout;
import dev.muro.replica.recovery.RecoveryPlan;
import dev.muro.replica.recovery.RecoveryProtocol;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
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

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 30);
  }

  /** Node 3 has the only remaining copy of the groups that stay on the nodes 1, 2 and 3. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoveryAfterLostDisksServesEachKeyFromItsNewestCopy(long seed) {
    startCluster(seed);
    SimulatedDisk.Snapshot oldDisk = copyThirdDisk();
    changeLayout();
    loseDisks(oldDisk);

    recoverCluster();
  }

  /** Nodes fail in the middle of layout changes, and the command and the nodes fail at any step. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void interruptedRecoveryAfterLostNodesServesEachKeyFromItsNewestCopy(long seed) {
    startCluster(seed);
    cluster.enableProposedTimestamps();
    List<NodeId> nodes = drawNodes(NODE_COUNT);
    List<NodeId> lostNodes = nodes.subList(0, 1 + random.nextInt(NODE_COUNT - 1));
    for (int count = 0; count < 3; count++) {
      var _ = moveRegion(drawNodes(1).getFirst(), new NodeId(0));
    }
    simulation.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(5, 12))));
    simulation.getNetwork().partition(drawNodes(random.nextInt(3)));
    simulation.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(5, 14))));
    lostNodes.forEach(node -> cluster.crashNode(node.value()));
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(1, 14))));

    SimulatedRecovery recovery = new SimulatedRecovery(cluster);
    recovery.setCallFilter(
        (node, request) -> {
          SimulatedDisk disk = simulation.getNode(node).getDisk();
          if (cluster.getIdentities().isFrozen(node) && random.nextInt(8) == 0) {
            disk.failSyncAfter(random.nextInt(8));
            simulation.schedule(Duration.ZERO, () -> disk.failSyncAfter(-1));
          } else if (request instanceof RecoveryProtocol.Suspend && random.nextInt(16) == 0) {
            cluster.crashNode(node.value());
          }
          return random.nextInt(32) > 0;
        });
    recovery.recoverCluster(lostNodes);
    cluster.startStoppedNodes();

    assertAllKeysAreServed();
  }

  @Test
  void olderCopyIsServedIfTheSplitOfALostGroupHasSurvived() {
    createCluster(1);
    SimulatedDisk.Snapshot oldDisk = copyThirdDisk();
    splitRegion(INITIAL_USER_GROUP, 0);
    moveGroup(INITIAL_USER_GROUP, 1, 4, 5);
    loseDisks(oldDisk);
    recoverCluster();

    Bytes key = getRegion(0).start();
    assertThat(hasReplica(group -> group.containsKey(key))).isTrue();
    assertThat(cluster.isServed(key)).as("service of the remaining copy").isTrue();
  }

  @Test
  void sourceOfAnAbandonedMergeReleasesTheKeysOfASurvivingSplit() {
    createCluster(1);
    GroupId target = splitRegion(INITIAL_USER_GROUP, 1);
    SimulatedDisk.Snapshot oldDisk = copyThirdDisk();
    moveGroup(splitRegion(INITIAL_USER_GROUP, 0), 1, 4, 5);
    cluster.await(cluster.getAdmin(NODE_COUNT).merge(target, INITIAL_USER_GROUP));
    loseDisks(oldDisk);
    recoverCluster();

    cluster.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyWhoseKeysAllHaveAnotherLeaderServesNothing(boolean isMergeTarget) {
    createCluster(1);
    GroupId superseded = splitRegion(INITIAL_USER_GROUP, 0);
    SimulatedDisk.Snapshot oldDisk = copyThirdDisk();
    GroupId target = isMergeTarget ? superseded : INITIAL_USER_GROUP;
    GroupId source = isMergeTarget ? INITIAL_USER_GROUP : superseded;
    cluster.await(cluster.getAdmin(NODE_COUNT).merge(target, source));
    GroupId survivor = splitRegion(target, 0);
    moveGroup(survivor, 1, 4, 5);
    loseDisks(oldDisk);
    recoverCluster();
    cluster.crashAllNodes();
    cluster.startStoppedNodes();
    recoverCluster();

    assertThat(listKeys()).allMatch(cluster::isServed);
    for (int node = 1; node <= NODE_COUNT; node++) {
      Layout layout = cluster.getManager(node).getDirectory().getLayout();
      assertThat(layout.locateKey(getRegion(0).start()).getGroupId()).isEqualTo(survivor);
      assertThat(layout.findGroup(superseded)).isNull();
    }
  }

  /** Node 3 keeps its older copy, which is the last one of region 0. */
  @Test
  void wipedVoterCopiesTheNewestReplica() {
    createCluster(1);
    SimulatedDisk.Snapshot oldDisk = copyThirdDisk();
    splitRegion(INITIAL_USER_GROUP, 0);
    moveGroup(INITIAL_USER_GROUP, 2, 3, 4);
    loseDisks(oldDisk);
    recoverCluster();

    assertThat(cluster.isServed(getRegion(1).start())).isTrue();
  }

  @Test
  void olderGroupIsServedIfItsVotersHoldASurvivingSplit() {
    loseParentOfGroupOnItsVoters();

    assertThat(cluster.isServed(getRegion(1).start())).as("service of the older group").isTrue();
  }

  @Test
  void survivingSplitMovesAfterTheRecoveryOfItsParent() {
    moveGroup(loseParentOfGroupOnItsVoters(), 1, 4, 5);

    cluster.checkConvergence();
  }

  @Test
  void olderCopyIsServedIfItsOtherVotersHaveLeft() {
    createCluster(1);
    moveGroup(INITIAL_USER_GROUP, 3, 4, 5);
    SimulatedDisk.Snapshot oldDisk = copyThirdDisk();
    moveGroup(INITIAL_USER_GROUP, 1, 2, 3);
    loseDisks(oldDisk);
    recoverCluster();

    assertThat(cluster.isServed(getRegion(0).start())).as("service after a lost move").isTrue();
  }

  /** Returns the surviving group, whose replicas refuse the snapshot of its parent. */
  private GroupId loseParentOfGroupOnItsVoters() {
    createCluster(1);
    SimulatedDisk.Snapshot oldDisk = copyThirdDisk();
    GroupId survivor = splitRegion(INITIAL_USER_GROUP, 0);
    moveGroup(survivor, 1, 2, 5);
    loseDisks(oldDisk);
    recoverCluster();
    return survivor;
  }

  private SimulatedDisk.Snapshot copyThirdDisk() {
    cluster.runForSeconds(3);
    return simulation.getNode(new NodeId(3)).getDisk().takeSnapshot();
  }

  private GroupId splitRegion(GroupId owner, int region) {
    var split =
        cluster.getAdmin(NODE_COUNT).split(owner, ANY_GENERATION, List.of(getRegion(region)));
    return cluster.await(split).newGroup().groupId();
  }

  private void moveGroup(GroupId groupId, int... voters) {
    GroupAdmin admin = cluster.getAdmin(NODE_COUNT);
    cluster.await(
        admin.changeReplicas(groupId, ANY_GENERATION, SimulatedCluster.toNodeIds(voters)));
  }

  private void loseDisks(SimulatedDisk.Snapshot remainingDisk) {
    cluster.runForSeconds(3);
    cluster.wipeNode(1);
    cluster.wipeNode(2);
    cluster.crashNode(3);
    simulation.getNode(new NodeId(3)).getDisk().restoreSnapshot(remainingDisk);

    cluster.startStoppedNodes();
  }

  /** No loss may be reported for the keys that are served without a recovery. */
  private void recoverCluster() {
    cluster.runForSeconds(15);
    List<Bytes> servedKeys = listKeys().stream().filter(cluster::isServed).toList();
    for (RecoveryPlan.Loss loss : cluster.recoverWithout()) {
      assertThat(servedKeys).noneMatch(key -> SpanSets.findContaining(loss.spans(), key) != null);
    }
    assertAllKeysAreServed();
  }

  private void assertAllKeysAreServed() {
    simulation.runUntil(
        () -> listKeys().stream().allMatch(cluster::isServed), Duration.ofSeconds(30));
    cluster.runForSeconds(3);
    cluster.checkConvergence();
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
    createCluster(seed);
    changeLayout();
  }

  private void createCluster(long seed) {
    cluster = new SimulatedCluster(seed, NODE_COUNT);
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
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
