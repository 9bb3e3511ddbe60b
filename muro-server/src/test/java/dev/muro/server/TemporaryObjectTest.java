package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.testing.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The temporary objects of a role without grants disturb no other role. */
@Timeout(180)
class TemporaryObjectTest extends ClusterTestBase {
  private static final String UPDATE_ROW = "UPDATE accounts SET balance = 1 WHERE id = 1";

  private Connection guest;

  @BeforeAll
  static void createAccounts() throws SQLException {
    cluster.executeWhenAvailable(
        0,
        "CREATE ROLE guest; CREATE TABLE accounts (id int PRIMARY KEY, balance int);"
            + "INSERT INTO accounts VALUES (1, 0); GRANT SELECT ON accounts TO guest");
  }

  @BeforeEach
  void connectGuest() throws SQLException {
    guest = cluster.connect(1);
    executeAsGuest("SET ROLE guest");
  }

  /** The cleanup of one test's objects must not run during another test. */
  @AfterEach
  void disconnectGuest() throws Exception {
    executeSql("ROLLBACK");
    guest.close();
    while (cluster.getNode(1).getCatalog().toString().contains("pg_temp_")) {
      Thread.sleep(50);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TEMP VIEW padding_%d AS SELECT '%s'",
        "ALTER TABLE notes ADD padding_%d text DEFAULT '%s'",
        "CREATE FUNCTION pg_temp.padding_%d() RETURNS text LANGUAGE sql AS $$SELECT '%s'$$"
      })
  void definitionsOfOneRoleAreLimited(String template) throws SQLException {
    executeAsGuest("CREATE TEMP TABLE notes (id int)");
    String padding = "x".repeat(3_000_000);

    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 3; index++) {
                executeAsGuest(template.formatted(index, padding));
              }
            })
        .hasFieldOrPropertyWithValue("SQLState", "54000")
        .hasMessageContaining("temporary objects");

    executeSql("CREATE TABLE loans (id int)", "DROP TABLE loans");
    executeAsGuest("DROP TABLE notes");
  }

  @Test
  void droppedRoutinesAndTypesAbortNoOtherTransaction() throws SQLException {
    executeSql("BEGIN", UPDATE_ROW);

    executeAsGuest(
        "CREATE FUNCTION pg_temp.get_one() RETURNS int RETURN 1",
        "CREATE TYPE pg_temp.pair AS (a int, b int); CREATE DOMAIN pg_temp.amount AS int",
        "CREATE FUNCTION pg_temp.get_one(int) RETURNS int RETURN 1",
        "DROP FUNCTION pg_temp.get_one(), pg_temp.get_one(int)",
        "DROP TYPE pg_temp.pair; DROP DOMAIN pg_temp.amount");

    assertThat(executeSql("COMMIT", "SELECT balance FROM accounts")).containsExactly("1");
  }

  @Test
  void temporaryRoutineOfAPermanentDefaultStillFencesItsTable() throws SQLException {
    executeAsGuest(
        "RESET ROLE",
        "CREATE FUNCTION pg_temp.get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "CREATE TABLE fees (id int PRIMARY KEY, fee int DEFAULT pg_temp.get_fee())");
    executeSql("BEGIN", "INSERT INTO fees VALUES (1)");

    executeAsGuest(
        "CREATE OR REPLACE FUNCTION pg_temp.get_fee() RETURNS int LANGUAGE sql AS 'SELECT 2'");

    assertSqlState("40001", "COMMIT");
    executeAsGuest("DROP TABLE fees");
  }

  @Test
  void typeOfAPermanentColumnKeepsNoTemporaryTable() throws Exception {
    executeAsGuest(
        "RESET ROLE",
        "CREATE TEMP TABLE scratch (id int); CREATE TYPE pg_temp.grade AS ENUM ('a')",
        "CREATE TABLE results AS SELECT 'a'::pg_temp.grade AS grade");

    guest.close();

    awaitRow("SELECT 1 WHERE NOT EXISTS (SELECT FROM pg_class WHERE relname = 'scratch')");
    assertThat(executeSql("TABLE results")).containsExactly("a");
    executeSql("DROP TABLE results");
  }

  @Test
  @ExpectedFailure(bug = "temporary-objects-disturb-others", message = "lock timeout")
  void copyIntoATemporaryTableBlocksNoWriter() throws SQLException {
    executeAsGuest(
        "CREATE TEMP TABLE report (id int, balance int)",
        "BEGIN; INSERT INTO report SELECT * FROM accounts");

    executeSql("SET lock_timeout = '1s'", UPDATE_ROW);
  }

  private void executeAsGuest(String... statements) throws SQLException {
    TestCluster.executeSql(guest, statements);
  }
}
