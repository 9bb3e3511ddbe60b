package dev.muro.engine.transaction;

import dev.muro.common.Bytes;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.exec.ResultCursor;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.planner.QueryEngine;
import dev.muro.planner.StatementPlan;
import dev.muro.planner.physical.PhysicalPlan;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.table.IndexKeys;
import dev.muro.txn.api.StagingLimits;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an INSERT, UPDATE or DELETE that cannot fit into a transaction before it locks a row.
 * Statistics only decide whether to look: the refusal rests on the statement's rows at a snapshot.
 *
 * @param source outputs the table's columns, the storage key of a stored row, and the assigned
 *     values
 */
record WriteSizeCheck(
    CompiledStatement statement,
    BoundStatement.Modification modification,
    LogicalPlan source,
    long maxBytes) {

  /** Stored rows are compressed, and their statistics can be outdated. */
  private static final double STORED_SIZE_FACTOR = 3;

  /** A transaction charges at least this much for each key, beside the key and its value. */
  private static final int KEY_OVERHEAD_BYTES = 16;

  /** Returns null if {@code plan} is expected to fit, or if only its execution shows its writes. */
  static @Nullable WriteSizeCheck createIfLarge(
      CompiledStatement statement, StatementPlan plan, StatementContext context, long maxBytes) {
    if (plan.getPhysicalPlan().isShort()
        || !(statement.getAction() instanceof BoundStatement.Modification modification)
        || modification.mayRepeatRows()
        || statement.needsGateway()
        || plan.readsDefinitions()
        || statement.getBound().effects().hasLockingClause()
        || estimateWriteBytes(
                plan.getPhysicalPlan(),
                computeAssignedBytes(modification, context.getEvaluationContext()))
            <= maxBytes) {
      return null;
    }
    List<SqlType> types = modification.source().outputTypes();
    int rowWidth =
        modification.table().columns().size()
            + (modification instanceof BoundStatement.Insert ? 0 : 1);
    List<Expression> outputs = new ArrayList<>();
    for (int index = 0; index < rowWidth; index++) {
      outputs.add(
          isCounted(modification, index)
              ? new Expression.ColumnReference(index, types.get(index))
              : Expression.Constant.of(null, types.get(index)));
    }
    modification.assignments().forEach(assignment -> outputs.add(assignment.value()));
    LogicalPlan source = new LogicalPlan.Project(removeLocks(modification.source()), outputs);
    boolean isRepeatable =
        LogicalPlans.isRepeatable(source)
            && LogicalPlans.streamOperators(source)
                .noneMatch(
                    operator ->
                        operator instanceof LogicalPlan.Shared
                            || (operator instanceof LogicalPlan.Scan scan && scan.forUpdate()));
    return isRepeatable ? new WriteSizeCheck(statement, modification, source, maxBytes) : null;
  }

  /** A scan below a join keeps its locks. */
  private static LogicalPlan removeLocks(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Scan scan ->
          new LogicalPlan.Scan(
              scan.table(), scan.alias(), /* forUpdate= */ false, scan.waitPolicy());
      case LogicalPlan.Filter(var input, var condition) ->
          new LogicalPlan.Filter(removeLocks(input), condition);
      case LogicalPlan.Project(var input, var outputs) ->
          new LogicalPlan.Project(removeLocks(input), outputs);
      default -> plan;
    };
  }

  /** Returns the size of the values that every row gets, which no statistics reflect. */
  private static long computeAssignedBytes(
      BoundStatement.Modification modification, EvaluationContext evaluation) {
    return modification.assignments().stream()
        .map(BoundStatement.Assignment::value)
        .filter(Expressions::isRowIndependent)
        .mapToLong(
            value ->
                Expressions.foldConstants(value, evaluation) instanceof Expression.Constant constant
                    ? constant.encodedValue().length()
                    : 0)
        .sum();
  }

  private static double estimateWriteBytes(PhysicalPlan plan, long assignedBytes) {
    return plan.operators().getFirst().rowCount()
        * (assignedBytes
            + plan.statistics().values().stream()
                .mapToDouble(
                    table ->
                        KEY_OVERHEAD_BYTES
                            + STORED_SIZE_FACTOR
                                * table.storedBytes()
                                / Math.max(1, table.rowCount()))
                .sum());
  }

  /** Returns whether a changed row certainly writes the source's column at {@code index}. */
  private static boolean isCounted(BoundStatement.Modification modification, int index) {
    return index == modification.table().columns().size()
        || modification instanceof BoundStatement.Insert
        || (modification instanceof BoundStatement.Update
            && !modification.table().layout().isFragmented())
        || modification.assignments().stream().anyMatch(value -> value.columnIndex() == index);
  }

  /**
   * Fails with 54000 if the writes exceed {@code maxBytes}. The transaction has written nothing.
   */
  void checkSize(QueryEngine queries, EvaluationContext evaluation, Runnable cancellationCheck) {
    BoundStatement bound = statement.getBound();
    BoundStatement query =
        new BoundStatement(
            new BoundStatement.Query(source, /* locksRows= */ false),
            bound.parameterTypes(),
            List.of(),
            bound.relationNames(),
            bound.dependencies(),
            bound.effects(),
            bound.planHeapBytes());
    StatementPlan plan =
        queries.plan(
            query, statement.getSchema().catalog(), /* inReadWriteTransaction= */ true, evaluation);
    try (ResultCursor rows = queries.executeOnOwnSnapshot(plan, evaluation, cancellationCheck)) {
      long byteCount = 0;
      for (var row = rows.nextRow(); row != null; row = rows.nextRow()) {
        byteCount += computeMinWriteBytes(row);
        if (byteCount > maxBytes) {
          throw StagingLimits.createSizeError(maxBytes);
        }
      }
    }
  }

  /** Leaves out the secondary indexes. */
  private long computeMinWriteBytes(@Nullable Object[] row) {
    int columnCount = modification.table().columns().size();
    @Nullable Object[] values = Arrays.copyOf(row, columnCount);
    Bytes encoded = RowCodec.encode(values);
    if (modification instanceof BoundStatement.Insert) {
      return KEY_OVERHEAD_BYTES + (long) encoded.length();
    }
    long keyBytes =
        KEY_OVERHEAD_BYTES
            + (long) IndexKeys.getStorageKey(Arrays.copyOf(row, columnCount + 1)).length();
    if (modification instanceof BoundStatement.Delete) {
      return keyBytes;
    }
    int valueIndex = columnCount + 1;
    for (BoundStatement.Assignment assignment : modification.assignments()) {
      values[assignment.columnIndex()] = row[valueIndex++];
    }
    Bytes updated = RowCodec.encode(values);
    return updated.equals(encoded) ? 0 : keyBytes + updated.length();
  }
}
