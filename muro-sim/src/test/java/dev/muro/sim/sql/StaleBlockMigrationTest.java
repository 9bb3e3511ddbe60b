package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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

  private void partitionNodes(List<NodeId> nodes) {
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    cluster.getSimulation().getNetwork().partition(nodes);
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
  }
}
