package dev.muro.table;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Evaluates the keys and the predicate of an index for a row. */
final class IndexExpressions {
  private static final int MAX_CACHED_EVALUATOR_COUNT = 4096;
  private static final Map<Expression, Evaluator> EVALUATORS = new ConcurrentHashMap<>();

  private IndexExpressions() {}

  static boolean hasEntry(IndexDescriptor index, @Nullable Object[] row) {
    return index.predicate() == null
        || getEvaluator(index.predicate()).isTrue(row, EvaluationContext.EMPTY);
  }

  static List<@Nullable Object[]> selectIndexedRows(
      IndexDescriptor index, List<@Nullable Object[]> rows) {
    return index.predicate() == null
        ? rows
        : rows.stream().filter(row -> hasEntry(index, row)).toList();
  }

  static List<@Nullable Object> computeKey(IndexDescriptor index, @Nullable Object[] row) {
    List<@Nullable Object> values = new ArrayList<>(index.columns().size());
    Iterator<Expression> expressions = index.expressions().iterator();
    for (int column : index.columns()) {
      values.add(
          column >= 0
              ? row[column]
              : getEvaluator(expressions.next()).evaluate(row, EvaluationContext.EMPTY));
    }
    return values;
  }

  private static Evaluator getEvaluator(Expression expression) {
    if (EVALUATORS.size() >= MAX_CACHED_EVALUATOR_COUNT) {
      EVALUATORS.clear();
    }
    return EVALUATORS.computeIfAbsent(expression, ExpressionCompiler::compile);
  }
}
