package dev.muro.catalog;

import dev.muro.types.IntervalField;
import dev.muro.types.SqlType;
import java.util.function.UnaryOperator;

/** Finds the types such as {@code interval day}, which protocol version 8 does not enforce. */
public final class IntervalRestrictions {
  private IntervalRestrictions() {}

  /** Returns whether a table or a composite type of {@code catalog} has such a type. */
  public static boolean areStoredIn(Catalog catalog) {
    boolean[] isFound = {false};
    UnaryOperator<SqlType> visitor =
        type -> {
          isFound[0] |= type.streamNestedTypes().anyMatch(IntervalRestrictions::isRestricted);
          return type;
        };
    catalog.tables().values().forEach(table -> EnumTypes.mapTypes(table, visitor));
    return isFound[0]
        || catalog.listObjects(CompositeDescriptor.class).stream()
            .flatMap(type -> type.toSqlType().streamNestedTypes())
            .anyMatch(IntervalRestrictions::isRestricted);
  }

  private static boolean isRestricted(SqlType type) {
    return IntervalField.findRestriction(type.kind().isArray() ? type.getElementType() : type)
        .isPresent();
  }
}
