package dev.muro.txn.api;

/**
 * A point to which the writes of a {@link KvTransaction} can be undone. An undo keeps the locks.
 */
public interface KvSavepoint {
  /**
   * Undoes the writes since this savepoint, which stays usable, and releases the later savepoints.
   */
  void undoWrites();

  /** Releases the locks since this savepoint. The commit still validates the reads since then. */
  default void releaseLocks() {}

  /** Discards this savepoint and the later ones, and keeps their writes. Idempotent. */
  void release();
}
