package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reader's copy gets the row of a migration, but the reader can't get its catalog. */
class StaleCatalogMixTest {
  private static final String COUNT_ROWS = "SELECT count(*) FROM migrations WHERE id = 1";
  private static final String COUNT_TABLES =
      "SELECT count(*) FROM pg_tables WHERE tablename = 'added'";

  private final SqlCluster cluster =
      new SqlCluster(1, StagingLimits.DEFAULT, ClusterTopology.createUniform(5, 1));

  @BeforeEach
  void migrateWithoutTheReader() {
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    cluster.runStatement(0, "CREATE TABLE migrations (id int PRIMARY KEY)");
    List<NodeId> voters =
        Stream.of(2, 3, 4).map(site -> cluster.listSiteNodes(site).getFirst()).toList();
    cluster.await(
        cluster
            .getFirstNode()
            .getData()
            .replicas()
            .getAdmin()
            .changeReplicas(GroupDescriptor.INITIAL_USER_GROUP, GroupAdmin.ANY_GENERATION, voters));
    runForSeconds(12);
    NodeId reader = voters.getLast();
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter(
            (source, destination, service, _) ->
                destination.equals(reader)
                    && (!voters.contains(source)
                        || service == Service.CATALOG
                        || service == Service.REWRITE));
    var _ =
        cluster.submitTask(
            0,
            node ->
                SqlSession.runTransaction(
                    node,
                    false,
                    "CREATE TABLE added (id int)",
                    "INSERT INTO migrations VALUES (1)"));
    runForSeconds(3);
    assertThat(cluster.runStatement(0, COUNT_ROWS).rows().getFirst()).containsExactly(1L);
  }

  @Test
  void cutOffSiteReadsTheRowsOfItsCatalog() {
    cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(4));
    runForSeconds(5);

    assertThat(runStaleQueries(COUNT_ROWS)).containsExactly(1L);
    assertThat(runStaleQueries("SELECT (" + COUNT_ROWS + ") - (" + COUNT_TABLES + ")"))
        .containsExactly(0L);
    assertThat(runStaleQueries(COUNT_ROWS, COUNT_TABLES)).containsExactly(0L, 0L);
    assertThat(runStaleQueries(COUNT_TABLES, COUNT_ROWS)).containsExactly(0L, 0L);
  }

  @Test
  void blockThatReadMuchNewerRowsRefusesTheCatalog() {
    runForSeconds(20);

    assertThat(runStaleQueries(COUNT_ROWS, COUNT_ROWS)).containsExactly(1L, 1L);
    assertThat(runStaleQueries(COUNT_TABLES, COUNT_TABLES)).containsExactly(0L, 0L);
    assertThatThrownBy(() -> runStaleQueries(COUNT_ROWS, COUNT_TABLES))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.CANNOT_CONNECT_NOW);
  }

  private List<Object> runStaleQueries(String... queries) {
    return cluster
        .await(cluster.submitTask(4, node -> SqlSession.runStaleQueries(node, queries)))
        .rows()
        .stream()
        .map(row -> row[0])
        .toList();
  }

  private void runForSeconds(int seconds) {
    cluster.getSimulation().runFor(Duration.ofSeconds(seconds));
  }
}
