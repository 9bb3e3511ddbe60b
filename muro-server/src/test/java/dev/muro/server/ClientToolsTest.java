package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Restores a dump of a running PostgreSQL, and compares what client tools then report about both
 * servers.
 */
class ClientToolsTest extends ClusterTestBase {
  private static PostgresServer server;

  @TempDir private static Path directory;

  @BeforeAll
  static void restoreDump() throws Exception {
    server = PostgresServer.start();
    runPsql(
        server.getPort(),
        RecordedAnswersTest.readResource("tools-schema.sql"),
        "--set=ON_ERROR_STOP=1");
    String dump = runProgram("pg_dump", server.getPort(), "", "--no-owner");
    runPsql(cluster.getSqlPort(3), dump, "--set=ON_ERROR_STOP=1");
  }

  @AfterAll
  static void stopPostgres() throws IOException {
    server.close();
  }

  @Test
  void psqlPrintsTheSame() throws Exception {
    String commands = RecordedAnswersTest.readResource("tools-commands.sql");
    assertThat(runPsql(cluster.getSqlPort(3), commands, "--no-align").lines())
        .containsExactlyElementsOf(
            runPsql(server.getPort(), commands, "--no-align").lines().toList());
  }

  @Test
  void jdbcMetadataIsTheSame() throws SQLException {
    try (Connection postgres = server.connect()) {
      assertThat(describeDatabase(connection))
          .containsExactlyElementsOf(describeDatabase(postgres));
    }
    assertThat(connection.getMetaData().getSQLKeywords()).contains("ilike");
    assertThat(formatRows(connection.getMetaData().getTypeInfo()))
        .anyMatch(row -> row.startsWith("numeric|"));
  }

  @Test
  void pgbenchInitializesAndRunsInEachProtocol() throws Exception {
    runProgram("pgbench", cluster.getSqlPort(3), "", "--initialize", "--init-steps=dtpg");
    try {
      for (String protocol : List.of("simple", "extended", "prepared")) {
        runProgram(
            "pgbench",
            cluster.getSqlPort(3),
            "",
            "--no-vacuum",
            "--transactions=5",
            "--protocol=" + protocol);
      }
      assertThat(
              executeSql(
                  "SELECT count(*), sum(delta) = (SELECT sum(bbalance) FROM pgbench_branches) FROM pgbench_history"))
          .containsExactly("15|t");
    } finally {
      runProgram("pgbench", cluster.getSqlPort(3), "", "--initialize", "--init-steps=d");
    }
  }

  private static List<String> describeDatabase(Connection client) throws SQLException {
    DatabaseMetaData metadata = client.getMetaData();
    List<ResultSet> results =
        new ArrayList<>(
            List.of(
                metadata.getSchemas(),
                metadata.getTables(null, "public", "%", null),
                metadata.getColumns(null, "public", "%", "%")));
    for (String table : List.of("customers", "accounts", "postings", "notes")) {
      results.addAll(
          List.of(
              metadata.getPrimaryKeys(null, "public", table),
              metadata.getImportedKeys(null, "public", table),
              metadata.getExportedKeys(null, "public", table),
              metadata.getIndexInfo(null, "public", table, false, true),
              metadata.getBestRowIdentifier(null, "public", table, 0, false)));
    }
    results.addAll(
        List.of(
            metadata.getFunctions(null, "public", "%"),
            metadata.getProcedureColumns(null, "public", "%", "%")));
    try (Statement statement = client.createStatement()) {
      results.add(
          statement.executeQuery(
              "SELECT profile, tags, status, ARRAY[status], term FROM customers c, accounts a, postings WHERE c.id = 1 AND a.id = 1"));
      List<String> lines = new ArrayList<>();
      for (ResultSet result : results) {
        lines.addAll(formatRows(result));
      }
      return lines;
    }
  }

  /** Omits the columns that hold statistics or object identifiers. */
  private static List<String> formatRows(ResultSet result) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (result.next()) {
      List<String> values = new ArrayList<>();
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        if (!result
            .getMetaData()
            .getColumnLabel(column)
            .matches("(?i)cardinality|pages|specific_name")) {
          values.add(String.valueOf(result.getObject(column)));
        }
      }
      lines.add(String.join("|", values));
    }
    return lines;
  }

  private static String runPsql(int port, String input, String option) throws Exception {
    return new PostgresPrograms(directory).runPsql(port, input, option);
  }

  private static String runProgram(String name, int port, String input, String... options)
      throws Exception {
    return new PostgresPrograms(directory).runProgram(name, port, input, options);
  }
}
