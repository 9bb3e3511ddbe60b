package dev.muro.types;

import dev.muro.common.MuroException;

/**
 * One attempt of the calling transaction, which the node may discard and replay unnoticed. Used
 * only on the session's thread.
 */
public interface AttemptAccess {
  /** Checks now what the attempt has left to its commit, or fails with 40001. Blocks. */
  void verifyAssumptions();

  /**
   * Precedes an effect that no rollback undoes. Fails with 40001, for a replay, unless the attempt
   * assumes nothing and has read one fresh, durable state.
   */
  void prepareIrreversibleEffect();

  /**
   * Precedes taking a value of an ordered sequence. Locks the rows that the attempt has updated
   * without a lock, and requires its row locks to last until the commit. Blocks. An attempt that
   * cannot write has no such rows.
   */
  default void enforceLockOrder() {}

  /** Runs {@code action} if the statement is replayed. The last action runs first. */
  void addReplayAction(Runnable action);

  /**
   * Returns the argument for {@link #runReplayActions}. An attempt that cannot write needs neither.
   */
  default int getReplayActionCount() {
    return 0;
  }

  /** Runs and removes the replay actions from {@code firstIndex} on. */
  default void runReplayActions(int firstIndex) {}

  /** Declares that the attempt continues after {@code error}. */
  default void recordCaughtError(MuroException error) {}

  /** Ends the reads of an interrupted statement. Returns false if the attempt has ended too. */
  boolean abandonStatement();
}
