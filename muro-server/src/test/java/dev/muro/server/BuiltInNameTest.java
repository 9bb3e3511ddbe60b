package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

/** A user's functions and tables that have the names of built-in ones. */
class BuiltInNameTest extends ClusterTestBase {
  @Test
  void openWriterCommitsNoResultOfABuiltInFunctionAfterItsNewOverload() throws SQLException {
    String insertion = "INSERT INTO lengths VALUES (length('ab'::varchar))";
    executeSql("CREATE TABLE lengths (n int)", "BEGIN", "INSERT INTO lengths VALUES (0)");
    try (Connection caller = cluster.connect(1);
        Connection other = cluster.connect(0);
        Statement migration = other.createStatement()) {
      TestCluster.executeSql(caller, "BEGIN", insertion);
      migration.execute("CREATE FUNCTION length(varchar) RETURNS int RETURN -1");

      assertThatThrownBy(() -> TestCluster.executeSql(caller, "COMMIT"))
          .hasFieldOrPropertyWithValue("SQLState", "40001");
    }

    assertThat(executeSql(insertion, "COMMIT", "SELECT n FROM lengths ORDER BY n"))
        .containsExactly("-1", "0");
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
