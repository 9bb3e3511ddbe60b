package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A writer's earlier analytic queries conflict with the changes of their rows, and no others. */
class AnalyticReadSetTest extends ClusterTestBase {
  private static final String WRITE = "INSERT INTO reports VALUES (1)";
  private static final String SUM = "SELECT sum(amount) FROM postings WHERE id <= 80000";

  @BeforeAll
  static void createTables() throws SQLException {
    executeConcurrently(
        "CREATE TABLE reports (total bigint)",
        "CREATE TABLE owners (id int PRIMARY KEY, rate int)",
        "INSERT INTO owners SELECT n, 1 FROM generate_series(0, 99999) n",
        "CREATE TABLE postings (id int PRIMARY KEY, day int, owner int, amount int)",
        "CREATE INDEX ON postings (day)",
        "INSERT INTO postings SELECT 2 * n, n / 100, n % 10, 1 FROM generate_series(1, 60000) n",
        "CREATE TABLE parts (id int PRIMARY KEY, day int, owner int, amount int)",
        "ALTER TABLE parts SET (column_groups = 'amount', slice_column = day, slice_bounds = '200')",
        "INSERT INTO parts SELECT * FROM postings",
        "CREATE FUNCTION add_report() RETURNS void LANGUAGE sql AS '" + WRITE + "'",
        """
        CREATE FUNCTION get_rate() RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT rate FROM owners WHERE id = 70000); END'
        """,
        "ANALYZE");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT sum(amount) FROM postings WHERE id BETWEEN 11 AND 80001 \
            | UPDATE postings SET amount = 2 WHERE id IN (10, 80002) | INSERT INTO postings VALUES (80001, 400, 0, 1)
          SELECT sum(amount) FROM postings WHERE id > 20 \
            | DELETE FROM postings WHERE id = 20 | DELETE FROM postings WHERE id = 120000
          SELECT sum(amount) FROM postings WHERE day BETWEEN 140 AND 160 \
            | INSERT INTO postings VALUES (30001, 161, 0, 1) | UPDATE postings SET amount = 2 WHERE id = 30000
          SELECT count(*) FROM postings WHERE day BETWEEN 100 AND 250 \
            | INSERT INTO postings VALUES (30003, 99, 0, 1) | UPDATE postings SET day = 250 WHERE id = 100000
          SELECT id FROM postings WHERE id < 80000 ORDER BY amount DESC, id LIMIT 1 \
            | UPDATE postings SET amount = 999 WHERE id = 80000 | UPDATE postings SET amount = 999 WHERE id = 79998
          SELECT sum(amount) FROM (SELECT * FROM postings WHERE id > 100 ORDER BY id LIMIT 15000) p \
            | INSERT INTO postings VALUES (200001, 900, 0, 1) | INSERT INTO postings VALUES (101, 0, 0, 7)
          SELECT sum(amount * rate) FROM postings p JOIN owners o ON o.id = owner WHERE p.id < 22000 \
            | INSERT INTO postings VALUES (22001, 110, 0, 1) | UPDATE owners SET rate = 2 WHERE id = 3
          SELECT count(rate) FROM postings p LEFT JOIN owners o ON o.id = owner - 1 WHERE p.id < 22000 \
            | INSERT INTO postings VALUES (22003, 110, 0, 1) | INSERT INTO owners VALUES (-1, 1)
          SELECT sum(amount) * get_rate() FROM postings WHERE id < 80000 \
            | INSERT INTO postings VALUES (200003, 900, 0, 1) | UPDATE owners SET rate = 2 WHERE id = 70000
          SELECT sum(amount) FROM postings WHERE id < (SELECT 80000 * rate FROM owners WHERE id = 50) \
            | UPDATE owners SET rate = 2 WHERE id = 51 | UPDATE postings SET amount = 2 WHERE id = 70000
          SELECT sum(amount), (SELECT count(*) FROM postings WHERE owner = 77) FROM postings WHERE id < 80000 \
            | UPDATE owners SET rate = 2 WHERE id = 52 | INSERT INTO postings VALUES (200005, 900, 77, 1)
          SELECT sum(amount) FROM parts WHERE id <= 80000 \
            | UPDATE parts SET amount = 2 WHERE id = 80002 | UPDATE parts SET amount = 2 WHERE id = 80000
          SELECT count(*) FROM parts WHERE id <= 80000 AND amount = 1 AND day >= 200 \
            | DELETE FROM parts WHERE id = 80004 | UPDATE parts SET day = 300 WHERE id = 2
          """)
  void queryConflictsOnlyWithChangesOfItsRange(
      String query, String unrelatedChange, String conflictingChange) throws SQLException {
    executeSql("BEGIN", query);
    executeConcurrently(unrelatedChange);
    executeSql(WRITE, "COMMIT");

    List<String> rows = executeSql("BEGIN", query);
    executeConcurrently(conflictingChange);
    assertSqlState("40001", WRITE + "; COMMIT");
    assertThat(executeSql("ROLLBACK", query)).isNotEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT add_report()",
        "DO 'BEGIN " + WRITE + "; END'",
        "WITH added AS (" + WRITE + " RETURNING 1) SELECT * FROM added",
        "CREATE TABLE totals (total bigint)",
        "SAVEPOINT s; " + WRITE + "; ROLLBACK TO s; " + WRITE
      })
  void everyKindOfWriteValidatesTheQuery(String write) throws SQLException {
    executeSql("BEGIN", SUM);
    incrementAmount(500);
    assertSqlState("40001", write + "; COMMIT");
  }

  @Test
  void copyValidatesTheQuery() throws Exception {
    executeSql("BEGIN", SUM);
    incrementAmount(500);
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY reports FROM STDIN", new StringReader("1\n"));
    assertSqlState("40001", "COMMIT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id, amount | UPDATE postings SET amount = amount + 1 WHERE id = 59000
          id | DELETE FROM postings WHERE id = 58998
          id | INSERT INTO postings VALUES (58997, 294, 0, 1)
          """)
  void rowsThatACursorReturnsAfterTheFirstWriteAreValidated(String columns, String change)
      throws SQLException {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(5000);
      ResultSet rows =
          statement.executeQuery("SELECT " + columns + " FROM postings ORDER BY id LIMIT 30000");
      executeSql(WRITE);
      executeConcurrently(change);
      int lastId = 0;
      while (rows.next()) {
        lastId = rows.getInt(1);
      }
      assertThat(lastId).isGreaterThan(59_000);
    }
    assertSqlState("40001", "COMMIT");
  }

  @Test
  void scanConflictsOnlyWithTheRowsOfItsFilter() throws SQLException {
    String query = "SELECT sum(amount) FROM postings WHERE owner = 3";
    List<String> rows = executeSql("BEGIN", query);
    executeConcurrently("INSERT INTO postings VALUES (200007, 900, 4, 1)");
    assertThat(executeSql(WRITE, "COMMIT", query)).isEqualTo(rows);
  }

  private static void incrementAmount(int id) throws SQLException {
    executeConcurrently("UPDATE postings SET amount = amount + 1 WHERE id = " + id);
  }

  private static void executeConcurrently(String... statements) throws SQLException {
    try (Connection writer = cluster.connect(0)) {
      TestCluster.executeSql(writer, statements);
    }
  }
}
