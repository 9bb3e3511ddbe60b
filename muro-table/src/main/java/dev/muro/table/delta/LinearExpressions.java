package dev.muro.table.delta;

import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes the expressions over integer and numeric columns that escrow can reason about. */
final class LinearExpressions {
  private LinearExpressions() {}

  /**
   * Returns the row-independent amount that assigning {@code value} adds to the column, before
   * rounding to {@code columnType}. Returns null if the assignment is not such an addition.
   */
  static @Nullable Expression findIncrement(Expression value, int columnIndex, SqlType columnType) {
    Expression sum =
        value instanceof Expression.Cast cast && cast.type().equals(columnType.toBaseType())
            ? cast.operand()
            : value;
    if (!isExact(columnType) || columnType.scale() < 0 || !isOffset(sum, columnIndex)) {
      return null;
    }
    Object zero = columnType.kind().isInteger() ? (Object) 0L : BigDecimal.ZERO;
    return Expressions.replaceColumns(sum, column -> Expression.Constant.of(zero, column.type()));
  }

  /**
   * Returns whether {@code condition}, if it holds for two values of the column, holds for all
   * values between them. It may return false although that is so.
   */
  static boolean isConvex(Expression condition, int columnIndex) {
    if (!references(condition, columnIndex)) {
      return true;
    }
    return switch (condition) {
      case Expression.And(var operands) ->
          operands.stream().allMatch(operand -> isConvex(operand, columnIndex));
      case Expression.Or(var operands) -> {
        List<Expression> dependent = selectDependent(operands, columnIndex);
        yield dependent.size() == 1
            && dependent.getFirst() instanceof Expression.Comparison
            && isConvex(dependent.getFirst(), columnIndex);
      }
      case Expression.Comparison(var operator, var left, var right) ->
          operator != ComparisonOperator.NOT_EQUAL
              && operator != ComparisonOperator.IS_DISTINCT_FROM
              && isAffine(left, columnIndex)
              && isAffine(right, columnIndex);
      default -> false;
    };
  }

  /** Returns true only if both {@code condition} and its negation are convex in the column. */
  static boolean isMonotonic(Expression condition, int columnIndex) {
    return isConvex(condition, columnIndex)
        && switch (condition) {
          case Expression.Or(var operands) ->
              selectDependent(operands, columnIndex).stream()
                  .allMatch(operand -> isMonotonic(operand, columnIndex));
          case Expression.Comparison comparison ->
              comparison.operator().isStrict() && comparison.operator() != ComparisonOperator.EQUAL;
          default -> false;
        };
  }

  private static boolean isOffset(Expression expression, int columnIndex) {
    return switch (expression) {
      case Expression.ColumnReference column -> column.index() == columnIndex;
      case Expression.Cast cast -> isLossless(cast) && isOffset(cast.operand(), columnIndex);
      case Expression.Call call when call.arguments().size() == 2 && isExact(call.type()) -> {
        Expression left = call.arguments().getFirst();
        Expression right = call.arguments().getLast();
        boolean adds = call.getName().equals("+");
        yield ((adds || call.getName().equals("-"))
                && isOffset(left, columnIndex)
                && Expressions.isRowIndependent(right))
            || (adds && Expressions.isRowIndependent(left) && isOffset(right, columnIndex));
      }
      default -> false;
    };
  }

  private static boolean isAffine(Expression expression, int columnIndex) {
    if (!references(expression, columnIndex)) {
      return true;
    }
    return switch (expression) {
      case Expression.ColumnReference _ -> true;
      case Expression.Cast cast -> isLossless(cast) && isAffine(cast.operand(), columnIndex);
      case Expression.Call call when isExact(call.type()) -> {
        List<Expression> dependent = selectDependent(call.arguments(), columnIndex);
        boolean linear =
            switch (call.getName()) {
              case "+", "-" -> true;
              case "*" -> dependent.size() == 1;
              default -> false;
            };
        yield linear && dependent.stream().allMatch(argument -> isAffine(argument, columnIndex));
      }
      default -> false;
    };
  }

  private static boolean isLossless(Expression.Cast cast) {
    SqlType source = cast.operand().type();
    return (source.kind().isInteger() && cast.type().kind().isInteger())
        || (isExact(source) && cast.type().equals(SqlType.NUMERIC));
  }

  private static boolean isExact(SqlType type) {
    return type.kind().isInteger() || type.kind() == TypeKind.NUMERIC;
  }

  private static List<Expression> selectDependent(List<Expression> expressions, int columnIndex) {
    return expressions.stream().filter(expression -> references(expression, columnIndex)).toList();
  }

  private static boolean references(Expression expression, int columnIndex) {
    return Expressions.getReferencedColumns(expression).get(columnIndex);
  }
}
