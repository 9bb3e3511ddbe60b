package dev.muro.exec.modify;

import dev.muro.common.MuroException;
import dev.muro.exec.operator.RowFailures;
import dev.muro.exec.plan.PlanNode;
import dev.muro.sql.plan.FunctionEffects;
import dev.muro.table.write.UpsertLocker;
import dev.muro.types.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the row of an INSERT ... VALUES ... ON CONFLICT DO UPDATE from its parameters.
 * Thread-safe.
 */
public final class UpsertProgram {
  private final RowModifier modifier;
  private final ConflictResolver conflicts;
  private final ValuesRow values;

  private UpsertProgram(RowModifier modifier, ConflictResolver conflicts, ValuesRow values) {
    this.modifier = modifier;
    this.conflicts = conflicts;
    this.values = values;
  }

  /** Returns null unless the statement is an upsert of one row, whose computation has no effect. */
  public static @Nullable UpsertProgram compile(
      RowModifier modifier, PlanNode source, FunctionEffects effects) {
    ConflictResolver conflicts = modifier.getConflictResolver();
    if (conflicts == null
        || !conflicts.isUpdate()
        || effects.needsGateway()
        || modifier.hasBeforeTriggers()) {
      return null;
    }
    ValuesRow values = ValuesRow.compile(source);
    return values == null ? null : new UpsertProgram(modifier, conflicts, values);
  }

  /** Locks the rows of {@code executions}, up to the first one whose values are invalid. */
  public void lockRows(
      UpsertLocker locker, List<EvaluationContext> executions, boolean checksNewRows) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    try {
      executions.forEach(
          evaluation -> rows.add(values.computeRow(modifier.getTable(), evaluation)));
    } catch (MuroException _) {
      // That execution reports the error, and none follows it.
    }
    try {
      locker.lockRows(
          modifier.getTable(), conflicts.selectArbiters(locker.evaluation()), rows, checksNewRows);
    } catch (MuroException e) {
      // An index's expression can fail for a row too.
      if (!RowFailures.isCausedByRow(e)) {
        throw e;
      }
    }
  }
}
