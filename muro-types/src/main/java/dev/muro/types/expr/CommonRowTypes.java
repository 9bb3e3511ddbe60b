package dev.muro.types.expr;

import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the common type of anonymous records. PostgreSQL never converts their fields, so that type
 * must hold each value as it is.
 */
final class CommonRowTypes {
  /** The type of a field whose values keep several types. It cannot be compared. */
  private static final SqlType MIXED = SqlType.of(TypeKind.ANY);

  private CommonRowTypes() {}

  /**
   * Returns {@code left}, with wider fields if both are composite types or arrays of such types.
   */
  static SqlType findCommonType(SqlType left, SqlType right) {
    RowType leftRow = left.rowType();
    RowType rightRow = right.rowType();
    if (leftRow == null || rightRow == null || left.kind() != right.kind()) {
      return left;
    }
    if (!leftRow.isAnonymous() && leftRow.name().equals(rightRow.name())) {
      return left;
    }
    if (leftRow.fields().size() != rightRow.fields().size()
        || (!leftRow.isAnonymous() && !rightRow.isAnonymous())) {
      // The conversion reports the mismatch.
      return left;
    }
    List<RowType.Field> fields = new ArrayList<>();
    for (RowType.Field field : leftRow.fields()) {
      fields.add(
          new RowType.Field(
              field.name(),
              findFieldType(field.type(), rightRow.fields().get(fields.size()).type())));
    }
    return fields.equals(leftRow.fields())
        ? left
        : left.withRowType(new RowType("", List.copyOf(fields)));
  }

  private static SqlType findFieldType(SqlType left, SqlType right) {
    if (left.equals(right)) {
      return left;
    }
    if (left.rowType() != null && right.rowType() != null && left.kind() == right.kind()) {
      SqlType common = findCommonType(left, right);
      return isHeldBy(right, common) ? common : MIXED;
    }
    SqlType wider = Casts.canCast(left.kind(), right.kind(), CastContext.IMPLICIT) ? right : left;
    return isHeldBy(left, wider) && isHeldBy(right, wider) ? wider.withoutModifiers() : MIXED;
  }

  /**
   * Returns whether each value of {@code source} has the same text as a value of {@code target}.
   */
  static boolean isHeldBy(SqlType source, SqlType target) {
    if (source.rowType() != null && target.rowType() != null) {
      return source.kind() == target.kind()
          && source.getFields().size() == target.getFields().size()
          && IntStream.range(0, source.getFields().size())
              .allMatch(
                  index ->
                      isHeldBy(
                          source.getFields().get(index).type(),
                          target.getFields().get(index).type()));
    }
    return target.equals(MIXED)
        || (source.kind().isInteger() && target.kind() == TypeKind.NUMERIC)
        || Composites.haveSameRepresentation(source, target);
  }
}
