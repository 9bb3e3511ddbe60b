package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.CatalogValidator;
import dev.muro.catalog.Schemas;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores a backup with tables that are clustered under dropped and temporary ones. */
@Timeout(300)
class LostParentTest {
  /** Each query reads through its table's path, and finds 10 rows. */
  private static final Map<String, String> CONDITIONS_BY_TABLE =
      Map.of(
          "cards", "holder_id = 3",
          "loans", "customer_id = 3",
          "installments", "customer_id = 3 AND loan_id IN (SELECT generate_series(3, 93, 10))",
          "fees", "year = 3 AND month = 4",
          "notes", "batch_id = 3");

  @Test
  void allRowsAreServedBeforeAndAfterTheRepair(@TempDir Path directory) throws Exception {
    ReleasedData.extractArchive("lost-parents", directory);
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"), 3)) {
      try (Connection connection = cluster.connect(1)) {
        executeSql(connection, "CALL muro.restore('" + directory.resolve("backup") + "')");
        // The first queries also bring the restored catalog to this node.
        do {
          checkRows(connection, /* mayRefuseLookups= */ true);
        } while (!Schemas.listTemporaryNames(cluster.getNode(1).getCatalog()).isEmpty());
        checkRows(connection, /* mayRefuseLookups= */ false);
      }
      assertThat(CatalogValidator.collectViolations(cluster.getNode(1).getCatalog())).isEmpty();

      cluster.restart();

      try (Connection connection = cluster.connect(0)) {
        cluster.executeWhenAvailable(0, "SELECT FROM cards, notes LIMIT 1");
        checkRows(connection, /* mayRefuseLookups= */ false);
        assertThat(
                executeSql(
                    connection,
                    "INSERT INTO loans VALUES (3, 100)",
                    "INSERT INTO installments VALUES (100, 3, 100)",
                    "SELECT count(*) FROM loans JOIN installments ON loan_id = loans.id"))
            .containsExactly("101");
      }
    }
  }

  private static void checkRows(Connection connection, boolean mayRefuseLookups)
      throws SQLException {
    for (var entry : CONDITIONS_BY_TABLE.entrySet()) {
      String table = entry.getKey();
      assertThat(executeSql(connection, "SELECT count(*), sum(id) FROM " + table))
          .as(table)
          .containsExactly("100|4950");
      try {
        assertThat(
                executeSql(
                    connection,
                    "SELECT count(*), sum(id) FROM " + table + " WHERE " + entry.getValue()))
            .as(table)
            .containsExactly("10|480");
      } catch (SQLException e) {
        if (!mayRefuseLookups
            || !e.getSQLState().equals("57P03")
            || List.of("cards", "notes").contains(table)) {
          throw e;
        }
      }
    }
  }
}
