package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggeredActions;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.TaskContext;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RoutineAccess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fires the BEFORE STATEMENT triggers of one statement, and holds its AFTER triggers, referential
 * actions and foreign key checks in the order in which PostgreSQL queues them.
 */
final class TriggerQueue implements AutoCloseable {
  private final TaskContext context;

  private final KeyHistory history;
  private EventGeneration generation;

  /** By table identifier and event, the number of modifications that have finished. */
  private final Map<List<Object>, Long> modificationCounts = new HashMap<>();

  /** Present while a BEFORE trigger may change rows that the statement has already read. */
  private ReplacedRowTracker.@Nullable Subscription replacedRows;

  TriggerQueue(TaskContext context) {
    this.context = context;
    this.history = new KeyHistory(context);
    this.generation = new EventGeneration(context);
  }

  /**
   * Records from now on, for {@link #checkUnchanged}, which rows of {@code tableIds} are written.
   */
  void watchRows(Set<Integer> tableIds) {
    close();
    replacedRows =
        context
            .evaluation()
            .getAttachment(ReplacedRowTracker.Owner.class)
            .getReplacedRowTracker()
            .subscribeToAllWrites(tableIds, context.memory().createSibling());
  }

  /** Runs {@code writer}, whose rows are the statement's own and so do not count as written. */
  void writeUnwatched(Runnable writer) {
    ReplacedRowTracker.Subscription watched = replacedRows;
    if (watched == null) {
      writer.run();
      return;
    }
    watched.setPaused(true);
    try {
      writer.run();
    } finally {
      watched.setPaused(false);
    }
  }

  /** Returns whether {@code row} of {@code table} was written after {@link #watchRows}. */
  boolean isWritten(TableDescriptor table, @Nullable Object[] row) {
    return replacedRows != null
        && replacedRows.isReplaced(table.id(), ModifiedRows.selectPrimaryKey(table, row));
  }

  /** Fails with 27000 if {@code row} of {@code table} was replaced after {@link #watchRows}. */
  void checkUnchanged(TableDescriptor table, @Nullable Object[] row) {
    if (isWritten(table, row)) {
      throw new MuroException(
          SqlState.TRIGGERED_DATA_CHANGE_VIOLATION,
          "a row of table "
              + table.name()
              + " was already modified by an operation triggered by the current command");
    }
  }

  /** Fires the BEFORE STATEMENT triggers of {@code events}, unless the statement already has. */
  void beginModification(RowEvents events) {
    if (modificationCounts.putIfAbsent(identifyModification(events.getActions().definition), 0L)
        == null) {
      for (CompiledTrigger trigger : events.getActions().beforeStatement) {
        if (trigger.isConditionTrue(() -> Rows.EMPTY, events.getEvaluation())) {
          var _ =
              trigger.callFunction(
                  null, null, events.getEvaluation().getAttachment(RoutineAccess.class));
        }
      }
    }
  }

  /** Queues the AFTER STATEMENT triggers of a modification whose rows are complete. */
  void finishModification(RowEvents events) {
    history.finishRun();
    long number =
        modificationCounts.merge(
            identifyModification(events.getActions().definition), 1L, Long::sum);
    for (QueuedEvent.StatementTrigger event : events.getActions().afterStatement) {
      if (event.trigger().isConditionTrue(() -> Rows.EMPTY, events.getEvaluation())) {
        addEntry(event, number, null);
      }
    }
  }

  void addEntry(QueuedEvent event, @Nullable Object first, @Nullable Object second) {
    addEntry(new QueuedEvent.Entry(event, first, second, 0));
  }

  void addEntry(QueuedEvent.Entry entry) {
    generation.addEntry(entry);
  }

  KeyHistory getHistory() {
    return history;
  }

  /** Returns the events that {@link #takeGeneration} would return. */
  List<QueuedEvent> getEvents() {
    return generation.getEvents();
  }

  /** Removes and returns all entries so far. */
  EventGeneration takeGeneration() {
    EventGeneration taken = generation;
    generation = new EventGeneration(context);
    history.beginGeneration();
    return taken;
  }

  /** Calls {@code trigger} for a row, or passes the call to the transaction if it is deferred. */
  void fireRowTrigger(
      CompiledTrigger trigger, @Nullable Object oldRecord, @Nullable Object newRecord) {
    EvaluationContext evaluation = context.evaluation();
    boolean isDeferred =
        trigger.getDescriptor().deferral() != null
            && evaluation
                .getAttachment(DeferredConstraints.Owner.class)
                .getDeferredConstraints()
                .tryDeferCall(trigger, oldRecord, newRecord);
    if (!isDeferred) {
      var _ =
          trigger.callFunction(oldRecord, newRecord, evaluation.getAttachment(RoutineAccess.class));
    }
  }

  /** Calls the trigger of {@code event} if {@code number} is still the latest modification's. */
  void fireStatementTrigger(QueuedEvent.StatementTrigger event, @Nullable Object number) {
    if (requireNonNull(number)
        .equals(modificationCounts.get(identifyModification(event.actions())))) {
      var _ =
          event
              .trigger()
              .callFunction(null, null, context.evaluation().getAttachment(RoutineAccess.class));
    }
  }

  @Override
  public void close() {
    if (replacedRows != null) {
      replacedRows.close();
      replacedRows = null;
    }
  }

  private static List<Object> identifyModification(TriggeredActions actions) {
    return List.of(actions.table().id(), actions.event());
  }
}
