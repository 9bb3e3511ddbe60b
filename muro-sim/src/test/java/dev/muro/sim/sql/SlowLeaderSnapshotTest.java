package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.net.Service;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction begins while a working leader gets the requests of its gateway late. */
class SlowLeaderSnapshotTest {
  private static final Duration REQUEST_DELAY = Duration.ofMillis(500);
  private static final String TOTALS_QUERY = "SELECT sum(total), count(*) FROM counters";

  private final SqlCluster cluster = new SqlCluster(1);
  private final Simulation simulation = cluster.getSimulation();
  private Runnable beforeQueries = () -> {};

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void firstQueryReadsRowsThatOthersKeepChanging(boolean readOnly) {
    assertThat(runAtDelayedGateway(readOnly, TOTALS_QUERY, "SELECT 1").getFirst())
        .containsExactly(0L, 2L);
  }

  @Test
  void laterQueryReadsRowsThatOthersKeepChanging() {
    assertThat(
            runAtDelayedGateway(true, "SELECT * FROM notes WHERE id = 1", TOTALS_QUERY).getFirst())
        .containsExactly(0L, 2L);
  }

  /** The round ends without the leader, whose later answers are too slow for a proof. */
  @Test
  void laterQueryIsReplayedAfterTheGatewayWasCutOffFromTheLeader() {
    beforeQueries =
        () -> {
          List<NodeId> gateways = cluster.listSiteNodes(4);
          List<NodeId> leaders = cluster.listSiteNodes(2);
          long endNanos = simulation.getNowNanos() + Duration.ofSeconds(2).toNanos();
          simulation
              .getNetwork()
              .setMessageFilter(
                  (source, destination, service, _) ->
                      service == Service.TXN
                          && gateways.contains(source)
                          && leaders.contains(destination)
                          && simulation.getNowNanos() < endNanos);
          for (SqlNode gateway : cluster.listRunningNodes()) {
            var _ =
                gateway.submitTask(
                    node ->
                        SqlSession.runTransaction(
                            node, true, "SELECT * FROM notes WHERE id = 1", "SELECT 1"));
          }
          simulation.runFor(Duration.ofMillis(1500));
        };

    assertThat(
            runAtDelayedGateway(
                    true,
                    "SELECT count(*) FROM notes WHERE id = 1",
                    "SELECT (SELECT total FROM counters WHERE id = 1)::bigint + (SELECT total FROM counters WHERE id = 2)")
                .getLast())
        .containsExactly(0L);
  }

  private List<Object[]> runAtDelayedGateway(boolean readOnly, String... queries) {
    cluster.runStatement(0, "CREATE TABLE notes (id int PRIMARY KEY)");
    cluster.runStatement(0, "CREATE TABLE counters (id int PRIMARY KEY, total int)");
    cluster.runStatement(0, "INSERT INTO counters VALUES (1, 0), (2, 0)");
    cluster.runStatement(0, "CALL muro.place_rows('counters', NULL, NULL, 'r02', 'r01,r02,r03')");
    simulation.runFor(Duration.ofSeconds(5));
    cluster.runStatement(4, "SELECT * FROM counters");
    cluster.startClient(
        Duration.ofMillis(30),
        () ->
            cluster.submitTask(
                2,
                node ->
                    SqlSession.runTransaction(
                        node, false, "UPDATE counters SET total = total + 3 - 2 * id")));
    List<NodeId> gateways = cluster.listSiteNodes(4);
    List<NodeId> leaders = cluster.listSiteNodes(2);
    simulation
        .getNetwork()
        .setMessageDelay(
            (source, destination, service, _) ->
                service == Service.TXN && gateways.contains(source) && leaders.contains(destination)
                    ? REQUEST_DELAY
                    : Duration.ZERO);
    beforeQueries.run();

    return cluster
        .await(cluster.submitTask(4, node -> SqlSession.runTransaction(node, readOnly, queries)))
        .rows();
  }
}
