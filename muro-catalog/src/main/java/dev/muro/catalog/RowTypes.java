package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the routines, views and triggers that have the rows of a table in step with that table. */
public final class RowTypes {
  private RowTypes() {}

  /**
   * Removes the functions that return rows of {@code tables}, or without {@code cascade} fails with
   * 2BP01.
   */
  public static Catalog dropRoutines(
      Catalog catalog, List<TableDescriptor> tables, boolean cascade) {
    Catalog result = catalog;
    for (TableDescriptor table : tables) {
      for (RoutineDescriptor routine :
          Stream.concat(
                  listRoutines(catalog, table).stream(),
                  listRoutinesUsing(catalog, table.name()).stream())
              .distinct()
              .toList()) {
        if (!cascade) {
          throw new MuroException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop table %s because function %s depends on it"
                  .formatted(table.name(), routine.getSignature()));
        }
        result = Views.dropDefinitions(result, List.of(routine.getSignature()), true);
      }
    }
    return result;
  }

  /** Returns the type of the visible columns of {@code table}. */
  public static RowType describeRow(TableDescriptor table) {
    return new RowType(
        table.name(),
        listFields(table).stream()
            .map(column -> new RowType.Field(column.name(), column.type()))
            .toList());
  }

  static Catalog updateResults(Catalog catalog, TableDescriptor table, TableDescriptor newForm) {
    List<RoutineDescriptor> routines = listRoutines(catalog, table);
    RowType newRow = describeRow(newForm);
    UnaryOperator<SqlType> mapper = type -> replaceRowType(type, table.name(), newRow);
    return SchemaObjects.mapObjects(
        Views.mapColumnTypes(catalog, mapper),
        object ->
            switch (object) {
              case RoutineDescriptor routine ->
                  (routines.contains(routine) ? routine.withResultTable(newForm) : routine)
                      .mapDefaults(value -> StoredRows.adaptValue(value, table, newForm))
                      .mapTypes(mapper);
              case TriggerDescriptor trigger when trigger.tableName().equals(table.name()) ->
                  trigger.mapCondition(
                      condition -> StoredRows.adaptCondition(condition, table, newForm));
              case TriggerDescriptor trigger ->
                  trigger.mapCondition(
                      condition -> StoredRows.adaptValue(condition, table, newForm));
              default -> object;
            });
  }

  private static SqlType replaceRowType(SqlType type, String name, RowType replacement) {
    RowType rowType = type.rowType();
    return rowType == null
        ? type
        : type.withRowType(
            rowType.name().equals(name)
                ? replacement
                : rowType.mapTypes(field -> replaceRowType(field, name, replacement)));
  }

  static List<RoutineDescriptor> listRoutines(Catalog catalog, TableDescriptor table) {
    return catalog.listObjects(RoutineDescriptor.class).stream()
        .filter(routine -> table.name().equals(findResultTable(catalog, routine)))
        .toList();
  }

  static List<RoutineDescriptor.Column> listFields(TableDescriptor table) {
    return table.columns().stream()
        .filter(column -> !column.hidden())
        .map(column -> new RoutineDescriptor.Column(column.name(), column.type()))
        .toList();
  }

  /**
   * Release 0.3.0 stored only the columns. Of several tables that have them, the body must name
   * one.
   */
  private static @Nullable String findResultTable(Catalog catalog, RoutineDescriptor routine) {
    if (routine.resultTableName() != null
        || routine.hasOutputParameters()
        || routine.resultColumns().stream().allMatch(column -> column.name().isEmpty())) {
      return routine.resultTableName();
    }
    List<TableDescriptor> matches =
        catalog.tables().values().stream()
            .filter(table -> listFields(table).equals(routine.resultColumns()))
            .toList();
    if (matches.size() > 1) {
      matches =
          matches.stream()
              .filter(
                  table ->
                      Pattern.compile("(?i)\\b" + Pattern.quote(table.name()) + "\\b")
                          .matcher(routine.body())
                          .find())
              .toList();
    }
    return matches.size() == 1 ? matches.getFirst().name() : null;
  }

  /**
   * Returns the routines that have the row type or domain {@code typeName} in a parameter or in
   * their result.
   */
  public static List<RoutineDescriptor> listRoutinesUsing(Catalog catalog, String typeName) {
    return catalog.listObjects(RoutineDescriptor.class).stream()
        .filter(
            routine ->
                containsType(routine.getResultType(), typeName)
                    || hasParameterOf(routine, typeName))
        .toList();
  }

  public static boolean hasParameterOf(RoutineDescriptor routine, String typeName) {
    return routine.parameters().stream()
        .anyMatch(parameter -> containsType(parameter.type(), typeName));
  }

  /** Returns whether {@code type} depends on the row type or domain {@code typeName}. */
  static boolean containsType(SqlType type, String typeName) {
    return containsRowType(type, typeName)
        || type.streamDomains()
            .anyMatch(
                domain ->
                    domain.name().equals(typeName)
                        || domain.listUsedTypes().stream()
                            .anyMatch(used -> containsType(used, typeName)));
  }

  static boolean containsRowType(SqlType type, String typeName) {
    return type.streamNestedTypes()
        .anyMatch(nested -> nested.rowType() != null && nested.rowType().name().equals(typeName));
  }
}
