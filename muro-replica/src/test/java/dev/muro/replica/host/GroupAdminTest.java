package dev.muro.replica.host;

import static dev.muro.replica.GroupAdmin.ANY_GENERATION;
import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.host.SimulatedCluster.getRegion;
import static dev.muro.replica.host.SimulatedCluster.toNodeIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupAdmin.ReplicaChangeResult;
import dev.muro.replica.GroupAdmin.SplitResult;
import dev.muro.replica.GroupAdminException;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Replica;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs each call from a node that holds no replica, under a write load. */
final class GroupAdminTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 7);
  private final GroupAdmin admin = cluster.getAdmin(7);

  @BeforeEach
  void loadData() {
    cluster.runForSeconds(10);
  }

  @AfterEach
  void checkConvergence() {
    cluster.checkConvergence();
  }

  @Test
  void splitMovesSpansToNewGroupWithoutCopying() {
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter((_, _, service, _) -> service == Service.SNAPSHOT);
    List<Span> spans = List.of(getRegion(2), getRegion(5));

    SplitResult result = cluster.await(admin.split(INITIAL_USER_GROUP, 0, spans));

    assertThat(result.newGroup().spans()).isEqualTo(spans);
    assertThat(result.remainder().spans()).hasSize(3);
    assertThat(locateRegion(5).descriptor()).isEqualTo(result.newGroup());
    assertThat(cluster.await(admin.split(INITIAL_USER_GROUP, 0, spans))).isEqualTo(result);
  }

  @Test
  void changeReplicasMovesGroupToDisjointNodes() {
    ReplicaChangeResult result =
        cluster.await(admin.changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(6, 5, 4)));

    assertThat(result.descriptor().voters()).isEqualTo(toNodeIds(6, 5, 4));
    assertThat(result.copiedBytes()).isGreaterThan(3 * 100_000);
    assertThat(locateRegion(0).leader()).isEqualTo(new NodeId(6));
    assertThat(cluster.await(admin.changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(4, 5, 6))))
        .isEqualTo(new ReplicaChangeResult(result.descriptor(), 0));
  }

  @Test
  void transferLeaderUpdatesDirectory() {
    cluster.await(admin.transferLeader(INITIAL_USER_GROUP, new NodeId(3)));

    assertThat(locateRegion(0).leader()).isEqualTo(new NodeId(3));
    assertThat(cluster.getManager(3).findReplica(INITIAL_USER_GROUP).hasLease()).isTrue();
  }

  @Test
  void transferLeaderWaitsUntilTheTargetHasAppliedItsLog() {
    Replica leader =
        cluster.getManager(locateRegion(0).leader().value()).findReplica(INITIAL_USER_GROUP);
    CounterStateMachine target = cluster.getMachine(3, INITIAL_USER_GROUP);
    target.delaysEntries = true;
    cluster.runForSeconds(1);

    CompletableFuture<Void> call = admin.transferLeader(INITIAL_USER_GROUP, new NodeId(3));
    cluster.runForSeconds(2);
    assertThat(leader.hasLease()).isTrue();

    target.delaysEntries = false;
    cluster.await(call);
    assertThat(target.getReplica().hasLease()).isTrue();
  }

  @Test
  void opposingTransfersDoNotPassLeadershipBackAndForth() {
    Replica target = cluster.getManager(3).findReplica(INITIAL_USER_GROUP);
    CompletableFuture<Void> call = admin.transferLeader(INITIAL_USER_GROUP, new NodeId(3));

    // A call at the target itself undoes each transfer before the remote caller can confirm it.
    int transferCount = 0;
    while (transferCount < 5
        && cluster.getSimulation().tryRunUntil(target::hasLease, Duration.ofSeconds(3))) {
      transferCount++;
      cluster.getAdmin(3).transferLeader(INITIAL_USER_GROUP, new NodeId(1));
      cluster.getSimulation().runUntil(() -> !target.hasLease(), Duration.ofSeconds(1));
    }

    assertThat(transferCount).isLessThanOrEqualTo(2);
    assertFailure(call, Reason.UNAVAILABLE);
  }

  @Test
  void formerVotersAreNotPromotedOnTheirEarlierAcknowledgements() {
    GroupAdmin leaderAdmin = cluster.getAdmin(1);
    cluster.await(leaderAdmin.transferLeader(INITIAL_USER_GROUP, new NodeId(1)));
    cluster.await(leaderAdmin.changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(1, 4, 5)));
    cluster.getSimulation().getNetwork().partition(toNodeIds(2, 3));

    var change =
        leaderAdmin.changeReplicas(
            INITIAL_USER_GROUP, GroupAdmin.ANY_GENERATION, toNodeIds(1, 2, 3));
    cluster.runForSeconds(3);

    assertThat(cluster.getManager(1).findReplica(INITIAL_USER_GROUP).hasLease()).isTrue();
    cluster.getSimulation().getNetwork().heal();
    assertThat(cluster.await(change).descriptor().voters()).isEqualTo(toNodeIds(1, 2, 3));
  }

  @Test
  void removedVoterLosesReadLease() {
    cluster.await(admin.setReadLeaseHolders(INITIAL_USER_GROUP, 0, toNodeIds(2, 3)));
    cluster.await(admin.changeReplicas(INITIAL_USER_GROUP, 1, toNodeIds(1, 2, 4)));

    assertThat(locateRegion(0).descriptor().readLeaseHolders()).isEqualTo(toNodeIds(2));
  }

  @Test
  void statisticsCrossGroups() {
    cluster.await(admin.split(INITIAL_USER_GROUP, 0, List.of(getRegion(3))));

    List<Long> sizes = cluster.await(admin.estimateSizes(List.of(Span.USER, getRegion(3))));
    List<Bytes> keys = cluster.await(admin.sampleKeys(Span.USER, 20));

    assertThat(sizes.getLast()).isBetween(sizes.getFirst() / 32, sizes.getFirst() / 8);
    assertThat(keys).hasSize(20).isSorted().anyMatch(getRegion(3)::contains);
    cluster.runForSeconds(2);
    assertThat(cluster.getAdmin(1).getLedGroups())
        .filteredOn(status -> status.sizeBytes() > 0)
        .hasSize(2);
  }

  @Test
  void invalidRequestsChangeNothing() {
    GroupId group = INITIAL_USER_GROUP;

    assertFailure(admin.split(group, 5, List.of(getRegion(1))), Reason.GENERATION_MISMATCH);
    assertFailure(admin.split(group, 0, List.of(Span.ALL)), Reason.INVALID_REQUEST);
    assertFailure(admin.split(group, 0, List.of()), Reason.INVALID_REQUEST);
    assertFailure(admin.changeReplicas(group, 5, toNodeIds(1, 2, 4)), Reason.GENERATION_MISMATCH);
    assertFailure(admin.changeReplicas(group, 0, toNodeIds(1, 2)), Reason.INVALID_REQUEST);
    assertFailure(admin.changeReplicas(group, 0, toNodeIds(1, 2, 2)), Reason.INVALID_REQUEST);
    assertFailure(admin.changeReplicas(group, 0, toNodeIds(1, 2, 99)), Reason.INVALID_REQUEST);
    assertFailure(admin.transferLeader(group, new NodeId(6)), Reason.INVALID_REQUEST);
    assertFailure(admin.transferLeader(new GroupId(9), new NodeId(1)), Reason.INVALID_REQUEST);
    assertFailure(admin.setReadLeaseHolders(group, 0, toNodeIds(6)), Reason.INVALID_REQUEST);
    assertThat(locateRegion(0).descriptor().generation()).isZero();
  }

  @Test
  void changeReplicasFailsWhenTargetIsDownAndReplacesDeadVoter() {
    cluster.crashNode(3);
    cluster.crashNode(6);

    assertFailure(
        admin.changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(1, 2, 6)), Reason.UNAVAILABLE);
    cluster.await(admin.changeReplicas(INITIAL_USER_GROUP, ANY_GENERATION, toNodeIds(1, 2, 4)));

    cluster.startStoppedNodes();
  }

  private GroupRoute locateRegion(int region) {
    return cluster.getManager(7).getDirectory().getLayout().locateKey(getRegion(region).start());
  }

  private void assertFailure(CompletableFuture<?> call, Reason expected) {
    assertThatThrownBy(() -> cluster.await(call))
        .isInstanceOfSatisfying(
            GroupAdminException.class, error -> assertThat(error.getReason()).isEqualTo(expected));
  }
}
