package dev.muro.types.expr;

import dev.muro.types.expr.Expression.And;
import dev.muro.types.expr.Expression.Call;
import dev.muro.types.expr.Expression.Cast;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Comparison;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expression.InList;
import dev.muro.types.expr.Expression.Not;
import dev.muro.types.expr.Expression.Or;
import dev.muro.types.function.FunctionBody;
import dev.muro.types.function.FunctionRegistry;
import java.util.function.Predicate;

/** Finds the operands that a constant NULL makes irrelevant, and that therefore must not fail. */
public final class NullFolding {
  private NullFolding() {}

  /** Folds the constants of {@code expression}, and the nodes that a constant makes NULL. */
  public static Expression foldNulls(Expression expression) {
    return Expressions.rewrite(Expressions.foldConstants(expression), NullFolding::foldNode);
  }

  /** Returns whether a constant operand makes {@code expression} NULL for every row. */
  public static boolean isAlwaysNull(Expression expression) {
    return isNullConstant(
        Expressions.foldConstants(
            Expressions.rewrite(
                Expressions.foldConstants(expression),
                node ->
                    (hasStrictNullOperand(node) && !isSubscript(node))
                        ? Constant.of(null, node.type())
                        : node)));
  }

  /** In PostgreSQL, a subscript is no strict function. */
  private static boolean isSubscript(Expression node) {
    return node instanceof Call call && call.getName().matches("array_(subscript|slice)");
  }

  private static Expression foldNode(Expression node) {
    // A comparison of a column stays, since it can select an empty range of an index.
    boolean isKept =
        !hasStrictNullOperand(node)
            || (node instanceof Comparison
                && Expressions.getChildren(node).stream()
                    .anyMatch(ColumnReference.class::isInstance));
    return isKept ? node : Constant.of(null, node.type());
  }

  /** Returns false if the folded {@code condition} has the value {@code result} for no row. */
  public static boolean mayEvaluateTo(Expression condition, boolean result) {
    Predicate<Expression> mayMatch = operand -> mayEvaluateTo(operand, result);
    return switch (condition) {
      case Constant constant -> constant.getValue() instanceof Boolean value && value == result;
      case Not(var operand) -> mayEvaluateTo(operand, !result);
      case And(var operands) ->
          result ? operands.stream().allMatch(mayMatch) : operands.stream().anyMatch(mayMatch);
      case Or(var operands) ->
          result ? operands.stream().anyMatch(mayMatch) : operands.stream().allMatch(mayMatch);
      default -> !hasStrictNullOperand(condition);
    };
  }

  /** Returns whether a constant operand makes {@code node} NULL, whatever the others are. */
  private static boolean hasStrictNullOperand(Expression node) {
    return switch (node) {
      case Comparison(var operator, var left, var right) ->
          operator.isStrict() && (isNullConstant(left) || isNullConstant(right));
      case Call call ->
          call.arguments().stream().anyMatch(NullFolding::isNullConstant)
              && !(FunctionRegistry.getFunction(call.signature()).body()
                  instanceof FunctionBody.NullAware);
      case InList(var operand, var elements) ->
          isNullConstant(operand)
              || (!(operand instanceof ColumnReference)
                  && elements.stream().allMatch(NullFolding::isNullConstant));
      case Cast cast -> isNullConstant(cast.operand());
      default -> false;
    };
  }

  private static boolean isNullConstant(Expression expression) {
    return expression instanceof Constant
        && expression.equals(Constant.of(null, expression.type()));
  }
}
