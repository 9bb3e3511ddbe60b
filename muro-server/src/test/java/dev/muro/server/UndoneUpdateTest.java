package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Undoing a block must leave the deferred updates that precede it intact. */
class UndoneUpdateTest extends ClusterTestBase {
  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS accounts",
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int, status text)",
        "INSERT INTO accounts VALUES (1, 500, 'new')");
  }

  @Test
  void handlerKeepsTheResultOfAnUpdateThatItsBlockHasRead() throws SQLException {
    executeSql(
        "CREATE FUNCTION read_account() RETURNS int LANGUAGE plpgsql AS $$ BEGIN"
            + " RETURN (SELECT balance / (id - 1) FROM accounts WHERE id = 1); EXCEPTION WHEN OTHERS THEN RETURN 0; END $$",
        "UPDATE accounts SET status = 'reviewed' WHERE id = 1; SELECT read_account()");
    assertThat(executeSql("SELECT * FROM accounts")).containsExactly("1|500|reviewed");
  }

  @Test
  void commitValidatesAnUndoneDeltaOnTheNodeLoop() throws SQLException {
    executeSql(
        "BEGIN",
        "SAVEPOINT s",
        "UPDATE accounts SET balance = balance + 1 WHERE id = 1",
        "ROLLBACK TO s",
        "INSERT INTO accounts VALUES (2, 1)",
        "COMMIT");
    assertThat(executeSql("SELECT balance FROM accounts ORDER BY id")).containsExactly("500", "1");
  }
}
