package dev.muro.server;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A transaction retains only small catalog queries for its commit. */
class CatalogQueryMemoryTest extends ClusterTestBase {
  @Test
  void queryWithALargeParameterCountsAsAReadOfItsWholeRelation() throws SQLException {
    executeSql("CREATE TABLE written (id int)", "BEGIN", "INSERT INTO written VALUES (1)");
    try (PreparedStatement query =
            connection.prepareStatement("SELECT 1 FROM pg_class WHERE relname = ?");
        Connection other = cluster.connect(0)) {
      query.setString(1, "x".repeat(2 << 20));
      query.execute();
      TestCluster.executeSql(other, "CREATE TABLE added (id int)");
    }
    assertSqlState("40001", "COMMIT");
  }
}
