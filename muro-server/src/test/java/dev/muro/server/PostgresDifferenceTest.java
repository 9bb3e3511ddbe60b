package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.muro.testing.ExpectedFailure;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.postgresql.PGStatement;

/** Shows where an answer differs from that of PostgreSQL 15 on Debian. */
class PostgresDifferenceTest extends ClusterTestBase {
  @Test
  void currentSettingAgreesWithShow() throws SQLException {
    assertThat(executeSql("BEGIN READ ONLY", "SELECT current_setting('transaction_read_only')"))
        .containsExactly("on");
  }

  @Test
  void infersAnIndexWhoseSubscriptIsStoredAsAnOperator() throws SQLException {
    assertThat(
            executeSql(
                "CREATE TABLE tagged (tags jsonb)",
                "CREATE UNIQUE INDEX ON tagged ((tags -> 0))",
                "INSERT INTO tagged VALUES ('[1]'), ('[1]') ON CONFLICT ((tags[0])) DO NOTHING RETURNING tags"))
        .containsExactly("[1]");
  }

  @Test
  void refusesSlicesOfSeveralDimensions() {
    assertSqlState("0A000", "SELECT (ARRAY[1, 2, 3])[2:3][1]");
  }

  @Test
  @ExpectedFailure(bug = "long-identifiers", message = "column \"é{31}\" does not exist")
  void truncatesIdentifiersByBytes() throws SQLException {
    assertThat(
            executeSql("SELECT %s FROM (SELECT 1 %s) t".formatted("é".repeat(31), "é".repeat(40))))
        .containsExactly("1");
  }

  @Test
  @ExpectedFailure(bug = "zone-history", message = "1962-07-01 13:00:00")
  void knowsTheSummerTimeOfOsloBefore1970() throws SQLException {
    assertThat(executeSql("SELECT timestamptz '1962-07-01 12:00Z' AT TIME ZONE 'Europe/Oslo'"))
        .containsExactly("1962-07-01 14:00:00");
  }

  @Test
  @ExpectedFailure(bug = "regex-match-choice", message = "\\{a,bcd,")
  void dividesTheMatchOfAPatternWithABackReference() throws SQLException {
    assertThat(executeSql("SELECT regexp_match('abcdxx', '(a|ab)(c|bcd)(d?)(x)\\4')"))
        .containsExactly("{ab,c,d,x}");
  }

  @Test
  @ExpectedFailure(
      bug = "float-arithmetic",
      message = "1\\.3572088082974534",
      deterministic = false)
  void roundsAsTheGnuCLibraryDoes() throws SQLException {
    assertThat(executeSql("SELECT cbrt(2.5::float8)")).containsExactly("1.3572088082974532");
  }

  @Test
  @ExpectedFailure(bug = "json-differences", message = "the error of CREATE INDEX")
  void refusesAnIndexOnJson() throws SQLException {
    executeSql("CREATE TABLE documents (body json)");
    assertThat(catchThrowable(() -> executeSql("CREATE INDEX ON documents (body)")))
        .as("the error of CREATE INDEX")
        .isNotNull();
  }

  @Test
  @ExpectedFailure(bug = "failure-for-discarded-rows", message = "division by zero")
  void testsNoRowBeyondTheLimit() throws SQLException {
    assertThat(executeSql("SELECT g FROM generate_series(1, 3) g WHERE 6 / (3 - g) > 0 LIMIT 1"))
        .containsExactly("1");
  }

  @Test
  @ExpectedFailure(bug = "prepared-time-literal", message = "-32400")
  void readsATimeLiteralWhenItsStatementIsPrepared() throws SQLException {
    executeSql("SET TimeZone = 'UTC'");
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT extract(epoch FROM timestamptz '1970-01-01')::int")) {
      statement.unwrap(PGStatement.class).setPrepareThreshold(1);
      statement.execute();
      executeSql("SET TimeZone = 'Asia/Tokyo'");
      ResultSet rows = statement.executeQuery();
      assertThat(rows.next()).isTrue();
      assertThat(rows.getInt(1)).isZero();
    }
  }
}
