package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Consecutive writes in one batch of an open transaction, which are checked in one round. */
class WriteBatchTest extends ClusterTestBase {
  private static final int WALLET_COUNT = 700;
  private static final String CREDIT = "UPDATE wallets SET funds = funds + 1 WHERE id = ";

  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS entries, wallets",
        "CREATE TABLE wallets (id int PRIMARY KEY, funds int CHECK (funds >= 0))",
        "CREATE TABLE entries (wallet int NOT NULL REFERENCES wallets, number int, PRIMARY KEY (wallet, number))",
        "INSERT INTO wallets SELECT id, 0 FROM generate_series(1, " + WALLET_COUNT + ") id",
        "INSERT INTO entries VALUES (1, 1)");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 3, 400})
  void rowCountsAreExact(int missingIndex) throws SQLException {
    connection.setAutoCommit(false);
    int[] expectedCounts =
        IntStream.range(0, WALLET_COUNT).map(index -> index == missingIndex ? 0 : 1).toArray();
    for (String sql : List.of("INSERT INTO entries VALUES (abs(?), 2)", CREDIT + "?")) {
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        for (int index = 0; index < WALLET_COUNT; index++) {
          statement.setInt(1, index == missingIndex ? -index - 1 : index + 1);
          statement.addBatch();
        }
        int[] counts = statement.executeBatch();
        if (sql.startsWith("UPDATE")) {
          assertThat(counts).isEqualTo(expectedCounts);
        }
      }
    }
    connection.commit();
    assertThat(
            executeSql(
                "SELECT sum(funds), max(funds), (SELECT count(*) - 1 FROM entries) FROM wallets"))
        .containsExactly(IntStream.of(expectedCounts).sum() + "|1|" + WALLET_COUNT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "23505 | INSERT INTO entries VALUES (1, 1)",
        "23505 | INSERT INTO entries SELECT 1, number FROM generate_series(300, 1, -1) number",
        "23503 | INSERT INTO entries VALUES (0, 1)",
        "23514 | UPDATE wallets SET funds = funds - 1 WHERE id = 9"
      })
  void firstErrorIsReportedByItsBatch(String expectedState, String failing) throws SQLException {
    for (String last :
        List.of(
            "", "; DELETE FROM entries WHERE 1 / (wallet - 1) = 0", "; SELECT 1 / 0", "; COMMIT")) {
      executeSql("BEGIN", CREDIT + 1);
      assertSqlState(expectedState, CREDIT + "2; " + failing + "; " + CREDIT + 3 + last);
      executeSql("ROLLBACK");
    }
    assertThat(executeSql("SELECT sum(funds) FROM wallets")).containsExactly("0");
  }

  @Test
  void replayKeepsTheWritesOfEarlierBatches() throws SQLException {
    String credits =
        CREDIT
            + "1; "
            + CREDIT
            + "2; "
            + CREDIT
            + "1; UPDATE wallets SET funds = funds * 2 + 1 WHERE id = 3";
    executeSql(
        "BEGIN",
        credits,
        "SAVEPOINT first",
        credits,
        "ROLLBACK TO first",
        "RELEASE first",
        credits + "; INSERT INTO entries VALUES (1, 1), (1, 2) ON CONFLICT DO NOTHING",
        "COMMIT");
    assertThat(executeSql("SELECT funds FROM wallets WHERE funds > 0 ORDER BY id"))
        .containsExactly("4", "2", "3");
    assertThat(executeSql("SELECT count(*) FROM entries")).containsExactly("2");
  }

  /**
   * One round takes the locks of a group together, so the first row is free while the last waits.
   */
  @Test
  void batchLocksItsRowsInOneRound() throws Exception {
    try (Connection other = cluster.connect(3)) {
      TestCluster.executeSql(other, "BEGIN", "SELECT * FROM wallets WHERE id = 3 FOR UPDATE");
      executeSql("BEGIN", CREDIT + 9);
      FutureTask<?> batch =
          new FutureTask<>(() -> executeSql(CREDIT + "1; " + CREDIT + "2; " + CREDIT + 3));
      Thread.ofPlatform().start(batch);
      assertThatThrownBy(() -> batch.get(200, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      // This is too short to wound a holder.
      TestCluster.executeSql(
          other,
          "SET lock_timeout = 1",
          "SELECT * FROM wallets WHERE id = 1 FOR UPDATE",
          "ROLLBACK");
      batch.get();
    }
  }
}
