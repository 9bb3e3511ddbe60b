package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A driver's batch of upserts locks its rows ahead, and must still act as single statements do. */
class UpsertBatchTest extends RoundTripTestBase {
  private static final String UPSERT =
      "INSERT INTO accounts VALUES (?, ?, ?, 100 / ?) ON CONFLICT (id) DO UPDATE SET "
          + "customer = excluded.customer, code = excluded.code, balance = accounts.balance + excluded.balance";
  private static final List<String> OTHER_STATEMENTS =
      List.of(
          "DELETE FROM accounts WHERE id % 5 = 1",
          "UPDATE accounts SET balance = balance + 1 WHERE id = 2",
          "UPDATE accounts SET id = id + 100, code = NULL WHERE id = 3 AND NOT EXISTS (SELECT FROM accounts WHERE id = 103)",
          "SAVEPOINT earlier");

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void batchesAgreeWithPostgres(long seed) throws SQLException {
    runOnBoth(
        """
        DROP TABLE IF EXISTS accounts, customers;
        CREATE TABLE customers (id int PRIMARY KEY);
        CREATE TABLE accounts (id int PRIMARY KEY, customer int NOT NULL REFERENCES customers, code int UNIQUE, balance int);
        INSERT INTO customers SELECT generate_series(0, 59)
        """);
    try (Connection expected = server.connect();
        Connection actual = cluster.connect(0)) {
      for (long step = 0; step < 60; step++) {
        assertThat(runTransaction(actual, new Random(seed * 1000 + step)))
            .isEqualTo(runTransaction(expected, new Random(seed * 1000 + step)));
        assertThat(muro.readRows("TABLE accounts ORDER BY id"))
            .isEqualTo(postgres.readRows("TABLE accounts ORDER BY id"));
      }
    }
  }

  /** Returns the row counts, or the error. Keys repeat, and a few values violate a constraint. */
  private static String runTransaction(Connection connection, Random random) throws SQLException {
    boolean isBlock = random.nextInt(4) > 0;
    connection.setAutoCommit(!isBlock);
    StringBuilder outcome = new StringBuilder();
    try (PreparedStatement upsert = connection.prepareStatement(UPSERT)) {
      for (int batchCount = isBlock ? 2 : 1; batchCount > 0; batchCount--) {
        for (int rowCount = 1 + random.nextInt(8); rowCount > 0; rowCount--) {
          upsert.setInt(1, random.nextInt(12));
          int customer = random.nextInt(61);
          upsert.setInt(2, customer);
          // A row with two violations can get either error.
          upsert.setInt(3, customer == 60 ? -1 : random.nextInt(300));
          upsert.setInt(4, random.nextInt(100));
          upsert.addBatch();
        }
        outcome.append(Arrays.toString(upsert.executeBatch()));
        if (isBlock) {
          TestCluster.executeSql(
              connection, OTHER_STATEMENTS.get(random.nextInt(OTHER_STATEMENTS.size())));
        }
      }
    } catch (SQLException e) {
      outcome.append(e.getSQLState());
      if (isBlock) {
        connection.rollback();
      }
    }
    connection.setAutoCommit(true);
    return outcome.toString();
  }
}
