package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.txn.api.StagingLimits;
import dev.muro.types.RowCodec;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DroppedColumnErasureTest {
  private final SqlCluster cluster =
      new SqlCluster(1, StagingLimits.DEFAULT, ClusterTopology.createUniform(3, 1));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "column_groups = ''",
        "column_groups = 'pin; balance'",
        "slice_column = balance, slice_bounds = '300'"
      })
  void droppedColumnsAreErasedFromAllRows(String layout) {
    cluster.runStatement(
        0,
        "CREATE TABLE cards (id int PRIMARY KEY, pin text NOT NULL, code text, balance numeric(10, 2))");
    cluster.runStatement(
        0, "INSERT INTO cards SELECT n, 'pin', 'code', n FROM generate_series(1, 600) n");
    cluster.runStatement(0, "ALTER TABLE cards SET (" + layout + ")");
    cluster.runStatement(0, "ALTER TABLE cards DROP pin");
    cluster.getSimulation().runFor(Duration.ofSeconds(90));

    assertThat(readStoredValues()).contains("code").doesNotContain("pin");

    cluster.await(
        cluster.submitTask(
            1,
            node ->
                SqlSession.runTransaction(node, false, "SELECT 1", "ALTER TABLE cards DROP code")));
    cluster.getSimulation().runFor(Duration.ofSeconds(90));

    assertThat(readStoredValues()).doesNotContain("code");
    assertThat(
            cluster
                .runStatement(0, "SELECT id FROM cards WHERE balance::text = id || '.00'")
                .rows())
        .hasSize(600);
  }

  private List<Object> readStoredValues() {
    return cluster
        .await(
            cluster.submitTask(
                0,
                node ->
                    RewriteWorkload.readEntries(
                        node, node.getCatalog().getTable("cards").listSpans())))
        .stream()
        .flatMap(entry -> Arrays.stream(RowCodec.decode(entry.value())))
        .filter(String.class::isInstance)
        .distinct()
        .toList();
  }
}
