package dev.muro.pgwire.engine;

/** A point to which the writes and schema changes of an {@link EngineTransaction} can be undone. */
public interface EngineSavepoint {
  /** The savepoint of a transaction that cannot write. */
  EngineSavepoint NONE =
      new EngineSavepoint() {
        @Override
        public void undoChanges() {}

        @Override
        public void release() {}
      };

  /**
   * Undoes the changes since this savepoint, which stays usable, and releases the later savepoints.
   */
  void undoChanges();

  /** Releases the locks since this savepoint, whose changes can then only be undone. */
  default void releaseLocks() {}

  /** Discards this savepoint and the later ones. */
  void release();
}
