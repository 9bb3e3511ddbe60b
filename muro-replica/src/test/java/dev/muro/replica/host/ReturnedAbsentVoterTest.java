package dev.muro.replica.host;

import static dev.muro.replica.GroupAdmin.ANY_GENERATION;
import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.host.SimulatedCluster.getRegion;
import static dev.muro.replica.host.SimulatedCluster.toNodeIds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.Replica;
import dev.muro.replica.host.lifecycle.HostedReplica;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * New keys move to a group on the nodes 1, 2 and 4 while one of these is cut off. It returns after
 * the leader was lost. The cluster's client fails on any lost increment.
 */
final class ReturnedAbsentVoterTest {
  private static final List<NodeId> VOTERS = toNodeIds(1, 2, 4);

  private final SimulatedCluster cluster = new SimulatedCluster(1, 4);
  private final GroupAdmin admin = cluster.getAdmin(1);

  /** The client does not write to this region, so the absent voter needs no snapshot for it. */
  private final GroupId target = moveRegion(SimulatedCluster.REGION_COUNT, List.of());

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void groupServes(int absentNode) {
    GroupId source = moveRegionWithout(absentNode);
    cluster.await(admin.merge(target, source, toNodeIds(absentNode)));
    cluster.runForSeconds(1);

    assertKeysAreServedWithoutTheLeader(0);
  }

  @Test
  void movedGroupServesAfterALossDuringThePromotion() {
    cluster.runForSeconds(1);
    cluster.getSimulation().getNetwork().partition(toNodeIds(4));
    cluster.runForSeconds(3);
    GroupId source = splitRegion(INITIAL_USER_GROUP, 0);
    var _ = admin.changeReplicas(source, ANY_GENERATION, VOTERS, toNodeIds(4));
    HostedReplica leader = (HostedReplica) cluster.getManager(1).findReplica(source);
    cluster
        .getSimulation()
        .runUntil(() -> leader.getAppliedConfiguration().isJoint(), SimulatedCluster.TIMEOUT);

    cluster.crashNode(2);
    cluster.getSimulation().getNetwork().heal();
    cluster.runForSeconds(60);
    boolean isServedByMajority = cluster.isServed(getRegion(0).start());

    cluster.startStoppedNodes();
    cluster.checkConvergence();
    assertThat(isServedByMajority).as("service after an interrupted promotion").isTrue();
  }

  @Test
  void groupServesIfOnlyTheReturnedVoterHasTheMergeEntry() {
    GroupId source = moveRegionWithout(4);
    Replica leader = cluster.getManager(1).findReplica(target);
    long lastIndex = leader.getLastIndex();
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter(
            (_, destination, _, _) ->
                destination.value() == 2 && leader.getLastIndex() > lastIndex);
    var merge = admin.merge(target, source, toNodeIds(4));
    cluster
        .getSimulation()
        .runUntil(() -> leader.getLastIndex() > lastIndex, Duration.ofSeconds(5));
    cluster.getSimulation().getNetwork().heal();
    cluster.await(merge);
    assertThat(cluster.getManager(4).findReplica(source)).isNull();
    assertThat(cluster.getManager(2).findReplica(target).getLastIndex()).isEqualTo(lastIndex);

    assertKeysAreServedWithoutTheLeader(0);
  }

  /**
   * The returned voter stops at a merge in both groups, and each snapshot overlaps the other
   * replica.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupsThatExchangedKeysKeepTheReturnedVotersLogs(boolean restartsMeanwhile) {
    exchangeKeysWithoutFourthNode();

    if (restartsMeanwhile) {
      reconnectUntilRowsAreDiscarded();
      cluster.getSimulation().runFor(Duration.ofMillis(100));
      cluster.crashNode(4);
      cluster.startStoppedNodes();
      cluster.checkConvergence();
    } else {
      assertKeysAreServedWithoutTheLeader(0, 20);
    }
  }

  /** The discard is not yet durable at the shortest delays. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 20})
  void crashAfterTheDiscardLosesNothing(int delayMillis) {
    exchangeKeysWithoutFourthNode();
    reconnectUntilRowsAreDiscarded();
    cluster.getSimulation().runFor(Duration.ofMillis(delayMillis));
    cluster.crashNode(4);
    cluster.wipeNode(1);
    cluster.startStoppedNodes();

    assertThat(cluster.getManager(4).getReplicas()).as("replicas with their logs").hasSize(2);
    cluster.checkConvergence();
  }

  /** The returned voter has no replica of the moved group, but the log names its process. */
  @Test
  void movedGroupServesAfterALossBeforeItsMerge() {
    loseVoterBeforeTheMerge();

    assertThat(cluster.isServed(getRegion(0).start())).as("service before the merge").isTrue();
  }

