package dev.muro.schema.lease;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Environment;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.net.LinkStatistics;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.Layout;
import dev.muro.schema.store.CatalogStore;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Stands in for the {@link CatalogLease} while that is not valid. A change of a table or of its
 * views fences all groups of the table before it returns. So once any one group has accepted the
 * cached version, the cache lacks no such change for the duration of a lease. Thread-safe.
 */
public final class TableLeases {
  /** The time that the nearest group has to answer before all groups are asked. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(100);

  private final Environment environment;
  private final Transport transport;
  private final GroupDirectory directory;
  private final CatalogStore store;
  private final Executor executor;
  private final Map<String, RenewedLease<Boolean>> leases = new ConcurrentHashMap<>();

  TableLeases(
      Environment environment,
      Transport transport,
      GroupDirectory directory,
      CatalogStore store,
      Executor executor) {
    this.environment = environment;
    this.transport = transport;
    this.directory = directory;
    this.store = store;
    this.executor = executor;
  }

  /** Completes once the cache is known to have every acknowledged change of {@code tableName}. */
  public CompletableFuture<Boolean> confirmTable(String tableName) {
    if (leases.size() > 2 * store.getCache().getCatalog().tables().size()) {
      leases.clear();
    }
    return leases
        .computeIfAbsent(
            tableName,
            name ->
                new RenewedLease<>(
                    environment.clock(),
                    () ->
                        CompletableFuture.completedFuture(name)
                            .thenComposeAsync(this::probeTable, executor)
                            .thenApply(RenewedLease.Grant::new)))
        .acquireResult();
  }

  private CompletableFuture<Boolean> probeTable(String tableName) {
    Catalog catalog = store.getCache().getCatalog();
    List<Bytes> keys = listProbeKeys(catalog.getTable(tableName));
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    CompletableFuture<Boolean> nearest = probeKey(keys.getFirst(), catalog.version(), result);
    environment
        .loop()
        .schedule(
            HEDGE_DELAY.toNanos(),
            () -> {
              if (!result.isDone()) {
                List<CompletableFuture<Boolean>> probes = new ArrayList<>(List.of(nearest));
                keys.stream()
                    .skip(1)
                    .forEach(key -> probes.add(probeKey(key, catalog.version(), result)));
                var _ =
                    CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
                        .whenComplete(
                            (_, failure) -> {
                              if (failure != null) {
                                result.completeExceptionally(failure);
                              }
                            });
              }
            });
    return result;
  }

  /** Completes {@code result} if the group of {@code key} accepts {@code version}. */
  private CompletableFuture<Boolean> probeKey(
      Bytes key, long version, CompletableFuture<Boolean> result) {
    return CompletableFuture.completedFuture(version)
        .thenComposeAsync(
            _ -> {
              KvSnapshot snapshot = store.getClient().beginAdaptiveSnapshot(version);
              return snapshot
                  .read(List.of(new ReadRequest.Get(key)))
                  .whenComplete((_, _) -> snapshot.close());
            },
            executor)
        .thenApply(_ -> result.complete(true));
  }

  /** Returns an unused key in each group of {@code table}, nearest leader first. */
  private List<Bytes> listProbeKeys(TableDescriptor table) {
    Map<NodeId, Long> roundTripNanos = new HashMap<>();
    transport.getLinkStatistics().stream()
        .filter(LinkStatistics::reachable)
        .forEach(link -> roundTripNanos.put(link.peer(), link.rttNanos()));
    roundTripNanos.put(environment.nodeId(), 0L);
    Layout layout = directory.getLayout();
    Set<GroupId> groupIds = new HashSet<>();
    return table.listSpans().stream()
        .flatMap(span -> layout.partitionSpan(span).stream())
        .filter(segment -> groupIds.add(segment.route().getGroupId()))
        .sorted(
            Comparator.comparingLong(
                segment -> roundTripNanos.getOrDefault(segment.route().leader(), Long.MAX_VALUE)))
        .map(segment -> segment.span().start().successor())
        .toList();
  }
}
