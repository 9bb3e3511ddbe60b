package dev.muro.table;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Evaluates the keys and the predicate of an index for a row. */
public final class IndexExpressions {
  private static final int MAX_CACHED_EVALUATOR_COUNT = 4096;
  private static final Map<Expression, Evaluator> EVALUATORS = new ConcurrentHashMap<>();

  private IndexExpressions() {}

  public static boolean hasEntry(IndexDescriptor index, @Nullable Object[] row) {
    return index.isValid() && satisfiesPredicate(index, row);
  }

  public static boolean satisfiesPredicate(IndexDescriptor index, @Nullable Object[] row) {
    return index.predicate() == null
        || getEvaluator(index.predicate()).isTrue(row, EvaluationContext.EMPTY);
  }

  public static List<@Nullable Object[]> selectIndexedRows(
      IndexDescriptor index, List<@Nullable Object[]> rows) {
    return (index.predicate() == null && index.isValid())
        ? rows
        : rows.stream().filter(row -> hasEntry(index, row)).toList();
  }

  public static List<@Nullable Object> computeKey(IndexDescriptor index, @Nullable Object[] row) {
    @Nullable Object[] values = new Object[index.columns().size()];
    int expressionIndex = 0;
    for (int position = 0; position < values.length; position++) {
      int column = index.columns().get(position);
      values[position] =
          column >= 0
              ? row[column]
              : getEvaluator(index.expressions().get(expressionIndex++))
                  .evaluate(row, EvaluationContext.EMPTY);
    }
    return Arrays.asList(values);
  }

  private static Evaluator getEvaluator(Expression expression) {
    if (EVALUATORS.size() >= MAX_CACHED_EVALUATOR_COUNT) {
      EVALUATORS.clear();
    }
    return EVALUATORS.computeIfAbsent(expression, ExpressionCompiler::compile);
  }
}
