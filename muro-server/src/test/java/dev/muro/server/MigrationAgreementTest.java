package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import dev.muro.testpg.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the effects of schema changes with a running PostgreSQL. */
class MigrationAgreementTest {
  private static PostgresServer server;
  private static TestCluster cluster;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    server = PostgresServer.start();
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopServers() throws IOException {
    cluster.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"foreign-keys", "columns", "dependents"})
  void agreesOnScript(String name) throws Exception {
    assertAgreement(
        RecordedAnswersTest.readResource("migration-" + name + ".sql").lines().toList());
    assertDefinitionsMatchViews();
  }

  @Test
  void definitionOfAViewCallsItsOwnOverload() throws SQLException {
    try (Connection muro = cluster.connect(0)) {
      List<String> definition =
          TestCluster.executeSql(
              muro,
              "BEGIN",
              "CREATE FUNCTION get_kind(numeric) RETURNS text LANGUAGE sql AS $$SELECT 'numeric'$$",
              "CREATE VIEW kinds AS SELECT get_kind(1)",
              "CREATE FUNCTION get_kind(int) RETURNS text LANGUAGE sql AS $$SELECT 'int'$$",
              "SELECT definition FROM pg_views WHERE viewname = 'kinds'");
      assertThat(TestCluster.executeSql(muro, definition.getFirst()))
          .as("the rows of the definition")
          .containsExactly("numeric");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT describe(id + 1, 'ab') AS other, describe(code => 'cd', amount => \"id\") FROM parts",
        "SELECT public.describe(length(describe(1, 'ab')), 'cd')",
        "SELECT * FROM describe(1, 'ab')",
        "SELECT concat('ab'::char(4), true)",
        "SELECT describe(id, \"Name\") FROM parts GROUP BY GROUPING SETS (describe(id, \"Name\"), (describe(id, \"Name\"), id))",
        "SELECT describe(1, 'parts'::regclass::text)",
        "SELECT (SELECT max(id) FROM parts WHERE id = p.id) FROM parts p GROUP BY (SELECT max(id) FROM parts WHERE id = p.id)",
        "SELECT upper(\"Name\") FROM parts",
        "SELECT p.*, count(*) FROM parts p GROUP BY (id)HAVING count(*) > 0",
        "SELECT \"Name\", describe(id, 'ab') FROM parts GROUP BY id, describe(id, 'ab')",
        "SELECT 'parts'::regclass::text"
      })
  void definitionKeepsTheRowsOfItsView(String query) throws SQLException {
    try (Connection muro = cluster.connect(0)) {
      List<String> expected =
          TestCluster.executeSql(
                  muro,
                  "BEGIN",
                  "CREATE TABLE parts (id int PRIMARY KEY, \"Name\" varchar)",
                  "INSERT INTO parts VALUES (1, 'bolt')",
                  "CREATE FUNCTION describe(amount numeric, code bpchar) RETURNS text LANGUAGE sql AS 'SELECT amount || code'",
                  "CREATE VIEW report AS " + query,
                  "TABLE report")
              .stream()
              .map(row -> row.replace("parts", "components"))
              .toList();
      List<String> definition =
          TestCluster.executeSql(
              muro,
              "CREATE FUNCTION describe(amount int, code bpchar) RETURNS text LANGUAGE sql AS 'SELECT NULL'",
              "CREATE FUNCTION upper(varchar) RETURNS text LANGUAGE sql AS 'SELECT NULL'",
              "CREATE FUNCTION concat(uuid) RETURNS text LANGUAGE sql AS 'SELECT NULL'",
              "ALTER TABLE parts ADD weight int",
              "ALTER TABLE parts RENAME TO components",
              "CREATE TABLE parts (id int)",
              "SELECT definition FROM pg_views WHERE viewname = 'report'");
      assertThat(TestCluster.executeSql(muro, "TABLE report")).isEqualTo(expected);
      assertThat(TestCluster.executeSql(muro, definition.getFirst())).isEqualTo(expected);
    }
  }

  @Test
  void viewKeepsTheZoneOfEachOccurrenceOfALiteral() throws SQLException {
    String key = "posted_at >= '2027-01-02 00:00'";
    assertAgreement(
        List.of(
            "BEGIN",
            "SET TimeZone = 'Europe/Berlin'",
            "CREATE TABLE entries (id int, posted_at timestamptz)",
            "INSERT INTO entries VALUES (1, '2027-01-01 12:00'), (2, '2027-01-02 00:30')",
            "CREATE VIEW subtotals AS SELECT %1$s, id, count(*) FROM entries GROUP BY GROUPING SETS ((%1$s, id), (%1$s))"
                .formatted(key),
            "CREATE VIEW first_new AS SELECT id, (SELECT %1$s) FROM entries ORDER BY (SELECT %1$s) DESC, id LIMIT 1"
                .formatted(key),
            "SELECT * FROM subtotals ORDER BY 1, 2",
            "TABLE first_new",
            "ROLLBACK"));
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("muro.migrationSeeds", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void agreesOnRandomMigrations(int seed) throws SQLException {
    try (Connection postgres =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + server.getPort() + "/muro?prepareThreshold=0",
                "muro",
                "");
        Connection muro = cluster.connect(0)) {
      List<String> applied = new ArrayList<>();
      for (String sql : MigrationGenerator.generateScript(seed, 300)) {
        if (sql.contains(" SET (")) {
          runStatement(muro, sql).ifPresent(_ -> applied.add(sql));
          continue;
        }
        Optional<List<String>> expected = runStatement(postgres, sql);
        assertThat(runStatement(muro, sql))
            .as(() -> sql + " after " + String.join("; ", applied))
            .isEqualTo(expected);
        if (expected.isPresent() && !sql.startsWith("TABLE")) {
          applied.add(sql);
        }
      }
    }
    assertDefinitionsMatchViews();
  }

  /**
   * Returns the sorted rows, or empty for a refusal: a statement can have several reasons to fail.
   */
  private static Optional<List<String>> runStatement(Connection connection, String sql) {
    try {
      return Optional.of(TestCluster.executeSql(connection, sql).stream().sorted().toList());
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as("%s: %s", sql, e).matches("(0A|2.|42)...");
      return Optional.empty();
    }
  }

  private static void assertDefinitionsMatchViews() throws SQLException {
    try (Connection muro = cluster.connect(0)) {
      for (String row :
          TestCluster.executeSql(
              muro, "SELECT viewname, definition FROM pg_views WHERE schemaname = 'public'")) {
        String[] fields = row.split("\\|", 2);
        assertThat(runStatement(muro, fields[1]))
            .as(row)
            .isEqualTo(runStatement(muro, "TABLE " + fields[0]));
      }
    }
  }

  private static void assertAgreement(List<String> requests) throws SQLException {
    try (SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(0)) {
      assertThat(SqlScript.compareServers(requests, postgres, muro)).isEmpty();
    }
  }
}
