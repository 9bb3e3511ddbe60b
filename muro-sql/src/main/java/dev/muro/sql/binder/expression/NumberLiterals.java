package dev.muro.sql.binder.expression;

import dev.muro.sql.ast.Expr;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionBuilder;

/** Gives a numeric literal the narrowest of the types integer, bigint and numeric. */
record NumberLiterals(ExpressionBuilder builder) {
  Expression bindNumber(String text) {
    SqlType type = Expr.NumberLiteral.findType(text);
    return type.equals(SqlType.NUMERIC)
        ? builder.cast(Expression.Constant.of(text, SqlType.UNKNOWN), type)
        : Expression.Constant.of(Long.parseLong(text), type);
  }
}
