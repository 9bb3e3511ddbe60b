package dev.muro.schema.lease;

import dev.muro.common.Environment;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDirectory;
import dev.muro.schema.store.CatalogStore;
import java.util.concurrent.Executor;

/** What tells a node's transactions whether their catalog is current, and tells changes of them. */
public record CatalogLeases(
    CatalogLease catalog,
    TableLeases tables,
    RevocationLease revocations,
    OpenTransactions openTransactions) {
  /**
   * Creates the leases of the cache of {@code store}. Renewals block threads of {@code executor}.
   */
  public static CatalogLeases create(
      Environment environment,
      Transport transport,
      GroupDirectory directory,
      CatalogStore store,
      Executor executor) {
    CatalogLease catalog = new CatalogLease(environment, transport, store, executor);
    GroupProbes probes = new GroupProbes(environment, transport, directory);
    return new CatalogLeases(
        catalog,
        new TableLeases(probes, store, executor),
        new RevocationLease(probes, catalog, store, executor),
        new OpenTransactions(store.getCache(), environment.clock()));
  }
}
