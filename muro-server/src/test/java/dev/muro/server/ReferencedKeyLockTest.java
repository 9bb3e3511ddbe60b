package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Locks on a row's key, which in PostgreSQL do not conflict with updates of other columns. */
class ReferencedKeyLockTest extends ClusterTestBase {
  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS logins, cards, wallets",
        "CREATE TABLE wallets (id int PRIMARY KEY, number int UNIQUE, balance int)",
        "CREATE TABLE logins (number int REFERENCES wallets (number))",
        "CREATE TABLE cards (id int PRIMARY KEY, wallet_id int REFERENCES wallets)",
        "INSERT INTO wallets VALUES (1, 7, 100)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO logins VALUES (7)",
        "BEGIN; INSERT INTO logins VALUES (7)",
        "BEGIN; INSERT INTO cards SELECT g, 1 FROM generate_series(1, 1000) g"
      })
  void referenceDoesNotWaitForUpdateOfOtherColumn(String statement) throws SQLException {
    runBesideUpdate(statement);
  }

  @Test
  @ExpectedFailure(bug = "key-lock-waits-for-update", message = "lock timeout")
  void keyShareDoesNotWaitForUpdateOfOtherColumn() throws SQLException {
    runBesideUpdate("SELECT number FROM wallets WHERE id = 1 FOR KEY SHARE");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO logins VALUES (7) | DELETE FROM wallets",
        "INSERT INTO logins VALUES (7) | UPDATE wallets SET number = 8",
        "INSERT INTO cards SELECT g, 1 FROM generate_series(1, 1000) g | DELETE FROM wallets"
      })
  void referenceKeepsItsKey(String insert, String removal) throws SQLException {
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, "BEGIN", insert);
      executeSql("SET lock_timeout = '100ms'", "UPDATE wallets SET balance = 0 RETURNING id");
      assertSqlState("55P03", removal);
      TestCluster.executeSql(other, "COMMIT");
    }
    executeSql("RESET lock_timeout");
    assertSqlState("23503", removal);
  }

  private void runBesideUpdate(String statement) throws SQLException {
    executeSql("BEGIN", "UPDATE wallets SET balance = balance * 2 WHERE id = 1 RETURNING balance");
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, "SET lock_timeout = '1s'", statement, "COMMIT");
    }
    assertThat(executeSql("COMMIT", "SELECT balance FROM wallets")).containsExactly("200");
  }
}
