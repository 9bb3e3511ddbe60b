package dev.muro.catalog;

import dev.muro.types.IntervalField;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expressions;
import java.util.function.UnaryOperator;

/** Finds the types such as {@code interval day}, which protocol version 8 does not enforce. */
public final class IntervalRestrictions {
  private IntervalRestrictions() {}

  /** Returns whether a bound definition in {@code catalog} has such a type. */
  public static boolean areStoredIn(Catalog catalog) {
    boolean[] isFound = {false};
    UnaryOperator<SqlType> visitor =
        type -> {
          isFound[0] |= type.streamNestedTypes().anyMatch(IntervalRestrictions::isRestricted);
          return type;
        };
    catalog.tables().values().forEach(table -> EnumTypes.mapTypes(table, visitor));
    for (SchemaObject object : catalog.objects()) {
      var _ =
          switch (object) {
            case CompositeDescriptor type -> visitor.apply(type.toSqlType());
            case RoutineDescriptor routine ->
                routine
                    .mapTypes(visitor)
                    .mapDefaults(value -> Expressions.mapTypes(value, visitor));
            case TriggerDescriptor trigger ->
                trigger.mapCondition(condition -> Expressions.mapTypes(condition, visitor));
            default -> object;
          };
    }
    return isFound[0];
  }

  private static boolean isRestricted(SqlType type) {
    return IntervalField.findRestriction(type.kind().isArray() ? type.getElementType() : type)
        .isPresent();
  }
}
