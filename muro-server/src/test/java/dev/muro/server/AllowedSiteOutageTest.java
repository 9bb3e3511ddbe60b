package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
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

    executeSql("CREATE INDEX ON customers (name)");
    assertThat(executeSql("SELECT DISTINCT replica_sites FROM muro.fragments"))
        .containsExactly("s1,s2,s3");
  }

  @Test
  void truncateSucceeds() throws SQLException {
    assertThat(executeSql("TRUNCATE customers", "SELECT * FROM customers")).isEmpty();
  }

  /** The absent site would have no replica of a new group, and would not count in it. */
  @Test
  void newKeySpacesJoinAnExistingGroup() throws SQLException {
    String query = "SELECT DISTINCT group_id FROM muro.fragments";
    List<String> groupIds = executeSql(query);
    executeSql("TRUNCATE customers");

    assertThat(executeSql(query)).isEqualTo(groupIds).hasSize(1);
  }

  @Test
  void returnedSiteGetsTheNewKeySpaces() throws Exception {
    executeSql("TRUNCATE customers", "INSERT INTO customers VALUES (2, 'second')");
    cluster.startNode(2, () -> {});
    String isRecovered =
        "SELECT recovering_count = 0 AND replica_count = (SELECT replica_count FROM muro.nodes WHERE node_name = 's1-1') FROM muro.nodes WHERE node_name = 's2-1'";
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    while (!executeSql(isRecovered).equals(List.of("t"))) {
      assertThat(System.nanoTime()).as("end of the recovery").isLessThan(deadlineNanos);
      Thread.sleep(100);
    }
    // The other tests need one stopped site.
    cluster.stopNode(1);

    assertThat(executeSql("UPDATE customers SET id = 3 RETURNING name")).containsExactly("second");
  }
}
