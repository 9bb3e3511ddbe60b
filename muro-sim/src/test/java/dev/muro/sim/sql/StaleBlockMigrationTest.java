package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StaleBlockMigrationTest {
  private final SqlCluster cluster = new SqlCluster(1);

  @Test
  void staleBlockThatBeginsBetweenAFenceAndItsCommitReadsTheTable() {
    cluster.runStatement(0, "CREATE TABLE versions (id int PRIMARY KEY)");
    cluster.runStatement(0, "CREATE FUNCTION get_version() RETURNS int LANGUAGE sql AS 'SELECT 0'");
    // The closed timestamps must pass the fence before the distant gateway commits.
    for (int site = 0; site < 4; site++) {
      cluster
          .getSimulation()
          .getNetwork()
          .setRoundTrip(new SiteId(4), new SiteId(site), Duration.ofMillis(600));
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    CompletableFuture<?> migration =
        cluster.submitTask(
            4,
            node ->
                SqlSession.runTransaction(
                    node,
                    false,
                    "CREATE OR REPLACE FUNCTION get_version() RETURNS int LANGUAGE sql AS 'SELECT 1'"));
    List<CompletableFuture<Boolean>> readers = new ArrayList<>();
    while (!migration.isDone()) {
      readers.add(
          cluster
              .getFirstNode()
              .submitTask(
                  node -> {
                    Consumer<String> reader = SqlSession.beginStaleReader(node);
                    reader.accept("SELECT get_version()");
                    reader.accept("SELECT count(*) FROM versions WHERE id = 1");
                    return true;
                  }));
      cluster.getSimulation().runFor(Duration.ofMillis(10));
    }

    assertThat(readers).isNotEmpty().allMatch(cluster::await);
  }

  @Test
  void cutOffSiteServesARoutineAndATableBesideACopyBelowTheCatalog() {
    cluster.runStatement(0, "CREATE TABLE accounts (id int PRIMARY KEY)");
    cluster.runStatement(0, "CREATE TABLE loans (id int PRIMARY KEY)");
    cluster.runStatement(0, "CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 0'");
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    GroupAdmin admin = cluster.getFirstNode().getData().replicas().getAdmin();
    GroupAdmin.SplitResult split =
        cluster.await(
            admin.split(
                GroupDescriptor.INITIAL_USER_GROUP,
                GroupAdmin.ANY_GENERATION,
                cluster.getFirstNode().getCatalog().getTable("loans").listSpans()));
    List<NodeId> voters =
        Stream.of(2, 3, 4).map(site -> cluster.listSiteNodes(site).getFirst()).toList();
    cluster.await(
        admin.changeReplicas(split.newGroup().groupId(), GroupAdmin.ANY_GENERATION, voters));
    partitionNodes(voters.subList(1, 3));
    cluster.runStatement(0, "CREATE TABLE unrelated (id int)");
    partitionNodes(cluster.listSiteNodes(2));

    assertThat(
            cluster.<Boolean>await(
                cluster.submitTask(
                    2,
                    node -> {
                      List.of("SELECT get_fee()", "SELECT count(*) FROM accounts WHERE id = 1")
                          .forEach(SqlSession.beginStaleReader(node));
                      return true;
                    })))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE unrelated (id int)                                                 | id       | true
          CREATE FUNCTION unused() RETURNS int LANGUAGE sql AS 'SELECT 1'                 | abs(id)  | true
          CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT 1'      | id       | true
          CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT 1'      | fee(id)  | false
          ALTER TABLE loans RENAME COLUMN due TO number                                   | number   | false
          GRANT SELECT ON loans TO PUBLIC                                                 | id       | false
          """)
  void copyBelowTheCatalogServesUnchangedDefinitionsAlsoAfterARestart(
      String change, String column, boolean isServed) {
    cluster.runStatement(0, "CREATE TABLE loans (id int PRIMARY KEY, due int)");
    cluster.runStatement(0, "CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT 0'");
    cluster.runStatement(0, "INSERT INTO loans VALUES (1)");
    cluster.runStatement(0, "CALL muro.place_rows('loans', NULL, NULL, 'r03', 'r02,r03,r04')");
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
    // The reader's site learns of the catalog, but its copy stays below it.
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter(
            (source, target, service, _) ->
                cluster.listSiteNodes(3).contains(source)
                    && cluster.listSiteNodes(2).contains(target)
                    && (service == Service.RAFT || service == Service.TXN));
    cluster.runStatement(0, change);
    cluster.getSimulation().runFor(Duration.ofSeconds(3));
    long version = cluster.getFirstNode().getCatalog().version();
    cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(2));
    cluster.getSimulation().runFor(Duration.ofSeconds(5));

    for (int startCount = 0; startCount < 2; startCount++) {
      assertThat(cluster.<Long>await(cluster.submitTask(2, node -> node.getCatalog().version())))
          .isEqualTo(version);
      CompletableFuture<Boolean> read =
          cluster.submitTask(
              2,
              node -> {
                try {
                  SqlSession.beginStaleReader(node)
                      .accept("SELECT " + column + " FROM loans WHERE id = 1");
                  return true;
                } catch (MuroException e) {
                  if (e.getSqlState() != SqlState.CANNOT_CONNECT_NOW) {
                    throw e;
                  }
                  return false;
                }
              });
      assertThat(cluster.await(read)).as("after %d restarts", startCount).isEqualTo(isServed);
      for (NodeId node : cluster.listSiteNodes(2)) {
        cluster.getSimulation().getNode(node).killProcess();
        cluster.crashNode(node);
      }
      cluster.startStoppedNodes();
      cluster.getSimulation().runFor(Duration.ofSeconds(5));
    }
  }

  private void partitionNodes(List<NodeId> nodes) {
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    cluster.getSimulation().getNetwork().partition(nodes);
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
  }
}
