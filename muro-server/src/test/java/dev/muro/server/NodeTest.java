package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class NodeTest extends ClusterTestBase {
  @Test
  void dataSurvivesARestartOfAllNodes() throws Exception {
    executeSql("CREATE TABLE kept (id int PRIMARY KEY)", "INSERT INTO kept VALUES (1), (2)");
    cluster.restart();
    for (int node = 0; node < 4; node++) {
      try (Connection restarted = cluster.connect(node)) {
        assertThat(TestCluster.executeSql(restarted, "SELECT sum(id) FROM kept"))
            .containsExactly("3");
      }
    }
  }

  @Test
  void readOnlyTransactionKeepsItsSnapshot() throws SQLException {
    executeSql("CREATE TABLE counter (value int)", "INSERT INTO counter VALUES (1)");
    assertThat(executeSql("BEGIN READ ONLY", "SELECT value FROM counter")).containsExactly("1");
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, "UPDATE counter SET value = 2");
    }
    assertThat(executeSql("SELECT value FROM counter")).containsExactly("1");
    assertThat(executeSql("COMMIT", "SELECT value FROM counter")).containsExactly("2");
  }

  @Test
  void systemViewsDescribeTheCluster() throws SQLException {
    executeSql("CREATE TABLE listed (id int PRIMARY KEY, note text)");
    assertThat(
            executeSql(
                "SELECT row_predicate, column_names, replica_count FROM muro.fragments"
                    + " WHERE table_name = 'listed'"))
        .containsExactly("true|id,note|3");
    assertThat(executeSql("SELECT node_name FROM muro.nodes ORDER BY 1"))
        .containsExactly("s0-1", "s1-1", "s2-1", "s3-1");
    assertThat(executeSql("SELECT sum(bytes_sent) > 0 FROM muro.links")).containsExactly("t");
    assertThat(executeSql("SELECT DISTINCT from_node, to_node FROM muro.local_links ORDER BY 2"))
        .containsExactly("s3-1|s0-1", "s3-1|s1-1", "s3-1|s2-1");
  }
}
