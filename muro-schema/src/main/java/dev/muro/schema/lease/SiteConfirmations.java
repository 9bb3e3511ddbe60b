package dev.muro.schema.lease;

import dev.muro.common.Clock;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.net.Rpc;
import dev.muro.net.RpcTimeoutException;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.schema.store.CatalogStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Shares the {@link CatalogConfirmation}s of a site's first reachable node with its other nodes, so
 * that the system group's load grows with the sites and not with the nodes. Thread-safe.
 */
final class SiteConfirmations {
  /** The polling interval plus two round trips. The rest of a lease then outlasts its renewal. */
  private static final Duration MAX_AGE = Duration.ofMillis(800);

  private static final Duration CALL_TIMEOUT = Duration.ofMillis(200);

  /** A smaller site would save few reads, and get shorter leases. */
  private static final int MIN_SITE_NODE_COUNT = 3;

  record Request() {}

  /** {@code ageNanos} is an upper bound in real time. */
  record Response(@Nullable CatalogConfirmation confirmation, long ageNanos) {}

  private final NodeId self;
  private final Clock clock;
  private final Transport transport;
  private final CatalogStore store;
  private final Rpc<Request, Response> rpc;

  SiteConfirmations(Environment environment, Transport transport, CatalogStore store) {
    this.self = environment.nodeId();
    this.clock = environment.clock();
    this.transport = transport;
    this.store = store;
    rpc =
        new Rpc<>(
            environment,
            transport,
            Service.CATALOG_CONFIRMATION,
            Codec.of(Request.class),
            Codec.of(Response.class));
    rpc.serve((_, _) -> CompletableFuture.completedFuture(createResponse()));
  }

  private Response createResponse() {
    CatalogConfirmation last = store.getCache().getConfirmation();
    return Optional.ofNullable(last)
        .flatMap(confirmation -> confirmation.findAge(clock))
        .map(age -> new Response(last, age.plus(age.dividedBy(10)).toNanos()))
        .orElse(new Response(null, 0));
  }

  /**
   * Returns a recent confirmation of the cached version, converted to this node's clock, or null if
   * this node must ask the system group. Blocks.
   */
  @Nullable CatalogConfirmation fetchConfirmation() {
    ClusterTopology topology = store.getTopology();
    List<NodeId> siteNodes = topology.getNodesOf(topology.getSiteOf(self));
    NodeId source = siteNodes.stream().filter(transport::isReachable).findFirst().orElse(self);
    if (source.equals(self) || siteNodes.size() < MIN_SITE_NODE_COUNT) {
      return null;
    }
    long uptimeNanos = clock.getUptimeNanos();
    long wallNanos = clock.getWallNanos();
    Response response;
    try {
      response =
          Futures.await(
              rpc.call(source, new Request(), TrafficClass.CONTROL, CALL_TIMEOUT.toNanos()));
    } catch (RpcTimeoutException _) {
      return null;
    }
    CatalogConfirmation shared = response.confirmation();
    long cachedVersion = store.getCache().getCatalog().version();
    if (shared == null
        || response.ageNanos() > MAX_AGE.toNanos()
        || shared.version() > cachedVersion) {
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
