package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All results of a transaction come from one state, even if its commit must fail. */
class ConsistentResultTest extends ClusterTestBase {
  private Connection other;

  @BeforeEach
  void createTables() throws SQLException {
    other = cluster.connect(3);
    executeSql(
        "DROP TABLE IF EXISTS accounts",
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), is_active boolean)",
        "INSERT INTO accounts VALUES (1, 100, true), (2, 0, false), (3, 0, false)");
  }

  @AfterEach
  void closeOther() throws SQLException {
    other.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"id = 1", "id = 1 AND balance >= 50", "id = 2", "id = 2 AND balance >= 50"})
  void debitDoesNotContradictAnEarlierRead(String condition) throws SQLException {
    executeSql("BEGIN", "SELECT balance AS \"" + condition + "\" FROM accounts");
    TestCluster.executeSql(other, "UPDATE accounts SET balance = 100 - balance");
    assertSqlState("40001", "UPDATE accounts SET balance = balance - 50 WHERE " + condition);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE accounts SET balance = balance + 1",
        "DELETE FROM accounts",
        "SELECT * FROM accounts"
      })
  void statementDoesNotContradictADeltaThatLostItsReservation(String statement)
      throws SQLException {
    TestCluster.executeSql(other, "BEGIN", "SELECT FROM accounts WHERE id = 3 FOR UPDATE");
    executeSql("BEGIN", "UPDATE accounts SET balance = balance + 1 WHERE id = 1 AND is_active");
    TestCluster.executeSql(other, "UPDATE accounts SET is_active = id = 2", "COMMIT");
    assertSqlState("40001", statement + " WHERE id = 2 AND is_active");
  }

  @Test
  void lockTimeoutOnAnAssumedBranchIsNotReported() throws SQLException {
    TestCluster.executeSql(other, "BEGIN", "SELECT FROM accounts WHERE id = 3 FOR UPDATE");
    executeSql(
        "SET lock_timeout = 100",
        "DO $$ BEGIN UPDATE accounts SET balance = 1 WHERE id = 9;"
            + " IF FOUND THEN DELETE FROM accounts WHERE id = 3; ELSE DELETE FROM accounts WHERE id = 2; END IF; END $$");
    assertThat(executeSql("SELECT id FROM accounts ORDER BY id")).containsExactly("1", "3");
  }

  @Test
  void transactionCommitsAfterUndoingReadsThatFillItsReadSet() throws SQLException {
    executeSql(
        "CREATE TABLE tokens (id text PRIMARY KEY)",
        "BEGIN",
        "INSERT INTO accounts VALUES (4)",
        "SAVEPOINT s");
    executeSql(
        "DO $$ BEGIN FOR n IN 1..750 LOOP PERFORM FROM tokens WHERE id = repeat('x', 10000) || n; END LOOP; END $$");
    executeSql("ROLLBACK TO s", "INSERT INTO tokens VALUES ('a')", "COMMIT");
    assertThat(executeSql("SELECT * FROM tokens")).containsExactly("a");
  }

  @Test
  void transactionCommitsAfterUndoingAReadThatExceededItsLimit() throws SQLException {
    executeSql(
        "CREATE TABLE secrets (id text PRIMARY KEY)",
        "BEGIN",
        "INSERT INTO accounts VALUES (4)",
        "SAVEPOINT s");
    assertThatThrownBy(
            () -> executeSql("SELECT FROM secrets WHERE id = repeat('x', 8000000) FOR UPDATE"))
        .hasFieldOrPropertyWithValue("SQLState", "54000")
        .hasMessageContaining("read locks exceed the limit");
    executeSql("ROLLBACK TO s", "INSERT INTO secrets VALUES ('a')", "COMMIT");
    assertThat(executeSql("SELECT * FROM secrets")).containsExactly("a");
    assertThat(executeSql("SELECT count(*) FROM accounts")).containsExactly("4");
  }

  @Test
  void cascadeToAColumnIsUnsupported() throws SQLException {
    executeSql("CREATE TYPE grade AS ENUM ('a')", "CREATE TABLE ratings (grade grade)");
    assertSqlState("2BP01", "DROP TYPE grade");
    assertSqlState("0A000", "DROP TYPE grade CASCADE");
  }

  @Test
  void noticesThatFillTheOutputLeaveNoAssumption() throws SQLException {
    executeSql(
        "CREATE FUNCTION review_account() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', repeat('x', 300000);"
            + " UPDATE accounts SET is_active = false WHERE id = 9; RETURN FOUND; END $$",
        "BEGIN",
        "INSERT INTO accounts VALUES (4); INSERT INTO accounts VALUES (5); INSERT INTO accounts VALUES (6, 0, review_account())");
    assertThat(executeSql("SELECT is_active FROM accounts WHERE id = 6")).containsExactly("f");
    executeSql("COMMIT");
  }

  @Test
  void cursorCallsFunctionsOnlyForFetchedRowsAndSeesNoLaterWrite() throws SQLException {
    executeSql(
        "INSERT INTO accounts SELECT n, 0 FROM generate_series(4, 3000) n",
        "CREATE SEQUENCE fetches");
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(100);
      ResultSet rows =
          statement.executeQuery("SELECT balance, nextval('fetches') FROM accounts ORDER BY id");
      assertThat(executeSql("SELECT currval('fetches')")).containsExactly("100");
      executeSql(
          "UPDATE accounts SET balance = 7 WHERE id < 2900",
          "DELETE FROM accounts WHERE id > 2900");
      List<Integer> balances = new ArrayList<>();
      while (rows.next()) {
        balances.add(rows.getInt(1));
      }
      assertThat(balances).hasSize(3000).containsOnly(100, 0);
    }
  }

  @Test
  void cursorWritesAtEachFetchWithTheSchemaOfThatTime() throws SQLException {
    executeSql(
        "CREATE FUNCTION open_account(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO accounts VALUES (n, n) RETURNING id'");
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(1);
      ResultSet rows =
          statement.executeQuery("SELECT open_account(n) FROM generate_series(11, 15) n");
      executeSql(
          "SAVEPOINT s",
          "CREATE TABLE drafts (id int)",
          "ROLLBACK TO s",
          "CREATE UNIQUE INDEX ON accounts (balance) WHERE id > 10");
      assertThat(rows.next() && rows.next() && rows.next()).isTrue();
    }
    connection.commit();
    assertThat(executeSql("SELECT id FROM accounts WHERE id > 10 ORDER BY id"))
        .containsExactly("11", "12", "13");
    assertSqlState("23505", "INSERT INTO accounts VALUES (20, 13)");
  }

  @Test
  void smallUndoSucceedsAfterItsOuterSavepointHasSpilled() throws SQLException {
    executeSql(
        "CREATE TABLE documents (id int PRIMARY KEY, body text)",
        "BEGIN",
        "INSERT INTO documents VALUES (0, '')",
        "SAVEPOINT before_import");
    for (int id = 1; id <= 20; id++) {
      String insertion = "INSERT INTO documents VALUES (" + id + ", repeat('x', 1000000))";
      executeSql(
          "SAVEPOINT s",
          "UPDATE documents SET body = 'undone' WHERE id = 0",
          insertion,
          "ROLLBACK TO s",
          "RELEASE s",
          insertion);
    }
    executeSql("COMMIT");
    assertThat(executeSql("SELECT count(*), sum(length(body)) FROM documents"))
        .containsExactly("21|20000000");
  }

  @Test
  void setvalReadsNoStaleRows() throws SQLException {
    executeSql("CREATE SEQUENCE account_ids", "SET muro.max_staleness = '1min'");
    for (int id = 10; id < 20; id++) {
      executeSql("INSERT INTO accounts VALUES (" + id + ")");
      assertThat(executeSql("SELECT setval('account_ids', (SELECT max(id) FROM accounts))"))
          .containsExactly(Integer.toString(id));
    }
  }
}
