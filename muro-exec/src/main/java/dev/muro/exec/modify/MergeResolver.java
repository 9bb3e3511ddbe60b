package dev.muro.exec.modify;

import dev.muro.catalog.TriggerDescriptor.Event;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.operator.RowProjector;
import dev.muro.exec.operator.Rows;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Inserts, updates or deletes for each source row of MERGE. Thread-safe. */
final class MergeResolver {
  private final BoundStatement.Merge merge;
  private final Evaluator eventIndex;
  private final RowProjector assignedValues;
  private final RowProjector insertedValues;

  MergeResolver(BoundStatement.Merge merge, RowProjector assignedValues) {
    this.merge = merge;
    this.eventIndex = ExpressionCompiler.compile(merge.eventIndex());
    this.assignedValues = assignedValues;
    this.insertedValues = new RowProjector(merge.insertedValues());
  }

  /** Returns whether one clause can give a row the key that another deletes. */
  boolean mayReuseKeys() {
    return merge.events().containsAll(List.of(Event.INSERT, Event.DELETE));
  }

  void resolveRow(
      @Nullable Object[] row,
      EvaluationContext evaluation,
      ModifiedRows modified,
      RowChanges changes,
      WritePipeline pipeline) {
    if (!(eventIndex.evaluate(row, evaluation) instanceof Long index)) {
      return;
    }
    Event event = merge.events().get(index.intValue());
    if (event == Event.INSERT) {
      @Nullable Object[] newRow = changes.prepareInsertion(insertedValues.project(row, evaluation));
      if (newRow != null) {
        changes.addInsertion(newRow);
      }
      return;
    }
    if (modified.isReplaced(merge.table(), row)) {
      throw new MuroException(
          SqlState.CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time");
    }
    pipeline.checkUnchanged(merge.table(), row);
    @Nullable Object[] result =
        event == Event.DELETE
            ? changes.getDeletions().addReplacement(row, Rows.EMPTY)
            : changes.addReplacement(row, assignedValues.project(row, evaluation));
    if (result != null) {
      modified.claimRow(merge.table(), row);
    }
  }
}
