package dev.muro.replica.host;

import static dev.muro.replica.GroupAdmin.ANY_GENERATION;
import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.GroupDescriptor.SYSTEM_GROUP;
import static dev.muro.replica.host.SimulatedCluster.getRegion;
import static dev.muro.replica.host.SimulatedCluster.toNodeIds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.MemberState;
import dev.muro.common.NodeAddress;
import dev.muro.common.Span;
import dev.muro.common.VersionRange;
import dev.muro.net.Service;
import dev.muro.simenv.SimulatedNetwork;
import dev.muro.storage.memory.MemoryStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts while nodes in several sites are down or removed. The cluster's client fails on a second
 * leaseholder or a lost increment.
 */
final class AbsentNodeTest {
  private SimulatedCluster cluster;

  @Test
  void newClusterServesOnceItsVotersRun() {
    cluster = new SimulatedCluster(1, 7, 5, environment -> new MemoryStore(environment.disk()));

    assertThat(isServedAfterSeconds(1)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"12, 9, true", "12, 8, false", "8, 6, true", "7, 5, false"})
  void clusterOfEightSitesRestartsWithThreeQuartersOfItsNodes(
      int siteCount, int startedCount, boolean serves) {
    startCluster(siteCount);
    cluster.crashAllNodes();

    IntStream.rangeClosed(1, startedCount).forEach(cluster::startNode);

    assertThat(isServedAfterSeconds(10)).isEqualTo(serves);
    cluster.removeNode(siteCount);
    cluster.removeNode(siteCount - 1);
    assertThat(isServedAfterSeconds(10)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterRecordAloneKeepsFormerVotersFromRevivingTheirGroup(boolean isMergedFirst) {
    startCluster(9);
    GroupId child =
        cluster
            .await(cluster.getAdmin(1).split(INITIAL_USER_GROUP, 0, List.of(getRegion(0))))
            .newGroup()
            .groupId();
    if (!isMergedFirst) {
      moveGroup(INITIAL_USER_GROUP, 4, 5, 6);
    }
    cluster.runForSeconds(3);
    Runnable rollback = cluster.prepareRollback(1, 2);
    getNetwork().partition(toNodeIds(3));
    dropGossip();
    if (isMergedFirst) {
      cluster.await(cluster.getAdmin(1).merge(INITIAL_USER_GROUP, child, toNodeIds(3)));
    }
    moveGroup(isMergedFirst ? INITIAL_USER_GROUP : child, 7, 8, 9);

    IntStream.of(7, 8, 9).forEach(cluster::crashNode);
    rollback.run();
    getNetwork().heal();
    IntStream.of(1, 2).forEach(cluster::startNode);

    assertThat(isServedAfterSeconds(30)).isFalse();
    assertThat(cluster.isServed(Span.SYSTEM.start())).isTrue();
    assertClusterConverges();
  }

  @Test
  void threeQuartersOfTheNodesKeepFormerVotersFromRevivingTheSystemGroup() {
    startCluster(12);
    moveGroup(INITIAL_USER_GROUP, 10, 11, 12);
    Runnable rollback = cluster.prepareRollback(1, 2, 3, 4, 5);
    dropGossip();
    getNetwork().partition(toNodeIds(6, 7, 8));
    moveGroup(SYSTEM_GROUP, 10, 11, 12);

    cluster.crashAllNodes();
    rollback.run();
    getNetwork().heal();
    IntStream.rangeClosed(1, 9).forEach(cluster::startNode);
    cluster.runForSeconds(30);

    assertThat(cluster.isServed(Span.SYSTEM.start())).isFalse();
    assertClusterConverges();
  }

  /** The move is requested while one site has over a quarter of the members. */
  @Test
  void recordFromBeforeAChangeOfMembersDoesNotReviveTheSystemGroup() {
    startCluster(12);
    moveGroup(INITIAL_USER_GROUP, 10, 11, 12);
    Runnable rollback = cluster.prepareRollback(1, 2, 3);
    getNetwork().partition(toNodeIds(4, 5, 6, 7, 8, 9));
    ClusterTopology topology = cluster.getSimulation().getTopology();
    for (int number = 2; number <= 5; number++) {
      String name = "hq-" + number;
      topology.update(
          topology
              .getMembership()
              .withNewMember(
                  name, "hq", new NodeAddress(name, 1), Bytes.ofUtf8(name), VersionRange.UNKNOWN));
    }
    var move =
        cluster.getAdmin(1).changeReplicas(SYSTEM_GROUP, ANY_GENERATION, toNodeIds(10, 11, 12));
    cluster.runForSeconds(10);
    boolean hasMoved = move.isDone() && !move.isCompletedExceptionally();

    IntStream.rangeClosed(1, 12).forEach(cluster::crashNode);
    rollback.run();
    // The simulation has one topology. The nodes that start next have never seen the new members.
    topology.getNodeIds().stream()
        .skip(12)
        .forEach(
            node -> topology.update(topology.getMembership().withState(node, MemberState.REMOVED)));
    getNetwork().heal();
    IntStream.rangeClosed(1, 9).forEach(cluster::startNode);
    cluster.runForSeconds(30);

    assertThat(cluster.isServed(Span.SYSTEM.start()))
        .as("service by the former voters")
        .isNotEqualTo(hasMoved);
    assertClusterConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotionWaitsForItsRecord(boolean movesSystemGroup) {
    startCluster(12);
    getNetwork().partition(movesSystemGroup ? toNodeIds(6, 7, 8, 9) : toNodeIds(3, 4, 5));

    var move =
        cluster
            .getAdmin(1)
            .changeReplicas(
                movesSystemGroup ? SYSTEM_GROUP : INITIAL_USER_GROUP, 0, toNodeIds(10, 11, 12));
    cluster.runForSeconds(30);

    assertThat(move).isNotDone();
    getNetwork().heal();
    cluster.await(move);
    assertClusterConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedVoterCountsAsALostDisk(boolean isAnotherDiskLost) {
    startCluster(4);
    cluster.crashAllNodes();
    if (isAnotherDiskLost) {
      cluster.wipeNode(2);
    }

    cluster.removeNode(3);
    cluster.startStoppedNodes();

    assertThat(isServedAfterSeconds(30)).isEqualTo(!isAnotherDiskLost);
  }

  /** Node 4 has the route of the leader that the nodes 2 and 3 have elected. */
  @Test
  void removalDoesNotUnblockVotersThatAreKnownToLackATerm() {
    startCluster(4);
    cluster.await(cluster.getAdmin(1).transferLeader(INITIAL_USER_GROUP, toNodeIds(1).getFirst()));
    Runnable rollback = cluster.prepareRollback(2);
    cluster.crashNode(1);
    cluster.runForSeconds(5);

    cluster.removeNode(3);
    rollback.run();
    cluster.runForSeconds(1);
    cluster.startStoppedNodes();

    assertThat(isServedAfterSeconds(30)).isFalse();
  }

  private void startCluster(int siteCount) {
    cluster = new SimulatedCluster(1, siteCount);
    cluster.runForSeconds(3);
  }

  private void moveGroup(GroupId groupId, int... voters) {
    cluster.await(cluster.getAdmin(1).changeReplicas(groupId, ANY_GENERATION, toNodeIds(voters)));
  }

  private SimulatedNetwork getNetwork() {
    return cluster.getSimulation().getNetwork();
  }

  private void dropGossip() {
    getNetwork().setMessageFilter((_, _, service, _) -> service == Service.DIRECTORY);
  }

  private boolean isServedAfterSeconds(int seconds) {
    cluster.runForSeconds(seconds);
    return cluster.isServed(getRegion(0).start());
  }

  private void assertClusterConverges() {
    getNetwork().setMessageFilter((_, _, _, _) -> false);
    cluster.startStoppedNodes();
    cluster.checkConvergence();
  }
}
