package dev.muro.catalog;

import dev.muro.types.function.GatewayFunctions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The column defaults and checks that call routines. */
final class RoutineDefaults {
  private RoutineDefaults() {}

  /**
   * Removes the defaults that call one of {@code signatures}, or without {@code cascade} fails with
   * 2BP01.
   */
  static Catalog dropDefaults(Catalog catalog, Set<String> signatures, boolean cascade) {
    Predicate<ColumnDescriptor> isDependent =
        column ->
            column.defaultValue() != null
                && !Collections.disjoint(
                    GatewayFunctions.listRoutineKeys(column.defaultValue()), signatures);
    Catalog result = catalog;
    for (TableDescriptor table : SchemaObjects.listTablesWithColumn(catalog, isDependent)) {
      if (!cascade) {
        throw Views.createDependencyError(
            String.join(", ", signatures), "a default of table " + table.name());
      }
      List<ColumnDescriptor> columns = new ArrayList<>(table.columns());
      columns.replaceAll(
          column ->
              isDependent.test(column)
                  ? new ColumnDescriptor(
                      column.name(), column.type(), column.notNull(), null, column.hidden())
                  : column);
      result =
          result.putTable(result.getIdleTable(table.name()).withColumns(table.name(), columns));
    }
    return result;
  }

  /** As {@link #dropDefaults}, for checks. */
  static Catalog dropChecks(Catalog catalog, Set<String> signatures, boolean cascade) {
    Predicate<CheckConstraint> isIndependent =
        check -> Collections.disjoint(check.listRoutineKeys(), signatures);
    Catalog result = catalog;
    for (TableDescriptor table : catalog.tables().values()) {
      if (CheckConstraint.streamChecks(table).allMatch(isIndependent)) {
        continue;
      }
      if (!cascade) {
        throw Views.createDependencyError(
            String.join(", ", signatures), "a check of table " + table.name());
      }
      result =
          result.putTable(
              result
                  .getIdleTable(table.name())
                  .withConstraints(
                      table.foreignKeys(), table.checks().stream().filter(isIndependent).toList()));
    }
    return result;
  }
}
