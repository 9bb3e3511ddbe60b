package dev.muro.types.expr;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the type in which values are compared. */
final class ComparisonTypes {
  private ComparisonTypes() {}

  /** Returns the type to which an operand and its elements convert, or null if none exists. */
  static @Nullable SqlType findListType(SqlType operandType, List<SqlType> elementTypes) {
    SqlType common = operandType;
    for (SqlType type : elementTypes) {
      boolean fits = Casts.canCast(type.kind(), common.kind(), CastContext.IMPLICIT);
      if (type.hasOtherEnumThan(common)
          || (!fits && !Casts.canCast(common.kind(), type.kind(), CastContext.IMPLICIT))) {
        return null;
      }
      common = fits ? common : type;
    }
    return findComparisonType(ComparisonOperator.EQUAL, common, common);
  }

  static SqlType findComparisonType(ComparisonOperator operator, SqlType left, SqlType right) {
    TypeKind kind;
    List<TypeKind> kinds = List.of(left.kind(), right.kind());
    if (!kinds.stream().allMatch(TypeKind::isComparable) || left.hasOtherEnumThan(right)) {
      throw createOperatorError(operator, left, right);
    }
    if (kinds.stream().anyMatch(TypeKind::isNamedOid)
        && !kinds.contains(TypeKind.UNKNOWN)
        && kinds.stream()
            .allMatch(operand -> Casts.canCast(operand, TypeKind.OID, CastContext.IMPLICIT))) {
      kind = TypeKind.OID;
    } else if (kinds.containsAll(List.of(TypeKind.CIDR, TypeKind.UNKNOWN))) {
      kind = TypeKind.INET;
    } else if (kinds.contains(TypeKind.FLOAT4)
        && left.kind() != right.kind()
        && kinds.stream().allMatch(TypeKind::isNumber)) {
      kind = TypeKind.FLOAT8;
    } else if (kinds.contains(TypeKind.CHAR) && kinds.stream().allMatch(TypeKind::isCharacter)) {
      boolean isPadded = List.of(TypeKind.CHAR, TypeKind.VARCHAR).containsAll(kinds);
      kind = isPadded ? TypeKind.CHAR : TypeKind.TEXT;
    } else if (kinds.stream().allMatch(TypeKind::isArray)
        && left.kind().isVector() != right.kind().isVector()) {
      throw createOperatorError(operator, left, right);
    } else if (Casts.canCast(left.kind(), right.kind(), CastContext.IMPLICIT)) {
      kind = right.kind();
    } else if (Casts.canCast(right.kind(), left.kind(), CastContext.IMPLICIT)) {
      kind = left.kind();
    } else {
      throw createOperatorError(operator, left, right);
    }
    if (kind.hasRowType()) {
      SqlType known = left.rowType() == null ? right : left;
      if (!known.streamNestedTypes().allMatch(type -> type.kind().isComparable())
          || !(kinds.contains(TypeKind.UNKNOWN)
              || Composites.haveSameRepresentation(left, right))) {
        throw createOperatorError(operator, left, right);
      }
      return known;
    }
    if (kind.hasEnumType()) {
      return (left.enumType() == null ? right : left).toBaseType();
    }
    return kind == TypeKind.UNKNOWN || kind.isString() ? SqlType.TEXT : SqlType.of(kind);
  }

  private static MuroException createOperatorError(
      ComparisonOperator operator, SqlType left, SqlType right) {
    return new MuroException(
        SqlState.UNDEFINED_FUNCTION,
        "operator does not exist: %s %s %s"
            .formatted(left.withoutModifiers(), operator.getSymbol(), right.withoutModifiers()));
  }
}
