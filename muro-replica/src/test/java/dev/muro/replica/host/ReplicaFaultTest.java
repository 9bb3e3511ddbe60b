package dev.muro.replica.host;

import static dev.muro.replica.GroupAdmin.ANY_GENERATION;
import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.host.SimulatedCluster.TIMEOUT;
import static dev.muro.replica.host.SimulatedCluster.getRegion;
import static dev.muro.replica.host.SimulatedCluster.toNodeIds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Codec;
import dev.muro.common.DiskSpace;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.replica.BlockedGroup;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Offer;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Refused;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Request;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Response;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.SimulatedNetwork;
import dev.muro.storage.rocks.RocksStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test ends with {@link SimulatedCluster#checkConvergence}. Node 7 holds no replica. */
final class ReplicaFaultTest {
  private static final int NODE_COUNT = 7;

  @Test
  void splitSurvivesCrashAtEachStep() {
    for (int delayMillis = 0; delayMillis <= 900; delayMillis += delayMillis < 120 ? 8 : 130) {
      for (int node : new int[] {1, 2}) {
        interruptCall(delayMillis, this::splitRegion, cluster -> cluster.crashNode(node));
      }
      interruptCall(delayMillis, this::splitRegion, SimulatedCluster::crashAllNodes);
    }
  }

  @Test
  void moveSurvivesCrashAtEachStep() {
    for (int delayMillis = 0; delayMillis <= 600; delayMillis += 30) {
      for (int node : new int[] {1, 2, 6}) {
        interruptCall(delayMillis, this::moveUserGroup, cluster -> cluster.crashNode(node));
      }
      interruptCall(delayMillis, this::moveUserGroup, cluster -> cluster.wipeNode(6));
      interruptCall(delayMillis, this::moveUserGroup, SimulatedCluster::crashAllNodes);
    }
  }

  /** Injects {@code fault} during {@code call}, restarts the nodes, and repeats the call. */
  private static void interruptCall(
      int delayMillis,
      Function<SimulatedCluster, CompletableFuture<?>> call,
      Consumer<SimulatedCluster> fault) {
    SimulatedCluster cluster = createLoadedCluster(delayMillis);
    CompletableFuture<?> interrupted = call.apply(cluster);
    cluster.getSimulation().runFor(Duration.ofMillis(delayMillis));
    fault.accept(cluster);
    interrupted.cancel(false);
    cluster.runForSeconds(2);
    cluster.startStoppedNodes();
    cluster.await(call.apply(cluster));
    cluster.checkConvergence();
  }

  @Test
  void cancelledMoveRemovesLearners() {
    SimulatedCluster cluster = createLoadedCluster(1);
    // Node 6 never gets its snapshot, so the change cannot finish.
    getNetwork(cluster)
        .setMessageFilter(
            (_, destination, service, _) ->
                service == Service.SNAPSHOT && destination.value() == 6);
    CompletableFuture<?> move = moveUserGroup(cluster);
    cluster.runForSeconds(3);
    assertThat(cluster.getManager(5).findReplica(INITIAL_USER_GROUP)).isNotNull();

    move.cancel(false);
    cluster.checkConvergence();
    assertThat(cluster.getManager(5).findReplica(INITIAL_USER_GROUP)).isNull();

    getNetwork(cluster).setMessageFilter((_, _, _, _) -> false);
    cluster.await(moveUserGroup(cluster));
    cluster.checkConvergence();
  }

  @Test
  void replicaThatMissedSplitsGetsSnapshotOfEachGroup() {
    SimulatedCluster cluster = createLoadedCluster(1);
    cluster.crashNode(3);
    splitAndTruncateLog(cluster, 1);
    splitAndTruncateLog(cluster, 2);

    cluster.startNode(3);
    cluster.checkConvergence();
  }

  @Test
  void removedReplicaThatMissedSplitMakesRoomForChild() {
    SimulatedCluster cluster = createLoadedCluster(1);
    cluster.crashNode(3);
    GroupId child = splitAndTruncateLog(cluster, 1);
    cluster.await(
        cluster.getAdmin(7).changeReplicas(INITIAL_USER_GROUP, ANY_GENERATION, toNodeIds(4, 5, 6)));

    // The parent's leader is unreachable, so its stale replica stays and blocks the child's
    // snapshot.
    getNetwork(cluster).partition(toNodeIds(1, 2, 3));
    cluster.startNode(3);
    cluster.runForSeconds(10);
    assertThat(cluster.getManager(3).findReplica(child)).isNull();

    getNetwork(cluster).heal();
    cluster.checkConvergence();
  }

  @Test
  void childWithOneReplicaAndNoLeaderRecovers() {
    SimulatedCluster cluster = createLoadedCluster(1);
    getNetwork(cluster).partition(toNodeIds(3));
    cluster.runForSeconds(10);
    // Node 2 acknowledges the split and crashes before it learns of the commit.
    CompletableFuture<?> split = splitRegion(cluster);
    cluster
        .getSimulation()
        .runUntil(() -> getUserGroup(cluster, 1).generation() == 1, SimulatedCluster.TIMEOUT);
    cluster.crashNode(2);
    cluster.await(split);
    // Nodes 3 and 2 then skip the split by snapshots of the parent.
    getNetwork(cluster).heal();
    cluster.runForSeconds(20);
    cluster.startNode(2);

    cluster.checkConvergence();
  }

  @Test
  void deposedLeaderDoesNotRecreateRemovedReplicas() {
    SimulatedCluster cluster = createLoadedCluster(1);
    cluster.getSimulation().getNode(new NodeId(1)).pause();
    getNetwork(cluster).partition(toNodeIds(1));
    cluster.await(
        cluster.getAdmin(7).changeReplicas(INITIAL_USER_GROUP, ANY_GENERATION, toNodeIds(4, 5, 6)));
    cluster.runForSeconds(5);

    // Node 1 reaches its former peers, and learns nothing about the layout.
    getNetwork(cluster).heal();
    getNetwork(cluster).partition(toNodeIds(1, 2, 3));
    getNetwork(cluster).setMessageFilter((_, _, service, _) -> service == Service.DIRECTORY);
    cluster.getSimulation().getNode(new NodeId(1)).resume();
    cluster.runForSeconds(20);

    assertThat(cluster.getManager(2).findReplica(INITIAL_USER_GROUP)).isNull();
    assertThat(cluster.getManager(3).findReplica(INITIAL_USER_GROUP)).isNull();
    getNetwork(cluster).heal();
    getNetwork(cluster).setMessageFilter((_, _, _, _) -> false);
    cluster.checkConvergence();
  }

  @Test
  void removedReplicaRefusesSnapshotOfEarlierGeneration() {
    SimulatedCluster cluster = createLoadedCluster(1);
    StoredReplica stale = StoredReplica.createInitial(getUserGroup(cluster, 1));
    cluster.await(moveUserGroup(cluster));
    cluster.checkConvergence();
    cluster.crashAllNodes();
    cluster.startNode(3);

    Rpc<Request, Response> sender =
        cluster
            .getSimulation()
            .getNode(new NodeId(1))
            .start(
                (environment, transport) ->
                    new Rpc<>(
                        environment,
                        transport,
                        Service.SNAPSHOT,
                        Codec.of(Request.class),
                        Codec.of(Response.class)));
    CompletableFuture<Response> response =
        sender.call(new NodeId(3), new Offer(1, stale, 0), TrafficClass.BULK, TIMEOUT.toNanos());

    assertThat(cluster.await(response))
        .isEqualTo(new Refused("the group has reached generation 1"));
  }

  @Test
  void wipedVoterIsRestoredAfterAllNodesCrashJustAfterBootstrap() {
    SimulatedCluster cluster = new SimulatedCluster(1, NODE_COUNT);
    cluster.getSimulation().runFor(Duration.ofMillis(200));

    cluster.crashAllNodes();
    cluster.wipeNode(2);
    cluster.startStoppedNodes();

    cluster.checkConvergence();
  }

  @Test
  void wipedVoterIsRestoredAlthoughAnotherVoterMissedASplit() {
    SimulatedCluster cluster = createLoadedCluster(1);
    cluster.await(cluster.getAdmin(7).transferLeader(INITIAL_USER_GROUP, new NodeId(3)));
    cluster.crashNode(2);
    cluster.await(splitRegion(cluster));
    cluster.runForSeconds(1);

    cluster.wipeNode(1);
    cluster.runForSeconds(3);
    cluster.startStoppedNodes();
    // The data of the outdated parent is lost until node 1 has the system group and the child.
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter(
            (source, _, service, message) ->
                source.value() == 2
                    && service == Service.SNAPSHOT
                    && message.length() > 1000
                    && cluster.getManager(1).getReplicas().size() < 2);

    cluster.checkConvergence();
  }

  @Test
  void wipedNodeIsRestoredAndDoesNotBootstrapAgain() {
    SimulatedCluster cluster = createLoadedCluster(1);
    cluster.await(splitRegion(cluster));
    cluster.await(moveUserGroup(cluster));
    cluster.checkConvergence();

    cluster.wipeNode(1);
    cluster.startNode(1);
    cluster.await(cluster.getManager(1).bootstrap());

    assertThat(cluster.getManager(1).findReplica(INITIAL_USER_GROUP)).isNull();
    cluster.checkConvergence();
  }

  @Test
  void restartedNodeKnowsLayoutWithoutPeers() {
    SimulatedCluster cluster = createLoadedCluster(1);
    cluster.await(splitRegion(cluster));
    cluster.runForSeconds(3);

    cluster.crashAllNodes();
    cluster.startNode(7);

    assertThat(cluster.getManager(7).getDirectory().getLayout().getRoutes()).hasSize(3);
  }

  @Test
  void singleNodeClusterSplits() {
    SimulatedCluster cluster = new SimulatedCluster(1, 1);
    cluster.await(cluster.getAdmin(1).split(INITIAL_USER_GROUP, 0, List.of(getRegion(1))));
    cluster.runForSeconds(2);
    cluster.crashNode(1);
    cluster.startNode(1);
    cluster.checkConvergence();
  }

  @Test
  void rocksStoreSupportsSplitsMovesAndRestarts(@TempDir Path directory) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            1,
            NODE_COUNT,
            environment ->
                RocksStore.open(
                    directory.resolve(environment.nodeId().toString()), 8 << 20, 1 << 20, _ -> {}));
    try {
      cluster.runForSeconds(5);
      cluster.crashNode(3);
      GroupId child = splitAndTruncateLog(cluster, 1);
      cluster.startNode(3);
      cluster.await(moveUserGroup(cluster));
      cluster.await(cluster.getAdmin(7).changeReplicas(child, ANY_GENERATION, toNodeIds(3, 4, 5)));
      cluster.checkConvergence();
      cluster.crashAllNodes();
      cluster.startStoppedNodes();
      cluster.checkConvergence();
    } finally {
      cluster.crashAllNodes();
    }
  }

  private static SimulatedCluster createLoadedCluster(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, NODE_COUNT);
    cluster.getSimulation().runUntil(() -> cluster.getAcknowledgedCount() >= 200, TIMEOUT);
    return cluster;
  }

  private CompletableFuture<?> splitRegion(SimulatedCluster cluster) {
    return cluster.getAdmin(7).split(INITIAL_USER_GROUP, 0, List.of(getRegion(0), getRegion(9)));
  }

  private CompletableFuture<?> moveUserGroup(SimulatedCluster cluster) {
    return cluster
        .getAdmin(7)
        .changeReplicas(INITIAL_USER_GROUP, ANY_GENERATION, toNodeIds(6, 5, 2));
  }

  private static GroupId splitAndTruncateLog(SimulatedCluster cluster, int region) {
    GroupId child =
        cluster
            .await(
                cluster
                    .getAdmin(7)
                    .split(INITIAL_USER_GROUP, ANY_GENERATION, List.of(getRegion(region))))
            .newGroup()
            .groupId();
    cluster.runForSeconds(10);
    return child;
  }

  private static GroupDescriptor getUserGroup(SimulatedCluster cluster, int node) {
    return cluster.getManager(node).findReplica(INITIAL_USER_GROUP).getDescriptor();
  }

  private static SimulatedNetwork getNetwork(SimulatedCluster cluster) {
    return cluster.getSimulation().getNetwork();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockedGroupIsReportedAndCanBeRecovered(boolean wiped) {
    SimulatedCluster cluster = createLoadedCluster(1);
    cluster.crashNode(3);
    if (wiped) {
      cluster.wipeNode(2);
    } else {
      cluster.crashNode(2);
    }
    cluster.startNode(2);
    cluster.runForSeconds(15);
    assertThat(cluster.getManager(2).getBlockedGroups())
        .containsExactly(new BlockedGroup(INITIAL_USER_GROUP, !wiped, toNodeIds(3)));
    long acknowledgedCount = cluster.getAcknowledgedCount();

    cluster.recoverWithout(3);
    cluster.runForSeconds(15);
    assertThat(cluster.getAcknowledgedCount()).isGreaterThan(acknowledgedCount);
    assertThat(cluster.getManager(2).getBlockedGroups()).isEmpty();
    cluster.startNode(3);
    cluster.checkConvergence();
  }

  @Test
  void nodeWithoutDiskSpaceRefusesSnapshotsUntilSpaceReturns() {
    SimulatedCluster cluster = createLoadedCluster(1);
    SimulatedDisk disk = cluster.getSimulation().getNode(new NodeId(6)).getDisk();
    disk.setReportedSpace(DiskSpace.LOW);
    cluster.runForSeconds(1);
    CompletableFuture<?> move = moveUserGroup(cluster);
    cluster.runForSeconds(5);
    assertThat(cluster.getManager(6).findReplica(INITIAL_USER_GROUP)).isNull();
    disk.setReportedSpace(DiskSpace.AVAILABLE);
    cluster.await(move);
    cluster.checkConvergence();
  }

  @Test
  void wipedVoterRecoversWhenAllOthersRestartToo() {
    SimulatedCluster cluster = createLoadedCluster(1);
    cluster.await(splitRegion(cluster));
    cluster.crashAllNodes();
    cluster.wipeNode(2);
    cluster.startStoppedNodes();
    cluster.checkConvergence();
  }

  @Test
  void wipedFormerVoterDoesNotReviveObsoleteConfiguration() {
    SimulatedCluster cluster = createLoadedCluster(1);
    SimulatedDisk disk = cluster.getSimulation().getNode(new NodeId(1)).getDisk();
    SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
    cluster.crashNode(2);
    cluster.await(
        cluster.getAdmin(7).changeReplicas(INITIAL_USER_GROUP, ANY_GENERATION, toNodeIds(4, 5, 6)));
    cluster.runForSeconds(10);
    // The former voters reach each other, and learn nothing about the layout.
    getNetwork(cluster).partition(toNodeIds(1, 2, 3));
    getNetwork(cluster).setMessageFilter((_, _, service, _) -> service == Service.DIRECTORY);
    cluster.wipeNode(3);
    cluster.crashNode(1);
    disk.restoreSnapshot(oldDisk);
    cluster.startStoppedNodes();
    // The client fails on a second lease holder.
    cluster.runForSeconds(20);
    getNetwork(cluster).heal();
    getNetwork(cluster).setMessageFilter((_, _, _, _) -> false);
    cluster.checkConvergence();
  }
}
