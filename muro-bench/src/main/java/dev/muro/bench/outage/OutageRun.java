package dev.muro.bench.outage;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.SiteRouting;
import dev.muro.bench.driver.RunContext;
import java.io.IOException;
import java.io.PrintStream;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Loses one site during the measurement and returns it. The clients are not told: they follow a
 * health check, as behind a load balancer. So the fault can also come from outside.
 */
public final class OutageRun implements AutoCloseable {
  /** The clients leave a node, or a site, that has answered nothing for this long. */
  private static final Duration SILENCE_THRESHOLD = Duration.ofSeconds(1);

  /** They also leave a site that has read no account for this long. A failover takes less. */
  private static final Duration READ_FAILURE_THRESHOLD = Duration.ofMillis(1_500);

  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  /** For a generator whose clients stay where they are. Forty of them would be a load. */
  private static final Duration OBSERVER_PROBE_INTERVAL = Duration.ofMillis(400);

  /** Such a generator also asks only this many of the site's nodes. */
  private static final int OBSERVED_NODE_COUNT = 3;

  /** They return once it has succeeded for this long, and the nodes are ready. */
  private static final Duration RECOVERY_THRESHOLD = Duration.ofSeconds(3);

  private static final long ROUTING_INTERVAL_MILLIS = 20;

  /**
   * The fault of {@code target}, the site or one of its nodes, begins {@code start} after the
   * measurement, and lasts for {@code duration}.
   */
  public record Plan(
      int siteIndex, String target, FaultKind kind, Duration start, Duration duration) {}

  private final RunContext context;
  private final Plan plan;
  private final @Nullable FaultInjector injector;
  private final PrintStream output;
  private final String siteName;
  private final List<ClusterFile.Node> probedNodes;
  private final SiteHealthCheck livenessCheck;
  private final SiteHealthCheck readCheck;
  private final OutageTimeline timeline;
  private final CountDownLatch stopRequested = new CountDownLatch(1);
  private final Thread faultThread = Thread.ofPlatform().daemon().unstarted(this::runFault);
  private final Thread routingThread = Thread.ofPlatform().daemon().unstarted(this::routeClients);

  /**
   * Without an {@code injector}, the fault is dated by the health check's last success. {@code
   * movesClients} is true if this process runs the site's clients at any time.
   */
  public OutageRun(
      RunContext context,
      Plan plan,
      OutageTimeline timeline,
      @Nullable FaultInjector injector,
      boolean movesClients,
      PrintStream output) {
    this.context = context;
    this.plan = plan;
    this.injector = injector;
    this.output = output;
    siteName = context.cluster().sites().get(plan.siteIndex()).name();
    long accountId =
        context
            .bank()
            .getAccountId(context.bank().getFirstAccountOfRegion(plan.siteIndex() + 1) - 1);
    Duration interval = movesClients ? PROBE_INTERVAL : OBSERVER_PROBE_INTERVAL;
    List<ClusterFile.Node> nodes = context.cluster().sites().get(plan.siteIndex()).nodes();
    probedNodes = movesClients ? nodes : nodes.stream().limit(OBSERVED_NODE_COUNT).toList();
    livenessCheck = new SiteHealthCheck(context.cluster(), probedNodes, "SELECT 1", interval);
    readCheck =
        new SiteHealthCheck(
            context.cluster(),
            probedNodes,
            "SELECT balance FROM accounts WHERE account_id = " + accountId,
            interval);
    this.timeline = timeline;
  }

  /** Starts the health checks, which route this process's clients. */
  public void startRouting() {
    livenessCheck.start();
    readCheck.start();
    routingThread.start();
  }

  /** Starts the plan's clock. Only one generator of a run calls this. */
  public void scheduleFault() {
    faultThread.start();
  }

