package dev.muro.exec.kernel;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import org.jspecify.annotations.Nullable;

/** A row-independent expression. It is evaluated, and can fail, only when a row reaches it. */
final class ConstantKernel implements Kernel {
  private final Expression expression;
  private final EvaluationContext context;
  private final Vector value = new Vector();
  private final Vector output = new Vector();

  ConstantKernel(Expression expression, EvaluationContext context) {
    this.expression = expression;
    this.context = context;
  }

  /** Returns a vector of the one value. */
  Vector getValue() {
    if (value.size() == 0) {
      value.appendValue(Expressions.evaluate(expression, context));
    }
    return value;
  }

  @Override
  public Vector evaluate(ColumnBatch input, int @Nullable [] rows, int count) {
    if (output.size() < count) {
      output.gather(getValue(), new int[count], count);
    }
    return output;
  }
}
