package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Interactive transactions that are not declared read-only, and begin with plain queries. */
class PlainBeginTest extends ClusterTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS wallets",
        "CREATE TABLE wallets (id int PRIMARY KEY, balance int)",
        "INSERT INTO wallets VALUES (1, 100), (2, 100)");
  }

  /** The rows take three steps of a validation. With a changedId of 0, another table changes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1100, 2000})
  void largeReadConflictsOnlyWithItsOwnRows(int changedId) throws SQLException {
    createPostings(2000, 10_000);
    executeSql("BEGIN", "SELECT sum(length(memo)) FROM postings WHERE id > 0");
    try (Connection writer = cluster.connect(0)) {
      TestCluster.executeSql(
          writer,
          changedId == 0
              ? "INSERT INTO logins VALUES (1)"
              : "UPDATE postings SET memo = '' WHERE id = " + changedId);
    }
    String commit = "INSERT INTO wallets VALUES (3, 0); COMMIT";
    if (changedId == 0) {
      executeSql(commit);
    } else {
      assertSqlState("40001", commit);
      executeSql("ROLLBACK");
    }
    assertThat(executeSql("SELECT id FROM wallets WHERE id = 3")).hasSize(changedId == 0 ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeReadDoesNotConflictWithAdjacentRow(boolean isRangeSelective) throws SQLException {
    createPostings(2000, 10_000);
    if (isRangeSelective) {
      executeSql(
          "INSERT INTO postings SELECT -i, '' FROM generate_series(1, 50000) i",
          "ANALYZE postings");
    }
    executeSql("BEGIN", "SELECT sum(length(memo)) FROM postings WHERE id > 0");
    try (Connection writer = cluster.connect(0)) {
      TestCluster.executeSql(writer, "UPDATE postings SET memo = '' WHERE id = 0");
    }
    executeSql("INSERT INTO wallets VALUES (3, 0); COMMIT");
    assertThat(executeSql("SELECT id FROM wallets WHERE id = 3")).hasSize(1);
  }

  @Test
  void distributedQueryConflictsOnlyWithItsRange() throws SQLException {
    createPostings(100_000, 1);
    executeSql(
        "ANALYZE postings",
        "BEGIN",
        "SELECT sum(length(memo)) FROM postings WHERE id BETWEEN 1 AND 50000");
    try (Connection writer = cluster.connect(0)) {
      TestCluster.executeSql(writer, "INSERT INTO postings VALUES (200000, '')");
    }
    executeSql("INSERT INTO wallets VALUES (3, 0)", "COMMIT");
    assertThat(executeSql("SELECT id FROM wallets WHERE id = 3")).hasSize(1);
  }

  @Test
  void commitAfterLargeReadKeepsRowLocks() throws Exception {
    createPostings(2000, 10_000);
    executeSql(
        "CALL muro.split_rows('wallets', NULL, NULL)",
        "BEGIN",
        "SELECT sum(length(memo)) FROM postings WHERE id > 0",
        "SELECT 1 FROM wallets WHERE id = 1 FOR UPDATE",
        "UPDATE wallets SET balance = 1 WHERE id = 1");
    try (Connection writer = cluster.connect(0);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      TestCluster.executeSql(writer, "INSERT INTO logins VALUES (1)");
      Future<?> update =
          executor.submit(
              () -> TestCluster.executeSql(writer, "UPDATE wallets SET balance = 2 WHERE id = 1"));
      assertThatThrownBy(() -> update.get(1, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      executeSql("COMMIT");
    }
    assertThat(executeSql("SELECT balance FROM wallets WHERE id = 1")).containsExactly("2");
  }

  private void createPostings(int lastId, int memoLength) throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS postings, logins",
        "CREATE TABLE logins (id int)",
        "CREATE TABLE postings (id int PRIMARY KEY, memo text)",
        "INSERT INTO postings SELECT n, repeat('x', %d) FROM generate_series(0, %d) n"
            .formatted(memoLength, lastId));
  }

  /** Earlier transactions with the same query do not make it take locks. */
  @ParameterizedTest
  @CsvSource({
    "SELECT sum(balance) / 2 FROM wallets, 0",
    "SELECT balance FROM wallets WHERE id = 1, 40"
  })
  @Timeout(60)
  void openReaderBlocksNoWriterAndNeverFails(String query, int briefTransactionCount)
      throws SQLException {
    for (int count = 0; count < briefTransactionCount; count++) {
      executeSql("BEGIN", query, "COMMIT");
    }
    assertThat(executeSql("BEGIN", query)).containsExactly("100");
    try (Connection writer = cluster.connect(0)) {
      TestCluster.executeSql(writer, "SET lock_timeout = 1", "UPDATE wallets SET balance = 7");
    }
    assertThat(executeSql("SELECT balance FROM wallets WHERE id = 2")).containsExactly("100");
    assertThat(executeSql("SELECT sum(balance) FROM wallets")).containsExactly("200");
    executeSql("COMMIT");
  }

  @Test
  void readerKeepsItsSnapshotAfterAWriterWithTheSameQueryFailed() throws SQLException {
    String query = "SELECT balance AS contended FROM wallets WHERE id = 1";
    String update = "UPDATE wallets SET balance = balance + 1 WHERE id = ";
    try (Connection writer = cluster.connect(0)) {

      executeSql("BEGIN", query);
      TestCluster.executeSql(writer, update + 1);
      assertSqlState("40001", update + "1; COMMIT");

      for (int attempt = 1; attempt <= 2; attempt++) {
        TestCluster.executeSql(writer, "BEGIN", update + 2);
        long firstBalance = Long.parseLong(executeSql("ROLLBACK", "BEGIN", query).getFirst());
        TestCluster.executeSql(writer, update + 1, "COMMIT");
        assertThat(executeSql("SELECT balance FROM wallets WHERE id = 2"))
            .containsExactly(Long.toString(firstBalance - 1));
      }
      executeSql("COMMIT");
    }
  }

  @Test
  void writeSkewIsRefused() throws SQLException {
    String total = "SELECT sum(balance) AS total FROM wallets";
    try (Connection other = cluster.connect(0)) {
      executeSql("BEGIN", total);
      TestCluster.executeSql(
          other,
          "BEGIN",
          total,
          "UPDATE wallets SET balance = balance - 200 WHERE id = 1",
          "COMMIT");
    }
    assertSqlState("40001", "UPDATE wallets SET balance = balance - 200 WHERE id = 2; COMMIT");
    assertThat(executeSql("ROLLBACK", total)).containsExactly("0");
  }

  /**
   * Locking readers queue. A plain query may not lock, so a commit can fail each other client, by a
   * wound and again by its write.
   */
  @ParameterizedTest
  @CsvSource({"FOR UPDATE, 1", "'', 38"})
  void clientsThatReadAndThenUpdateOneRowLoseNoUpdate(
      String lockingClause, int maxConflictsPerCommit) throws Exception {
    int clientCount = 20;
    int incrementCount = 10;
    int conflictCount = 0;
    try (ExecutorService clients = Executors.newFixedThreadPool(clientCount)) {
      Callable<Integer> client = () -> incrementBalance(incrementCount, lockingClause);
      for (Future<Integer> result : clients.invokeAll(Collections.nCopies(clientCount, client))) {
        conflictCount += result.get();
      }
    }
    assertThat(executeSql("SELECT balance - 100 FROM wallets WHERE id = 1"))
        .containsExactly(Integer.toString(clientCount * incrementCount));
    assertThat(conflictCount).isLessThan(maxConflictsPerCommit * clientCount * incrementCount);
  }

  /** Returns the number of conflicts. */
  private static int incrementBalance(int incrementCount, String lockingClause)
      throws SQLException {
    int conflictCount = 0;
    try (Connection client = cluster.connect(1)) {
      for (int attemptCount = 0; attemptCount < incrementCount + conflictCount; attemptCount++) {
        try {
          String balance =
              TestCluster.executeSql(
                      client,
                      "BEGIN",
                      "SELECT balance + 1 FROM wallets WHERE id = 1 " + lockingClause)
                  .getFirst();
          TestCluster.executeSql(
              client, "UPDATE wallets SET balance = " + balance + " WHERE id = 1", "COMMIT");
        } catch (SQLException e) {
          assertThat(e.getSQLState()).isEqualTo("40001");
          TestCluster.executeSql(client, "ROLLBACK");
          conflictCount++;
        }
      }
    }
    return conflictCount;
  }
}
