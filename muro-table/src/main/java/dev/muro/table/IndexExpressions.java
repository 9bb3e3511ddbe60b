package dev.muro.table;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.expr.Expressions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** Applies to the new {@code rows} the checks of the domains to which {@code index} casts. */
  public static void checkDomains(IndexDescriptor index, List<@Nullable Object[]> rows) {
    if (!index.containsNode(Expression.DomainCheck.class::isInstance)) {
      return;
    }
    Evaluator predicate =
        ExpressionCompiler.compile(
            Objects.requireNonNullElse(index.predicate(), Expression.Constant.TRUE));
    List<Evaluator> keys = index.expressions().stream().map(ExpressionCompiler::compile).toList();
    for (@Nullable Object[] row : rows) {
      if (predicate.isTrue(row, EvaluationContext.EMPTY)) {
        keys.forEach(key -> key.evaluate(row, EvaluationContext.EMPTY));
      }
    }
  }

  private static Evaluator getEvaluator(Expression expression) {
    if (EVALUATORS.size() >= MAX_CACHED_EVALUATOR_COUNT) {
      EVALUATORS.clear();
    }
    // A stored row must keep its entry if it violates a later constraint of a domain.
    return EVALUATORS.computeIfAbsent(
        expression,
        key ->
            ExpressionCompiler.compile(
                Expressions.rewrite(
                    key,
                    node ->
                        node instanceof Expression.DomainCheck check ? check.operand() : node)));
  }
}
