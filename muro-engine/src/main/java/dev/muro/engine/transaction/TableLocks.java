package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.operator.ExplicitLocks;
import dev.muro.schema.store.CatalogCache;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The table locks of a read-only transaction. They belong to a key-value transaction beside its
 * snapshot, which never commits.
 */
final class TableLocks {
  private final KvClient client;
  private @Nullable KvTransaction transaction;

  private final CatalogCache cache;
  private final Set<Integer> tableIds = new HashSet<>(0);

  TableLocks(KvClient client, CatalogCache cache) {
    this.cache = cache;
    this.client = client;
  }

  boolean isEmpty() {
    return transaction == null;
  }

  void lockTable(Catalog catalog, int tableId, boolean isExclusive, boolean mayWait) {
    if (transaction == null) {
      transaction = client.begin(catalog.version(), null);
    }
    transaction.setSchemaVersion(catalog.version());
    try {
      ExplicitLocks.lockTable(
          transaction, catalog.getTable(tableId), isExclusive, mayWait, () -> {});
    } finally {
      // The snapshot outlasts the fences of other schema changes, and so must the locks.
      transaction.setSchemaVersion(KvClient.ANY_SCHEMA_VERSION);
    }
    tableIds.add(tableId);
    // A later snapshot must have the commit whose locks have passed on to this transaction.
    confirmLocks();
  }

  /** Fails with 40001 if a lock was lost. */
  void confirmLocks() {
    if (transaction != null) {
      Futures.await(transaction.confirmReads());
      // TRUNCATE and rewrites give a table other keys, without a lock on the old ones.
      if (!cache.getCatalog().tables().keySet().containsAll(tableIds)) {
        throw new MuroException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: a schema change has replaced a locked table");
      }
    }
  }

  /** See {@link KvTransaction#releaseLocks}. */
  void yieldLocks(BooleanSupplier isDeadlocked) {
    if (transaction != null) {
      transaction.releaseLocks(isDeadlocked);
    }
  }

  void releaseLocks() {
    if (transaction != null) {
      transaction.rollback();
    }
  }
}
