package dev.muro.planner.logical;

import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Comparison;
import dev.muro.types.expr.Expression.InList;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rewrites conditions into the conjunctions and disjunctions of comparisons that indexes match. */
final class ConditionNormalizer {
  /** A longer list of columns stays a list. */
  private static final int MAX_EXPANDED_LIST_SIZE = 16;

  private ConditionNormalizer() {}

  /** Expands {@code NOT (a < 1 OR a > 2)} and {@code 5 IN (a, b)}, also below AND and OR. */
  static Expression normalizeCondition(Expression condition) {
    return switch (condition) {
      case Expression.And _, Expression.Or _ ->
          Expressions.mapChildren(condition, ConditionNormalizer::normalizeCondition);
      case Expression.Not(var operand) when !(operand instanceof Comparison) ->
          Objects.requireNonNullElse(tryNegate(operand), condition);
      case InList(var operand, var elements)
          when elements.size() <= MAX_EXPANDED_LIST_SIZE
              && elements.stream().anyMatch(ColumnReference.class::isInstance)
              && (operand instanceof ColumnReference || Expressions.isRowIndependent(operand))
              && !Expressions.isVolatile(condition) ->
          new Expression.Or(
              elements.stream()
                  .<Expression>map(each -> new Comparison(ComparisonOperator.EQUAL, operand, each))
                  .toList());
      default -> condition;
    };
  }

  /** Returns null unless {@code condition} consists of comparisons that have an opposite. */
  private static @Nullable Expression tryNegate(Expression condition) {
    if (condition instanceof Comparison(var operator, var left, var right)) {
      return new Comparison(operator.negate(), left, right);
    }
    if (!(condition instanceof Expression.And || condition instanceof Expression.Or)) {
      return null;
    }
    List<Expression> negated = new ArrayList<>();
    for (Expression operand : Expressions.getChildren(condition)) {
      Expression opposite = tryNegate(operand);
      if (opposite == null) {
        return null;
      }
      negated.add(opposite);
    }
    return condition instanceof Expression.And
        ? new Expression.Or(negated)
        : new Expression.And(negated);
  }
}
