package dev.muro.bench.report;

import dev.muro.bench.cluster.ClusterFile;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A reading of the wide-area byte counters in {@code muro.local_links}; empty if the view is
 * absent.
 */
public final class LinkCounters {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);

  private record Counter(String fromNode, String toNode, String trafficClass) {}

  private final Map<Counter, Long> bytesSent = new ConcurrentHashMap<>();

  private LinkCounters() {}

  /** Asks each of {@code nodes} for the links that start there. */
  public static LinkCounters read(ClusterFile cluster, List<ClusterFile.Node> nodes) {
    LinkCounters counters = new LinkCounters();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(node -> executor.execute(() -> counters.readNode(cluster, node)));
    }
    return counters;
  }

  private void readNode(ClusterFile cluster, ClusterFile.Node node) {
    try (Connection connection = cluster.connect(node, QUERY_TIMEOUT);
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT to_node, traffic_class, bytes_sent FROM muro.local_links WHERE from_site <> to_site")) {

      ResultSet rows = statement.executeQuery();
      while (rows.next()) {
        bytesSent.put(
            new Counter(node.name(), rows.getString(1), rows.getString(2)), rows.getLong(3));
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
