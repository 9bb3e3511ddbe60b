package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class ManySmallStatementsTest extends ClusterTestBase {
  @Test
  void singleRowInsertsCommitBeyondTheLimitOfLockedKeys() throws SQLException {
    executeSql("CREATE TABLE tokens (token text PRIMARY KEY)", "BEGIN");
    for (int index = 0; index < 500; index++) {
      executeSql("INSERT INTO tokens VALUES (repeat('x', 16000) || " + index + ")");
    }
    assertThat(executeSql("COMMIT", "SELECT count(*) FROM tokens")).containsExactly("500");
  }

  @Test
  void upsertOfWideKeysCommitsBeyondTheLimitOfLockedKeys() throws SQLException {
    String upsert =
        """
        INSERT INTO pages SELECT md5(n::text) || repeat('x', 668), 1 FROM generate_series(1, 12000) n
        ON CONFLICT (url) DO UPDATE SET hits = pages.hits + 1
        """;
    executeSql("CREATE TABLE pages (url text PRIMARY KEY, hits int)", upsert, upsert);
    assertThat(executeSql("SELECT sum(hits) FROM pages")).containsExactly("24000");
  }

  /**
   * An older writer takes the escalated lock away, and inserts a key whose read has no entry of its
   * own.
   */
  @Test
  void readUnderAnEscalatedLockIsValidated() throws SQLException {
    executeSql(
        "CREATE TABLE badges (id text PRIMARY KEY)", "CREATE TABLE marks (id int PRIMARY KEY)");
    try (Connection older = cluster.connect(0)) {
      TestCluster.executeSql(older, "BEGIN", "INSERT INTO marks VALUES (1)");
      executeSql(
          "BEGIN",
          "INSERT INTO marks VALUES (2)",
          "DO $$ BEGIN FOR n IN 1..500 LOOP PERFORM FROM badges WHERE id = repeat('x', 16000) || n; END LOOP; END $$",
          "SELECT FROM badges WHERE id = 'late'");
      TestCluster.executeSql(older, "INSERT INTO badges VALUES ('late')", "COMMIT");
    }
    assertSqlState("40001", "COMMIT");
  }
}
