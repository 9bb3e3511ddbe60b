package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Statements that differ only in their literals share a plan, and still agree with PostgreSQL. */
class QueryTemplateTest extends ClusterTestBase {
  private static final String SCHEMA =
      """
      CREATE TYPE mood AS ENUM ('a', 'b'); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
      CREATE TABLE items (id int PRIMARY KEY, amount numeric(6, 2), code char(3), name varchar(4), day date,
        seen timestamptz, mood mood, size positive, ratio float8, term interval day);
      CREATE INDEX ON items (day) WHERE name = 'a';
      INSERT INTO items SELECT n, n, 'a', CASE WHEN n % 2 = 0 THEN 'a' ELSE 'b' END, date '2026-01-01' + n,
        timestamptz '2026-01-01 UTC' + n * interval '1 day', 'a', 1, n / 2.0 FROM generate_series(0, 5) n;
      CREATE FUNCTION describe(int, text) RETURNS text LANGUAGE sql AS $$ SELECT 'int ' || $1 || $2 FROM items LIMIT 1 $$;
      CREATE FUNCTION describe(numeric, text) RETURNS text LANGUAGE sql AS $$ SELECT 'numeric ' || $1 || $2 $$""";

  private static final Map<String, List<String>> VALUES =
      Map.of(
          "number",
              List.of(
                  "1",
                  "2",
                  "3",
                  "4",
                  "-1",
                  "-2",
                  "2.5",
                  "1.50",
                  "2147483647",
                  "-2147483648",
                  "3000000000"),
          "digit", List.of("1", "2"),
          "text", List.of("'a'", "'b'", "'a  '", "'it''s'", "'too long'", "E'\\\\'", "'2'"),
          "time", List.of("'2026-01-03'", "'2026-01-04 12:00+02'", "'infinity'", "'soon'"));

  private static final List<String> FORMS =
      List.of(
          "SELECT id, amount + {number}, id - {number} FROM items WHERE id = {digit}",
          "SELECT id FROM items WHERE id IN ({number}, {number}) OR ratio BETWEEN {number} AND {number} ORDER BY 1",
          "SELECT id FROM items WHERE (id, code) IN (({digit}, {text}), ({digit}, {text})) ORDER BY id",
          "SELECT id FROM items WHERE name = {text} AND day >= {time} ORDER BY day",
          "SELECT id FROM items WHERE seen < {time}::timestamptz AND id <> {text} ORDER BY id",
          "SELECT id FROM items WHERE mood = {text} ORDER BY id",
          "SELECT name, id FROM items ORDER BY {digit}, 2 LIMIT {digit}",
          "SELECT id + {digit}, count(*) FROM items GROUP BY id + {digit} ORDER BY 1",
          "SELECT CASE WHEN id = {digit} THEN {number} ELSE {number} END FROM items ORDER BY id",
          "SELECT describe({number}, {text})",
          "UPDATE items SET amount = amount - {number} WHERE id = {digit} RETURNING amount",
          "UPDATE items SET name = {text} WHERE id = {number} RETURNING name",
          "UPDATE items SET size = {number} WHERE id = {digit} RETURNING size",
          "UPDATE items SET term = '{digit}' WHERE id = {digit} RETURNING term",
          "UPDATE items SET code = {text} WHERE id = {digit} RETURNING code",
          "INSERT INTO items (id, day) VALUES ({digit} + 5, {time}), (7 + {digit}, {time}) ON CONFLICT DO NOTHING RETURNING id, day",
          "SET application_name = 'x'; UPDATE items SET ratio = {number} WHERE id = {digit}; SELECT ratio FROM items WHERE id = {digit}");

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

  @Test
  void agreesWithPostgres() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        Connection postgres = server.connect();
        Connection simple = cluster.connectWithOptions(0, "preferQueryMode=simple");
        Connection extended = cluster.connect(0)) {
      TestCluster.executeSql(postgres, SCHEMA);
      executeSql(SCHEMA);
      Random random = new Random(1);
      for (String form : FORMS) {
        for (int index = 0; index < 30; index++) {
          String sql =
              PLACEHOLDER
                  .matcher(form)
                  .replaceAll(
                      match -> {
                        List<String> values = VALUES.get(match.group(1));
                        return Matcher.quoteReplacement(values.get(random.nextInt(values.size())));
                      });
          assertThat(describeOutcome(index % 2 == 0 ? simple : extended, sql))
              .as(sql)
              .isEqualTo(describeOutcome(postgres, sql));
        }
      }
    }
  }

  @Test
  void templateFollowsASchemaChange() throws SQLException {
    executeSql("CREATE TABLE codes (id int PRIMARY KEY, code int)");
    for (int id = 0; id < 3; id++) {
      executeSql("INSERT INTO codes VALUES (%d, '0%d')".formatted(id, id));
    }
    TestCluster.executeSql(connection, "BEGIN", "ALTER TABLE codes ALTER code TYPE text");
    executeSql(
        "INSERT INTO codes VALUES (3, '03')", "COMMIT", "INSERT INTO codes VALUES (4, '04')");
    assertThat(executeSql("SELECT code FROM codes WHERE id > 1 ORDER BY id"))
        .containsExactly("2", "03", "04");
  }

  /** Returns the types and values of the last result, or the SQLSTATE. */
  private static List<String> describeOutcome(Connection session, String sql) {
    try (Statement statement = session.createStatement()) {
      boolean hasRows = statement.execute(sql);
      while (!hasRows) {
        hasRows = statement.getMoreResults();
      }
      ResultSet rows = statement.getResultSet();
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
          values.add(rows.getMetaData().getColumnTypeName(column) + " " + rows.getString(column));
        }
      }
      return values;
    } catch (SQLException error) {
      return List.of(error.getSQLState());
    }
  }
}
