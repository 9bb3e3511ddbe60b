package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.simenv.SimulatedNode;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Queries after a suspension that both clocks missed, of the first site, which leads all groups,
 * and of the gateway's.
 */
@ParameterizedClass
@CsvSource(
    delimiter = '|',
    quoteCharacter = '"',
    textBlock =
        """
        0 | true  | UPDATE items SET price = 2 | SELECT price FROM items WHERE id = 1
        4 | true  | UPDATE items SET price = 2 | SELECT b.price FROM items a JOIN items b ON b.id = a.next_id WHERE a.id = 1
        0 | false | UPDATE items SET price = 2 | SELECT price FROM items WHERE id = 1 FOR UPDATE
        0 | true  | CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql STABLE AS 'SELECT 2' | SELECT get_fee()
        4 | true  | CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql STABLE AS 'SELECT 2' | SELECT get_fee()
        0 | true  | CREATE TABLE orders (id int) | SELECT count(*) FROM pg_tables WHERE schemaname = 'public'
        """)
record ConfirmedQueryTest(int gatewaySite, boolean readOnly, String change, String query) {
  /** The run without a confirmation shows that the query meets an outdated lease. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAConfirmedQuerySeesTheChange(boolean isConfirmed) {
    SqlCluster cluster = new SqlCluster(1);
    Simulation simulation = cluster.getSimulation();
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY, next_id int, price int)");
    cluster.runStatement(0, "INSERT INTO items VALUES (1, 2, 1), (2, 1, 1)");
    cluster.runStatement(
        0, "CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql STABLE AS 'SELECT 1'");
    SqlNode gateway = cluster.listRunningNodes().get(2 * gatewaySite);
    cluster.await(gateway.submitTask(node -> SqlSession.runTransaction(node, readOnly, query)));
    List<NodeId> suspendedNodes =
        Stream.of(0, gatewaySite)
            .distinct()
            .flatMap(site -> cluster.listSiteNodes(site).stream())
            .toList();
    simulation.getNetwork().partition(suspendedNodes);
    suspendNodes(
        suspendedNodes.stream().map(simulation::getNode).toList(),
        () -> {
          simulation.runFor(Duration.ofSeconds(3));
          cluster.runStatement(1, change);
        });
    simulation.schedule(Duration.ofMillis(200), simulation.getNetwork()::heal);

    SqlSession.Result result =
        cluster.await(
            gateway.submitTask(
                node ->
                    isConfirmed
                        ? SqlSession.runConfirmed(node, readOnly, query)
                        : SqlSession.runTransaction(node, readOnly, query)));

    assertThat(result.rows().getFirst()).containsExactly(isConfirmed ? 2L : 1L);
  }

  private static void suspendNodes(List<SimulatedNode> nodes, Runnable absence) {
    if (nodes.isEmpty()) {
      absence.run();
    } else {
      nodes
          .getFirst()
          .suspendWithClocks(() -> suspendNodes(nodes.subList(1, nodes.size()), absence));
    }
  }
}
