package dev.muro.txn.api;

import java.util.concurrent.CompletableFuture;

/**
 * Writes of an open transaction whose deltas and conditions are checked together, before its
 * commit. Exactly one of {@link #undoWrites} and a successful {@link #verifyWrites} ends them.
 */
public interface DeferredWrites {
  /**
   * Locks, checks and reserves them in one round, or fails with {@link ConditionFailedException}.
   */
  CompletableFuture<Void> verifyWrites();

  /** Discards them. Returns false if the transaction has ended. */
  boolean undoWrites();
}
