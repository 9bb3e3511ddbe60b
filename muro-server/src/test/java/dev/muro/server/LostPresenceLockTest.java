package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An older transaction takes the lock on the parent of a row that a younger one has inserted. */
class LostPresenceLockTest extends ClusterTestBase {
  private static final String INSERT_POSTING = "INSERT INTO postings VALUES (1, %d)";

  private Connection older;

  @BeforeEach
  void beginTransactions() throws SQLException {
    older = cluster.connect(3);
    executeSql(
        """
        DROP TABLE IF EXISTS postings, accounts, customers;
        CREATE TABLE customers (id int PRIMARY KEY);
        CREATE TABLE accounts (id int PRIMARY KEY, customer int NOT NULL REFERENCES customers,
          balance int CHECK (balance >= 0));
        CREATE TABLE postings (account int NOT NULL REFERENCES accounts, number int,
          PRIMARY KEY (account, number))
        """,
        "INSERT INTO customers VALUES (1), (2)",
        "INSERT INTO accounts VALUES (1, 1, 10), (2, 1, 10)",
        "SELECT * FROM accounts WHERE id IN (1, 2)");
    TestCluster.executeSql(older, "BEGIN", "INSERT INTO customers VALUES (3)");
    executeSql("BEGIN");
  }

  @AfterEach
  void closeOlder() throws SQLException {
    older.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | DELETE FROM accounts             | SELECT count(*) FROM accounts WHERE id = 1
          false | DELETE FROM accounts             | SELECT count(*) FROM postings WHERE account = 1
          false | DELETE FROM accounts             | SELECT count(*) FROM accounts
          false | DELETE FROM accounts             | UPDATE accounts SET balance = balance - 20 WHERE id = 2
          false | UPDATE accounts SET customer = 2 | SELECT count(*) FROM postings WHERE account = 1
          true  | DELETE FROM accounts             | SELECT count(*) FROM accounts WHERE id = 1
          """)
  void statementFailsAfterTheParentIsRemoved(boolean isBatch, String removal, String statement)
      throws SQLException {
    String batch = String.join(";", INSERT_POSTING, INSERT_POSTING, INSERT_POSTING);
    executeSql((isBatch ? batch : INSERT_POSTING).formatted(1, 2, 3));
    TestCluster.executeSql(older, removal + " WHERE id = 1", "COMMIT");

    assertSqlState("40001", statement);
  }

  @Test
  void transactionCommitsAfterOtherChanges() throws SQLException {
    executeSql(INSERT_POSTING.formatted(1));
    TestCluster.executeSql(
        older, "DELETE FROM accounts WHERE id = 2", "UPDATE accounts SET balance = 7", "COMMIT");

    assertThat(executeSql("SELECT id, balance FROM accounts")).containsExactly("1|7");
    executeSql("COMMIT");
    assertThat(executeSql("SELECT * FROM postings")).containsExactly("1|1");
  }
}
