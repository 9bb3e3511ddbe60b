package dev.muro.exec.operator.join;

import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.JoinSpecification;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Applies a lookup join's residual condition and kind to one pair of rows at a time. Short
 * statements join a few rows, for which the vectors of {@link JoinPairs} would cost more than they
 * save.
 */
public final class JoinMatcher {
  /** The compiled form of a {@link JoinSpecification}, shared between executions. */
  public static final class Factory {
    private final JoinSpecification specification;
    private final @Nullable Evaluator residual;
    private final int[] outputColumns;

    public Factory(JoinSpecification specification) {
      this.specification = specification;
      this.residual =
          specification.residual().equals(Expression.Constant.TRUE)
              ? null
              : ExpressionCompiler.compile(specification.residual());
      this.outputColumns = Rows.toIntArray(specification.outputColumns());
    }
  }

  private final JoinKind kind;
  private final int probeWidth;
  private final @Nullable Evaluator residual;
  private final int[] outputColumns;
  private final EvaluationContext evaluation;

  /** The probe row followed by the build row. */
  private final @Nullable Object[] pair;

  public JoinMatcher(Factory factory, EvaluationContext evaluation) {
    this.kind = factory.specification.kind();
    this.probeWidth = factory.specification.probeWidth();
    this.residual = factory.residual;
    this.outputColumns = factory.outputColumns;
    this.evaluation = evaluation;
    this.pair = new Object[probeWidth + factory.specification.buildWidth()];
  }

  /**
   * Outputs the pair if it matches; returns whether {@code probeRow} has a match now or had before.
   */
  public boolean joinPair(
      @Nullable Object[] probeRow, boolean hadMatch, @Nullable Object[] buildRow, RowBatch output) {
    System.arraycopy(probeRow, 0, pair, 0, probeWidth);
    System.arraycopy(buildRow, 0, pair, probeWidth, pair.length - probeWidth);
    if (residual != null && !residual.isTrue(pair, evaluation)) {
      return hadMatch;
    }
    if (hadMatch && kind == JoinKind.SINGLE) {
      throw JoinPairs.createCardinalityError();
    }
    if (kind.outputsPairs()) {
      output.add(Rows.selectColumns(pair, outputColumns));
    }
    return true;
  }

  /** Outputs {@code probeRow} alone if the join preserves it. */
  public void finishProbeRow(@Nullable Object[] probeRow, boolean hasMatch, RowBatch output) {
    if (kind.outputsProbeRow(hasMatch)) {
      System.arraycopy(probeRow, 0, pair, 0, probeWidth);
      Arrays.fill(pair, probeWidth, pair.length, null);
      output.add(Rows.selectColumns(pair, outputColumns));
    }
  }
}
