package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Schema changes of a constrained table while one of its three allowed sites is down. */
class AllowedSiteOutageTest extends ClusterTestBase {
  @BeforeAll
  static void stopAnAllowedSite() throws SQLException {
    try (Connection connection = cluster.connect(3)) {
      TestCluster.executeSql(
          connection,
          "CALL muro.pause_allocator()",
          "CREATE TABLE customers (id int PRIMARY KEY, name text)",
          "CALL muro.set_constraint('customers', 3, 's1,s2,s3')",
          "CALL muro.place_rows('customers', NULL, NULL, 's1', 's1,s2,s3')",
          "INSERT INTO customers VALUES (1, 'first')");
    }
    cluster.stopNode(2);
  }

  @Test
  void onlineChangeEndsWithoutUsingAForbiddenSite() throws SQLException {
    executeSql("SET statement_timeout = '90s'");

    assertSqlState("55000", "CREATE INDEX ON customers (name)");
    assertThat(executeSql("SELECT table_name, replica_sites FROM muro.fragments"))
        .containsExactly("customers|s1,s2,s3");
  }

  @Test
  @ExpectedFailure(bug = "constrained-table-change-during-outage", message = "s2-1 is unreachable")
  void truncateSucceeds() throws SQLException {
    assertThat(executeSql("TRUNCATE customers", "SELECT * FROM customers")).isEmpty();
  }
}
