package dev.muro.bench.cluster;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The clients' load balancer: it keeps all connections away from a failed site or node.
 * Thread-safe.
 */
public final class SiteRouting {
  /** The value of {@link #getFailedSiteIndex} while every site is in service. */
  public static final int NO_SITE = -1;

  /** The first connections then serve requests while the generator still opens the others. */
  private static final int MAX_CONCURRENT_CONNECTS = 128;

  private final Set<FailoverConnection> connections = ConcurrentHashMap.newKeySet();
  private final Set<ClusterFile.Node> failedNodes = ConcurrentHashMap.newKeySet();
  private volatile int failedSiteIndex = NO_SITE;
  private volatile long lastAnswerNanos;
  private final Semaphore connectPermits = new Semaphore(MAX_CONCURRENT_CONNECTS);

  public int getFailedSiteIndex() {
    return failedSiteIndex;
  }

  /** Breaks the connections to {@code siteIndex}, and allows no new ones. */
  public void removeSite(int siteIndex, long answerNanos) {
    lastAnswerNanos = answerNanos;
    failedSiteIndex = siteIndex;
    connections.forEach(FailoverConnection::abortIfRemoved);
  }

  /**
   * Returns whether {@code siteIndex} is removed, and gave its last answer before {@code nanos}.
   */
  public boolean hadFailedAt(int siteIndex, long nanos) {
    return siteIndex == failedSiteIndex && nanos - lastAnswerNanos > 0;
  }

  /** Breaks and prevents the connections to {@code node}, or allows them again. */
  public void setNodeFailed(ClusterFile.Node node, boolean hasFailed) {
    if (!hasFailed) {
      failedNodes.remove(node);
    } else if (failedNodes.add(node)) {
      connections.forEach(FailoverConnection::abortIfRemoved);
    }
  }

  /** Runs {@code connect}. While a site is out of service, only a few of them run at once. */
  Connection openConnection(FailoverConnection.SqlCall<Connection> connect) throws SQLException {
    if (failedSiteIndex == NO_SITE) {
      return connect.call();
    }
    connectPermits.acquireUninterruptibly();
    try {
      return connect.call();
    } finally {
      connectPermits.release();
    }
  }

  boolean isRemoved(int siteIndex, ClusterFile.Node node) {
    return siteIndex == failedSiteIndex || failedNodes.contains(node);
  }

  /** Breaks one connection, whatever it is doing. */
  public void abortRandomConnection() {
    List<FailoverConnection> candidates = List.copyOf(connections);
    candidates.get(ThreadLocalRandom.current().nextInt(candidates.size())).abort();
  }

  /** Allows connections to the failed site again. */
  public void restoreSite() {
    failedSiteIndex = NO_SITE;
  }

  /** Creates a connection that follows this routing for the rest of the run. */
  public FailoverConnection createConnection(
      ClusterFile cluster, int siteIndex, int connectionIndex, Duration socketTimeout) {
    FailoverConnection connection =
        new FailoverConnection(cluster, this, siteIndex, connectionIndex, socketTimeout);
    connections.add(connection);
    return connection;
  }
}
