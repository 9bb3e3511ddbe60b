package dev.muro.exec.operator;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.HeapGuard;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SettingsFollower;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes a row from a list of expressions. Thread-safe. */
public final class RowProjector {
  /** Rows are accounted for only when they are complete, so one row needs a bound of its own. */
  private static final long MAX_COMPUTED_ROW_BYTES = 48 << 20;

  private static final int MAX_NARROW_WIDTH = 32;

  private final Evaluator[] evaluators;
  private final boolean computesStrings;

  /** Compiles {@code expressions}. */
  public RowProjector(List<Expression> expressions) {
    evaluators = expressions.stream().map(ExpressionCompiler::compile).toArray(Evaluator[]::new);
    computesStrings =
        expressions.stream()
            .filter(expression -> !(expression instanceof Expression.ColumnReference))
            .map(expression -> expression.type().kind())
            .anyMatch(TypeKind::isLarge);
  }

  /** Returns whether a full batch of its rows can exceed {@link RowBatch#TARGET_BYTES}. */
  boolean computesLargeRows() {
    return computesStrings || evaluators.length > MAX_NARROW_WIDTH;
  }

  /** Returns the value of each expression for {@code row}. */
  public @Nullable Object[] project(@Nullable Object[] row, EvaluationContext context) {
    return project(row, context, null);
  }

  /** As above, with the settings that the session has at each expression. */
  public @Nullable Object[] project(@Nullable Object[] row, SettingsFollower settings) {
    return project(row, settings.getEvaluation(), settings);
  }

  private @Nullable Object[] project(
      @Nullable Object[] row, EvaluationContext context, @Nullable SettingsFollower settings) {
    @Nullable Object[] values = new Object[evaluators.length];
    long rowBytes = 0;
    for (int index = 0; index < values.length; index++) {
      values[index] =
          evaluators[index].evaluate(row, settings == null ? context : settings.getEvaluation());
      if (computesStrings) {
        long valueBytes = Values.estimateHeapBytes(values[index]);
        HeapGuard.PROCESS.checkRoomFor(valueBytes);
        rowBytes += valueBytes;
        if (rowBytes > MAX_COMPUTED_ROW_BYTES) {
          throw new MuroException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a computed row exceeds " + MAX_COMPUTED_ROW_BYTES + " bytes");
        }
      }
    }
    return values;
  }

  /** Returns the number of expressions. */
  public int getWidth() {
    return evaluators.length;
  }
}
