package dev.muro.server;

import static dev.muro.server.Subscriptions.assertEqualTables;
import static dev.muro.server.Subscriptions.formatCreation;
import static dev.muro.server.Subscriptions.readValue;
import static dev.muro.server.Subscriptions.runSql;
import static dev.muro.server.Subscriptions.waitUntil;
import static dev.muro.server.Subscriptions.waitUntilApplied;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.testpg.PostgresServer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three nodes follow transfers at a real PostgreSQL server, while nodes stop and layouts change.
 */
class SubscriptionFaultTest {
  private static final int ACCOUNT_COUNT = 2000;

  /** The postings have no key, so a repeated transaction would show. */
  private static final String SCHEMA =
      """
      CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
      CREATE TABLE postings (id int NOT NULL REFERENCES accounts, amount bigint NOT NULL, day int NOT NULL);
      CREATE TABLE documents (id int PRIMARY KEY REFERENCES accounts, body text)
      """;

  /** Both are 0 after every transaction of the source. */
  private static final String TOTALS =
      "SELECT sum(balance), sum(balance * id) - (SELECT coalesce(sum(amount * id), 0) FROM postings) FROM accounts";

  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final AtomicLong transferCount = new AtomicLong();

  @Test
  void totalsStayExactAndTablesEndEqual(@TempDir Path directory) throws Exception {
    try (PostgresServer server = PostgresServer.start();
        SqlClient source = new SqlClient(server.getPort(), "");
        TestCluster cluster = new TestCluster(directory, 3)) {
      runSql(
          source,
          SCHEMA,
          "INSERT INTO accounts SELECT n, 0 FROM generate_series(1, " + ACCOUNT_COUNT + ") n",
          "INSERT INTO documents SELECT id, repeat(md5(id::text), 600) FROM accounts",
          "CREATE PUBLICATION bank FOR ALL TABLES");
      CompletableFuture<Void> transfers =
          CompletableFuture.runAsync(
              () -> runTransfers(server.getPort()), task -> new Thread(task).start());
      try {
        cluster.executeWhenAvailable(0, SCHEMA, formatCreation("bank", server.getPort()));
        try (SqlClient target = cluster.connectClient(1)) {
          // The job's owner stops after the first chunk of the documents.
          waitUntil(
              target,
              () -> !target.readRows("SELECT id FROM documents WHERE id IN (1, 500)").isEmpty());
          cluster.restartNode(0);
          waitUntilRecovered(cluster, 1);
          waitUntilApplied(source, target, "bank");
        }
        List<String> layoutChanges =
            List.of(
                "CALL muro.split_rows('accounts', '1000', NULL)",
                "ALTER TABLE postings SET (slice_column = day, slice_bounds = '100')",
                "ALTER TABLE accounts ADD note text");
        for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
          int otherIndex = (nodeIndex + 1) % 3;
          cluster.executeWhenAvailable(nodeIndex, layoutChanges.get(nodeIndex));
          // This moves the job to the node that stops next.
          cluster.executeWhenAvailable(nodeIndex, "ALTER SUBSCRIPTION bank SET (slot_name = bank)");
          checkTotals(source, cluster, otherIndex);
          cluster.stopNode(nodeIndex);
          runSql(source, "SELECT pg_terminate_backend(pid) FROM pg_stat_replication");
          checkTotals(source, cluster, otherIndex);
          cluster.startNode(nodeIndex, FatalErrorHandler::haltProcess);
          waitUntilRecovered(cluster, otherIndex);
        }
      } finally {
        isStopped.set(true);
        transfers.join();
      }
      try (SqlClient target = cluster.connectClient(0)) {
        waitUntilApplied(source, target, "bank");
        assertEqualTables(
            source,
            target,
            "(SELECT id, balance FROM accounts)",
            "postings",
            "(SELECT id, md5(body) FROM documents)");
        assertThat(readValue(target, "SELECT count(*) FROM postings"))
            .isEqualTo("" + 2 * transferCount.get());
      }
    }
  }

  /** Waits until every node votes again, so that another one may stop. */
  private static void waitUntilRecovered(TestCluster cluster, int nodeIndex) throws SQLException {
    cluster.executeWhenAvailable(nodeIndex, TOTALS, "TABLE muro.jobs");
    try (SqlClient target = cluster.connectClient(nodeIndex)) {
      waitUntil(
          target,
          () ->
              readValue(
                      target,
                      "SELECT count(*) FROM muro.nodes WHERE reachable AND recovering_count = 0")
                  .equals("3"));
    }
  }

  /** Checks the totals again and again, until the node has the source's present postings. */
  private static void checkTotals(SqlClient source, TestCluster cluster, int nodeIndex)
      throws SQLException {
    long expectedCount = Long.parseLong(readValue(source, "SELECT count(*) FROM postings"));
    cluster.executeWhenAvailable(nodeIndex, TOTALS);
    try (SqlClient target = cluster.connectClient(nodeIndex)) {
      waitUntil(
          target,
          () -> {
            assertThat(target.readRows(TOTALS)).containsExactly(List.of("0", "0"));
            return Long.parseLong(readValue(target, "SELECT count(*) FROM postings"))
                > expectedCount;
          });
    }
  }

  private void runTransfers(int port) {
    Random random = new Random(1);
    try (SqlClient client = new SqlClient(port, "")) {
      while (!isStopped.get()) {
        runSql(
            client,
            """
            UPDATE accounts SET balance = balance - %3$d WHERE id = %1$d; UPDATE accounts SET balance = balance + %3$d WHERE id = %2$d;
            INSERT INTO postings VALUES (%1$d, -%3$d, %4$d), (%2$d, %3$d, %4$d)
            """
                .formatted(
                    1 + random.nextInt(20),
                    1 + random.nextInt(ACCOUNT_COUNT),
                    random.nextInt(100),
                    random.nextInt(200)));
        transferCount.incrementAndGet();
        LockSupport.parkNanos(Duration.ofMillis(4).toNanos());
      }
    } catch (SQLException e) {
      throw new IllegalStateException("the source has failed", e);
    }
  }
}
