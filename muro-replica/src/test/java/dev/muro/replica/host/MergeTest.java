package dev.muro.replica.host;

import static dev.muro.replica.GroupAdmin.ANY_GENERATION;
import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.host.SimulatedCluster.getRegion;
import static dev.muro.replica.host.SimulatedCluster.toNodeIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupAdminException;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.GroupDescriptor;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Merges a group led by node 2 into one led by node 1, under a write load and with faults. */
final class MergeTest {
  private static final GroupId TARGET = INITIAL_USER_GROUP;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
  private final Simulation simulation = cluster.getSimulation();
  private final GroupAdmin admin = cluster.getAdmin(5);
  private GroupId source;

  static Stream<Arguments> listFaultTimes() {
    return IntStream.rangeClosed(1, 3)
        .boxed()
        .flatMap(node -> IntStream.range(0, 10).mapToObj(step -> Arguments.of(node, 15 * step)));
  }

  @BeforeEach
  void createSource() {
    cluster.runForSeconds(4);
    source = splitRegion(TARGET, 2);
    cluster.await(admin.transferLeader(TARGET, new NodeId(1)));
    cluster.await(admin.transferLeader(source, new NodeId(2)));
    cluster.runForSeconds(2);
  }

  @AfterEach
  void checkConvergence() {
    cluster.checkConvergence();
  }

  @Test
  void mergeCopiesNothingAndIsIdempotent() {
    simulation.getNetwork().setMessageFilter((_, _, service, _) -> service == Service.SNAPSHOT);
    long startNanos = simulation.getNowNanos();

    GroupDescriptor merged = cluster.await(admin.merge(TARGET, source));

    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(250));
    assertThat(merged.spans()).containsExactly(Span.USER);
    assertThat(cluster.getManager(5).getDirectory().getLayout().findGroup(source)).isNull();
    assertThat(cluster.await(admin.merge(TARGET, source))).isEqualTo(merged);
    assertFailure(admin.transferLeader(source, new NodeId(1)), Reason.GENERATION_MISMATCH);
  }

  @Test
  void invalidMergesAreRefused() {
    assertFailure(admin.merge(source, source), Reason.INVALID_REQUEST);
    assertFailure(admin.merge(GroupDescriptor.SYSTEM_GROUP, source), Reason.INVALID_REQUEST);
    cluster.await(admin.changeReplicas(source, ANY_GENERATION, toNodeIds(1, 2, 4)));
    assertFailure(admin.merge(TARGET, source), Reason.INVALID_REQUEST);
  }

  @ParameterizedTest
  @MethodSource("listFaultTimes")
  void spansAreServedAfterACrashAtEachStepAndARetryWorks(int node, int delayMillis) {
    admin.merge(TARGET, source);
    simulation.runFor(Duration.ofMillis(delayMillis));
    cluster.crashNode(node);

    cluster.runForSeconds(4);
    assertThat(cluster.isServed(getRegion(2).start())).isTrue();

    cluster.startStoppedNodes();
    cluster.runForSeconds(4);
    assertThat(cluster.await(admin.merge(TARGET, source)).spans()).containsExactly(Span.USER);
  }

  @Test
  void voterThatIsRolledBackToBeforeTheFreezeGetsASnapshot() {
    SimulatedDisk disk = simulation.getNode(new NodeId(3)).getDisk();
    SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
    cluster.await(admin.merge(TARGET, source));
    cluster.crashNode(3);
    disk.restoreSnapshot(oldDisk);
    cluster.startStoppedNodes();
  }

  @Test
  void oppositeMergesLeaveOneOwner() {
    var first = admin.merge(TARGET, source);
    var second = admin.merge(source, TARGET);
    simulation.runUntil(() -> first.isDone() && second.isDone(), SimulatedCluster.TIMEOUT);
    simulation.runUntil(() -> cluster.isServed(getRegion(2).start()), Duration.ofSeconds(1));
  }

  @Test
  void nodeThatMissedAnExchangeOfSpansCatchesUp() {
    cluster.await(admin.merge(source, splitRegion(TARGET, 3)));
    cluster.runForSeconds(2);
    SimulatedDisk disk = simulation.getNode(new NodeId(3)).getDisk();
    SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
    cluster.await(admin.merge(source, splitRegion(TARGET, 4)));
    cluster.await(admin.merge(TARGET, splitRegion(source, 2)));
    cluster.runForSeconds(10);
    cluster.crashNode(3);
    disk.restoreSnapshot(oldDisk);
    cluster.startStoppedNodes();
  }

  @Test
  void cancelledChangeRemovesItsLearnerAndARetryWorks() {
    simulation.getNetwork().partition(toNodeIds(4));
    var change = admin.changeReplicas(source, ANY_GENERATION, toNodeIds(2, 4, 5));
    simulation.runUntil(
        () -> cluster.getManager(5).findReplica(source) != null, SimulatedCluster.TIMEOUT);

    cluster.await(cluster.getAdmin(3).cancelReplicaChange(source));

    assertFailure(change, Reason.GENERATION_MISMATCH);
    cluster.runForSeconds(3);
    assertThat(cluster.getManager(5).findReplica(source)).isNull();
    simulation.getNetwork().heal();
    cluster.await(admin.changeReplicas(source, ANY_GENERATION, toNodeIds(2, 4, 5)));
  }

  private GroupId splitRegion(GroupId groupId, int region) {
    GroupId child =
        cluster
            .await(admin.split(groupId, ANY_GENERATION, List.of(getRegion(region))))
            .newGroup()
            .groupId();
    cluster.runForSeconds(1);
    return child;
  }

  private void assertFailure(CompletableFuture<?> call, Reason expected) {
    assertThatThrownBy(() -> cluster.await(call))
        .isInstanceOfSatisfying(
            GroupAdminException.class, error -> assertThat(error.getReason()).isEqualTo(expected));
  }
}
