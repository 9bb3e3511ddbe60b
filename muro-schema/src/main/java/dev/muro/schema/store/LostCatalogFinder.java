package dev.muro.schema.store;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.Layout;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.StaleSchemaException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Finds in the nodes' caches a committed catalog that the system group has lost. Thread-safe. */
final class LostCatalogFinder {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  record Request(long knownVersion) {}

  /** {@code catalog} is empty unless the cached one is newer than the known version. */
  record Response(Bytes catalog) {}

  private final Transport transport;
  private final KvClient client;
  private final Rpc<Request, Response> rpc;

  LostCatalogFinder(
      Environment environment,
      Transport transport,
      KvClient client,
      CatalogCache cache,
      Executor executor) {
    this.transport = transport;
    this.client = client;
    rpc =
        new Rpc<>(
            environment,
            transport,
            Service.LOST_CATALOG,
            Codec.of(Request.class),
            Codec.of(Response.class));
    rpc.serve(
        (_, request) ->
            CompletableFuture.supplyAsync(
                () ->
                    new Response(
                        cache.getCatalog().version() > request.knownVersion()
                            ? cache.getCurrent().encode()
                            : Bytes.EMPTY),
                executor));
  }

  /**
   * Returns the newest catalog of {@code nodes}, if some group's data has gone through a change
   * after {@code storedVersion}. Otherwise the data went back with the catalog, and matches that.
   * Blocks.
   */
  Optional<StoredCatalog> findRequiredCatalog(
      long storedVersion, List<NodeId> nodes, Layout layout) {
    List<CompletableFuture<Bytes>> answers =
        nodes.stream()
            .filter(transport::isReachable)
            .map(
                node ->
                    rpc.call(node, new Request(storedVersion), TrafficClass.QUERY, TIMEOUT_NANOS)
                        .handle(
                            (response, failure) ->
                                failure == null ? response.catalog() : Bytes.EMPTY))
            .toList();
    return Futures.await(Futures.collectAll(answers)).stream()
        .filter(encoded -> encoded.length() > 0)
        .map(StoredCatalog::decode)
        .max(Comparator.comparingLong(cached -> cached.catalog().version()))
        .filter(_ -> isFencedInAnyGroup(storedVersion, layout));
  }

  private boolean isFencedInAnyGroup(long version, Layout layout) {
    return layout.getRoutes().stream()
        .filter(route -> !route.getGroupId().equals(GroupDescriptor.SYSTEM_GROUP))
        .anyMatch(route -> isFenced(version, route.descriptor().spans()));
  }

  private boolean isFenced(long version, List<Span> spans) {
    try (KvSnapshot snapshot = client.beginAdaptiveSnapshot(version)) {
      Futures.await(
          snapshot.read(
              spans.stream()
                  .<ReadRequest>map(span -> new ReadRequest.Scan(span, false, 1, 1))
                  .toList()));
      return false;
    } catch (StaleSchemaException _) {
      return true;
    } catch (MuroException e) {
      if (e.getSqlState() != SqlState.CANNOT_CONNECT_NOW) {
        throw e;
      }
      return false;
    }
  }
}
