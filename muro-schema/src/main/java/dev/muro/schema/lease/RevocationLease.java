package dev.muro.schema.lease;

import dev.muro.catalog.access.Revocations;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.schema.store.CatalogStore;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Stands in for the {@link CatalogLease} when privileges are checked. Each of the {@link
 * Revocations} leaves a fence in every group before it commits, and splits and merges keep a
 * group's fences. So once any one group has no fence above the cached version, the cache lacks no
 * revocation for the duration of a lease. Thread-safe.
 */
public final class RevocationLease {
  /** Longer than a round trip, so that no group is probed while the system group answers. */
  private static final Duration PROBE_DELAY = Duration.ofMillis(250);

  private final GroupProbes probes;
  private final CatalogLease catalogLease;
  private final CatalogStore store;
  private final Executor executor;
  private final RenewedLease<Boolean> lease;

  RevocationLease(
      GroupProbes probes, CatalogLease catalogLease, CatalogStore store, Executor executor) {
    this.probes = probes;
    this.catalogLease = catalogLease;
    this.store = store;
    this.executor = executor;
    this.lease =
        new RenewedLease<>(
            probes.environment().clock(),
            () ->
                probes
                    .probeAnyGroup(List.of(Span.USER), this::probeKey)
                    .thenApply(RenewedLease.Grant::new));
  }

  /**
   * Completes with true once {@code requiredVersion} of the catalog lease does, or with false once
   * a group confirms that the cache has every revocation. Otherwise fails as that version does.
   */
  public CompletableFuture<Boolean> confirmCache(CompletableFuture<Long> requiredVersion) {
    if (!store.getCache().includesUnfencedRevocations()) {
      return requiredVersion.thenApply(_ -> true);
    }
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    var _ = requiredVersion.thenRun(() -> outcome.complete(true));
    Runnable probe =
        () -> {
          if (!outcome.isDone()) {
            var _ =
                lease
                    .acquireResult()
                    .thenRun(() -> outcome.complete(false))
                    .exceptionallyCompose(_ -> requiredVersion.thenRun(() -> {}))
                    .exceptionally(
                        failure -> {
                          outcome.completeExceptionally(Futures.unwrap(failure));
                          return null;
                        });
          }
        };
    if (catalogLease.isSystemGroupUnavailable() || lease.isValid()) {
      probe.run();
    } else {
      probes.environment().loop().schedule(PROBE_DELAY.toNanos(), () -> executor.execute(probe));
    }
    return outcome;
  }

  private CompletableFuture<?> probeKey(Bytes key) {
    return CompletableFuture.runAsync(
        () -> {
          long version = store.getCache().getCatalog().version();
          List<Span> spans = List.of(Span.ofKey(key));
          try (KvSnapshot snapshot =
              Futures.await(
                  store.getClient().beginFixedSnapshot(KvClient.ANY_SCHEMA_VERSION, spans))) {
            snapshot.requireConfirmed(spans);
            if (snapshot.getFencedVersion() > version) {
              throw new MuroException(
                  SqlState.CANNOT_CONNECT_NOW,
                  "the cached catalog lacks version " + snapshot.getFencedVersion());
            }
          }
        },
        executor);
  }
}
