package dev.muro.engine.transaction;

import dev.muro.engine.statement.CompiledStatement;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The statements whose transactions have filled a temporary table from a snapshot, then changed a
 * permanent one, and failed with 40001. They lock their reads from then on, since under steady
 * updates each retry would fail in the same way. {@link ValidationLocks} uses an entry for one
 * retry. Thread-safe.
 */
public final class SnapshotConflicts {
  private static final int MAX_STATEMENT_COUNT = 4096;

  private final SequencedSet<Integer> textHashes = new LinkedHashSet<>();

  synchronized boolean hasConflict(CompiledStatement statement) {
    return textHashes.contains(statement.getTextWithoutSecrets().hashCode());
  }

  /** Returns whether {@code statement} had a conflict. */
  synchronized boolean removeConflict(CompiledStatement statement) {
    return textHashes.remove(statement.getTextWithoutSecrets().hashCode());
  }

  synchronized void addConflict(CompiledStatement statement) {
    textHashes.addLast(statement.getTextWithoutSecrets().hashCode());
    if (textHashes.size() > MAX_STATEMENT_COUNT) {
      textHashes.removeFirst();
    }
  }
}
