package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;

/** Readers that continue from a savepoint after their first query failed to open its snapshot. */
class InterruptedSnapshotTest extends ClusterTestBase {
  private static final String QUERY = "SELECT balance FROM wallets WHERE id = 1";

  @Test
  void readerOutlastsSchemaChange() throws Exception {
    executeSql(
        "DROP TABLE IF EXISTS wallets, logins",
        "CREATE TABLE wallets (id int PRIMARY KEY, balance int)",
        "INSERT INTO wallets VALUES (1, 100)",
        "BEGIN",
        "SAVEPOINT first_query",
        "SET LOCAL statement_timeout = 300");
    for (int index = 0; index < 3; index++) {
      cluster.stopNode(index);
    }
    assertSqlState("57014", QUERY);
    for (int index = 0; index < 3; index++) {
      cluster.startNode(index, () -> {});
    }
    cluster.awaitService(3);
    cluster.executeWhenAvailable(3, QUERY);

    try (Connection other = cluster.connect(3)) {
      assertThat(executeSql("ROLLBACK TO first_query", QUERY)).containsExactly("100");
      TestCluster.executeSql(other, "CREATE TABLE logins (id int)");
    }

    assertThat(executeSql("SELECT relname FROM pg_class WHERE relname IN ('wallets', 'logins')"))
        .containsExactly("wallets");
  }
}
