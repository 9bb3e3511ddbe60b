package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggerDescriptor.Event;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.table.IndexKeys;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RoutineAccess;
import dev.muro.types.SqlArray;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one modification inserts, updates or deletes, as its triggers and referential
 * actions see them. It fires the BEFORE ROW triggers and queues everything else.
 */
final class RowEvents {
  private final CompiledActions actions;
  private final TriggerQueue queue;
  private final EvaluationContext evaluation;

  /** False if the rows lack the column groups that an update leaves unchanged. */
  private final boolean hasWholeRows;

  /** Whether an action may update the rows again. */
  private final boolean recordsWrittenRows;

  RowEvents(
      CompiledActions actions,
      TriggerQueue queue,
      EvaluationContext evaluation,
      boolean hasWholeRows,
      boolean mayRunActions) {
    this.actions = actions;
    this.queue = queue;
    this.evaluation = evaluation;
    this.hasWholeRows = hasWholeRows;

    this.recordsWrittenRows =
        mayRunActions
            && actions.definition.table().foreignKeys().stream()
                .anyMatch(key -> key.getRules().changesRows());
  }

  EvaluationContext getEvaluation() {
    return evaluation;
  }

  CompiledActions getActions() {
    return actions;
  }

  /**
   * Fires the BEFORE ROW triggers, which may change {@code newRow}. An insertion has no {@code
   * oldRow}, and a deletion no {@code newRow}.
   *
   * @return false if a trigger has skipped the row
   */
  boolean fireBeforeTriggers(
      @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
    if (newRow != null) {
      actions.clearGeneratedColumns(newRow);
    }
    if (!callBeforeTriggers(actions.definition.event(), oldRow, newRow)) {
      return false;
    }
    if (isMove(oldRow, newRow)) {
      if (!callBeforeTriggers(Event.DELETE, oldRow, null)) {
        return false;
      }
      if (!callBeforeTriggers(Event.INSERT, null, newRow)) {
        throw new MuroException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a BEFORE INSERT trigger cannot skip a row that an UPDATE moves to another partition");
      }
    }
    if (oldRow != null) {
      queue.checkUnchanged(actions.definition.table(), oldRow);
    }
    if (newRow != null) {
      actions.computeGeneratedColumns(newRow, evaluation);
    }
    return true;
  }

  private boolean callBeforeTriggers(
      Event event, @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
    String partition = event == Event.INSERT ? findPartition(newRow) : null;
    for (CompiledTrigger trigger : actions.beforeRow) {
      if (trigger.getEvent() == event
          && trigger.isConditionTrue(
              () -> actions.createConditionRow(oldRow, newRow), evaluation)) {
        SqlArray result =
            trigger.callFunction(
                actions.toRecord(oldRow),
                actions.toRecord(newRow),
                evaluation.getAttachment(RoutineAccess.class));
        if (result == null) {
          return false;
        }
        for (int field = 0; newRow != null && field < result.size(); field++) {
          newRow[actions.visibleColumns[field]] = result.get(field);
        }
        if (partition != null && !partition.equals(findPartition(newRow))) {
          throw new MuroException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "moving row to another partition during a BEFORE FOR EACH ROW trigger is not supported");
        }
      }
    }
    return true;
  }

  /** As in PostgreSQL, an UPDATE that changes a row's partition deletes and inserts the row. */
  private boolean isMove(
      @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
    PartitionRouter router = actions.router;
    return router != null
        && router.target() == null
        && oldRow != null
        && newRow != null
        && !Objects.equals(findPartition(oldRow), findPartition(newRow));
  }

  private @Nullable String findPartition(@Nullable Object @Nullable [] row) {
    PartitionRouter router = actions.router;
    return router == null || row == null ? null : router.findOwner(row[router.keyColumn()]);
  }

  /** Queues the AFTER ROW triggers and foreign key events of a change that will be written. */
  void recordChange(@Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
    queueTriggers(actions.afterRowBeforeKeys, oldRow, newRow);
    if (oldRow != null) {
      actions.keyRemovals.forEach(removal -> queueRemoval(removal, oldRow, newRow));
    }
    if (newRow != null) {
      queueChecks(oldRow, newRow);
    }
    queueTriggers(actions.afterRowAfterKeys, oldRow, newRow);
  }

  private void queueTriggers(
      List<QueuedEvent.RowTrigger> events,
      @Nullable Object @Nullable [] oldRow,
      @Nullable Object @Nullable [] newRow) {
    boolean isMove = !events.isEmpty() && isMove(oldRow, newRow);
    for (QueuedEvent.RowTrigger event : events) {
      Event kind = event.trigger().getEvent();
      @Nullable Object[] before = kind == Event.INSERT ? null : oldRow;
      @Nullable Object[] after = kind == Event.DELETE ? null : newRow;
      if (isMove == (kind != actions.definition.event())
          && event
              .trigger()
              .isConditionTrue(() -> actions.createConditionRow(before, after), evaluation)) {
        queue.addEntry(event, actions.toRecord(before), actions.toRecord(after));
      }
    }
  }

  private void queueRemoval(
      QueuedEvent.KeyRemoval removal,
      @Nullable Object[] oldRow,
      @Nullable Object @Nullable [] newRow) {
    List<Integer> columns = removal.getKey().referencedColumns();
    List<@Nullable Object> oldKey = IndexKeys.selectValues(oldRow, columns);
    List<@Nullable Object> newKey = newRow == null ? null : IndexKeys.selectValues(newRow, columns);
    if (!oldKey.contains(null) && !oldKey.equals(newKey)) {
      queue.getHistory().recordRemoval(removal, oldKey, newKey);
      queue.addEntry(
          new QueuedEvent.Entry(
              removal,
              SqlArray.of(oldKey),
              newKey == null ? null : SqlArray.of(newKey),
              queue.getHistory().computeChangeMask(removal.target(), oldRow, columns)));
    }
  }

  private void queueChecks(@Nullable Object @Nullable [] oldRow, @Nullable Object[] newRow) {
    TableDescriptor table = actions.definition.table();
    KeyHistory history = queue.getHistory();
    // This change cancels the checks of the row's previous change, and so must repeat them.
    boolean isChangedAgain =
        oldRow != null && recordsWrittenRows && history.isWrittenRow(table, oldRow);
    if (isChangedAgain) {
      history.recordRecheck();
      history.recordSupersededVersion(table, requireNonNull(actions.toRecord(oldRow)));
    }
    boolean isRechecked =
        oldRow != null && ReplacedRowTracker.isRecentlyWritten(evaluation, table, oldRow);
    if (isRechecked) {
      history.recordRecheck();
    }
    for (QueuedEvent.KeyCheck check : actions.keyChecks) {
      List<@Nullable Object> key = IndexKeys.selectValues(newRow, check.key().columns());
      if (!key.contains(null)
          && (oldRow == null
              || isChangedAgain
              || isRechecked
              || !key.equals(IndexKeys.selectValues(oldRow, check.key().columns())))) {
        history.recordReference(table);
        if (!check.key().getRules().skipsChecks()) {
          SqlArray record = hasWholeRows ? actions.toRecord(newRow) : null;
          queue.addEntry(
              new QueuedEvent.Entry(
                  check,
                  SqlArray.of(key),
                  record,
                  isChangedAgain && record != null
                      ? history.countSupersessions(table, record)
                      : 0));
        }
      }
    }
    if (recordsWrittenRows) {
      history.recordWrittenRow(table, newRow);
      // A new row gets a generated key only when it is written.
      if (oldRow != null || !table.hasGeneratedKey()) {
        history.recordChangedColumns(table, oldRow, newRow);
      }
    }
  }
}
