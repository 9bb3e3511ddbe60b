package dev.muro.schema;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.TemporaryChanges;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.RevocableReads;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's lock on the catalog. A commit of temporary changes takes it after its row
 * locks, and so can deadlock with a migration. The migration then yields the lock, takes it again
 * before it shows a result, and adds those changes to its own at its commit.
 */
final class CatalogLock {
  private final CatalogStore store;
  private final KvTransaction transaction;
  private final ReadMode mode;
  private final boolean followsSavepoint;
  private @Nullable RevocableReads read;

  /** The catalog at the latest grant. */
  private StoredCatalog committed = StoredCatalog.EMPTY;

  private boolean isYieldable = true;
  private boolean wasReacquired;

  CatalogLock(CatalogStore store, KvTransaction transaction, ReadMode mode) {
    this.store = store;
    this.transaction = transaction;
    this.mode = mode;
    followsSavepoint = transaction.hasSavepoint();
  }

  /**
   * Locks and returns the newest catalog.
   *
   * @param isForCommit whether no statement follows, so that a deadlocked holder should yield
   */
  StoredCatalog acquireLock(boolean isForCommit) {
    AtomicReference<@Nullable StoredCatalog> result = new AtomicReference<>();
    RevocableReads granted =
        transaction.runRevocableReads(
            () -> result.set(store.lockCatalog(transaction, mode)), isForCommit);
    StoredCatalog locked = requireNonNull(result.get());
    if (!isForCommit && read == null && store.hasAbandonedFence(locked)) {
      // The requests that it rejects would wait for as long as this transaction has the lock.
      granted.revoke();
      store.awaitVersion(locked.catalog().version() + 1);
      return acquireLock(false);
    }
    try {
      if (followsSavepoint || read != null) {
        // The catalog outlasts this read, and so must be replicated.
        Futures.await(transaction.confirmReads());
      }
    } catch (MuroException e) {
      granted.revoke();
      throw e;
    }
    isYieldable &= !isForCommit;
    granted.setYieldable(isYieldable);
    read = granted;
    committed = locked;
    return committed;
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

  /** Keeps the lock from now on. Returns false if it has yielded before. */
  boolean forbidYield() {
    isYieldable = false;
    requireNonNull(read).setYieldable(false);
    return !wasReacquired && !isYielded();
  }

  /** Returns whether {@link #reacquireIfYielded} would have to lock. */
  boolean isYielded() {
    RevocableReads.Status status = requireNonNull(read).getStatus();
    // A later savepoint can release the second lock, although the first has preceded it.
    return status == RevocableReads.Status.YIELDED
        || (wasReacquired && status == RevocableReads.Status.RELEASED);
  }

  /**
   * Takes the lock again if it has yielded. Fails with 40001, as does each later call, unless the
   * changes from {@code base} to {@code changed} can follow those that others have committed.
   */
  void reacquireIfYielded(StoredCatalog base, Catalog changed, Predicate<StoredCatalog> validator) {
    if (isYielded()) {
      releaseLock();
      wasReacquired = true;
      var _ = acquireLock(false);
      try {
        var _ = mergeChanges(base, changed, validator);
      } catch (MuroException e) {
        releaseLock();
        throw e;
      }
    }
  }

  StoredCatalog getCommitted() {
    return committed;
  }

  /** Returns {@code changed} with what others have committed since {@code base}, or fails. */
  Catalog mergeChanges(StoredCatalog base, Catalog changed, Predicate<StoredCatalog> validator) {
    Catalog newest = committed.catalog();
    if (newest.version() == base.catalog().version()) {
      return changed;
    }
    TemporaryChanges others = TemporaryChanges.findBetween(base.catalog(), newest);
    if (others == null
        || newest.nextKeySpaceId() != base.catalog().nextKeySpaceId()
        || !committed.rewrites().equals(base.rewrites())
        || others.conflictsWith(changed)
        || !validator.test(committed)) {
      throw createConflictError();
    }
    return others.applyTo(changed);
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
