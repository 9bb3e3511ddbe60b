package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.MemberState;
import dev.muro.common.NodeId;
import dev.muro.replica.GroupRoute;
import dev.muro.sim.SlowNodes;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nodes join, drain and are removed under faults, while the ledger's clients run. */
class MembershipSimulationTest {
  private static final Duration PHASE_DURATION = Duration.ofSeconds(10);
  private static final int DRAIN_TIMEOUT_SECONDS = 240;

  static LongStream listSeeds() {
    return SchemaSimulationTest.listRewriteSeeds();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void ledgerSurvivesAJoinADrainAndARemoval(long seed) {
    SqlCluster cluster = new SqlCluster(seed);
    Simulation simulation = cluster.getSimulation();
    LedgerWorkload ledger = new LedgerWorkload(cluster);
    OverlappingFaults faults = new OverlappingFaults(cluster);
    ledger.startClients();
    new RandomLayoutChanges(cluster).startClient();
    faults.runRounds(PHASE_DURATION);

    NodeId joined = simulation.addNode(cluster.pickElement(List.of("hq", "r03", "north")));
    cluster.startStoppedNodes();
    simulation.runFor(Duration.ofMillis(cluster.getRandom().nextInt(2000)));
    setState(cluster, joined, MemberState.ACTIVE);
    SlowNodes.scheduleFaults(simulation, PHASE_DURATION.multipliedBy(2));
    faults.runRounds(PHASE_DURATION);

    int drainedSite = cluster.pickSite();
    NodeId drained = cluster.pickElement(cluster.listSiteNodes(drainedSite));
    setState(cluster, drained, MemberState.DRAINING);
    faults.runRounds(PHASE_DURATION);
    awaitDrain(cluster, drained);
    removeNodes(cluster, List.of(drained));

    NodeId dead =
        cluster.pickElement(cluster.listSiteNodes((drainedSite + 1) % SqlCluster.SITE_COUNT));
    removeNodes(cluster, List.of(drained, dead));
    // The removed node is a lost disk until its copies are rebuilt.
    faults.runRounds(PHASE_DURATION, /* mayLoseDisks= */ false);
    awaitDrain(cluster, dead);

    cluster.stopClients();
    simulation.runFor(Duration.ofSeconds(12));
    ledger.checkFinalState();
    ConvergenceCheck.awaitConvergence(cluster);
    assertThat(ledger.getTransferCount()).isPositive();
  }

  @Test
  void setvalDoesNotWaitForTheBlockOfARemovedNode() {
    SqlCluster cluster = new SqlCluster(1);
    cluster.runStatement(0, "CREATE SEQUENCE numbers CACHE 100");
    SqlNode holder = cluster.listRunningNodes().getLast();
    cluster.await(
        holder.submitTask(
            node -> SqlSession.runTransaction(node, false, "SELECT nextval('numbers')")));
    removeNodes(cluster, List.of(holder.getId()));
    long startNanos = cluster.getSimulation().getNowNanos();

    cluster.runStatement(0, "SELECT setval('numbers', 1000)");

    assertThat(Duration.ofNanos(cluster.getSimulation().getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(2));
  }

  /** Stops all of {@code nodes} for good, and removes the last one. */
  private static void removeNodes(SqlCluster cluster, List<NodeId> nodes) {
    cluster.setDisabledNodes(nodes);
    setState(cluster, nodes.getLast(), MemberState.REVOKED);
    cluster.getSimulation().runFor(Duration.ofSeconds(3));
    setState(cluster, nodes.getLast(), MemberState.REMOVED);
  }

  private static void awaitDrain(SqlCluster cluster, NodeId node) {
    for (int seconds = 0;
        seconds < DRAIN_TIMEOUT_SECONDS && !listGroupsOf(cluster, node).isEmpty();
        seconds++) {
      cluster.getSimulation().runFor(Duration.ofSeconds(1));
    }
    assertThat(listGroupsOf(cluster, node))
        .as("groups of %s", cluster.getSimulation().getTopology().findMember(node))
        .isEmpty();
  }

  private static List<GroupRoute> listGroupsOf(SqlCluster cluster, NodeId node) {
    return cluster.listRunningNodes().stream()
        .flatMap(
            running -> running.getData().replicas().getDirectory().getLayout().getRoutes().stream())
        .filter(route -> route.descriptor().voters().contains(node))
        .distinct()
        .toList();
  }

  private static void setState(SqlCluster cluster, NodeId node, MemberState state) {
    ClusterTopology topology = cluster.getSimulation().getTopology();
    topology.update(topology.getMembership().withState(node, state));
  }
}
