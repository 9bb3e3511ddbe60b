package dev.muro.catalog;

import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.CatalogFunctions;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Keeps the regclass literals of checks and defaults valid when their relations change. */
final class RelationLiterals {
  private RelationLiterals() {}

  /** Returns {@code catalog} with {@code newName} in the literals that denote {@code oldName}. */
  static Catalog renameRelation(Catalog catalog, String oldName, String newName) {
    UnaryOperator<Expression> mapper =
        node ->
            CatalogFunctions.findLiteralRelation(node).filter(oldName::equals).isPresent()
                ? CatalogFunctions.buildRelationLiteral(Schemas.splitName(catalog, newName))
                : node;
    Map<Integer, TableDescriptor> tables = new LinkedHashMap<>(catalog.tables());
    tables.replaceAll((_, table) -> mapNodes(table, mapper));
    return catalog.withTables(Collections.unmodifiableMap(tables));
  }

  private static TableDescriptor mapNodes(TableDescriptor table, UnaryOperator<Expression> mapper) {
    Shadow shadow = table.shadow();
    return table
        .mapDefinitions(
            UnaryOperator.identity(), expression -> Expressions.rewrite(expression, mapper))
        .withShadow(shadow == null ? null : shadow.withTable(mapNodes(shadow.table(), mapper)));
  }

  /**
   * With {@code cascade}, removes the checks and defaults of other tables that name one of {@code
   * droppedNames}. Otherwise fails with 2BP01 if there are any.
   */
  static Catalog dropDependents(Catalog catalog, Set<String> droppedNames, boolean cascade) {
    Catalog result = catalog;
    for (TableDescriptor table : catalog.tables().values()) {
      List<ColumnDescriptor> columns =
          table.columns().stream()
              .map(
                  column ->
                      namesRelation(column.defaultValue(), droppedNames)
                          ? new ColumnDescriptor(
                              column.name(), column.type(), column.notNull(), null, column.hidden())
                          : column)
              .toList();
      List<CheckConstraint> checks =
          table.checks().stream()
              .filter(check -> !namesRelation(check.condition(), droppedNames))
              .toList();
      if (droppedNames.contains(table.name())
          || (columns.equals(table.columns()) && checks.equals(table.checks()))) {
        continue;
      }
      if (!cascade) {
        throw Views.createDependencyError(
            String.join(", ", droppedNames), "a check or default of table " + table.name());
      }
      result =
          result.putTable(
              result
                  .getIdleTable(table.name())
                  .withColumns(table.name(), columns)
                  .withConstraints(table.foreignKeys(), checks));
    }
    return result;
  }

  private static boolean namesRelation(@Nullable Expression expression, Set<String> names) {
    return expression != null
        && Expressions.containsNode(
            expression,
            node ->
                CatalogFunctions.findLiteralRelation(node).filter(names::contains).isPresent()
                    || (node.type().rowType() != null
                        && names.contains(node.type().getUserTypeName())));
  }
}
