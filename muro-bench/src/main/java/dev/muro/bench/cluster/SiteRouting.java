package dev.muro.bench.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The clients' load balancer: it keeps all connections away from a failed site or node.
 * Thread-safe.
 */
public final class SiteRouting {
  /** The value of {@link #getFailedSiteIndex} while every site is in service. */
  public static final int NO_SITE = -1;

  private final Set<FailoverConnection> connections = ConcurrentHashMap.newKeySet();
  private final Set<ClusterFile.Node> failedNodes = ConcurrentHashMap.newKeySet();
  private volatile int failedSiteIndex = NO_SITE;
  private volatile long lastAnswerNanos;

  /** Opens at the next change of {@link #failedSiteIndex}, and is then replaced. */
  private final AtomicReference<CountDownLatch> change =
      new AtomicReference<>(new CountDownLatch(1));

  public int getFailedSiteIndex() {
    return failedSiteIndex;
  }

  /** Breaks the connections to {@code siteIndex}, and allows no new ones. */
  public void removeSite(int siteIndex, long answerNanos) {
    lastAnswerNanos = answerNanos;
    setFailedSite(siteIndex);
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

  /** Returns whether the site is in the state {@code isRemoved}, after at most {@code timeout}. */
  public boolean awaitSiteState(int siteIndex, boolean isRemoved, Duration timeout)
      throws InterruptedException {
    CountDownLatch next = Objects.requireNonNull(change.get());
    if ((failedSiteIndex == siteIndex) != isRemoved) {
      boolean _ = next.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }
    return (failedSiteIndex == siteIndex) == isRemoved;
  }

  private void setFailedSite(int siteIndex) {
    failedSiteIndex = siteIndex;
    change.getAndSet(new CountDownLatch(1)).countDown();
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
    setFailedSite(NO_SITE);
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
