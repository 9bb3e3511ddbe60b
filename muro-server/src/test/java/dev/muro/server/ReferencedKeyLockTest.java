package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Locks on a row's key, which in PostgreSQL do not conflict with updates of other columns. */
class ReferencedKeyLockTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO logins VALUES (7) RETURNING number",
        "SELECT number FROM wallets WHERE id = 1 FOR KEY SHARE"
      })
  @ExpectedFailure(bug = "key-lock-waits-for-update", message = "lock timeout")
  void keyLockDoesNotWaitForUpdateOfOtherColumn(String statement) throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS logins, wallets",
        "CREATE TABLE wallets (id int PRIMARY KEY, number int UNIQUE, balance int)",
        "CREATE TABLE logins (number int REFERENCES wallets (number))",
        "INSERT INTO wallets VALUES (1, 7, 100)",
        "BEGIN",
        "UPDATE wallets SET balance = balance * 2 WHERE id = 1 RETURNING balance");

    try (Connection other = cluster.connect(0)) {
      assertThat(TestCluster.executeSql(other, "SET lock_timeout = '1s'", statement))
          .containsExactly("7");
    }
  }
}
