package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleCatalogTest {
  @Test
  void restartedNodeWithoutPeersReportsTheTimeOfItsCatalog(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      Instant beforeChange;
      try (Connection connection = cluster.connect(2)) {
        TestCluster.executeSql(
            connection,
            "CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1'",
            "SELECT get_fee()");
        beforeChange = Instant.now();
        // A stale time may be early by the duration of a read of the catalog's version.
        Thread.sleep(5000);
        TestCluster.executeSql(connection, "CREATE TABLE added (id int)");
      }
      cluster.close();
      Instant afterOutage = Instant.now();
      Thread.sleep(1000);
      cluster.startNode(2, () -> {});
      try (Connection connection = cluster.connect(2)) {
        TestCluster.executeSql(connection, "SET muro.max_staleness = '1h'");
        for (String query :
            List.of(
                "SELECT get_fee()", "SELECT count(*) FROM pg_tables WHERE tablename = 'added'")) {
          assertThat(TestCluster.executeSql(connection, query)).containsExactly("1");
          assertThat(
                  Instant.parse(
                      TestCluster.executeSql(connection, "SHOW muro.read_timestamp").getFirst()))
              .isBetween(beforeChange, afterOutage);
        }
        assertThatThrownBy(
                () ->
                    TestCluster.executeSql(
                        connection, "SET muro.max_staleness = '1s'", "SELECT get_fee()"))
            .hasFieldOrPropertyWithValue("SQLState", "57P03");
      }
    }
  }
}
