package dev.muro.schema.lease;

import dev.muro.common.Environment;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDirectory;
import dev.muro.schema.store.CatalogStore;
import java.util.concurrent.Executor;

/** What tells a node's transactions whether their catalog is current, and tells changes of them. */
public record CatalogLeases(
    CatalogLease catalog, TableLeases tables, OpenTransactions openTransactions) {
  /**
   * Creates the leases of the cache of {@code store}. Renewals block threads of {@code executor}.
   */
  public static CatalogLeases create(
      Environment environment,
      Transport transport,
      GroupDirectory directory,
      CatalogStore store,
      Executor executor) {
    return new CatalogLeases(
        new CatalogLease(environment, transport, store, executor),
        new TableLeases(environment, transport, directory, store, executor),
        new OpenTransactions(store.getCache(), environment.clock()));
  }
}
