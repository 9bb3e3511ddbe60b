package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

/** A user's functions and tables that have the names of built-in ones. */
class BuiltInNameTest extends ClusterTestBase {
  @Test
  void openWriterDoesNotCommitAfterANewOverloadOfABuiltInFunction() throws SQLException {
    executeSql(
        "CREATE TABLE lengths (n int PRIMARY KEY)", "BEGIN", "INSERT INTO lengths VALUES (0)");
    try (Connection other = cluster.connect(0);
        Statement migration = other.createStatement()) {
      migration.execute("CREATE FUNCTION length(varchar) RETURNS int RETURN -1");
    }

    assertSqlState("40001", "INSERT INTO lengths VALUES (length('ab'::varchar)); COMMIT");
    executeSql("ROLLBACK");
  }

  @Test
  void catalogRelationHidesUserTable() throws SQLException {
    assertThat(executeSql("CREATE TABLE pg_tables (id int)", "SELECT 1 FROM pg_tables"))
        .as("rows of pg_tables")
        .isNotEmpty();
  }

  @Test
  void setFunctionFollowsSearchPath() throws SQLException {
    executeSql(
        "CREATE FUNCTION generate_series(int, int) RETURNS SETOF int LANGUAGE sql AS 'SELECT 42'",
        "SET search_path = public, pg_catalog");

    assertThat(executeSql("SELECT * FROM generate_series(1, 2)"))
        .as("rows of generate_series")
        .containsExactly("42");
  }
}
