package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.resource.WarmUpState;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HttpEndpointsTest extends ClusterTestBase {
  @Test
  @Order(1)
  void httpPortServesHealthAndMetrics() throws IOException {
    assertThat(fetchPage(3, "/health")).isEqualTo("ok\n");
    assertThat(fetchPage(3, "/metrics")).contains("muro_sessions 1.0", "muro_sent_bytes_total");
  }

  @Test
  @Order(2)
  void histogramsCountAContendedUpdate() throws Exception {
    executeSql("CREATE TABLE contended (id int PRIMARY KEY)", "INSERT INTO contended VALUES (1)");
    String before = fetchPage(0, "/metrics");
    try (Connection waiter = cluster.connect(0)) {
      // The older transaction waits briefly, and then wounds the younger one.
      TestCluster.executeSql(
          waiter, "SELECT * FROM contended", "BEGIN", "INSERT INTO contended VALUES (2)");
      executeSql("BEGIN", "DELETE FROM contended WHERE id = 1");
      TestCluster.executeSql(waiter, "DELETE FROM contended WHERE id = 1", "COMMIT");
    }
    String after = fetchPage(0, "/metrics");
    for (String name :
        List.of(
            "read_statement",
            "write_statement",
            "commit",
            "lock_wait",
            "log_sync",
            "node_loop_delay",
            "session_loop_delay")) {
      String series = "muro_" + name + "_seconds_bucket{le=\"7.0\"}";
      assertThat(parseSample(after, series)).as(name).isGreaterThan(parseSample(before, series));
    }
    assertThat(parseSample(after, "muro_elections_won_total")).isPositive();
    assertThat(parseSample(after, "muro_unplanned_elections_won_total"))
        .isEqualTo(parseSample(before, "muro_unplanned_elections_won_total"));
  }

  @Test
  @Order(3)
  void coldNodeIsNotReadyAndLimitsItsSessions() throws Exception {
    WarmUpState state = cluster.getNode(1).getWarmUpState();
    String coldNodes = "SELECT count(*) FROM muro.nodes WHERE NOT warm";
    List<Connection> sessions = new ArrayList<>();
    state.beginCompiling();
    assertThat(cluster.getNode(1).hasWarmPeer()).isTrue();
    assertThatThrownBy(() -> fetchPage(1, "/ready")).hasMessageContaining("code: 503");
    awaitRow(coldNodes + " HAVING count(*) = 1");
    while (sessions.size() < 16) {
      sessions.add(cluster.connect(1));
    }
    assertThatThrownBy(() -> cluster.connect(1))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("57P03"));

    state.endCompiling();
    awaitRow(coldNodes + " HAVING count(*) = 0");

    assertThat(fetchPage(1, "/ready")).isEqualTo("ready\n");
    sessions.add(cluster.connect(1));
    for (Connection session : sessions) {
      assertThat(TestCluster.executeSql(session, "SELECT 1")).containsExactly("1");
      session.close();
    }
  }

  @Test
  @Order(4)
  void isolatedNodeIsHealthyButNotReady() throws Exception {
    assertThat(fetchPage(3, "/ready")).isEqualTo("ready\n");
    IntStream.range(0, 3).forEach(cluster::stopNode);
    // A peer counts as unreachable well before a statement gets 57P03.
    assertSqlState("57P03", "CREATE TABLE unreachable (id int)");
    assertThatThrownBy(() -> fetchPage(3, "/ready")).hasMessageContaining("code: 503");
    assertThat(fetchPage(3, "/health")).isEqualTo("ok\n");
  }

  private static double parseSample(String page, String series) {
    String line = page.lines().filter(each -> each.startsWith(series)).findFirst().orElseThrow();
    return Double.parseDouble(line.substring(series.length()));
  }

  private static String fetchPage(int nodeIndex, String path) throws IOException {
    try (InputStream body =
        URI.create("http://127.0.0.1:" + cluster.getHttpPort(nodeIndex) + path)
            .toURL()
            .openStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
