package dev.muro.exec.operator;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Runs a {@link PlanNode.Apply}. */
final class ApplyOperator implements Operator {
  /** A run can cost a round trip, so a LIMIT above must not wait for a whole batch of them. */
  private static final int MAX_RUNS_PER_BATCH = 16;

  private final TaskContext context;
  private final PlanNode.Apply node;
  private final RowProjector arguments;
  private final Evaluator guard;
  private final RowIterator input;
  private final SubplanRunner subplan;
  private @Nullable Object[] row = Rows.EMPTY;
  private @Nullable RowIterator matches;
  private boolean hasMatch;
  private boolean hasBatchRows;
  private int batchRunCount;

  /** Doubles with each batch, up to {@link #MAX_RUNS_PER_BATCH}. */
  private int maxRunCount = 1;

  private @Nullable MuroException failure;

  private ApplyOperator(
      TaskContext context,
      PlanNode.Apply node,
      RowProjector arguments,
      Evaluator guard,
      Operator input,
      OperatorFactory subplan) {
    this.context = context;
    this.node = node;
    this.arguments = arguments;
    this.guard = guard;
    this.input = new RowIterator(input);
    this.subplan = new SubplanRunner(context, subplan);
  }

  static OperatorFactory compile(
      PlanNode.Apply node, OperatorFactory input, OperatorFactory subplan, boolean hasSideEffects) {
    RowProjector arguments = new RowProjector(node.arguments());
    Evaluator guard = ExpressionCompiler.compile(node.guard());
    return context -> {
      ApplyOperator operator =
          new ApplyOperator(
              context, node, arguments, guard, input.createOperator(context), subplan);
      return hasSideEffects ? operator::computeSingleRowBatch : operator;
    };
  }

  private @Nullable RowBatch computeSingleRowBatch() {
    batchRunCount = 0;
    @Nullable Object[] output = computeNextRow();
    return finishBatch(output == null ? null : RowBatch.ofRow(output));
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    RowFailures.throwIfPresent(failure);
    batchRunCount = 0;
    hasBatchRows = false;
    RowBatch batch = Rows.fillBatch(this::computeRowBeforeFailure);
    if (batch == null) {
      RowFailures.throwIfPresent(failure);
    }
    return finishBatch(batch);
  }

  private @Nullable Object @Nullable [] computeRowBeforeFailure() {
    // A LIMIT above may need no further batch of this run. A single row needs the run's end.
    if (hasBatchRows
        && node.kind() != JoinKind.SINGLE
        && matches != null
        && !matches.hasBufferedRow()) {
      return null;
    }
    hasBatchRows = true;
    try {
      return computeNextRow();
    } catch (MuroException error) {
      if (!RowFailures.isCausedByRow(error)) {
        throw error;
      }
      failure = error;
      return null;
    }
  }

  private @Nullable RowBatch finishBatch(@Nullable RowBatch batch) {
    boolean mayHaveFurtherRows = batchRunCount == maxRunCount;
    maxRunCount = Math.min(MAX_RUNS_PER_BATCH, 2 * maxRunCount);
    return (batch == null && mayHaveFurtherRows) ? new RowBatch() : batch;
  }

  private @Nullable Object @Nullable [] computeNextRow() {
    while (matches != null || (batchRunCount < maxRunCount && input.hasRow())) {
      if (matches == null) {
        matches = startRun();
      }
      if (matches.hasRow()) {
        if (hasMatch && node.kind() == JoinKind.SINGLE) {
          throw new MuroException(
              SqlState.CARDINALITY_VIOLATION,
              "more than one row returned by a subquery used as an expression");
        }
        hasMatch = true;
        return appendColumns(matches.takeRow());
      }
      matches = null;
      subplan.close();
      if (!hasMatch && node.kind() != JoinKind.INNER) {
        return appendColumns(Rows.EMPTY);
      }
    }
    return null;
  }

  private RowIterator startRun() {
    row = input.takeRow();
    hasMatch = false;
    batchRunCount++;
    EvaluationContext evaluation = context.evaluation();
    if (!guard.isTrue(row, evaluation)) {
      return new RowIterator(() -> null);
    }
    @Nullable Object[] values = arguments.project(row, evaluation);
    for (int index = 0; index < values.length; index++) {
      evaluation = evaluation.bindParameter(node.parameterIndexes().get(index), values[index]);
    }
    return new RowIterator(subplan.startRun(evaluation));
  }

  private @Nullable Object[] appendColumns(@Nullable Object[] match) {
    @Nullable Object[] output = Arrays.copyOf(row, row.length + node.subplanWidth());
    System.arraycopy(match, 0, output, row.length, match.length);
    return output;
  }
}
