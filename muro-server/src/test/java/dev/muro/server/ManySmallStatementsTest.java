package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class ManySmallStatementsTest extends ClusterTestBase {
  @Test
  @ExpectedFailure(
      bug = "single-row-inserts-fill-read-set",
      message = "read locks exceed the limit")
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
}
