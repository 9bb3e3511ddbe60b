package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.txn.api.StagingLimits;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OversizedStatementTest {
  private static final int MAX_TRANSACTION_BYTES = 100_000;

  private final SqlCluster cluster =
      new SqlCluster(1, new StagingLimits(50_000, 512, 16_384, MAX_TRANSACTION_BYTES));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE staging.owners",
        "TRUNCATE TABLE staging.owners",
        "DROP SCHEMA staging CASCADE"
      })
  void largeChildOfARemovedParentIsCopiedOutsideItsTransaction(String removal) {
    cluster.runStatement(0, "CREATE SCHEMA staging");
    cluster.runStatement(0, "CREATE TABLE staging.owners (id int PRIMARY KEY)");
    cluster.runStatement(0, "CREATE TABLE notes (id int PRIMARY KEY, owner_id int, body text)");
    cluster.runStatement(
        0, "ALTER TABLE notes SET (clustering_path = 'owner_id REFERENCES staging.owners')");
    for (int first = 0; first < 1500; first += 500) {
      cluster.runStatement(
          0,
          "INSERT INTO notes SELECT n, n / 10, md5(n::text) || md5('a' || n) || md5('b' || n) FROM generate_series(%d, %d) n"
              .formatted(first, first + 499));
    }

    cluster.runStatement(0, removal);

    assertThat(cluster.runStatement(0, "SELECT count(*) FROM notes").rows())
        .containsExactly(new Object[] {1500L});
    assertThat(cluster.getFirstNode().getCatalog().getTable("notes").parentKey()).isNull();
    assertThat(cluster.getFirstNode().getData().rewrites().listRewrites())
        .anyMatch(job -> job.isFinished() && removal.startsWith(job.reason()));
  }

  @Test
  void updateThatGrowsRowsBeyondTheLimitFails() {
    cluster.runStatement(0, "CREATE TABLE notes (id int PRIMARY KEY, body text)");
    cluster.runStatement(0, "INSERT INTO notes SELECT n, 'x' FROM generate_series(1, 1000) n");
    cluster.runStatement(0, "ANALYZE notes");

    assertThatThrownBy(() -> runUnderLimit("UPDATE notes SET body = repeat(body, 200)"))
        .hasMessageContaining("muro.run_batch");
    assertThatThrownBy(() -> runUnderLimit("UPDATE notes SET body = repeat('y', 200)"))
        .hasMessageContaining("muro.run_batch")
        .hasStackTraceContaining("WriteSizeCheck");

    runUnderLimit("UPDATE notes SET body = repeat('y', 200) WHERE id % 4 = 0");
    assertThat(cluster.runStatement(0, "SELECT count(*) FROM notes WHERE body = 'x'").rows())
        .containsExactly(new Object[] {750L});
  }

  /** Only every second node has the lower limit. */
  private void runUnderLimit(String sql) {
    SqlNode limitedNode = cluster.listRunningNodes().get(1);
    cluster.await(limitedNode.submitTask(node -> SqlSession.runTransaction(node, false, sql)));
  }

  @Test
  void statementThatCannotFitFailsBeforeItLocks() {
    cluster.runStatement(0, "CREATE TABLE notes (id int PRIMARY KEY, version int, body text)");
    cluster.runStatement(0, "CREATE TABLE copies (id int PRIMARY KEY, body text)");
    for (int first = 0; first < 1000; first += 200) {
      cluster.runStatement(
          0,
          "INSERT INTO notes SELECT n, 0, md5(n::text) || md5('a' || n) || md5('b' || n) FROM generate_series(%d, %d) n"
              .formatted(first, first + 199));
    }
    cluster.runStatement(0, "ANALYZE notes");

    for (String sql :
        List.of(
            "UPDATE notes SET version = version + 1",
            "INSERT INTO copies SELECT id, body FROM notes")) {
      assertThatThrownBy(() -> cluster.runStatement(0, sql))
          .hasMessageContaining("muro.run_batch")
          .hasStackTraceContaining("WriteSizeCheck");
    }

    cluster.runStatement(
        0, "UPDATE notes SET version = CASE WHEN id < 500 THEN 1 ELSE version END");
    assertThat(cluster.runStatement(0, "SELECT version FROM notes WHERE id = 7").rows())
        .containsExactly(new Object[] {1L});
    cluster.runStatement(0, "DELETE FROM notes");
    assertThat(cluster.runStatement(0, "SELECT version FROM notes WHERE id = 7").rows()).isEmpty();
  }
}
