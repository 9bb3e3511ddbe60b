package dev.muro.exec.modify;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.operator.RowProjector;
import dev.muro.exec.operator.TaskContext;
import dev.muro.sql.plan.Arbiters;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.read.TableReader;
import dev.muro.table.write.UniqueKeys;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Decides for each row of INSERT ... ON CONFLICT whether it is inserted, skipped or updates a
 * stored row. Thread-safe.
 */
final class ConflictResolver {
  /** A larger batch looks its keys up, since its replay would cost more than that round. */
  private static final int MAX_ASSUMED_ROW_COUNT = 128;

  /**
   * A batch with a conflict adds this to the score, and any other subtracts 1. So a statement stops
   * assuming absence if more than about a third of its executions conflict.
   */
  private static final int CONFLICT_PENALTY = 3;

  private static final int MAX_SCORE = 16;

  private final TableDescriptor table;
  private final Arbiters declaredArbiters;

  /** Null if they depend on the execution. */
  private final @Nullable List<IndexDescriptor> constantArbiters;

  private final RowProjector assignedValues;
  private final Evaluator condition;
  private final AtomicInteger conflictScore = new AtomicInteger();

  ConflictResolver(
      TableDescriptor table, BoundStatement.OnConflict clause, RowProjector assignedValues) {
    this.table = table;
    this.declaredArbiters = clause.arbiters();
    this.constantArbiters =
        declaredArbiters.dependsOnExecution()
            ? null
            : declaredArbiters.selectIndexes(EvaluationContext.EMPTY);
    this.assignedValues = assignedValues;
    this.condition = ExpressionCompiler.compile(clause.condition());
  }

  List<IndexDescriptor> selectArbiters(EvaluationContext evaluation) {
    return constantArbiters != null ? constantArbiters : declaredArbiters.selectIndexes(evaluation);
  }

  /**
   * Locks and returns the stored rows with the keys of {@code rows}. With {@code deferChecks}, DO
   * NOTHING may assume that there are none, which the commit then verifies.
   */
  Map<Bytes, @Nullable Object[]> findStoredRows(
      List<IndexDescriptor> arbiters,
      List<@Nullable Object[]> rows,
      TableReader reader,
      boolean deferChecks) {
    Map<Bytes, @Nullable Object[]> storedRows = new HashMap<>();
    int score = conflictScore.get();
    if (!deferChecks
        || isUpdate()
        || rows.size() > MAX_ASSUMED_ROW_COUNT
        || score > MAX_SCORE / 2) {
      arbiters.forEach(index -> storedRows.putAll(UniqueKeys.lockRows(reader, table, index, rows)));
    }
    conflictScore.compareAndSet(
        score, Math.clamp(score + (storedRows.isEmpty() ? -1L : CONFLICT_PENALTY), 0, MAX_SCORE));
    return storedRows;
  }

  void resolveRow(
      List<IndexDescriptor> arbiters,
      @Nullable Object[] row,
      Map<Bytes, @Nullable Object[]> storedRows,
      TaskContext context,
      ModifiedRows modified,
      RowChanges changes,
      WritePipeline pipeline) {
    for (IndexDescriptor index : arbiters) {
      Bytes key = UniqueKeys.encodeKey(index, row);
      if (key == null) {
        continue;
      }
      @Nullable Object[] stored = storedRows.get(key);
      boolean isOwnKey = modified.hasNewKey(key);
      boolean isVacated = stored != null && modified.isReplaced(table, stored);
      if ((isOwnKey || isVacated) && pipeline.getNestedWriteCount(table) > 0) {
        // A trigger may have changed the rows that the statement remembers.
        pipeline.writePendingRows();
        isOwnKey =
            !UniqueKeys.lockRows(
                    context.tableReader(), table, index, Collections.singletonList(row))
                .isEmpty();
        stored = null;
      }
      if (isOwnKey || (stored != null && !isVacated && pipeline.isWritten(table, stored))) {
        if (isUpdate()) {
          throw new MuroException(
              SqlState.CARDINALITY_VIOLATION,
              "ON CONFLICT DO UPDATE command cannot affect row a second time");
        }
        return;
      }
      if (stored != null && !isVacated) {
        updateRow(stored, row, context.evaluation(), modified, changes);
        return;
      }
    }
    modified.addNewRow(table, row);
    changes.addInsertion(row);
  }

  private void updateRow(
      @Nullable Object[] stored,
      @Nullable Object[] proposal,
      EvaluationContext evaluation,
      ModifiedRows modified,
      RowChanges changes) {
    @Nullable Object[] pair = Arrays.copyOf(stored, 2 * stored.length);
    System.arraycopy(proposal, 0, pair, stored.length, proposal.length);
    @Nullable Object[] newRow =
        (isUpdate() && condition.isTrue(pair, evaluation))
            ? changes.addReplacement(stored, assignedValues.project(pair, evaluation))
            : null;
    if (newRow != null) {
      modified.claimRow(table, stored);
      modified.addNewRow(table, newRow);
    }
  }

  boolean isUpdate() {
    return assignedValues.getWidth() > 0;
  }
}
