package dev.muro.schema.lease;

import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.Environment;
import dev.muro.schema.store.CatalogStore;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Stands in for the {@link CatalogLease} while that is not valid. A change of a table or of its
 * views fences all groups of the table before it returns. So once any one group has accepted the
 * cached version, the cache lacks no such change for the duration of a lease. Thread-safe.
 */
public final class TableLeases {
  private final Environment environment;
  private final GroupProbes probes;
  private final CatalogStore store;
  private final Executor executor;
  private final Map<String, RenewedLease<Boolean>> leases = new ConcurrentHashMap<>();

  TableLeases(GroupProbes probes, CatalogStore store, Executor executor) {
    this.environment = probes.environment();
    this.probes = probes;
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
    return probes.probeAnyGroup(
        catalog.getTable(tableName).listSpans(), key -> probeKey(key, catalog.version()));
  }

  /** Succeeds if the group of {@code key} accepts {@code version}. */
  private CompletableFuture<?> probeKey(Bytes key, long version) {
    return CompletableFuture.completedFuture(version)
        .thenComposeAsync(
            _ -> {
              KvSnapshot snapshot = store.getClient().beginAdaptiveSnapshot(version);
              return snapshot
                  .read(List.of(new ReadRequest.Get(key)))
                  .whenComplete((_, _) -> snapshot.close());
            },
            executor);
  }
}
