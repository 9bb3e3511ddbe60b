package dev.muro.schema;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.RevocableReads;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One transaction's lock on the catalog, which it can release alone. */
final class CatalogLock {
  /** The change that has fenced may still run, and take the lock back after the first release. */
  private static final int MAX_RELEASE_COUNT = 3;

  private final CatalogStore store;
  private final KvTransaction transaction;
  private final ReadMode mode;
  private final boolean followsSavepoint;
  private @Nullable RevocableReads read;

  CatalogLock(CatalogStore store, KvTransaction transaction, ReadMode mode) {
    this.store = store;
    this.transaction = transaction;
    this.mode = mode;
    followsSavepoint = transaction.hasSavepoint();
  }

  /**
   * Locks and returns the newest catalog.
   *
   * @param isForCommit whether no statement follows
   */
  StoredCatalog acquireLock(boolean isForCommit, RewriteService rewrites) {
    return acquireLock(isForCommit ? 0 : MAX_RELEASE_COUNT, rewrites);
  }

  private StoredCatalog acquireLock(int remainingReleaseCount, RewriteService rewrites) {
    AtomicReference<@Nullable StoredCatalog> result = new AtomicReference<>();
    RevocableReads granted =
        transaction.runRevocableReads(() -> result.set(store.lockCatalog(transaction, mode)));
    StoredCatalog locked = requireNonNull(result.get());
    if (remainingReleaseCount > 0 && store.hasAbandonedFence(locked)) {
      // The requests that it rejects would wait for as long as this transaction has the lock.
      granted.revoke();
      rewrites.getFencedVersions().awaitVersionBriefly(locked.catalog().version() + 1);
      return acquireLock(remainingReleaseCount - 1, rewrites);
    }
    try {
      if (followsSavepoint) {
        // The catalog outlasts this read, and so must be replicated.
        Futures.await(transaction.confirmReads());
      }
    } catch (MuroException e) {
      granted.revoke();
      throw e;
    }
    read = granted;
    return locked;
  }

  /** Returns whether a savepoint precedes the lock, so that an undo can release it. */
  boolean followsSavepoint() {
    return followsSavepoint;
  }

  void releaseLock() {
    requireNonNull(read).revoke();
  }

  /** Releases the lock, unless the transaction keeps a key of the undone {@code keySpaces}. */
  boolean tryReleaseWith(List<Span> keySpaces) {
    return requireNonNull(read).tryRevokeWith(keySpaces);
  }

  static void checkNotRestoring(StoredCatalog stored) {
    if (stored.catalog().nextKeySpaceId() == Catalog.RESTORING_KEY_SPACE) {
      throw new MuroException(SqlState.OBJECT_IN_USE, "the schema cannot change during a restore");
    }
  }

  static MuroException createConflictError() {
    return new MuroException(
        SqlState.SERIALIZATION_FAILURE, "the schema changed during the transaction");
  }
}
