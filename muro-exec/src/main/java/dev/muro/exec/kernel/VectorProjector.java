package dev.muro.exec.kernel;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import java.util.List;

/** Computes one column per expression. It belongs to one execution and is not thread-safe. */
public final class VectorProjector {
  private final Kernel[] kernels;
  private final ColumnBatch output;

  /** Compiles {@code expressions}. */
  public VectorProjector(List<Expression> expressions, EvaluationContext context) {
    kernels = new KernelCompiler(context).compileAll(expressions);
    output = new ColumnBatch(kernels.length);
  }

  /** Returns the projection of a non-empty batch. It is valid while {@code input} is. */
  public ColumnBatch project(ColumnBatch input) {
    for (int index = 0; index < kernels.length; index++) {
      output.setColumn(index, kernels[index].evaluate(input, null, input.getRowCount()));
    }
    output.setRowCount(input.getRowCount());
    return output;
  }
}
