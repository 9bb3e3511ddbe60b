package dev.muro.bench.driver;

import dev.muro.bench.cluster.SiteRouting;
import dev.muro.bench.driver.Arrivals.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Keeps another site's recent requests in its substitute's generator. When that site is removed,
 * those since its last answer are sent here, as the backlog of its clients.
 */
final class RequestHandover {
  /**
   * Longer than a health check takes to remove a site, whose nodes' leases may expire 2 s apart.
   */
  private static final long RETENTION_NANOS = Duration.ofSeconds(4).toNanos();

  private final SiteRouting routing;
  private final Consumer<Request> sender;
  private final Deque<Request> recentRequests = new ArrayDeque<>();

  RequestHandover(SiteRouting routing, Consumer<Request> sender) {
    this.routing = routing;
    this.sender = sender;
  }

  /** Takes each request of the other site when it is due. For one thread. */
  void addRequest(Request request) {
    recentRequests.add(request);
    if (isDisplaced(request)) {
      recentRequests.stream().filter(this::isDisplaced).forEach(sender);
      recentRequests.clear();
      return;
    }
    while (request.intendedNanos() - recentRequests.element().intendedNanos() > RETENTION_NANOS) {
      recentRequests.remove();
    }
  }

  /**
   * Returns whether the site of {@code request} had already failed when it was due. Thread-safe.
   */
  boolean isDisplaced(Request request) {
    return routing.hadFailedAt(request.draw().clientSite(), request.intendedNanos());
  }
}
