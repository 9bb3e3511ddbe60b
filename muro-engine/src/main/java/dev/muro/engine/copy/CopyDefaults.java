package dev.muro.engine.copy;

import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.function.GatewayFunctions;
import dev.muro.types.function.SequenceDemand;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes the columns that the input of COPY omits. */
final class CopyDefaults {
  private final List<BoundStatement.Assignment> assignments;
  private final Evaluator[] values;
  private final Evaluator[] sequenceNames;
  private final BitSet sideEffectIndexes = new BitSet();
  private final EvaluationContext evaluation;

  CopyDefaults(List<BoundStatement.Assignment> assignments, EvaluationContext evaluation) {
    List<Expression> expressions =
        assignments.stream().map(BoundStatement.Assignment::value).toList();
    SequenceDemand demand = SequenceDemand.of(expressions);
    this.assignments = assignments;
    this.values = ExpressionCompiler.compileAll(expressions);
    this.sequenceNames =
        ExpressionCompiler.compileAll(demand.canPrefetch() ? demand.names() : List.of());
    this.evaluation = evaluation;
    for (int index = 0; index < values.length; index++) {
      sideEffectIndexes.set(index, GatewayFunctions.hasSideEffects(expressions.get(index)));
    }
  }

  /**
   * Returns whether rows should be completed in batches, which share one round to the sequences.
   */
  boolean usesSequences() {
    return sequenceNames.length > 0;
  }

  /** Fetches the sequence values of {@code rows}. The result returns those that stay unused. */
  Runnable prefetchValues(List<@Nullable Object[]> rows) {
    Map<String, Long> counts = new LinkedHashMap<>();
    rows.forEach(row -> SequenceDemand.countCalls(sequenceNames, row, evaluation, counts));
    return GatewayFunctions.prefetchValues(counts, evaluation);
  }

  /** Sets the columns of {@code row} whose defaults have side effects, or else the other ones. */
  void fillColumns(@Nullable Object[] row, boolean withSideEffects) {
    for (int index = 0; index < values.length; index++) {
      if (sideEffectIndexes.get(index) == withSideEffects) {
        row[assignments.get(index).columnIndex()] = values[index].evaluate(row, evaluation);
      }
    }
  }
}
