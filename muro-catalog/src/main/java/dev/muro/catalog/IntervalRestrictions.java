package dev.muro.catalog;

import dev.muro.types.IntervalField;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expressions;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Finds the types such as {@code interval day}, which protocol version 8 does not enforce. */
public final class IntervalRestrictions {
  private static final Pattern QUOTED_TEXT =
      Pattern.compile("(?s)'[^']*+'|\"[^\"]*+\"|--[^\n]*+|/\\*.*?\\*/|(\\$\\w*+\\$).*?\\1");

  /** That version parses such a type only as the target of a literal. */
  private static final Pattern RESTRICTED_CAST =
      Pattern.compile(
          "(?i)[^'\\s]\\s*+(::|\\bAS\\s)\\s*+interval\\s++(year|month|day|hour|minute|second)\\b");

  private IntervalRestrictions() {}

  /** Returns whether a definition in {@code catalog} has such a type. */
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
    return isFound[0]
        || Views.listDefinitions(catalog).stream()
            .map(view -> QUOTED_TEXT.matcher(view.sql()).replaceAll("''"))
            .anyMatch(text -> RESTRICTED_CAST.matcher(text).find());
  }

  private static boolean isRestricted(SqlType type) {
    return IntervalField.findRestriction(type.kind().isArray() ? type.getElementType() : type)
        .isPresent();
  }
}