  /** Its earlier process has committed with node 2 alone. */
  @Test
  void returnedVoterWaitsAfterARestart() {
    Runnable rollback = cluster.prepareRollback(4);
    moveRegionWithout(4);
    cluster.runForSeconds(1);
    cluster.getSimulation().getNetwork().heal();
    cluster.getSimulation().getNetwork().partition(toNodeIds(1));
    cluster.runForSeconds(20);
    assertThat(cluster.isServed(getRegion(0).start())).isTrue();

    cluster.crashNode(2);
    rollback.run();
    cluster.getSimulation().getNetwork().heal();
    cluster.startNode(4);
    cluster.runForSeconds(30);

    assertThat(cluster.isServed(getRegion(0).start())).isFalse();
    cluster.startStoppedNodes();
    cluster.checkConvergence();
  }

  @Test
  void mergeSucceedsAfterTheLostVoterHasRestarted() {
    GroupId source = loseVoterBeforeTheMerge();
    cluster.startStoppedNodes();
    cluster.checkConvergence();
    cluster.await(admin.merge(target, source));

    cluster.checkConvergence();
  }

  private GroupId loseVoterBeforeTheMerge() {
    GroupId source = moveRegionWithout(4);
    cluster.runForSeconds(1);
    cluster.crashNode(2);
    cluster.getSimulation().getNetwork().heal();
    cluster.runForSeconds(20);
    return source;
  }

  private void exchangeKeysWithoutFourthNode() {
    GroupId other = moveRegion(20, List.of());
    cluster.await(admin.merge(other, moveRegion(21, List.of())));
    cluster.await(admin.merge(target, moveRegion(22, List.of())));
    List<NodeId> absent = toNodeIds(4);
    cluster.await(admin.merge(target, moveRegionWithout(4), absent));
    cluster.await(admin.merge(other, moveRegion(23, absent), absent));
    cluster.await(admin.merge(target, splitRegion(other, 21), absent));
    cluster.await(admin.merge(other, splitRegion(target, 22), absent));
    cluster.runForSeconds(1);
  }

  private void reconnectUntilRowsAreDiscarded() {
    cluster.getSimulation().getNetwork().heal();
    cluster
        .getSimulation()
        .runUntil(
            () ->
                cluster.getManager(4).getReplicas().stream()
                    .anyMatch(replica -> replica.getDescriptor().spans().isEmpty()),
            SimulatedCluster.TIMEOUT);
  }

  private GroupId splitRegion(GroupId owner, int region) {
    return cluster
        .await(
            admin.split(owner, ANY_GENERATION, List.of(getRegion(region)), /* provisional= */ true))
        .newGroup()
        .groupId();
  }

  private GroupId moveRegionWithout(int absentNode) {
    cluster.runForSeconds(1);
    cluster.getSimulation().getNetwork().partition(toNodeIds(absentNode));
    cluster.runForSeconds(3);
    return moveRegion(0, toNodeIds(absentNode));
  }

  private GroupId moveRegion(int region, List<NodeId> absentVoters) {
    GroupId groupId = splitRegion(INITIAL_USER_GROUP, region);
    cluster.await(admin.changeReplicas(groupId, ANY_GENERATION, VOTERS, absentVoters));
    return groupId;
  }

  private void assertKeysAreServedWithoutTheLeader(int... regions) {
    cluster.crashNode(1);
    cluster.getSimulation().getNetwork().setMessageFilter((_, _, _, _) -> false);
    cluster.getSimulation().getNetwork().heal();
    cluster.runForSeconds(20);

    for (int region : regions) {
      assertThat(cluster.isServed(getRegion(region).start()))
          .as("service with two of three voters")
          .isTrue();
    }
    cluster.startStoppedNodes();
    cluster.checkConvergence();
  }
}
