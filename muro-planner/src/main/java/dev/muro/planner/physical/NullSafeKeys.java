package dev.muro.planner.physical;

import dev.muro.common.Bytes;
import dev.muro.types.SqlType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Coalesce;
import dev.muro.types.expr.Expression.Comparison;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Derives hash keys from equalities under which NULL equals NULL. */
final class NullSafeKeys {
  private NullSafeKeys() {}

  /**
   * Returns a plain equality that {@code conjunct} implies, or null. It replaces NULL by an
   * ordinary value, so the join must still evaluate {@code conjunct}.
   */
  static @Nullable Comparison deriveEquality(Expression conjunct) {
    Comparison comparison = findNullSafeComparison(conjunct);
    if (comparison == null) {
      return null;
    }
    SqlType type = comparison.left().type();
    Object substitute = findSubstitute(type);
    if (substitute == null
        || !type.kind().hasSameRepresentation(comparison.right().type().kind())) {
      return null;
    }
    return new Comparison(
        ComparisonOperator.EQUAL,
        replaceNull(comparison.left(), substitute),
        replaceNull(comparison.right(), substitute));
  }

  /** The binder also writes it as {@code coalesce(a = b, a IS NULL AND b IS NULL)}. */
  private static @Nullable Comparison findNullSafeComparison(Expression conjunct) {
    if (conjunct instanceof Expression.Not(Expression.Not(var operand))) {
      return findNullSafeComparison(operand);
    }
    if (conjunct instanceof Comparison comparison) {
      return comparison.operator() == ComparisonOperator.IS_NOT_DISTINCT_FROM ? comparison : null;
    }
    if (conjunct instanceof Coalesce(var operands, _)
        && operands.getFirst() instanceof Comparison equality
        && equality.operator() == ComparisonOperator.EQUAL) {
      Expression bothNull =
          new Expression.And(
              List.of(
                  new Expression.IsNull(equality.left()), new Expression.IsNull(equality.right())));
      return operands.equals(List.of(equality, bothNull)) ? equality : null;
    }
    return null;
  }

  private static Expression replaceNull(Expression operand, Object substitute) {
    return new Coalesce(
        List.of(operand, Expression.Constant.of(substitute, operand.type())), operand.type());
  }

  private static @Nullable Object findSubstitute(SqlType type) {
    return switch (type.kind()) {
      case INT2, INT4, INT8 -> 0L;
      case NUMERIC -> BigDecimal.ZERO;
      case TEXT, VARCHAR -> "";
      case DATE -> LocalDate.EPOCH;
      case TIMESTAMP -> LocalDate.EPOCH.atStartOfDay();
      case TIMESTAMPTZ -> Instant.EPOCH;
      case UUID -> new UUID(0, 0);
      case BYTEA -> Bytes.EMPTY;
      default -> null;
    };
  }
}
