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
  void tableWithACatalogNameNeedsItsSchema() throws SQLException {
    executeSql("CREATE TABLE pg_tables (id int)", "INSERT INTO public.pg_tables VALUES (1)");

    assertSqlState("0A000", "DELETE FROM pg_tables");
    assertSqlState("0A000", "SET search_path = public, pg_catalog; TABLE pg_tables");
    assertThat(executeSql("TABLE public.pg_tables")).containsExactly("1");
  }
}
