package dev.muro.server.http;

import dev.muro.common.DiskSpace;
import dev.muro.common.Futures;
import dev.muro.common.ThreadClass;
import dev.muro.common.resource.WarmUpState;
import dev.muro.net.LinkStatistics;
import dev.muro.net.TrafficClass;
import dev.muro.raft.NodeHealth;
import dev.muro.server.status.NodeStatus;
import dev.muro.server.status.StatusService;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Serves {@code /health}, {@code /ready} and {@code /metrics}, which reveal no user data, and the
 * console.
 */
public final class HttpEndpoints implements AutoCloseable {
  /** Virtual threads are not preempted, so a check would wait behind the node's jobs. */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(ThreadClass.ORDINARY.createFactory("http-handler-"));

  private final HttpListener listener;
  private final StatusService statusService;

  private final IntSupplier sessionCount;
  private final WarmUpState warmUp;
  private final PrometheusMetrics metrics;
  private final Function<HttpRequest, HttpResponse> console;

  /** Starts to listen on {@code port}. */
  public HttpEndpoints(
      HttpPort port,
      StatusService statusService,
      IntSupplier sessionCount,
      WarmUpState warmUp,
      PrometheusMetrics metrics,
      Function<HttpRequest, HttpResponse> console)
      throws IOException {
    this.statusService = statusService;

    this.sessionCount = sessionCount;
    this.warmUp = warmUp;
    this.metrics = metrics;
    this.console = console;
    listener = new HttpListener(port, executor, this::handleRequest);
  }

  private HttpResponse handleRequest(HttpRequest request) {
    if (request.path().startsWith("/health")) {
      return createResponse(fetchStatus().map(status -> describeHealth(status.health())));
    }
    if (request.path().startsWith("/ready")) {
      return checkReadiness();
    }
    // The histograms matter most when the node loop is too slow to report its status.
    return request.path().startsWith("/metrics")
        ? HttpResponse.ofText(
            HttpURLConnection.HTTP_OK,
            fetchStatus().map(this::formatGauges).orElse("") + metrics.formatText())
        : console.apply(request);
  }

  /** Serves the checks of a node that is healthy, but not ready because of {@code reason}. */
  public static Closeable serveWaitingNode(
      HttpPort port, Executor executor, Supplier<String> reason) throws IOException {
    return new HttpListener(
        port,
        executor,
        request -> {
          if (request.path().startsWith("/health")) {
            return HttpResponse.ofText(HttpURLConnection.HTTP_OK, "ok\n");
          }
          return request.path().startsWith("/ready")
              ? HttpResponse.ofText(HttpURLConnection.HTTP_UNAVAILABLE, reason.get() + "\n")
              : HttpResponse.ofText(HttpURLConnection.HTTP_NOT_FOUND, "not found\n");
        });
  }

  /** The request passes through the node loop, so a stalled loop shows as no status. */
  private Optional<NodeStatus> fetchStatus() {
    return Futures.await(
        statusService
            .fetchStatus(statusService.getSelf(), true)
            // The timeout of the request would run on the stalled loop.
            .completeOnTimeout(
                Optional.empty(), StatusService.TIMEOUT_NANOS, TimeUnit.NANOSECONDS));
  }

  /** One group's outage affects all nodes alike, and must not take them all out of service. */
  private HttpResponse checkReadiness() {
    Optional<NodeStatus> status = fetchStatus();
    if (status.isPresent() && 2 * status.get().reachableGroupCount() < status.get().groupCount()) {
      return HttpResponse.ofText(
          HttpURLConnection.HTTP_UNAVAILABLE,
          "this node reaches a majority of only %d of %d groups\n"
              .formatted(status.get().reachableGroupCount(), status.get().groupCount()));
    } else if (status.isPresent() && status.get().diskLost()) {
      return HttpResponse.ofText(
          HttpURLConnection.HTTP_UNAVAILABLE,
          "this node started without data, and has not caught up yet\n");
    } else if (status.isPresent()
        && status.get().health().isDegraded()
        && status.get().leaderCount() == 0) {
      // A degraded node that still leads has no healthy peers, which could take its clients.
      return HttpResponse.ofText(
          HttpURLConnection.HTTP_UNAVAILABLE, describeHealth(status.get().health()));
    } else if (statusService.isDraining()) {
      return HttpResponse.ofText(
          HttpURLConnection.HTTP_UNAVAILABLE, "this node is being decommissioned\n");
    } else if (warmUp.isCopyLost()) {
      return HttpResponse.ofText(
          HttpURLConnection.HTTP_UNAVAILABLE,
          "this site has lost its copy of a busy group; use the standby site\n");
    } else if (warmUp.isCold()) {
      return HttpResponse.ofText(
          HttpURLConnection.HTTP_UNAVAILABLE,
          "this node " + warmUp.getPhase().getDescription() + "\n");
    } else {
      return createResponse(status.map(_ -> "ready\n"));
    }
  }

  private static String describeHealth(NodeHealth health) {
    return switch (health) {
      case HEALTHY, SUSPECT -> "ok\n";
      case SLOW_DISK -> "degraded: the syncs of the log are slow\n";
      case STARVED -> "degraded: the node loop is stalled for most of the time\n";
    };
  }

  private String formatGauges(NodeStatus status) {
    PrometheusMeterRegistry registry = MetricHelp.createRegistry();

    Gauge.builder("muro.sessions", sessionCount::getAsInt).register(registry);
    Gauge.builder("muro.replicas", status::replicaCount).register(registry);
    Gauge.builder("muro.leaders", status::leaderCount).register(registry);
    Gauge.builder("muro.recovering.replicas", status::recoveringCount).register(registry);
    Gauge.builder("muro.blocked.groups", status::blockedCount).register(registry);
    Gauge.builder(
            "muro.unreachable.groups", () -> status.groupCount() - status.reachableGroupCount())
        .register(registry);
    Gauge.builder("muro.replication.lag.entries", status::replicationLagEntries).register(registry);
    Gauge.builder("muro.apply.lag.entries", status::applyLagEntries).register(registry);
    Gauge.builder("muro.disk.full", () -> status.diskSpace() == DiskSpace.AVAILABLE ? 0 : 1)
        .register(registry);
    Gauge.builder(
            "muro.reachable.peers",
            () -> status.links().stream().filter(LinkStatistics::reachable).count())
        .register(registry);
    for (NodeHealth cause : List.of(NodeHealth.SLOW_DISK, NodeHealth.STARVED)) {
      Gauge.builder("muro.degraded", () -> status.health() == cause ? 1 : 0)
          .tag("cause", cause.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
    for (TrafficClass type : TrafficClass.values()) {
      FunctionCounter.builder("muro.sent.bytes", status, _ -> sumSentBytes(status, type))
          .tag("class", type.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
    String text = registry.scrape();
    registry.close();
    return text;
  }

  private static long sumSentBytes(NodeStatus status, TrafficClass type) {
    return status.links().stream().mapToLong(link -> link.bytesSent().getOrDefault(type, 0L)).sum();
  }

  private static HttpResponse createResponse(Optional<String> text) {
    return HttpResponse.ofText(
        text.isPresent() ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
        text.orElse("the node loop does not respond\n"));
  }

  @Override
  public void close() {
    listener.close();
    executor.shutdownNow();
  }
}
