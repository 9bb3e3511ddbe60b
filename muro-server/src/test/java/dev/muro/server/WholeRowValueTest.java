package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Whole-row values in outer joins, and assignments to fields. */
class WholeRowValueTest extends ClusterTestBase {
  @Test
  void outerJoinKeepsARowOfNulls() throws SQLException {
    executeSql("CREATE TABLE blanks (n int)", "INSERT INTO blanks VALUES (NULL)");

    assertThat(executeSql("SELECT to_jsonb(b) FROM (SELECT 1) one LEFT JOIN blanks b ON true"))
        .containsExactly("{\"n\": null}");
    assertThat(
            executeSql(
                "SELECT i || coalesce(to_jsonb(b)::text, '-') FROM generate_series(1, 2) i LEFT JOIN (SELECT n FROM blanks) b ON i = 1 ORDER BY i"))
        .containsExactly("1{\"n\": null}", "2-");
    assertThat(
            executeSql(
                "SELECT count(a) || ' ' || count(b) || ' ' || count(*) FROM (SELECT n FROM blanks) a FULL JOIN blanks b ON a.n = b.n"))
        .containsExactly("1 1 2");
    assertThat(
            executeSql(
                "SELECT to_jsonb(b) FROM (SELECT n FROM blanks) b RIGHT JOIN blanks c ON true GROUP BY 1"))
        .containsExactly("{\"n\": null}");
    assertSqlState(
        "42803", "SELECT b FROM blanks a LEFT JOIN (SELECT 1 AS m) b ON true GROUP BY m");
    assertSqlState("42803", "SELECT b FROM blanks a LEFT JOIN blanks b ON true GROUP BY b.n");
  }

  @Test
  void assignmentToAFieldIsReportedAsUnsupported() throws SQLException {
    executeSql("CREATE TYPE price AS (cents int)", "CREATE TABLE offers (amount price)");

    assertSqlState("0A000", "UPDATE offers SET amount.cents = 1");
  }
}
