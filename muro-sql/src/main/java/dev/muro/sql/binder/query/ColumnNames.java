package dev.muro.sql.binder.query;

import dev.muro.sql.ast.Expr;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.expression.DeferredValue;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import org.jspecify.annotations.Nullable;

/** Derives the name of a select item that has no alias, by PostgreSQL's rules. */
public final class ColumnNames {
  private ColumnNames() {}

  /** Returns the name of {@code expr}, whose bound form is {@code value}. */
  public static String deriveName(BindContext context, Expr expr, Expression value) {
    String name = findOwnName(context, expr, value);
    if (name != null) {
      return name;
    }
    return switch (expr) {
      case Expr.Cast cast -> {
        SqlType type = context.getNames().resolveType(cast.type().getElementType());
        yield type.getUserTypeName().isEmpty()
            ? type.kind().getCatalogName()
            : context.getNames().removeSchema(type.getUserTypeName());
      }
      case Expr.Case _ -> "case";
      case Expr.Subscript subscript -> deriveName(context, subscript.array(), value);
      default -> "?column?";
    };
  }

  /** Returns the name that survives an enclosing cast or CASE, if {@code expr} has one. */
  private static @Nullable String findOwnName(BindContext context, Expr expr, Expression value) {
    return switch (expr) {
      case Expr.Column column -> column.name();
      case Expr.Field field -> field.name();
      case Expr.Call call -> call.getQualifiedName().name();
      case Expr.Exists _ -> "exists";
      case Expr.Row _ -> "row";
      case Expr.WholeRow(String table) -> table;
      case Expr.Array _, Expr.ArraySubquery _ -> "array";
      case Expr.Subscript subscript ->
          findOwnName(
              context,
              subscript.array(),
              removeCasts(value) instanceof Expression.Call call
                  ? call.arguments().getFirst()
                  : value);
      case Expr.Cast cast -> findOwnName(context, cast.operand(), value);
      case Expr.Case choice ->
          choice.otherwise() != null && removeCasts(value) instanceof Expression.Case bound
              ? findOwnName(context, choice.otherwise(), bound.defaultResult())
              : null;
      case Expr.ScalarSubquery _ ->
          context.findDeferredValue(removeCasts(value)) instanceof DeferredValue.Scalar scalar
              ? scalar.query().outputs().getFirst().name()
              : null;
      default -> null;
    };
  }

  private static Expression removeCasts(Expression value) {
    return value instanceof Expression.Cast cast ? removeCasts(cast.operand()) : value;
  }
}
