package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.TableDescriptor;
import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the answers of real nodes with those recorded from PostgreSQL 15. */
class RecordedAnswersTest extends ClusterTestBase {
  private static final String BINDER_RESOURCES = "/dev/muro/sql/binder/";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "constraints",
        "subqueries",
        "statements",
        "schema-changes",
        "alter-table",
        "drop-primary-key",
        "check-routines",
        "stored-literals",
        "rare-forms",
        "return-bodies",
        "rare-reports",
        "random-1",
        "random-2"
      })
  void replaysScript(String name) throws Exception {
    try (SqlClient client = cluster.connectClient(3)) {
      List<String> script = readResource(name + ".script").lines().toList();
      assertThat(SqlScript.findDifferences(script, client)).isEmpty();
    }
  }

  @Test
  void replaysBinderCases() throws Exception {
    executeSql(readResource(BINDER_RESOURCES + "schema.sql").strip().split(";"));
    for (String name :
        List.of("expressions", "joins", "grouping", "ordering", "set-operations", "subqueries")) {
      checkCases(name);
    }
    RandomLayouts layouts = new RandomLayouts(cluster.getNode(3), connection, new Random(1));
    for (TableDescriptor table : cluster.getNode(3).getCatalog().tables().values()) {
      layouts.fragmentTable(table);
    }
    for (String name : List.of("joins", "grouping", "ordering", "subqueries")) {
      checkCases(name);
    }
    connection.setAutoCommit(false);
    checkCases("modifications");
  }

  private void checkCases(String name) throws Exception {
    for (String text : readResource(BINDER_RESOURCES + name + ".cases").split("\n\n")) {
      List<String> lines = text.lines().toList();
      // The binder's own test compares the header with the names and types.
      List<String> expected = lines.subList(lines.get(1).startsWith("error") ? 1 : 2, lines.size());
      assertThat(runCase(lines.getFirst(), lines.get(1).startsWith("ordered")))
          .as(lines.getFirst())
          .isEqualTo(expected);
      if (!connection.getAutoCommit()) {
        connection.rollback();
      }
    }
  }

  private List<String> runCase(String sql, boolean ordered) {
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet result = statement.execute(sql) ? statement.getResultSet() : null;
      while (result != null && result.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          values.add(result.getString(column) == null ? "NULL" : result.getString(column));
        }
        rows.add(String.join("|", values));
      }
    } catch (SQLException e) {
      return List.of("error " + e.getSQLState());
    }
    return ordered ? rows : rows.stream().sorted().toList();
  }

  static String readResource(String name) throws IOException {
    try (InputStream stream = RecordedAnswersTest.class.getResourceAsStream(name)) {
      return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
