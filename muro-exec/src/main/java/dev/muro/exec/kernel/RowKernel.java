package dev.muro.exec.kernel;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Volatility;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Evaluates an expression with the row evaluator, converting only the columns that it reads. */
final class RowKernel implements Kernel {
  private static final long MAX_OUTPUT_BYTES = 48 << 20;
  private static final int CACHE_BITS = 8;

  private final Expression expression;
  private final EvaluationContext context;
  private final Vector output = new Vector();
  private @Nullable Evaluator evaluator;
  private int[] columns = {};
  private @Nullable Object[] row = {};

  /**
   * Maps the hash of an input long to an earlier output index, so that a function of one column
   * runs once per dictionary entry or repeated value. Empty if the expression does not qualify.
   */
  private int[] cache = {};

  RowKernel(Expression expression, EvaluationContext context) {
    this.expression = expression;
    this.context = context;
  }

  @Override
  public Vector evaluate(ColumnBatch input, int @Nullable [] rows, int count) {
    // Compiled on first use, because most instances only back up an arithmetic kernel.
    if (evaluator == null) {
      evaluator = ExpressionCompiler.compile(expression);
      columns = Expressions.getReferencedColumns(expression).stream().toArray();
      row = new Object[input.getWidth()];
      if (columns.length == 1 && Expressions.getVolatility(expression) != Volatility.VOLATILE) {
        cache = new int[1 << CACHE_BITS];
      }
    }
    Vector cached = cache.length > 0 ? input.getColumn(columns[0]) : null;
    Arrays.fill(cache, -1);
    output.clear();
    for (int index = 0; index < count; index++) {
      int position = rows == null ? index : rows[index];
      if (cached != null && cached.getKind() != VectorKind.OBJECT && !cached.isNull(position)) {
        long[] values = cached.getLongs();
        int slot = (int) ((values[position] * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - CACHE_BITS));
        int earlier = cache[slot];
        if (earlier >= 0 && values[rows == null ? earlier : rows[earlier]] == values[position]) {
          output.appendFrom(output, earlier);
          continue;
        }
        cache[slot] = index;
      }
      for (int column : columns) {
        row[column] = input.getColumn(column).getValue(position);
      }
      output.appendValue(evaluator.evaluate(row, context));
      if (output.estimateHeapBytes() > MAX_OUTPUT_BYTES) {
        throw new MuroException(
            SqlState.OUT_OF_MEMORY,
            "the computed values of one batch exceed " + MAX_OUTPUT_BYTES + " bytes");
      }
    }
    return output;
  }
}