  /** Ends the fault if it still lasts, and waits for that. */
  @Override
  public void close() {
    stopRequested.countDown();
    try {
      faultThread.join();
      routingThread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    livenessCheck.close();
    readCheck.close();
  }

  private void runFault() {
    try {
      if (stopRequested.await(plan.start().toNanos(), TimeUnit.NANOSECONDS)) {
        return;
      }
      if (injector == null) {
        output.printf("outage   take %s out of service now%n", plan.target());
        return;
      }
      timeline.recordFault(System.nanoTime());
      try {
        injector.beginFault(plan.kind(), plan.target());
        output.printf("outage   %s of %s began%n", plan.kind(), plan.target());
        boolean _ = stopRequested.await(plan.duration().toNanos(), TimeUnit.NANOSECONDS);
      } finally {
        timeline.recordReturn(System.nanoTime());
        injector.endFault(plan.kind(), plan.target());
      }
      output.printf("outage   %s of %s ended%n", plan.kind(), plan.target());
    } catch (IOException e) {
      output.printf("outage   %s of %s failed: %s%n", plan.kind(), plan.target(), e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void updateFailedNodes(long nowNanos) {
    // The clients of a lost site must not first try its other nodes.
    if (nowNanos - livenessCheck.getLastAnswerNanos() < SILENCE_THRESHOLD.toNanos() / 2) {
      for (ClusterFile.Node node : probedNodes) {
        long silentNanos = nowNanos - livenessCheck.getLastAnswerNanos(node);
        context.routing().setNodeFailed(node, silentNanos > SILENCE_THRESHOLD.toNanos());
      }
    }
  }

  /** Returns whether no node fails {@code /ready}, and otherwise false after one interval. */
  private boolean awaitReadiness() throws InterruptedException {
    if (probedNodes.stream().noneMatch(OutageRun::reportsUnready)) {
      return true;
    }
    Thread.sleep(PROBE_INTERVAL);
    return false;
  }

  /** Returns whether a node is silent, and all others fail {@code /ready}. */
  private boolean areSurvivorsUnready(long nowNanos) throws InterruptedException {
    List<ClusterFile.Node> survivors =
        probedNodes.stream()
            .filter(
                node ->
                    nowNanos - livenessCheck.getLastAnswerNanos(node)
                        <= SILENCE_THRESHOLD.toNanos())
            .toList();
    if (survivors.size() == probedNodes.size()) {
      return false;
    }
    if (survivors.stream().allMatch(OutageRun::reportsUnready)) {
      return true;
    }
    Thread.sleep(PROBE_INTERVAL);
    return false;
  }

  /** A server without that endpoint, such as PostgreSQL, is judged by its answers alone. */
  private static boolean reportsUnready(ClusterFile.Node node) {
    try {
      HttpURLConnection request = node.createHttpRequest("/ready", SILENCE_THRESHOLD);
      try {
        return request.getResponseCode() == HttpURLConnection.HTTP_UNAVAILABLE;
      } finally {
        request.disconnect();
      }
    } catch (IOException _) {
      return false;
    }
  }

  private void routeClients() {
    SiteRouting routing = context.routing();
    long lastFailureNanos = 0;
    try {
      while (!stopRequested.await(ROUTING_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
        long lastSuccessNanos = readCheck.getLastAnswerNanos();
        long nowNanos = System.nanoTime();
        updateFailedNodes(nowNanos);
        boolean inService = routing.getFailedSiteIndex() == SiteRouting.NO_SITE;
        if (nowNanos - lastSuccessNanos > READ_FAILURE_THRESHOLD.toNanos()
            || nowNanos - livenessCheck.getLastAnswerNanos() > SILENCE_THRESHOLD.toNanos()
            || (inService && areSurvivorsUnready(nowNanos))) {
          lastFailureNanos = nowNanos;
          if (inService) {
            if (injector == null) {
              timeline.recordFault(lastSuccessNanos);
            }
            timeline.recordFailover(nowNanos);
            routing.removeSite(plan.siteIndex(), readCheck.getLastCompleteAnswerNanos());
            output.printf("outage   the clients of %s reconnect to the nearest site%n", siteName);
          }
        } else if (!inService
            && nowNanos - lastFailureNanos > RECOVERY_THRESHOLD.toNanos()
            && awaitReadiness()) {
          timeline.recordReturn(lastFailureNanos);
          timeline.recordFailback(nowNanos);
          routing.restoreSite();
          output.printf("outage   the clients of %s return to it%n", siteName);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
