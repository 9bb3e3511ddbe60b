package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.common.Futures;
import dev.muro.exec.operator.ExplicitLocks;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import org.jspecify.annotations.Nullable;

/**
 * The table locks of a read-only transaction. They belong to a key-value transaction beside its
 * snapshot, which never commits.
 */
final class TableLocks {
  private final KvClient client;
  private @Nullable KvTransaction transaction;

  TableLocks(KvClient client) {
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
    ExplicitLocks.lockTable(transaction, catalog.getTable(tableId), isExclusive, mayWait, () -> {});
    // A later snapshot must have the commit whose locks have passed on to this transaction.
    confirmLocks();
  }

  /** Fails with 40001 if a lock was lost. */
  void confirmLocks() {
    if (transaction != null) {
      Futures.await(transaction.confirmReads());
    }
  }

  /** See {@link KvTransaction#releaseLocks}. */
  void yieldLocks() {
    if (transaction != null) {
      transaction.releaseLocks();
    }
  }

  void releaseLocks() {
    if (transaction != null) {
      transaction.rollback();
    }
  }
}
