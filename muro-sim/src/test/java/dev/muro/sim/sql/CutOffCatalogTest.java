package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.ReplicaManager;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutOffCatalogTest {
  private final SqlCluster cluster = new SqlCluster(1);

  @Test
  void cutOffSiteDoesNotDenyATableThatItsCacheLacks() {
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(4));
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY)");

    assertThatThrownBy(() -> cluster.runStatement(4, "SELECT id FROM items"))
        .isInstanceOfSatisfying(
            MuroException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
  }

  @Test
  void wipedNodeAtACutOffSiteDoesNotReportZeroFragments() {
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY)");
    cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(4));
    for (NodeId node : cluster.listSiteNodes(4)) {
      cluster.crashNode(node);
      cluster.getSimulation().getNode(node).wipe();
    }
    cluster.startStoppedNodes();

    assertThatThrownBy(() -> cluster.runStatement(4, "SELECT count(*) FROM muro.fragments"))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.CANNOT_CONNECT_NOW);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM items WHERE false",
        "SELECT id FROM items LIMIT 0",
        "SELECT id FROM items WHERE id = NULL",
        "DELETE FROM items WHERE false",
        "SELECT oid FROM pg_type WHERE typname = 'int4' OR typname = 'size'",
        "SELECT oid FROM pg_type WHERE typname IN ('int4', 'size')",
        "SELECT oid FROM pg_type WHERE oid = to_regtype('size')",
        "SELECT to_regtype('size') FROM pg_type WHERE typname = 'int4'",
        "SELECT (SELECT count(*) FROM pg_type) FROM pg_type WHERE typname = 'int4'",
        "SELECT a.oid FROM pg_type a, pg_type b WHERE b.typname = 'int4'",
        "SELECT t.oid FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE n.oid = 2200",
        "SELECT count(*) FROM pg_type WHERE typname = 'size'"
      })
  void cutOffSiteRefusesAQueryThatReadsNoKey(String query) {
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY)");
    cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(4));
    cluster.runStatement(0, "DROP TABLE items");
    cluster.runStatement(0, "CREATE TYPE size AS ENUM ('small')");
    Throwable error =
        catchThrowable(
            () ->
                cluster.await(
                    cluster.submitTask(
                        4,
                        node ->
                            SqlSession.runTransaction(node, query.startsWith("SELECT"), query))));
    assertThat(error)
        .as("the error at the cut-off site")
        .hasFieldOrPropertyWithValue("sqlState", SqlState.CANNOT_CONNECT_NOW);
  }

  @Test
  void catalogQueryAgreesWithTheRowsOfAChangeThatHasNotReturned() {
    cluster.runStatement(0, "CREATE TABLE migrations (id int PRIMARY KEY)");
    SqlNode reader = cluster.listRunningNodes().getLast();
    Supplier<Object[]> query =
        () ->
            cluster
                .await(
                    reader.submitTask(
                        node ->
                            SqlSession.runTransaction(
                                node,
                                true,
                                "SELECT count(*), (SELECT count(*) FROM pg_tables WHERE tablename = 'added') FROM migrations")))
                .rows()
                .getFirst();
    Object[] counts = query.get();
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter(
            (_, destination, service, _) ->
                destination.equals(reader.getId())
                    && (service == Service.CATALOG || service == Service.REWRITE));
    var _ =
        cluster.submitTask(
            0,
            node ->
                SqlSession.runTransaction(
                    node,
                    false,
                    "CREATE TABLE added (id int)",
                    "INSERT INTO migrations VALUES (1)"));
    for (int attempt = 0; attempt < 1000 && counts[0].equals(0L); attempt++) {
      cluster.getSimulation().runFor(Duration.ofMillis(10));
      counts = query.get();
    }
    assertThat(counts[0]).isEqualTo(1L);
    assertThat(counts[1]).as("the tables that the transaction sees").isEqualTo(1L);
  }

  @Test
  void queryThatReadsNoKeyNeedsOnlyAGroupOfItsTable() {
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY)");
    List<NodeId> tableVoters =
        Stream.of(4, 3, 2).map(site -> cluster.listSiteNodes(site).getFirst()).toList();
    ReplicaManager replicas = cluster.getFirstNode().getData().replicas();
    Span rows = cluster.getFirstNode().getCatalog().getTable("items").listSpans().getFirst();
    cluster.await(
        replicas
            .getAdmin()
            .changeReplicas(
                replicas.getDirectory().getLayout().locateKey(rows.start()).getGroupId(),
                GroupAdmin.ANY_GENERATION,
                tableVoters));
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    cluster.getSimulation().getNetwork().partition(tableVoters.subList(0, 2));
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
    SqlNode reader =
        cluster.listRunningNodes().stream()
            .filter(node -> node.getId().equals(tableVoters.getFirst()))
            .findFirst()
            .orElseThrow();

    assertThatThrownBy(
            () ->
                cluster.await(
                    reader.submitTask(
                        node ->
                            SqlSession.runTransaction(
                                node, true, "SELECT count(*) FROM pg_tables"))))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.CANNOT_CONNECT_NOW);
    assertThat(
            cluster
                .await(
                    reader.submitTask(
                        node ->
                            SqlSession.runTransaction(
                                node, true, "SELECT count(*) FROM items WHERE false")))
                .rows()
                .getFirst())
        .containsExactly(0L);
  }

  /** The system group's leader still has its lease, so it could answer from its own copy. */
  @Test
  void siteThatWasJustCutOffDoesNotConfirmASchemaChangeWithoutEffect() {
    String createIndex = "CREATE INDEX IF NOT EXISTS by_amount ON items (amount)";
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY, amount int)");
    cluster.runStatement(0, createIndex);
    GroupAdmin admin = cluster.getFirstNode().getData().replicas().getAdmin();
    List<NodeId> siteNodes = cluster.listSiteNodes(0);
    cluster.await(admin.transferLeader(GroupDescriptor.SYSTEM_GROUP, siteNodes.getFirst()));
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    cluster.runStatement(0, createIndex);
    cluster.getSimulation().getNetwork().partition(siteNodes);

    assertThatThrownBy(() -> cluster.runStatement(0, createIndex))
        .isInstanceOfSatisfying(
            MuroException.class,
            e ->
                assertThat(e.getSqlState())
                    .isIn(SqlState.CANNOT_CONNECT_NOW, SqlState.STATEMENT_COMPLETION_UNKNOWN));
  }

  @Test
  void cutOffSiteAnswersADriversLookupOfABuiltInType() {
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY)");
    cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(4));
    cluster.getSimulation().runFor(Duration.ofSeconds(5));

    assertThat(
            cluster
                .runStatement(4, "SELECT oid FROM pg_type WHERE typname = 'int4'")
                .rows()
                .getFirst())
        .containsExactly(23L);
  }
}
