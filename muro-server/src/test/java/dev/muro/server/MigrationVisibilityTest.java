package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An open transaction uses a definition that a migration has replaced, without meeting a fence. */
class MigrationVisibilityTest extends ClusterTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      CREATE VIEW rates AS SELECT 1 AS rate; CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT rate FROM rates' \
        | CREATE OR REPLACE VIEW rates AS SELECT 2 AS rate | SELECT get_rate()
      CREATE TABLE periods (id int PRIMARY KEY); CREATE VIEW closed AS SELECT id FROM periods WHERE id < 5 \
        | CREATE OR REPLACE VIEW closed AS SELECT id FROM periods WHERE id < 6 | SELECT id FROM closed WHERE id >= 5
      CREATE TABLE fees (amount int CONSTRAINT small CHECK (amount < 5)) | ALTER TABLE fees DROP CONSTRAINT small; SELECT 1 \
        | DO 'BEGIN INSERT INTO fees VALUES (7); EXCEPTION WHEN check_violation THEN NULL; END'
      CREATE TABLE codes (code int CONSTRAINT nonzero CHECK (1 / code >= 0)) | ALTER TABLE codes DROP CONSTRAINT nonzero; SELECT 1 \
            | DO 'BEGIN INSERT INTO codes VALUES (0); EXCEPTION WHEN division_by_zero THEN NULL; END'
          SELECT 1 | CREATE TABLE added (id int) | DO 'BEGIN PERFORM 1 FROM added; EXCEPTION WHEN undefined_table THEN NULL; END'
      CREATE TYPE size AS ENUM ('s') | ALTER TYPE size ADD VALUE 'm' | DO $$BEGIN PERFORM 'm'::size; EXCEPTION WHEN others THEN NULL; END$$
      """)
  void writerThatUsedAReplacedDefinitionDoesNotCommit(
      String setup, String migration, String statement) throws SQLException {
    beginWriter(setup);
    runMigration(migration);

    assertThatThrownBy(() -> executeSql(statement, "COMMIT"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          TABLE later_table | CREATE TABLE later_table (id int)
          INSERT INTO later_table VALUES (1) | CREATE TABLE later_table (id int)
          SELECT note FROM applied_steps | ALTER TABLE applied_steps ADD note text
          SELECT 'late'::phase | ALTER TYPE phase ADD VALUE 'late'
          SELECT ?::phase | ALTER TYPE phase ADD VALUE 'late'
          SELECT 'later_table'::regclass | CREATE TABLE later_table (id int)
          TABLE ratios | CREATE OR REPLACE VIEW ratios AS SELECT 1 AS ratio
          """)
  void readerKeepsTheSnapshotOfItsFirstError(String failing, String migration) throws SQLException {
    for (String begin :
        List.of("BEGIN", "BEGIN READ ONLY", "BEGIN; SELECT 1", "BEGIN READ ONLY; SELECT 1")) {
      executeSql(
          "CREATE TABLE applied_steps (id int PRIMARY KEY); CREATE TYPE phase AS ENUM ('early'); CREATE VIEW ratios AS SELECT 1 / 0 AS ratio",
          begin,
          "SAVEPOINT probe");
      String sqlState = catchSqlState(failing);
      runMigration("INSERT INTO applied_steps VALUES (1); " + migration);
      var rows = executeSql("ROLLBACK TO probe", "SELECT id FROM applied_steps");
      if (!failing.startsWith("INSERT")) {
        assertThat(catchSqlState(failing)).as(begin).isEqualTo(sqlState);
      }
      executeSql(
          "ROLLBACK TO probe",
          "COMMIT",
          "DROP TABLE IF EXISTS applied_steps, later_table; DROP TYPE phase; DROP VIEW ratios");

      assertThat(rows).as("rows of the migration after %s", begin).isEmpty();
    }
  }

  /** Returns the SQLSTATE of {@code failing}, whose parameter, if any, is the label "late". */
  private String catchSqlState(String failing) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(failing)) {
      if (failing.contains("?")) {
        query.setObject(1, "late", Types.OTHER);
      }
      return assertThrows(SQLException.class, query::execute).getSQLState();
    }
  }

  @Test
  void survivedViolationDependsOnlyOnEarlierConstraints() throws SQLException {
    surviveViolation(
        "CREATE TABLE loans (amount int CONSTRAINT small CHECK (amount < 5))",
        "CREATE TABLE unrelated (id int PRIMARY KEY)");
    executeSql("COMMIT");
    surviveViolation("SELECT 1", "ALTER TABLE loans DROP CONSTRAINT small; SELECT 1");

    assertSqlState("40001", "COMMIT");
  }

  @ParameterizedTest
  @CsvSource({"5min, READ ONLY", "0, READ ONLY", "0, READ WRITE"})
  void readerKeepsAViewWithoutTables(String maxStaleness, String mode) throws SQLException {
    executeSql(
        "CREATE OR REPLACE VIEW limits AS SELECT 1 AS amount",
        "SET muro.max_staleness = '" + maxStaleness + "'",
        "BEGIN " + mode,
        "TABLE limits");
    runMigration("CREATE OR REPLACE VIEW limits AS SELECT 2 AS amount");

    assertThat(executeSql("TABLE limits")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT 1 / (id - 1) FROM requests", "SELECT (id || 'x')::int FROM requests"})
  void survivedDataErrorIgnoresUnrelatedChanges(String query) throws SQLException {
    beginWriter("DROP TABLE IF EXISTS notes, drafts; CREATE TABLE notes (id int)");
    assertThatThrownBy(() -> executeSql("SAVEPOINT attempt", query))
        .isInstanceOf(SQLException.class);
    runMigration("CREATE TABLE drafts (id int PRIMARY KEY); ALTER TABLE notes ADD body text");

    assertThat(executeSql("ROLLBACK TO attempt", "COMMIT", "SELECT count(*) FROM drafts"))
        .containsExactly("0");
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT INTO cards VALUES (1) ON CONFLICT (id) DO NOTHING, CREATE UNIQUE INDEX ON cards (id); SELECT 1",
    "SELECT FROM branches, CREATE TABLE branches (id int)",
    "SELECT pin FROM cards, ALTER TABLE cards ADD pin int; SELECT 1"
  })
  void survivedBindingErrorDependsOnTheMissingObject(String query, String migration)
      throws SQLException {
    beginWriter("CREATE TABLE IF NOT EXISTS cards (id int)");
    assertThatThrownBy(() -> executeSql("SAVEPOINT attempt", query))
        .hasMessageMatching("(?s).*(does not exist|no unique).*");
    runMigration(migration);

    assertSqlState("40001", "ROLLBACK TO attempt; COMMIT");
  }

  @Test
  void errorInTheFirstRoutineOfAWriterIsValidated() throws SQLException {
    executeSql(
        "CREATE TYPE grade AS ENUM ('a')",
        "CREATE TABLE grades (id int)",
        "BEGIN",
        "DO $$BEGIN PERFORM 'b'::grade; EXCEPTION WHEN others THEN INSERT INTO grades VALUES (1); END$$");
    runMigration("ALTER TYPE grade ADD VALUE 'b'");

    assertSqlState("40001", "COMMIT");
  }

  @Test
  void bindingErrorBeforeTheFirstStatementIsValidated() throws SQLException {
    assertSqlState("42P01", "BEGIN; SAVEPOINT attempt; SELECT FROM regions");
    runMigration("CREATE TABLE regions (id int)");

    assertThat(
            catchThrowable(
                () ->
                    executeSql("ROLLBACK TO attempt", "INSERT INTO regions VALUES (1)", "COMMIT")))
        .as("the error of the commit")
        .hasFieldOrPropertyWithValue("SQLState", "40001");
  }

  @Test
  void writerThatReadAViewWithoutTablesBlocksNoOtherChange() throws SQLException {
    beginWriter("CREATE VIEW constants AS SELECT 1 AS amount");
    executeSql("TABLE constants");
    runMigration("SET lock_timeout = '300ms'; CREATE TABLE others (id int)");

    assertThat(executeSql("COMMIT", "SELECT count(*) FROM others")).containsExactly("0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          INSERT INTO slips VALUES (1, NULL, 2) | ALTER TABLE slips ADD amount int
          INSERT INTO slips VALUES (1, 'late') | ALTER TYPE stage ADD VALUE 'late'
          INSERT INTO totals VALUES (1) | DROP VIEW totals; CREATE TABLE totals (id int); DROP TABLE totals
          SELECT nextval('tickets') | CREATE SEQUENCE tickets
          SELECT nextval(lower('TICKETS')) | CREATE SEQUENCE tickets
          SELECT round('a'::text) | CREATE FUNCTION round(text) RETURNS int RETURN 1
          DO $$BEGIN PERFORM 'tickets'::regclass; END$$ | CREATE SEQUENCE tickets
          """)
  void survivedErrorConflictsOnlyWithTheMigrationThatRemovesItsCause(
      String failing, String migration) throws SQLException {
    executeSql("CREATE TABLE IF NOT EXISTS requests (id int)");
    for (String begin : List.of("BEGIN", "BEGIN; INSERT INTO requests VALUES (1)")) {
      executeSql(
          "CREATE TYPE stage AS ENUM ('new'); CREATE TABLE slips (id int, stage stage); CREATE VIEW totals AS SELECT 1");
      surviveError(begin, failing);
      runMigration("COMMENT ON TABLE slips IS 'unrelated'");
      executeSql("COMMIT");
      surviveError(begin, failing);
      runMigration(migration + "; SELECT 1");
      assertSqlState("40001", "COMMIT");
      executeSql(
          "DROP TABLE slips; DROP TYPE stage; DROP VIEW IF EXISTS totals; DROP SEQUENCE IF EXISTS tickets; DROP FUNCTION IF EXISTS round(text)");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'vouchers'", "lower('VOUCHERS')"})
  void readerDoesNotSeeASequenceFromAfterItsSnapshot(String name) throws SQLException {
    executeSql(
        "CREATE TABLE IF NOT EXISTS requests (id int)",
        "DROP SEQUENCE IF EXISTS vouchers",
        "BEGIN",
        "TABLE requests");
    runMigration("CREATE SEQUENCE vouchers");

    assertSqlState("42P01", "SELECT nextval(" + name + ")");
  }

  @Test
  void rejectedLabelOfAParameterIsValidated() throws SQLException {
    beginWriter("CREATE TYPE tier AS ENUM ('basic')");
    executeSql("SAVEPOINT attempt");
    try (PreparedStatement query = connection.prepareStatement("SELECT ?::tier")) {
      query.setObject(1, "gold", Types.OTHER);
      assertThatThrownBy(query::execute).hasFieldOrPropertyWithValue("SQLState", "22P02");
    }
    runMigration("ALTER TYPE tier ADD VALUE 'gold'");
    assertSqlState("40001", "ROLLBACK TO attempt; COMMIT");
  }

  @Test
  void firstSchemaChangeValidatesAnEarlierBindingError() throws SQLException {
    assertSqlState("42P01", "BEGIN; SAVEPOINT attempt; SELECT FROM versions");
    runMigration("CREATE TABLE versions (id int)");
    assertSqlState("40001", "ROLLBACK TO attempt; CREATE TABLE first_version (id int)");
  }

  @Test
  void readerCommitsAfterAnOutdatedBindingError() throws SQLException {
    assertSqlState("42P01", "BEGIN; SAVEPOINT attempt; SELECT FROM desks");
    runMigration("CREATE TABLE desks (id int)");
    assertThat(
            executeSql(
                "ROLLBACK TO attempt",
                "SELECT FROM pg_class",
                "COMMIT",
                "SELECT count(*) FROM desks"))
        .containsExactly("0");
  }

  @Test
  void changeOfAViewWithoutTablesWaitsForItsWriters() throws SQLException {
    String migration = "CREATE OR REPLACE VIEW ceilings AS SELECT 2 AS amount";
    beginWriter("CREATE VIEW ceilings AS SELECT 1 AS amount; CREATE VIEW caps AS TABLE ceilings");
    executeSql("TABLE caps");
    assertThatThrownBy(() -> runMigration("SET lock_timeout = '300ms'; " + migration))
        .hasFieldOrPropertyWithValue("SQLState", "55P03");
    assertThat(executeSql("TABLE caps")).containsExactly("1");
    executeSql("COMMIT");
    runMigration(migration);
    assertThat(executeSql("TABLE caps")).containsExactly("2");
  }

  /** Leaves a block open that has rolled back the error of {@code failing}, and then written. */
  private void surviveError(String begin, String failing) throws SQLException {
    executeSql(begin, "SAVEPOINT attempt");
    assertThatThrownBy(() -> executeSql(failing)).isInstanceOf(SQLException.class);
    executeSql("ROLLBACK TO attempt", "INSERT INTO requests VALUES (2)");
  }

  private void surviveViolation(String setup, String migration) throws SQLException {
    beginWriter(setup);
    runMigration(migration);
    assertSqlState("23514", "SAVEPOINT attempt; INSERT INTO loans VALUES (7)");
    executeSql("ROLLBACK TO attempt");
  }

  private void beginWriter(String setup) throws SQLException {
    executeSql(
        "CREATE TABLE IF NOT EXISTS requests (id int)",
        setup,
        "BEGIN",
        "INSERT INTO requests VALUES (1)");
  }

  private static void runMigration(String sql) throws SQLException {
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, sql);
    }
  }
}
