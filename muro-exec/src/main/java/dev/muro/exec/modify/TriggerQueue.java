package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.spill.RowSpool;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RoutineAccess;
import dev.muro.types.SqlArray;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Fires the statement triggers of one statement, and holds its AFTER triggers until it ends. */
final class TriggerQueue implements AutoCloseable {
  private final TaskContext context;

  /** Each call's index in {@link #triggers}, OLD and NEW. */
  private final RowSpool calls;

  private final List<CompiledTrigger> triggers = new ArrayList<>();

  /**
   * By table identifier and event, the latest modification. Its AFTER STATEMENT triggers fire for
   * all.
   */
  private final Map<List<Object>, CompiledActions> lastModifications = new HashMap<>();

  /** Present while a BEFORE trigger may change rows that the statement has already read. */
  private ReplacedRowTracker.@Nullable Subscription replacedRows;

  TriggerQueue(TaskContext context) {
    this.context = context;
    this.calls = new RowSpool(context, RowChanges.GROUP_HEAP_BYTES);
  }

  /**
   * Records from now on, for {@link #checkUnchanged}, which rows of {@code tableIds} are replaced.
   */
  void watchRows(Set<Integer> tableIds) {
    close();
    replacedRows =
        context
            .evaluation()
            .getAttachment(ReplacedRowTracker.Owner.class)
            .getReplacedRowTracker()
            .subscribeTo(tableIds, context.memory().createSibling(), () -> {});
  }

  /** Fails with 27000 if {@code row} of {@code table} was replaced after {@link #watchRows}. */
  void checkUnchanged(TableDescriptor table, @Nullable Object[] row) {
    if (replacedRows != null
        && replacedRows.isReplaced(table.id(), ModifiedRows.selectPrimaryKey(table, row))) {
      throw new MuroException(
          SqlState.TRIGGERED_DATA_CHANGE_VIOLATION,
          "a row of table "
              + table.name()
              + " was already modified by an operation triggered by the current command");
    }
  }

  /** Fires the BEFORE STATEMENT triggers of {@code actions}, unless the statement already has. */
  RowEvents beginModification(CompiledActions actions, TaskContext modificationContext) {
    if (lastModifications.put(
            List.of(actions.definition.table().id(), actions.definition.event()), actions)
        == null) {
      for (CompiledTrigger trigger :
          selectFiring(actions.beforeStatement, modificationContext.evaluation())) {
        var _ =
            trigger.callFunction(
                null, null, modificationContext.evaluation().getAttachment(RoutineAccess.class));
      }
    }
    return new RowEvents(actions, this, modificationContext);
  }

  /** Queues the AFTER STATEMENT triggers of a modification whose rows are complete. */
  void finishModification(RowEvents events) {
    selectFiring(events.getActions().afterStatement, events.getEvaluation())
        .forEach(trigger -> addCall(trigger, null, null));
  }

  void addCall(
      CompiledTrigger trigger, @Nullable SqlArray oldRecord, @Nullable SqlArray newRecord) {
    if (triggers.lastIndexOf(trigger) < 0) {
      triggers.add(trigger);
    }
    calls.addRow(
        new @Nullable Object[] {(long) triggers.lastIndexOf(trigger), oldRecord, newRecord});
  }

  /** Makes the queued calls in order, and passes those of deferred triggers to the transaction. */
  void fireAfterTriggers() {
    EvaluationContext evaluation = context.evaluation();
    for (var group = calls.takeGroup(); group != null; group = calls.takeGroup()) {
      for (@Nullable Object[] call : group) {
        CompiledTrigger trigger = triggers.get(((Long) requireNonNull(call[0])).intValue());
        boolean isDeferred =
            trigger.getDescriptor().deferral() != null
                && evaluation
                    .getAttachment(DeferredConstraints.Owner.class)
                    .getDeferredConstraints()
                    .tryDeferCall(trigger, call[1], call[2]);
        if (!isDeferred && !isSuperseded(trigger)) {
          var _ =
              trigger.callFunction(call[1], call[2], evaluation.getAttachment(RoutineAccess.class));
        }
      }
    }
  }

  @Override
  public void close() {
    if (replacedRows != null) {
      replacedRows.close();
      replacedRows = null;
    }
  }

  private boolean isSuperseded(CompiledTrigger trigger) {
    return !trigger.getDescriptor().isRowLevel()
        && lastModifications.values().stream()
            .noneMatch(actions -> actions.afterStatement.contains(trigger));
  }

  private static List<CompiledTrigger> selectFiring(
      List<CompiledTrigger> statementTriggers, EvaluationContext evaluation) {
    return statementTriggers.stream()
        .filter(trigger -> trigger.isConditionTrue(() -> Rows.EMPTY, evaluation))
        .toList();
  }
}
