package dev.muro.planner.logical;

import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.Set;

/** Recognizes expressions that a rewrite may evaluate for more rows than the statement does. */
public final class SafeExpressions {
  /** On numeric values these overflow only beyond 131,072 digits. */
  private static final Set<String> NUMERIC_FUNCTIONS = Set.of("+", "-", "*", "abs");

  private SafeExpressions() {}

  /** Returns whether {@code expression} is not volatile and raises no error for any row. */
  public static boolean neverFails(Expression expression) {
    boolean isSafeNode =
        switch (expression) {
          case Expression.Call call ->
              call.type().kind() == TypeKind.NUMERIC && NUMERIC_FUNCTIONS.contains(call.getName());
          case Expression.Cast(var operand, var type, var _) ->
              isWidening(operand.type().kind(), type);
          case Expression.DomainCheck _ -> false;
          default -> true;
        };
    return isSafeNode
        && Expressions.getChildren(expression).stream().allMatch(SafeExpressions::neverFails);
  }

  private static boolean isWidening(TypeKind source, SqlType target) {
    return switch (source) {
      case INT2, INT4, INT8 -> target.equals(SqlType.NUMERIC) || target.equals(SqlType.INT8);
      case NUMERIC -> target.equals(SqlType.NUMERIC);
      case CHAR, VARCHAR -> target.equals(SqlType.TEXT);
      default -> false;
    };
  }
}
