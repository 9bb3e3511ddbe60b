package dev.muro.engine.transaction;

import dev.muro.common.Futures;
import dev.muro.engine.EngineServices;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The table leases of the running statement, which stand in for a missing catalog lease. */
final class TableLeaseRequests {
  private final EngineServices services;
  private final CompletableFuture<?> tableLeases;
  private final CompletableFuture<?> catalogLease;

  /** Requests the leases of {@code tableNames}, of which there must be at least one. */
  TableLeaseRequests(EngineServices services, List<String> tableNames) {
    this.services = services;
    this.catalogLease = services.leases().catalog().findRequiredVersion();
    this.tableLeases =
        Futures.collectAll(
            tableNames.stream().map(services.leases().tables()::confirmTable).toList());
  }

  /**
   * Blocks until the cache has every acknowledged change of the tables, or fails as their leases
   * do.
   */
  void awaitCurrentCache() {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    var _ = tableLeases.thenRun(() -> outcome.complete(true));
    var _ = catalogLease.thenRun(() -> outcome.complete(true));
    var _ =
        CompletableFuture.allOf(tableLeases, catalogLease).handle((_, _) -> outcome.complete(true));
    Futures.await(services.client().applyDeadline(outcome));
    if (catalogLease.state() != Future.State.SUCCESS) {
      Futures.await(tableLeases);
    }
  }
}
