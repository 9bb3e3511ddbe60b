package dev.muro.exec.modify;

import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.spill.RowSpool;
import dev.muro.table.IndexKeys;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RoutineAccess;
import dev.muro.types.SqlArray;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one modification inserts, updates or deletes, as its triggers and referential
 * actions see them. It fires the BEFORE ROW triggers and queues everything else.
 */
final class RowEvents {
  private final CompiledActions actions;
  private final TriggerQueue queue;
  private final EvaluationContext evaluation;

  /** Each old row that loses a key with a referential action, followed by its new row, if any. */
  private final List<RowSpool> keyChanges;

  RowEvents(CompiledActions actions, TriggerQueue queue, TaskContext context) {
    this.actions = actions;
    this.queue = queue;
    this.evaluation = context.evaluation();

    this.keyChanges =
        actions.definition.references().stream()
            .map(_ -> new RowSpool(context, RowChanges.GROUP_HEAP_BYTES))
            .toList();
  }

  EvaluationContext getEvaluation() {
    return evaluation;
  }

  CompiledActions getActions() {
    return actions;
  }

  /** Returns the rows for the reference {@code referenceIndex} of its actions. */
  RowSpool getKeyChanges(int referenceIndex) {
    return keyChanges.get(referenceIndex);
  }

  /**
   * Fires the BEFORE ROW triggers, which may change {@code newRow}. An insertion has no {@code
   * oldRow}, and a deletion no {@code newRow}.
   *
   * @return false if a trigger has skipped the row
   */
  boolean fireBeforeTriggers(
      @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
    for (CompiledTrigger trigger : actions.beforeRow) {
      if (trigger.isConditionTrue(() -> actions.createConditionRow(oldRow, newRow), evaluation)) {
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
      }
    }
    if (oldRow != null) {
      queue.checkUnchanged(actions.definition.table(), oldRow);
    }
    return true;
  }

  /** Queues the AFTER ROW triggers and referential actions of a change that will be written. */
  void recordChange(@Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
    for (CompiledTrigger trigger : actions.afterRow) {
      if (trigger.isConditionTrue(() -> actions.createConditionRow(oldRow, newRow), evaluation)) {
        queue.addCall(trigger, actions.toRecord(oldRow), actions.toRecord(newRow));
      }
    }
    int rowWidth = actions.definition.table().columns().size() + 1;
    for (int index = 0; oldRow != null && index < keyChanges.size(); index++) {
      List<Integer> columns = actions.definition.references().get(index).key().referencedColumns();
      List<Object> oldKey = IndexKeys.selectValues(oldRow, columns);
      if (!oldKey.contains(null)
          && (newRow == null || !oldKey.equals(IndexKeys.selectValues(newRow, columns)))) {
        @Nullable Object[] entry = Arrays.copyOf(oldRow, newRow == null ? rowWidth : 2 * rowWidth);
        if (newRow != null) {
          System.arraycopy(newRow, 0, entry, rowWidth, rowWidth);
        }
        keyChanges.get(index).addRow(entry);
      }
    }
  }
}
