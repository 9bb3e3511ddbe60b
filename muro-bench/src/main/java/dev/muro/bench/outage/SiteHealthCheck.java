package dev.muro.bench.outage;

import dev.muro.bench.cluster.ClusterFile;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Repeats one query at each of some nodes of a site. */
final class SiteHealthCheck implements AutoCloseable {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(2);

  /** The first probe also opens a connection, perhaps the first one with TLS. */
  private static final Duration FIRST_ANSWER_TIMEOUT = Duration.ofSeconds(3);

  private static final String OVERLOADED_SQL_STATE = "53000";

  private final ClusterFile cluster;
  private final String query;
  private final Duration interval;
  private final List<Thread> threads;
  private final Map<ClusterFile.Node, Long> answerNanos = new ConcurrentHashMap<>();

  SiteHealthCheck(
      ClusterFile cluster, List<ClusterFile.Node> nodes, String query, Duration interval) {
    this.cluster = cluster;
    this.query = query;
    this.interval = interval;
    nodes.forEach(
        node -> answerNanos.put(node, System.nanoTime() + FIRST_ANSWER_TIMEOUT.toNanos()));
    threads =
        nodes.stream().map(node -> Thread.ofVirtual().unstarted(() -> probeNode(node))).toList();
  }

  void start() {
    threads.forEach(Thread::start);
  }

  /** Returns when any node last answered. */
  long getLastAnswerNanos() {
    return Collections.max(answerNanos.values());
  }

  /** Returns until when all nodes answered. */
  long getLastCompleteAnswerNanos() {
    return Collections.min(answerNanos.values());
  }

  long getLastAnswerNanos(ClusterFile.Node node) {
    return Objects.requireNonNull(answerNanos.get(node));
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void probeNode(ClusterFile.Node node) {
    try {
      while (true) {
        probeUntilFailure(node);
        Thread.sleep(interval);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void probeUntilFailure(ClusterFile.Node node) throws InterruptedException {
    try (Connection connection = cluster.connect(node, SOCKET_TIMEOUT);
        PreparedStatement statement = connection.prepareStatement(query)) {
      while (true) {
        sendProbe(statement);
        answerNanos.put(node, System.nanoTime());
        Thread.sleep(interval);
      }
    } catch (SQLException e) {
      // The failure shows in answerNanos, which no longer advances.
    }
  }

  /** An overloaded node still serves most of its clients. */
  private static void sendProbe(PreparedStatement statement) throws SQLException {
    try {
      statement.executeQuery().close();
    } catch (SQLException e) {
      if (!OVERLOADED_SQL_STATE.equals(e.getSQLState())) {
        throw e;
      }
    }
  }
}
