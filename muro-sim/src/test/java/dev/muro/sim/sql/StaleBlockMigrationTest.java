package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.SiteId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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
}
