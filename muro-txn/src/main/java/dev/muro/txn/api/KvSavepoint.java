package dev.muro.txn.api;

/** A point to which the writes of a {@link KvTransaction} can be undone. Locks are kept. */
public interface KvSavepoint {
  /**
   * Undoes the writes since this savepoint, which stays usable, and releases the later savepoints.
   * Fails with 54000 if those writes were spilled.
   */
  void undoWrites();

  /** Discards this savepoint and the later ones, and keeps their writes. Idempotent. */
  void release();
}
