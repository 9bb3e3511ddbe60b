package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every site loads its own branch in large transactions, while the allocator moves the rows. */
class ParallelLoadTest {
  private static final int BATCH_ROW_COUNT = 600;

  private int batchCount;
  private long committedRowCount;

  @Test
  void branchesMoveToTheirLoadersAndNoBatchFails() {
    SqlCluster cluster = new SqlCluster(1);
    List.of(
            "CREATE TABLE branches (id int PRIMARY KEY)",
            "CREATE TABLE items (id int PRIMARY KEY, branch int NOT NULL REFERENCES branches)",
            "INSERT INTO branches SELECT generate_series(0, 4)")
        .forEach(sql -> cluster.runStatement(0, sql));
    IntStream.range(0, SqlCluster.SITE_COUNT)
        .forEach(
            site ->
                cluster.startClient(
                    Duration.ofSeconds(1),
                    () -> {
                      int firstId = batchCount++ * BATCH_ROW_COUNT;
                      String insert =
                          "INSERT INTO items SELECT n * 7919::bigint %% 1000003, %d FROM generate_series(%d, %d) n"
                              .formatted(site, firstId, firstId + BATCH_ROW_COUNT - 1);
                      return cluster
                          .submitTask(site, node -> SqlSession.runTransaction(node, false, insert))
                          .thenRun(() -> committedRowCount += BATCH_ROW_COUNT);
                    }));

    cluster.getSimulation().runFor(Duration.ofSeconds(20));
    cluster.stopClients();

    assertThat(committedRowCount).isEqualTo((long) batchCount * BATCH_ROW_COUNT);
    assertThat(cluster.runStatement(0, "SELECT count(*) FROM items").rows().getFirst())
        .containsExactly(committedRowCount);
    assertThat(
            cluster
                .runStatement(
                    0,
                    "SELECT leader_site FROM muro.fragments WHERE table_name = 'items' AND size_bytes > 0 ORDER BY fragment_id")
                .rows())
        .extracting(row -> row[0])
        .containsExactly("hq", "r01", "r02", "r03", "r04");
  }
}
