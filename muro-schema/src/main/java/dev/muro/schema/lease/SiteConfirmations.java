package dev.muro.schema.lease;

import dev.muro.common.Clock;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.jobs.Timers;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.schema.store.CatalogStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Shares the {@link CatalogConfirmation}s of a site's <i>sources</i>, its first two reachable
 * nodes, with its other nodes. The system group's load then grows with the sites and not with the
 * nodes, also while that group is slow. Thread-safe. See journal/thousand-nodes.md.
 */
final class SiteConfirmations {
  /** The polling interval plus two round trips. The rest of a lease then outlasts its renewal. */
  private static final Duration MAX_AGE = Duration.ofMillis(800);

  /** A source without such a confirmation waits for a read that began at most this long ago. */
  private static final Duration MAX_JOINED_READ_AGE = Duration.ofMillis(500);

  /** The time that the first source has to answer before the second is asked too. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(200);

  /** Outlasts a failover of the system group, and leaves 57P03 within the promised 5 s. */
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(1600);

  private static final int SOURCE_COUNT = 2;

  /** A smaller site would save few reads, and get shorter leases. */
  private static final int MIN_SITE_NODE_COUNT = 3;

  record Request() {}

  /** {@code ageNanos} is an upper bound in real time, at the arrival of the request. */
  record Response(@Nullable CatalogConfirmation confirmation, long ageNanos) {}

  private final Environment environment;
  private final Clock clock;
  private final Transport transport;
  private final CatalogStore store;
  private final LongFunction<CompletableFuture<CatalogConfirmation>> reader;
  private final Rpc<Request, Response> rpc;

  /** {@code reader} returns a read of the system group that began at or after the given uptime. */
  SiteConfirmations(
      Environment environment,
      Transport transport,
      CatalogStore store,
      LongFunction<CompletableFuture<CatalogConfirmation>> reader) {
    this.environment = environment;
    this.clock = environment.clock();
    this.transport = transport;
    this.store = store;
    this.reader = reader;
    rpc =
        new Rpc<>(
            environment,
            transport,
            Service.CATALOG_CONFIRMATION,
            Codec.of(Request.class),
            Codec.of(Response.class));
    rpc.serve((_, _) -> answerRequest());
  }

  private CompletableFuture<Response> answerRequest() {
    long arrivalUptimeNanos = clock.getUptimeNanos();
    Response cached = createResponse(store.getCache().getConfirmation(), arrivalUptimeNanos);
    return isRecent(cached) || !store.reachesSystemGroup()
        ? CompletableFuture.completedFuture(cached)
        : reader
            .apply(arrivalUptimeNanos - MAX_JOINED_READ_AGE.toNanos())
            .handle((confirmation, _) -> createResponse(confirmation, arrivalUptimeNanos));
  }

  private Response createResponse(
      @Nullable CatalogConfirmation confirmation, long arrivalUptimeNanos) {
    long heldNanos = clock.getUptimeNanos() - arrivalUptimeNanos;
    return Optional.ofNullable(confirmation)
        .flatMap(present -> present.findAge(clock))
        .map(age -> Math.max(0, age.toNanos() - heldNanos))
        .map(ageNanos -> new Response(confirmation, ageNanos + ageNanos / 10))
        .orElse(new Response(null, 0));
  }

  private static boolean isRecent(Response response) {
    return response.confirmation() != null && response.ageNanos() <= MAX_AGE.toNanos();
  }

  /** Returns the sources that precede this node. It reads the system group if there is none. */
  List<NodeId> listSources() {
    ClusterTopology topology = store.getTopology();
    NodeId self = environment.nodeId();
    List<NodeId> siteNodes = topology.getNodesOf(topology.getSiteOf(self));
    return siteNodes.size() < MIN_SITE_NODE_COUNT
        ? List.of()
        : siteNodes.stream()
            .filter(transport::isReachable)
            .limit(SOURCE_COUNT)
            .takeWhile(node -> !node.equals(self))
            .toList();
  }

  /**
   * Returns a recent confirmation of the cached version from one of {@code sources}, converted to
   * this node's clock, or null if this node must ask the system group. Blocks.
   */
  @Nullable CatalogConfirmation fetchConfirmation(List<NodeId> sources) {
    CompletableFuture<@Nullable CatalogConfirmation> first = callSource(sources.getFirst());
    if (Timers.awaitSuccess(environment, first, HEDGE_DELAY)) {
      return first.resultNow();
    }
    if (sources.size() < SOURCE_COUNT || !store.reachesSystemGroup()) {
      return null;
    }
    CompletableFuture<@Nullable CatalogConfirmation> second = callSource(sources.getLast());
    CompletableFuture<@Nullable CatalogConfirmation> result = new CompletableFuture<>();
    var _ =
        CompletableFuture.allOf(
                first.thenAccept(result::complete), second.thenAccept(result::complete))
            .whenComplete((_, _) -> result.complete(null));
    return Futures.await(result);
  }

  private CompletableFuture<@Nullable CatalogConfirmation> callSource(NodeId source) {
    long uptimeNanos = clock.getUptimeNanos();
    long wallNanos = clock.getWallNanos();
    return rpc.call(source, new Request(), TrafficClass.CONTROL, CALL_TIMEOUT.toNanos())
        .thenApply(response -> convertResponse(response, uptimeNanos, wallNanos));
  }

  /** {@code uptimeNanos} and {@code wallNanos} are the times at which the request was sent. */
  private @Nullable CatalogConfirmation convertResponse(
      Response response, long uptimeNanos, long wallNanos) {
    CatalogConfirmation shared = response.confirmation();
    long cachedVersion = store.getCache().getCatalog().version();
    if (shared == null || !isRecent(response) || shared.version() > cachedVersion) {
      return null;
    }
    store.getClient().observeTimestamp(shared.timestamp());
    return new CatalogConfirmation(
        cachedVersion,
        clock.getBootId(),
        uptimeNanos - response.ageNanos(),
        shared.timestamp(),
        Math.min(wallNanos - response.ageNanos(), shared.timestamp()));
  }
}
