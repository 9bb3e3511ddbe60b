package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggeredActions;
import dev.muro.types.SqlArray;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one entry of a {@link TriggerQueue} does. PostgreSQL implements all of them as AFTER
 * triggers. Each entry has two values besides.
 */
sealed interface QueuedEvent {
  /** Calls {@code trigger} with OLD and NEW. */
  record RowTrigger(CompiledTrigger trigger) implements QueuedEvent {}

  /**
   * Calls {@code trigger}, unless a later modification of the same kind has queued it again. The
   * first value is the number of its modification.
   */
  record StatementTrigger(CompiledTrigger trigger, TriggeredActions actions)
      implements QueuedEvent {}

  /** An event of a foreign key, whose first value is the key. */
  sealed interface KeyEvent extends QueuedEvent {
    TableDescriptor getSource();

    ForeignKey getKey();
  }

  /**
   * A row of {@code target} has lost a key. The second value is its new key, or null after a
   * deletion.
   */
  record KeyRemoval(
      TableDescriptor target, TriggeredActions.Reference reference, boolean isDeletion)
      implements KeyEvent {
    @Override
    public TableDescriptor getSource() {
      return reference.source();
    }

    @Override
    public ForeignKey getKey() {
      return reference.key();
    }
  }

  /**
   * A row of {@code source} references a key. The second value has the row's visible columns, or is
   * null if they were not all read.
   */
  record KeyCheck(TableDescriptor source, ForeignKey key) implements KeyEvent {
    @Override
    public TableDescriptor getSource() {
      return source;
    }

    @Override
    public ForeignKey getKey() {
      return key;
    }
  }

  /**
   * One entry of the queue.
   *
   * @param changeMask for a removed key, see {@link KeyHistory#computeChangeMask}; for a check,
   *     {@link KeyHistory#countSupersessions} when it was queued
   */
  record Entry(
      QueuedEvent event, @Nullable Object first, @Nullable Object second, long changeMask) {
    /** Returns the key of a {@link KeyEvent}, which has no NULL. */
    List<Object> getKeyValues() {
      return ((SqlArray) requireNonNull(first))
          .getElements().stream().<Object>map(value -> requireNonNull(value)).toList();
    }
  }
}
