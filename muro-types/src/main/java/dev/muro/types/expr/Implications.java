package dev.muro.types.expr;

import java.util.List;

/** Proves that one condition follows from others. It may fail to prove one that does. */
public final class Implications {
  private Implications() {}

  /**
   * Returns whether {@code condition} is true for every row for which all {@code facts} are.
   * Constants must be folded in both.
   */
  public static boolean isImplied(Expression condition, List<Expression> facts) {
    return facts.stream().anyMatch(fact -> isImpliedBy(condition, fact))
        || switch (condition) {
          case Expression.And(var operands) ->
              operands.stream().allMatch(operand -> isImplied(operand, facts));
          case Expression.Or(var operands) ->
              operands.stream().anyMatch(operand -> isImplied(operand, facts));
          default -> false;
        };
  }

  private static boolean isImpliedBy(Expression condition, Expression fact) {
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
