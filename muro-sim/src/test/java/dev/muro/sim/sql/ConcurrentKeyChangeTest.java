package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConcurrentKeyChangeTest {
  private final SqlCluster cluster = new SqlCluster(1);

  @Test
  void upsertIsReplayedIfItsRowLeavesAPartialIndex() {
    executeSql(
        "CREATE TABLE baskets (id int PRIMARY KEY, customer_id int, status text)",
        "CREATE UNIQUE INDEX ON baskets (customer_id) WHERE status = 'open'",
        "CALL muro.split_rows('baskets', NULL, NULL)");
    for (int id = 1; id <= 40; id++) {
      executeSql("INSERT INTO baskets VALUES (%1$d, %1$d, 'open')".formatted(id));
      CompletableFuture<?> closing =
          submitSql(4, "UPDATE baskets SET status = 'closed' WHERE id = " + id);
      cluster.getSimulation().runFor(Duration.ofMillis(3L * id));
      cluster.await(
          submitSql(
              0,
              "INSERT INTO baskets VALUES (-%1$d, %1$d, 'open') ON CONFLICT (customer_id) WHERE status = 'open' DO UPDATE SET status = 'open'"
                  .formatted(id)));
      cluster.await(closing);
    }
    assertThat(cluster.runStatement(0, "SELECT id FROM baskets WHERE status = 'open'").rows())
        .isNotEmpty()
        .allMatch(row -> (Long) row[0] < 0);
  }

  @Test
  void referencedRowCanBeReplacedWhileAPathIsRewritten() {
    executeSql(
        "CREATE TABLE regions (id int PRIMARY KEY)",
        "CREATE TABLE accounts (id int PRIMARY KEY, region_id int NOT NULL REFERENCES regions)",
        "INSERT INTO regions VALUES (1)",
        "INSERT INTO accounts SELECT n, 1 FROM generate_series(1, 100) n");
    CompletableFuture<?> rewrite = submitSql(0, "ALTER TABLE accounts SET (clustering_path = '')");
    while (!rewrite.isDone()) {
      assertThatThrownBy(() -> executeSql("DELETE FROM regions"))
          .hasFieldOrPropertyWithValue("sqlState", SqlState.FOREIGN_KEY_VIOLATION);
      executeSql(
          "WITH removed AS (DELETE FROM regions RETURNING id) INSERT INTO regions SELECT id FROM removed");
    }
    assertThat(cluster.runStatement(0, "SELECT id FROM accounts").rows()).hasSize(100);
  }

  @Test
  void routineCanReadRenumberedRowsWhileAPathIsRewritten() {
    executeSql(
        "CREATE TABLE accounts (id int PRIMARY KEY)",
        "CREATE TABLE postings (account int NOT NULL REFERENCES accounts, n int, amount int, PRIMARY KEY (account, n))",
        "INSERT INTO accounts VALUES (1)",
        "INSERT INTO postings VALUES (1, 1, 0), (1, 2, 0)",
        "CREATE FUNCTION count_postings() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM postings); END'");
    CompletableFuture<?> rewrite = submitSql(0, "ALTER TABLE postings SET (clustering_path = '')");
    int accountId = 1;
    for (; !rewrite.isDone(); accountId++) {
      executeSql(
          "WITH u AS (UPDATE accounts SET id = id + 1) UPDATE postings SET account = account + 1, amount = count_postings()");
    }
    assertThat(
            cluster
                .runStatement(
                    0, "SELECT n FROM postings WHERE amount = 2 AND account = " + accountId)
                .rows())
        .hasSize(2);
  }

  private void executeSql(String... statements) {
    List.of(statements).forEach(sql -> cluster.runStatement(0, sql));
  }

  private CompletableFuture<?> submitSql(int site, String sql) {
    return cluster.submitTask(site, node -> SqlSession.runTransaction(node, false, sql));
  }
}
