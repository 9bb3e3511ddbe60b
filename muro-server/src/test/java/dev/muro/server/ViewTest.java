package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Views together with online rewrites and old catalog caches. */
@Timeout(120)
class ViewTest {
  private static final int GATEWAY = 3;

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 4);
    runSql(GATEWAY, "CREATE TABLE rates (id int PRIMARY KEY)", "INSERT INTO rates VALUES (1)");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void viewCannotNameAColumnThatIsBeingRenamed() throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool();
        Connection reader = cluster.connect(GATEWAY)) {
      // The locking transaction keeps the rewrite before its switch.
      executeSql(reader, "BEGIN", "DELETE FROM rates WHERE false", "SELECT * FROM rates");
      Future<?> rename = executor.submit(() -> runSql(0, "ALTER TABLE rates RENAME id TO code"));
      while (cluster.getNode(0).getCatalog().getTable("rates").shadow() == null) {
        Thread.sleep(10);
      }
      Future<?> creation =
          executor.submit(() -> runSql(0, "CREATE VIEW ids AS SELECT id FROM rates"));
      assertThatThrownBy(() -> creation.get(1, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      executeSql(reader, "COMMIT");

      rename.get();
      assertThatThrownBy(creation::get)
          .isInstanceOf(ExecutionException.class)
          .hasMessageContaining("column \"id\" does not exist");
    }
  }

  @Test
  void gatewayWithAnOldCatalogDoesNotAnswerFromAReplacedViewThatReadsNoTable() throws Exception {
    runSql(GATEWAY, "CREATE VIEW fee AS SELECT 1 AS amount");
    assertThat(runSql(GATEWAY, "SELECT amount FROM fee")).containsExactly("1");
    assertThat(runSql(GATEWAY, "BEGIN", "CREATE VIEW own AS SELECT * FROM fee", "TABLE own"))
        .containsExactly("1");
    cluster.stopNode(GATEWAY);
    runSql(0, "CREATE OR REPLACE VIEW fee AS SELECT 2 AS amount");
    for (int node = 0; node < GATEWAY; node++) {
      cluster.stopNode(node);
    }
    cluster.startNode(GATEWAY, () -> {});

    assertThatThrownBy(() -> runSql(GATEWAY, "SELECT amount FROM fee"))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("57P03"));
  }

  private List<String> runSql(int nodeIndex, String... statements) throws SQLException {
    try (Connection connection = cluster.connect(nodeIndex)) {
      return executeSql(connection, statements);
    }
  }
}
