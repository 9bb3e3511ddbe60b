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
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.Replica;
import dev.muro.replica.recovery.RecoveryCoordinator;
import dev.muro.replica.recovery.RecoveryPlan;
import dev.muro.replica.recovery.RecoveryProtocol;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.Simulation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The user group is on the nodes 1, 2 and 3. The client fails on any unreported loss. */
final class RecoveryPlanTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 6);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedRecovery recovery = new SimulatedRecovery(cluster);

  @BeforeEach
  void writeCounters() {
    cluster.runForSeconds(3);
  }

  @Test
  void previewLeavesIntactGroupsServing() throws IOException {
    moveGroup(splitRegion(INITIAL_USER_GROUP, 0), 2, 3, 4);
    cluster.crashNode(1);
    cluster.crashNode(2);
    cluster.runForSeconds(5);

    var preview = (RecoveryCoordinator.Previewed) recovery.runCommand(toNodeIds(1, 2), false);

    assertThat(preview.plan().losses())
        .extracting(RecoveryPlan.Loss::spans)
        .containsExactly(SpanSets.subtract(List.of(Span.USER), List.of(getRegion(0))));
    assertThat(cluster.isServed(getRegion(0).start())).isTrue();
    cluster.startStoppedNodes();
    cluster.checkConvergence();
  }

  @Test
  void healthyClusterIsNotChanged() throws IOException {
    assertThat(recovery.runCommand(List.of(), true))
        .isEqualTo(new RecoveryCoordinator.Unnecessary(null));
    assertThat(cluster.isServed(getRegion(0).start())).isTrue();
  }

  @Test
  void lostNodesMustBeExactlyThoseThatDoNotAnswer() {
    cluster.crashNode(6);

    assertThatThrownBy(() -> recovery.createCoordinator().recoverCluster(List.of("hq"), true))
        .hasMessageContainingAll("hq-1 is running", "r05-1 does not answer");
    assertThat(cluster.isServed(getRegion(0).start())).isTrue();
  }

  @Test
  void intactGroupKeepsItsCopiesAndReportsNoLoss() throws IOException {
    cluster.crashNode(1);
    cluster.runForSeconds(5);

    RecoveryPlan plan =
        ((RecoveryCoordinator.Applied) recovery.runCommand(toNodeIds(1), true)).plan();

    assertThat(plan.losses()).isEmpty();
    assertThat(plan.groups())
        .allMatch(
            group -> group.followers().size() + 1 == group.replica().descriptor().voters().size());
    cluster.checkConvergence();
    assertThat(recovery.runCommand(toNodeIds(1), true))
        .isEqualTo(new RecoveryCoordinator.Unnecessary(plan));
  }

  @Test
  void entriesThatTheSurvivorHasNotAppliedAreKept() {
    long acknowledgedCount = cluster.getAcknowledgedCount();
    cluster.crashNode(1);
    cluster.crashNode(2);
    cluster.runForSeconds(1);
    Replica survivor = cluster.getManager(3).findReplica(INITIAL_USER_GROUP);
    assertThat(survivor.getAppliedIndex()).isLessThan(survivor.getLastIndex());

    cluster.recoverWithout(1, 2);

    assertThat(cluster.getAcknowledgedCount()).isGreaterThanOrEqualTo(acknowledgedCount);
    cluster.checkConvergence();
  }

  @Test
  void splitThatOnlyADeposedLeaderHasIsNotApplied() throws IOException {
    simulation.getNetwork().partition(toNodeIds(1));
    var _ = cluster.getAdmin(1).split(INITIAL_USER_GROUP, ANY_GENERATION, List.of(getRegion(0)));
    cluster.runForSeconds(10);
    cluster.crashNode(6);
    recovery.setCallFilter(
        (_, request) -> {
          if (request instanceof RecoveryProtocol.Replay) {
            simulation.getNetwork().heal();
          }
          return true;
        });

    RecoveryPlan plan =
        ((RecoveryCoordinator.Applied) recovery.runCommand(toNodeIds(6), true)).plan();

    assertThat(plan.groups()).hasSize(2);
    assertThat(plan.losses()).isEmpty();
    cluster.checkConvergence();
  }

  /**
   * Node 3 keeps a high generation of the source, whose keys have moved on to lower generations.
   */
  @Test
  void newerCopyWinsAgainstAHigherGeneration() {
    GroupId source = splitRegion(INITIAL_USER_GROUP, 0);
    for (int count = 0; count < 4; count++) {
      moveGroup(source, 1, 2, 4);
      moveGroup(source, 1, 2, 3);
    }
    cluster.runForSeconds(3);
    cluster.crashNode(3);
    moveGroup(source, 1, 2, 4);
    moveGroup(INITIAL_USER_GROUP, 1, 2, 4);
    cluster.await(cluster.getAdmin(1).merge(INITIAL_USER_GROUP, source));
    moveGroup(splitRegion(INITIAL_USER_GROUP, 0), 1, 2, 5);
    cluster.runForSeconds(5);
    List.of(1, 2, 4).forEach(cluster::crashNode);
    cluster.startNode(3);

    cluster.recoverWithout(1, 2, 4);

    assertThat(simulation.getNode(new NodeId(3)).getDisk().list())
        .anyMatch(name -> name.matches("recovery-.*-group-" + source.value()));

    cluster.checkConvergence();
  }

  @Test
  void keysWithoutACopyStartEmpty() {
    List.of(1, 2, 3, 4, 5).forEach(cluster::crashNode);

    assertThat(cluster.recoverWithout(1, 2, 3, 4, 5))
        .extracting(RecoveryPlan.Loss::closedTimestamp)
        .containsExactly(0L, 0L);

    cluster.checkConvergence();
    assertThat(cluster.getManager(6).findReplica(GroupDescriptor.SYSTEM_GROUP)).isNotNull();
  }

  @Test
  void twoRecoveredHalvesAreDifferentClusters() throws IOException {
    simulation.getNetwork().partition(toNodeIds(1, 4, 5));
    cluster.setClientPaused(true);
    var first = (RecoveryCoordinator.Applied) recovery.runCommand(toNodeIds(2, 3, 6), true);
    cluster.recoverWithout(1, 4, 5);
    simulation.getNetwork().heal();
    cluster.runForSeconds(20);

    assertThat(cluster.getIdentities().getMembership(new NodeId(2)).clusterId())
        .isNotEqualTo(first.plan().membership().clusterId());
    cluster.checkConvergence();
  }

  @Test
  void memberWithADiskFromBeforeTheRecoveryCatchesUp() {
    SimulatedDisk disk = simulation.getNode(new NodeId(3)).getDisk();
    SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
    cluster.crashNode(1);
    cluster.crashNode(2);
    cluster.recoverWithout(1, 2);
    cluster.runForSeconds(20);

    cluster.crashNode(3);
    disk.restoreSnapshot(oldDisk);
    cluster.startNode(3);

    cluster.checkConvergence();
  }

  @Test
  void lossOfTheSourceDuringTheInstallationNeedsAnotherPlan() {
    cluster.crashNode(1);
    cluster.crashNode(2);
    recovery.setCallFilter(
        (node, request) -> node.value() < 5 || !(request instanceof RecoveryProtocol.Install));
    assertThatThrownBy(() -> recovery.runCommand(toNodeIds(1, 2), true))
        .hasMessageContaining("unfinished");
    cluster.crashNode(3);

    assertThat(cluster.recoverWithout(1, 2, 3))
        .anyMatch(loss -> loss.spans().equals(List.of(Span.USER)) && loss.closedTimestamp() == 0);

    cluster.checkConvergence();
  }

  private GroupId splitRegion(GroupId owner, int region) {
    return cluster
        .await(cluster.getAdmin(1).split(owner, ANY_GENERATION, List.of(getRegion(region))))
        .newGroup()
        .groupId();
  }

  private void moveGroup(GroupId groupId, int... voters) {
    cluster.await(cluster.getAdmin(1).changeReplicas(groupId, ANY_GENERATION, toNodeIds(voters)));
  }
}
