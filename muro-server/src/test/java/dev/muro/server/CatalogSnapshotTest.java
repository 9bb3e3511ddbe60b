package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The system catalog and routines follow a transaction's isolation, as rows do. */
class CatalogSnapshotTest extends ClusterTestBase {
  private static final String COUNT_TABLES =
      "SELECT count(*) FROM pg_tables WHERE tablename = 'added'";

  @ParameterizedTest
  @ValueSource(
      strings = {
        COUNT_TABLES,
        "SELECT get_fee()",
        "SELECT count_tables()",
        "SELECT count(to_regclass('added'))"
      })
  void readerKeepsTheDefinitionsOfItsFirstStatement(String query) throws SQLException {
    for (String begin : List.of("BEGIN", "BEGIN READ ONLY")) {
      executeElsewhere(
          "DROP TABLE IF EXISTS added",
          "CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 0'",
          "CREATE OR REPLACE FUNCTION count_tables() RETURNS bigint LANGUAGE sql AS $$"
              + COUNT_TABLES
              + "$$");
      assertThat(executeSql(begin, query)).containsExactly("0");
      executeElsewhere(
          "CREATE TABLE added (id int)",
          "CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1'");
      assertThat(executeSql(query)).as(begin).containsExactly("0");
      assertThat(executeSql("COMMIT", query)).containsExactly("1");
    }
  }

  @Test
  void staleReaderAtAnIdleNodeKeepsItsRoutine() throws Exception {
    executeElsewhere("CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 0'");
    executeSql("SET muro.max_staleness = '5min'");
    // The catalog lease expires.
    Thread.sleep(2500);
    executeSql("BEGIN READ ONLY", "SELECT get_rate()");
    executeElsewhere(
        "CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 1'");
    assertThat(executeSql("SELECT get_rate()")).containsExactly("0");
  }

  @Test
  void writerFailsIfTheCatalogThatItReadHasChanged() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS added",
        "CREATE TABLE counts (total bigint)",
        "BEGIN",
        "INSERT INTO counts " + COUNT_TABLES);
    executeElsewhere("CREATE TABLE added (id int)");
    assertSqlState("40001", "COMMIT");
    assertThat(executeSql("ROLLBACK", "TABLE counts")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO totals VALUES (1)", "CREATE TABLE added (id int)"})
  void writerOutlastsANewLayout(String write) throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS added, totals, files",
        "CREATE TABLE totals (total int)",
        "CREATE TABLE files (id int PRIMARY KEY, content text)",
        "BEGIN",
        COUNT_TABLES);
    executeElsewhere("ALTER TABLE files SET (column_groups = 'content')");
    assertThat(executeSql(write, "COMMIT", "SELECT count(*) + (" + COUNT_TABLES + ") FROM totals"))
        .containsExactly("1");
  }

  private static void executeElsewhere(String... statements) throws SQLException {
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, statements);
    }
  }
}
