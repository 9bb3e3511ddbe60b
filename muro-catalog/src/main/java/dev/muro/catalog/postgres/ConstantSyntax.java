package dev.muro.catalog.postgres;

import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionPrinter;
import java.math.BigDecimal;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Formats a constant so that its text has the same type and value. */
final class ConstantSyntax {
  private ConstantSyntax() {}

  static String formatConstant(Expression.Constant constant, Function<SqlType, String> typeNames) {
    Object value = constant.getValue();
    SqlType type = constant.type().toBaseType();
    if (value instanceof SqlArray parts && type.rowType() != null && type.rowType().isAnonymous()) {
      // An anonymous record has no literal.
      StringJoiner list = new StringJoiner(", ");
      for (int index = 0; index < parts.size(); index++) {
        SqlType partType =
            type.kind().isArray() ? type.getElementType() : type.getFields().get(index).type();
        list.add(formatConstant(Expression.Constant.of(parts.get(index), partType), typeNames));
      }
      return type.kind().isArray() ? "ARRAY[" + list + "]" : "ROW(" + list + ")";
    }
    String literal = ExpressionPrinter.printLiteral(value);
    if (hasTypeOfLiteral(value, type)) {
      return literal;
    }
    return (value instanceof Long || value instanceof BigDecimal ? "(" + literal + ")" : literal)
        + "::"
        + typeNames.apply(type);
  }

  /** Formats the whole of a default, which its assignment converts to the type of the column. */
  static String formatAssigned(Expression.Constant constant, Function<SqlType, String> typeNames) {
    Object value = constant.getValue();
    return value == null || value instanceof Long || value instanceof BigDecimal
        ? ExpressionPrinter.printLiteral(value)
        : formatConstant(
            new Expression.Constant(constant.encodedValue(), constant.type().withoutModifiers()),
            typeNames);
  }

  private static boolean hasTypeOfLiteral(@Nullable Object value, SqlType type) {
    return switch (value) {
      case null ->
          type.kind() == TypeKind.UNKNOWN
              || (type.rowType() != null && type.rowType().isAnonymous());
      case Boolean _ -> true;
      case Long number -> type.equals(number == number.intValue() ? SqlType.INT4 : SqlType.INT8);
      case BigDecimal number -> number.scale() > 0 && !type.hasModifiers();
      default -> type.kind() == TypeKind.UNKNOWN;
    };
  }
}
