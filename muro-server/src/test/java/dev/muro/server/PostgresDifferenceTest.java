package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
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
  void keepsTheFieldOrderOfAStartupOption() throws SQLException {
    try (Connection other =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/muro?options=--DateStyle=ISO,DMY"
                .formatted(cluster.getSqlPort(3)),
            "muro",
            "secret")) {
      assertThat(TestCluster.executeSql(other, "SELECT date '03.04.2027'"))
          .containsExactly("2027-04-03");
    }
  }

  @Test
  void readsAGuardedVolatileSubqueryOnce() throws SQLException {
    List<String> plan =
        executeSql(
            "CREATE FUNCTION copy_number(x int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN x; END'",
            "EXPLAIN ANALYZE SELECT count(*) FROM generate_series(1, 1000) a WHERE a = 1 OR a IN (SELECT copy_number(b) FROM generate_series(1, 1000) b)");
    assertThat(
            Pattern.compile("actual rows=(\\d+)")
                .matcher(plan.toString())
                .results()
                .map(match -> Long.valueOf(match.group(1))))
        .as("the row counts of %s", plan)
        .contains(1000L)
        .allMatch(rowCount -> rowCount <= 1000);
  }

  @Test
  void refusesSlicesOfSeveralDimensions() {
    assertSqlState("0A000", "SELECT (ARRAY[1, 2, 3])[2:3][1]");
  }

  @Test
  void truncatesIdentifiersByBytes() throws SQLException {
    assertThat(
            executeSql("SELECT %s FROM (SELECT 1 %s) t".formatted("é".repeat(31), "é".repeat(40))))
        .containsExactly("1");
  }

  @Test
  void knowsTheSummerTimeOfOsloBefore1970() throws SQLException {
    assertThat(executeSql("SELECT timestamptz '1962-07-01 12:00Z' AT TIME ZONE 'Europe/Oslo'"))
        .containsExactly("1962-07-01 14:00:00");
  }

  @Test
  void dividesTheMatchOfAPatternWithABackReference() throws SQLException {
    assertThat(executeSql("SELECT regexp_match('abcdxx', '(a|ab)(c|bcd)(d?)(x)\\4')"))
        .containsExactly("{ab,c,d,x}");
  }

  @Test
  void roundsStatisticsAsPostgresDoes() throws SQLException {
    assertThat(
            executeSql(
                "SELECT concat_ws(' ', variance(x), corr(y, x), regr_intercept(y, x), covar_pop(y, x)) FROM (SELECT 0.1::float8 * g, 1000 + 1 / g::float8 FROM generate_series(1, 7) g) t (x, y)"))
        .containsExactly(
            "0.04666666666666667 -0.8580425256143314 1000.8520408163267 -0.04816326530613619");
  }

  @Test
  void addsFloatsInTheOrderOfTheAggregate() throws SQLException {
    assertThat(
            executeSql(
                "SELECT concat_ws(' ', sum(x ORDER BY abs(x)), sum(x ORDER BY abs(x) DESC), avg(x::real ORDER BY x * x DESC)) FROM unnest('{1e20,1,-1e20}'::float8[]) x"))
        .containsExactly("0 1 0.3333333333333333");
  }

  @Test
  void describesTheTableOfAResultColumn() throws SQLException {
    executeSql("CREATE TABLE described (id int PRIMARY KEY)");
    try (PreparedStatement statement = connection.prepareStatement("SELECT id FROM described")) {
      assertThat(statement.getMetaData().getTableName(1))
          .as("the table of the column")
          .isEqualTo("described");
    }
  }

  @Test
  void lockingCursorSkipsARowThatItsTransactionHasDeleted() throws SQLException {
    executeSql("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2)");
    connection.setAutoCommit(false);
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT id FROM jobs ORDER BY id FOR UPDATE")) {
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery();
      assertThat(rows.next()).isTrue();
      executeSql("DELETE FROM jobs");
      assertThat(rows.next()).as("a row after the deletion").isFalse();
    }
  }

  @Test
  void runsNoSubqueryBeyondTheLimit() throws SQLException {
    assertThat(
            executeSql(
                "SELECT x FROM generate_series(1, 3) x WHERE (SELECT sum(6 / (3 - y)) FROM generate_series(1, 3) y WHERE y = x) > 0 LIMIT 1"))
        .containsExactly("1");
  }

  /** "Aa" and "BB" have one hash. */
  @Test
  void resultHasItsOwnCompositeType() throws SQLException {
    executeSql("CREATE TYPE \"Aa\" AS (x int)", "CREATE TYPE \"BB\" AS (y text)");
    try (PreparedStatement query =
        connection.prepareStatement("SELECT NULL::\"Aa\", NULL::\"BB\"")) {
      assertThat(query.getMetaData().getColumnTypeName(1)).isEqualTo("Aa");
      assertThat(query.getMetaData().getColumnTypeName(2)).isEqualTo("BB");
    }
  }

  @Test
  void testsNoPairBeyondTheLimit() throws SQLException {
    assertThat(
            executeSql(
                "SELECT x FROM generate_series(1, 3) x JOIN generate_series(1, 3) y ON x = y AND 6 / (6 - x - y) > 0 LIMIT 1"))
        .containsExactly("1");
  }

  @Test
  void testsNoRowBeyondTheLimit() throws SQLException {
    assertThat(executeSql("SELECT g FROM generate_series(1, 3) g WHERE 6 / (3 - g) > 0 LIMIT 1"))
        .containsExactly("1");
  }

  @Test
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
