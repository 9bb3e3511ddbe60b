package dev.muro.exec.operator;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.plan.RowLimit;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.ExpressionCompiler;

/** The compiled form of a {@link RowLimit}. Thread-safe. */
public final class RowLimitEvaluator {
  private final Evaluator count;
  private final Evaluator offset;

  public RowLimitEvaluator(RowLimit limit) {
    count = ExpressionCompiler.compile(limit.count());
    offset = ExpressionCompiler.compile(limit.offset());
  }

  /** Returns LIMIT, or {@link Long#MAX_VALUE} without one. */
  long evaluateCount(EvaluationContext context) {
    long value = count.evaluate(Rows.EMPTY, context) instanceof Long rows ? rows : Long.MAX_VALUE;
    if (value < 0) {
      throw new MuroException(
          SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative");
    }
    return value;
  }

  public long evaluateOffset(EvaluationContext context) {
    long value = offset.evaluate(Rows.EMPTY, context) instanceof Long rows ? rows : 0;
    if (value < 0) {
      throw new MuroException(
          SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative");
    }
    return value;
  }

  /** Returns how many input rows the limit consumes: OFFSET plus LIMIT, saturated. */
  public long evaluateInputRowCount(EvaluationContext context) {
    long sum = evaluateOffset(context) + evaluateCount(context);
    return sum < 0 ? Long.MAX_VALUE : sum;
  }
}
