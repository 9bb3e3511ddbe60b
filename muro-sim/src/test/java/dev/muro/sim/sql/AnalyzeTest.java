package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class AnalyzeTest {
  @Test
  void everyNodePlansWithTheNewStatisticsAfterAFewRoundTrips() {
    SqlCluster cluster = new SqlCluster(1);
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY, kind int)");
    cluster.runStatement(0, "INSERT INTO items SELECT g, g % 4 FROM generate_series(1, 200) g");
    cluster.getSimulation().runFor(Duration.ofSeconds(30));
    // The size stays the same, so that only ANALYZE collects the new distribution.
    cluster.runStatement(0, "UPDATE items SET kind = id % 5");
    cluster.runStatement(3, "ANALYZE items");
    cluster.getSimulation().runFor(Duration.ofMillis(300));

    String query = "EXPLAIN SELECT * FROM items WHERE kind = 1";
    var plans =
        cluster.listRunningNodes().stream()
            .map(
                gateway -> gateway.submitTask(node -> SqlSession.runTransaction(node, true, query)))
            .toList();

    assertThat(plans)
        .allSatisfy(
            plan ->
                assertThat((String) cluster.await(plan).rows().getFirst()[0]).contains("rows=40"));
  }
}
