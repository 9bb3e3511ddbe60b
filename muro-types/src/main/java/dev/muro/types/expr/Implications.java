package dev.muro.types.expr;

import java.util.List;

/** Proves that one condition follows from others. It may fail to prove one that does. */
public final class Implications {
  private static final int MAX_LIST_LENGTH = 100;

  private Implications() {}

  /**
   * Returns whether {@code condition} is true for every row for which all {@code facts} are.
   * Constants must be folded in both.
   */
  public static boolean isImplied(Expression condition, List<Expression> facts) {
    return isImpliedByAny(
        CanonicalForms.normalizeExpression(condition),
        facts.stream()
            .map(CanonicalForms::normalizeExpression)
            .flatMap(fact -> Expressions.splitConjuncts(fact).stream())
            .toList());
  }

  private static boolean isImpliedByAny(Expression condition, List<Expression> facts) {
    return facts.stream().anyMatch(fact -> isImpliedBy(condition, fact))
        || switch (condition) {
          case Expression.And(var operands) ->
              operands.stream().allMatch(operand -> isImpliedByAny(operand, facts));
          case Expression.Or(var operands) ->
              operands.stream().anyMatch(operand -> isImpliedByAny(operand, facts));
          default -> false;
        };
  }

  /** Returns the conditions of which one is true whenever {@code fact} is, or an empty list. */
  private static List<Expression> listAlternatives(Expression fact) {
    return switch (fact) {
      case Expression.Or(var operands) -> operands;
      case Expression.InList(var operand, var elements) when elements.size() <= MAX_LIST_LENGTH ->
          elements.stream()
              .<Expression>map(
                  element -> new Expression.Comparison(ComparisonOperator.EQUAL, operand, element))
              .toList();
      default -> List.of();
    };
  }

  private static boolean isImpliedBy(Expression condition, Expression fact) {
    List<Expression> alternatives = listAlternatives(fact);
    if (!alternatives.isEmpty()
        && alternatives.stream()
            .allMatch(
                alternative ->
                    isImpliedByAny(condition, Expressions.splitConjuncts(alternative)))) {
      return true;
    }
    if (!(fact instanceof Expression.Comparison(var operator, var left, var right))
        || !operator.isStrict()
        || fact.equals(condition)) {
      return fact.equals(condition);
    }
    if (condition instanceof Expression.Not(Expression.IsNull(var operand))) {
      return operand.equals(left) || operand.equals(right);
    }
    // Only a comparison cannot tell the constant from other values that equal it.
    boolean comparesLeft =
        condition instanceof Expression.Comparison || condition instanceof Expression.InList;
    return operator == ComparisonOperator.EQUAL
        && comparesLeft
        && right instanceof Expression.Constant
        && Expressions.foldConstants(
                Expressions.mapChildren(
                    condition, operand -> operand.equals(left) ? right : operand))
            .equals(Expression.Constant.TRUE);
  }
}
