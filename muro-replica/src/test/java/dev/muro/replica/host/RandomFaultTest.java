package dev.muro.replica.host;

import static dev.muro.replica.host.SimulatedCluster.REGION_COUNT;
import static dev.muro.replica.host.SimulatedCluster.getRegion;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.SimulatedNode;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random splits, merges, moves and cancellations among random faults. {@code -Dmuro.seedCount=N}
 * runs more seeds.
 */
final class RandomFaultTest {
  private static final int NODE_COUNT = 6;
  private static final int LARGE_NODE_COUNT = 9;
  private static final int ROUND_COUNT = 3;
  private static final int STEPS_PER_ROUND = 40;

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("muro.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("muro.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void noWriteIsLostOrRepeated(long seed) {
    new Scenario(seed, NODE_COUNT).run();
  }

  /**
   * The system group moves too, restarts leave two nodes down, and the last round's bad node is
   * removed.
   */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void noWriteIsLostWithAbsentAndRemovedNodes(long seed) {
    new Scenario(seed, LARGE_NODE_COUNT).run();
  }

  @Test
  void sameSeedGivesSameTrace() {
    assertThat(new Scenario(1, NODE_COUNT).run()).isEqualTo(new Scenario(1, NODE_COUNT).run());
  }

  private static final class Scenario {
    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<CompletableFuture<?>> calls = new ArrayList<>();

    private final boolean hasAbsentNodes;

    Scenario(long seed, int nodeCount) {
      hasAbsentNodes = nodeCount == LARGE_NODE_COUNT;
      cluster = new SimulatedCluster(seed, nodeCount);
      simulation = cluster.getSimulation();
      random = simulation.getRandom();
      for (SimulatedNode node : simulation.getNodes()) {
        node.setMaxOffloadTime(Duration.ofMillis(1 + random.nextInt(80)));
      }
    }

    /** Returns the trace hash. */
    long run() {
      for (int round = 0; round < ROUND_COUNT; round++) {
        runRound(hasAbsentNodes && round == ROUND_COUNT - 1);
        calls.forEach(call -> call.cancel(false));
        simulation.getNetwork().heal();
        simulation.getNetwork().setLossProbability(0);
        simulation.getNetwork().setReordering(0, Duration.ZERO);
        simulation.getNodes().forEach(SimulatedNode::resume);
        cluster.startStoppedNodes();
        // Until the leaders have abandoned the cancelled calls.
        cluster.runForSeconds(8);
        replaceRemovedVoters();
        cluster.checkConvergence();
      }
      assertThat(cluster.getAcknowledgedCount()).isGreaterThan(1000);
      return simulation.getTraceHash();
    }

    /** One node per round may lose its disk or get back the one from the round's start. */
    private void runRound(boolean removesBadNode) {
      SimulatedNode badNode = drawNode();
      SimulatedDisk.Snapshot oldDisk = badNode.getDisk().takeSnapshot();
      simulation.getNetwork().setLossProbability(random.nextInt(3) * 0.005);
      simulation.getNetwork().setReordering(random.nextInt(3) * 0.01, Duration.ofSeconds(2));
      for (int step = 0; step < STEPS_PER_ROUND; step++) {
        startAdminCall();
        simulation.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 150 : 1500)));
        SimulatedNode node = drawNode();
        switch (random.nextInt(24)) {
          case 0, 1, 2 -> cluster.crashNode(node.getId().value());
          case 3 -> {
            cluster.crashAllNodes();
            if (hasAbsentNodes) {
              drawVoters(simulation.getTopology().getNodeIds().size() - 2)
                  .forEach(id -> cluster.startNode(id.value()));
              cluster.runForSeconds(6);
            }
          }
          case 4 -> {
            cluster.wipeNode(badNode.getId().value());
            // The convergence check reads the layout of node 1.
            if (removesBadNode && badNode.getId().value() != 1) {
              cluster.removeNode(badNode.getId().value());
            }
          }
          case 5 -> {
            cluster.crashNode(badNode.getId().value());
            badNode.getDisk().restoreSnapshot(oldDisk);
          }
          case 6 -> node.pause();
          case 7 -> simulation.getNetwork().partition(drawVoters(1 + random.nextInt(3)));
          case 8, 9, 10, 11 -> {
            simulation.getNetwork().heal();
            simulation.getNodes().forEach(SimulatedNode::resume);
          }
          case 12, 13, 14, 15, 16, 17, 18 -> cluster.startStoppedNodes();
          default -> cluster.runForSeconds(1);
        }
      }
    }

    private void replaceRemovedVoters() {
      if (simulation.getTopology().getNodeIds().size() == simulation.getNodes().size()) {
        return;
      }
      // Until every group has a leader, and node 1 its route.
      cluster.runForSeconds(30);
      for (GroupRoute route : cluster.getManager(1).getDirectory().getLayout().getRoutes()) {
        if (route.descriptor().voters().stream().anyMatch(simulation.getTopology()::isRemoved)) {
          cluster.await(
              cluster
                  .getAdmin(1)
                  .changeReplicas(route.getGroupId(), GroupAdmin.ANY_GENERATION, drawVoters(3)));
        }
      }
    }

    private void startAdminCall() {
      SimulatedNode caller = drawNode();
      if (!caller.isRunning()) {
        return;
      }
      ReplicaManager manager = cluster.getManager(caller.getId().value());
      GroupAdmin admin = manager.getAdmin();
      Span region = getRegion(random.nextInt(REGION_COUNT));
      GroupDescriptor group =
          manager.getDirectory().getLayout().locateKey(region.start()).descriptor();
      NodeId voter = group.voters().get(random.nextInt(group.voters().size()));
      List<Span> spans =
          List.of(region, getRegion(random.nextInt(REGION_COUNT))).stream()
              .filter(group::containsSpan)
              .toList();
      calls.add(
          switch (random.nextInt(14)) {
            case 8, 9, 10, 11 -> admin.merge(drawMergePartner(manager, group), group.groupId());
            case 12 -> admin.cancelReplicaChange(group.groupId());
            case 0, 1, 13 -> admin.split(group.groupId(), group.generation(), spans);
            case 2 -> admin.transferLeader(group.groupId(), voter);
            case 3 ->
                admin.setReadLeaseHolders(group.groupId(), group.generation(), List.of(voter));
            default ->
                admin.changeReplicas(
                    hasAbsentNodes && random.nextInt(4) == 0
                        ? GroupDescriptor.SYSTEM_GROUP
                        : group.groupId(),
                    GroupAdmin.ANY_GENERATION,
                    drawVoters(random.nextInt(5) == 0 ? 5 : 3));
          });
    }

    /**
     * Returns another group with the voters of {@code group}, or else that group, which is refused.
     */
    private GroupId drawMergePartner(ReplicaManager manager, GroupDescriptor group) {
      List<GroupId> partners =
          manager.getDirectory().getLayout().getRoutes().stream()
              .filter(
                  route ->
                      route.descriptor().hasVoters(group.voters())
                          && route.descriptor().generation() > 0
                          && !route.descriptor().equals(group))
              .map(GroupRoute::getGroupId)
              .toList();
      return partners.isEmpty() ? group.groupId() : partners.get(random.nextInt(partners.size()));
    }

    private SimulatedNode drawNode() {
      return simulation.getNodes().get(random.nextInt(simulation.getNodes().size()));
    }

    private List<NodeId> drawVoters(int count) {
      List<NodeId> nodes = new ArrayList<>(simulation.getTopology().getNodeIds());
      Collections.shuffle(nodes, random);
      return List.copyOf(nodes.subList(0, count));
    }
  }
}
