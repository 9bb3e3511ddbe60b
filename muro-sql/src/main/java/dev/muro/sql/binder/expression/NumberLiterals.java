package dev.muro.sql.binder.expression;

import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionBuilder;
import java.math.BigInteger;

/** Gives a numeric literal the narrowest of the types integer, bigint and numeric. */
record NumberLiterals(ExpressionBuilder builder) {
  Expression bindNumber(String text) {
    if (text.length() <= 20 && text.chars().allMatch(c -> c == '-' || Character.isDigit(c))) {
      BigInteger value = new BigInteger(text);
      if (value.bitLength() < Long.SIZE) {
        SqlType type = value.bitLength() < Integer.SIZE ? SqlType.INT4 : SqlType.INT8;
        return Expression.Constant.of(value.longValue(), type);
      }
    }
    return builder.cast(Expression.Constant.of(text, SqlType.UNKNOWN), SqlType.NUMERIC);
  }
}
