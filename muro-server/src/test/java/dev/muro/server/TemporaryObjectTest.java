package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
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
  void typeOfAPermanentColumnKeepsNoOtherTemporaryObject() throws Exception {
    executeAsGuest(
        "CREATE TEMP TABLE scratch (id int); CREATE TYPE pg_temp.grade AS ENUM ('a')",
        "CREATE DOMAIN pg_temp.mark AS pg_temp.grade; CREATE TYPE pg_temp.pair AS (mark pg_temp.mark)",
        "RESET ROLE",
        "CREATE TABLE results AS SELECT 'a'::pg_temp.grade AS grade, '(a)'::pg_temp.pair AS pair",
        "CREATE FUNCTION pg_temp.skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
        "CREATE TRIGGER skip_row BEFORE INSERT ON results FOR EACH ROW EXECUTE FUNCTION pg_temp.skip_row()");

    guest.close();

    awaitRow("SELECT 1 WHERE NOT EXISTS (SELECT FROM pg_class WHERE relname = 'scratch')");
    assertThat(
            executeSql(
                "INSERT INTO results TABLE results", "SELECT grade || pair::text FROM results"))
        .containsExactly("a(a)", "a(a)");
    assertThat(
            executeSql(
                "SELECT format_type(atttypid, NULL) || ' ' || pg_get_userbyid(typowner) FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = 'results'::regclass AND attnum > 0 ORDER BY attnum"))
        .as("types that a dump includes")
        .containsExactly("retained_1_grade guest", "retained_1_pair guest");
    executeSql(
        "DROP TABLE results; DROP TYPE retained_1_pair; DROP DOMAIN retained_1_mark; DROP TYPE retained_1_grade");
  }

  /** The forms share a session, since each session's cleanup takes seconds. */
  @Test
  void copyIntoATemporaryTableBlocksNoWriter() throws SQLException {
    for (String copy :
        List.of(
            "BEGIN; INSERT INTO report SELECT * FROM accounts",
            "BEGIN READ ONLY; TABLE accounts; INSERT INTO report SELECT * FROM accounts",
            "BEGIN; INSERT INTO report VALUES (1, 0); TABLE accounts;"
                + "UPDATE report SET balance = a.balance FROM accounts a WHERE a.id = report.id",
            "BEGIN; DO $$ BEGIN INSERT INTO report SELECT * FROM accounts; END $$")) {
      executeSql("UPDATE accounts SET balance = 5");
      executeAsGuest("CREATE TEMP TABLE report (id int PRIMARY KEY, balance int)", copy);

      executeSql("SET lock_timeout = '5s'", UPDATE_ROW);

      executeAsGuest("UPDATE report SET balance = balance + 1 WHERE id = 1");
      assertThat(TestCluster.executeSql(guest, "SELECT balance FROM accounts"))
          .as(copy)
          .containsExactly("5");
      assertThat(TestCluster.executeSql(guest, "COMMIT", "SELECT balance FROM report"))
          .as(copy)
          .containsExactly("6");
      executeAsGuest("DROP TABLE report");
    }
  }

  @Test
  void permanentWriteValidatesTheCopyAndItsRetryLocks() throws SQLException {
    executeSql("CREATE TABLE totals (balance int)");
    executeAsGuest(
        "RESET ROLE; CREATE TEMP TABLE report (id int, balance int)",
        "CREATE FUNCTION pg_temp.add_total() RETURNS trigger LANGUAGE plpgsql"
            + " AS $$ BEGIN INSERT INTO totals VALUES (OLD.balance); RETURN NULL; END $$",
        "CREATE TRIGGER add_total AFTER DELETE ON report"
            + " FOR EACH ROW EXECUTE FUNCTION pg_temp.add_total()");
    for (String write :
        List.of(
            "DELETE FROM report",
            "INSERT INTO totals SELECT balance FROM report",
            "DO $$ BEGIN INSERT INTO totals SELECT balance FROM report; END $$")) {
      executeAsGuest("TRUNCATE report");
      executeSql("UPDATE accounts SET balance = 5; DELETE FROM totals");
      String copy = "INSERT INTO report SELECT * FROM accounts AS source_" + write.length();
      executeAsGuest("BEGIN", copy);
      executeSql("SET lock_timeout = '5s'", UPDATE_ROW);

      assertThatThrownBy(() -> executeAsGuest(write, "COMMIT"), write)
          .hasFieldOrPropertyWithValue("SQLState", "40001");

      executeAsGuest("ROLLBACK", "BEGIN", copy);
      executeSql("SET lock_timeout = '100ms'");
      assertSqlState("55P03", "UPDATE accounts SET balance = 2 WHERE id = 1");
      executeAsGuest(write, "COMMIT");
      assertThat(executeSql("RESET lock_timeout", "TABLE totals")).containsExactly("1");
    }
  }

  private void executeAsGuest(String... statements) throws SQLException {
    TestCluster.executeSql(guest, statements);
  }
}
