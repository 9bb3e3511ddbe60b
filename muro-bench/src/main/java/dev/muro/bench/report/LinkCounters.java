package dev.muro.bench.report;

import dev.muro.bench.cluster.ClusterFile;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A reading of the wide-area byte counters in {@code muro.links}; empty if the view is absent. */
public final class LinkCounters {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);

  private record Counter(String fromNode, String toNode, String trafficClass) {}

  private final Map<Counter, Long> bytesSent = new ConcurrentHashMap<>();

  private LinkCounters() {}

  /** Asks every node, since a node's view may list only its own links. */
  public static LinkCounters read(ClusterFile cluster) {
    LinkCounters counters = new LinkCounters();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.listNodes().forEach(node -> executor.execute(() -> counters.readNode(cluster, node)));
    }
    return counters;
  }

  private void readNode(ClusterFile cluster, ClusterFile.Node node) {
    try (Connection connection = cluster.connect(node, QUERY_TIMEOUT);
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT from_node, to_node, traffic_class, bytes_sent FROM muro.links WHERE from_site <> to_site")) {
      while (rows.next()) {
        bytesSent.merge(
            new Counter(rows.getString(1), rows.getString(2), rows.getString(3)),
            rows.getLong(4),
            Math::max);
      }
    } catch (SQLException e) {
      // The node is down, or the database is not Muro: its links are left out of the report.
    }
  }

  /**
   * Returns the bytes by traffic class since {@code earlier}. A counter that decreased was
   * restarted.
   */
  public Map<String, Long> subtractEarlier(LinkCounters earlier) {
    Map<String, Long> bytesByClass = new TreeMap<>();
    bytesSent.forEach(
        (counter, bytes) -> {
          long earlierBytes = earlier.bytesSent.getOrDefault(counter, 0L);
          bytesByClass.merge(
              counter.trafficClass(),
              bytes >= earlierBytes ? bytes - earlierBytes : bytes,
              Long::sum);
        });
    return bytesByClass;
  }

  /** Returns the bytes that statements caused: neither moves nor heartbeats. */
  public long sumStatementBytes() {
    Map<String, Long> bytesByClass = subtractEarlier(new LinkCounters());
    return bytesByClass.getOrDefault("query", 0L) + bytesByClass.getOrDefault("foreground", 0L);
  }
}
