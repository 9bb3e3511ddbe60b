package dev.muro.sim.sql;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.net.Service;
import dev.muro.simenv.SimulatedNode;
import dev.muro.simenv.Simulation;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In sites of three nodes, two derive their catalog leases from the reads of the first. */
class SharedCatalogLeaseTest {
  private static final int SITE_COUNT = 3;
  private static final int FAULT_COUNT = 6;

  private final List<String> staleResults = new ArrayList<>();
  private long lastFee;
  private long acknowledgedFee;
  private int resultCount;

  @ParameterizedTest
  @MethodSource("dev.muro.sim.sql.SchemaSimulationTest#listSeeds")
  void callsUseEveryAcknowledgedDefinition(long seed) {
    checkCalls(seed, Duration.ZERO);
  }

  /** The site's sources then hold their answers until their own reads have returned. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void callsUseEveryAcknowledgedDefinitionWhileTheSystemGroupIsSlow(long seed) {
    checkCalls(seed, Duration.ofMillis(700));
  }

  private void checkCalls(long seed, Duration maxReadDelay) {
    SqlCluster cluster =
        new SqlCluster(seed, StagingLimits.DEFAULT, ClusterTopology.createUniform(SITE_COUNT, 3));
    Simulation simulation = cluster.getSimulation();
    for (SimulatedNode node : simulation.getNodes()) {
      node.getClock().setMonotonicRate(cluster.getRandom().nextDouble(0.976, 1.024));
    }
    cluster.await(raiseFee(cluster));
    simulation.getNetwork().setMessageFilter((_, _, service, _) -> service == Service.CATALOG);
    if (maxReadDelay.isPositive()) {
      List<NodeId> writerNodes = cluster.listSiteNodes(0);
      simulation
          .getNetwork()
          .setMessageDelay(
              (_, destination, service, _) ->
                  service == Service.TXN && !writerNodes.contains(destination)
                      ? Duration.ofNanos(cluster.getRandom().nextLong(maxReadDelay.toNanos()))
                      : Duration.ZERO);
    }
    for (int index = 0; index < 8; index++) {
      cluster.startClient(Duration.ofMillis(100), () -> checkFee(cluster));
    }
    for (int index = 0; index < FAULT_COUNT; index++) {
      simulation.runFor(Duration.ofMillis(cluster.getRandom().nextInt(1500, 3000)));
      injectFault(cluster);
      cluster.await(raiseFee(cluster).handle((_, _) -> true));
      simulation.runFor(Duration.ofSeconds(1));
      simulation.getNetwork().heal();
    }
    cluster.stopClients();
    assertThat(staleResults).isEmpty();
    assertThat(acknowledgedFee).isGreaterThan(1);
    assertThat(resultCount).isGreaterThan(100);
  }

  private static void injectFault(SqlCluster cluster) {
    List<NodeId> siteNodes = cluster.listSiteNodes(cluster.getRandom().nextInt(1, SITE_COUNT));
    switch (cluster.getRandom().nextInt(4)) {
      case 0 -> {
        cluster.crashNode(cluster.pickElement(siteNodes));
        cluster.startStoppedNodes();
      }
      case 1 -> cluster.getSimulation().getNetwork().partition(siteNodes.subList(0, 2));
      default -> cluster.getSimulation().getNetwork().partition(siteNodes);
    }
  }

  private CompletableFuture<?> raiseFee(SqlCluster cluster) {
    long fee = ++lastFee;
    String sql =
        "CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT %d'"
            .formatted(fee);
    return cluster
        .submitTask(0, node -> SqlSession.runTransaction(node, false, sql))
        .thenRun(() -> acknowledgedFee = fee);
  }

  /** Returns at once, so that calls which wait for a lease do not block the client. */
  private CompletableFuture<?> checkFee(SqlCluster cluster) {
    long minFee = acknowledgedFee;
    var _ =
        cluster
            .submitTask(
                cluster.getRandom().nextInt(1, SITE_COUNT),
                node -> SqlSession.runTransaction(node, false, "SELECT get_fee()"))
            .thenAccept(
                result -> {
                  resultCount++;
                  long fee = (Long) requireNonNull(result.rows().getFirst()[0]);
                  if (fee < minFee) {
                    staleResults.add("fee %d after %d was acknowledged".formatted(fee, minFee));
                  }
                });
    return CompletableFuture.completedFuture(true);
  }
}
