package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The open differences from PostgreSQL in row values. */
class OpenRowValueBugsTest extends ClusterTestBase {
  @Test
  @ExpectedFailure(bug = "row-value-differences", message = "to contain exactly")
  void outerJoinKeepsARowOfNulls() throws SQLException {
    executeSql("CREATE TABLE blanks (n int)", "INSERT INTO blanks VALUES (NULL)");

    assertThat(executeSql("SELECT to_jsonb(b) FROM (SELECT 1) one LEFT JOIN blanks b ON true"))
        .containsExactly("{\"n\": null}");
  }

  @Test
  @ExpectedFailure(bug = "row-value-differences", message = "42601")
  void assignmentToAFieldIsReportedAsUnsupported() throws SQLException {
    executeSql("CREATE TYPE price AS (cents int)", "CREATE TABLE offers (amount price)");

    assertSqlState("0A000", "UPDATE offers SET amount.cents = 1");
  }
}
