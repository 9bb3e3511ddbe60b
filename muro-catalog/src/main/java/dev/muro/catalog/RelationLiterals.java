package dev.muro.catalog;

import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.CatalogFunctions;
import dev.muro.types.function.GatewayFunctions;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the regclass literals of checks, defaults and triggers valid when their relations change.
 */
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
    return SchemaObjects.mapObjects(
        catalog.withTables(Collections.unmodifiableMap(tables)),
        object ->
            object instanceof TriggerDescriptor trigger
                ? trigger.mapCondition(condition -> Expressions.rewrite(condition, mapper))
                : object);
  }

  private static TableDescriptor mapNodes(TableDescriptor table, UnaryOperator<Expression> mapper) {
    Shadow shadow = table.shadow();
    return table
        .mapDefinitions(
            UnaryOperator.identity(), expression -> Expressions.rewrite(expression, mapper))
        .withShadow(shadow == null ? null : shadow.withTable(mapNodes(shadow.table(), mapper)));
  }

  /**
   * With {@code cascade}, removes the checks, defaults and triggers of other tables that name one
   * of {@code droppedNames}. Otherwise fails with 2BP01 if there are any.
   */
  static Catalog dropDependents(Catalog catalog, Set<String> droppedNames, boolean cascade) {
    List<TriggerDescriptor> triggers =
        Triggers.listByCondition(catalog, node -> namesRelation(node, droppedNames)).stream()
            .filter(trigger -> !droppedNames.contains(trigger.tableName()))
            .toList();
    if (!cascade && !triggers.isEmpty()) {
      throw Views.createDependencyError(
          String.join(", ", droppedNames), "trigger " + triggers.getFirst().name());
    }

    Catalog result = SchemaObjects.replaceObjects(catalog, triggers::contains, List.of());
    for (TableDescriptor table : catalog.tables().values()) {
      List<ColumnDescriptor> columns =
          table.columns().stream()
              .map(
                  column ->
                      containsName(column.defaultValue(), droppedNames)
                          ? new ColumnDescriptor(
                              column.name(), column.type(), column.notNull(), null, column.hidden())
                          : column)
              .toList();
      List<CheckConstraint> checks =
          table.checks().stream()
              .filter(check -> !containsName(check.condition(), droppedNames))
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

  private static boolean containsName(@Nullable Expression expression, Set<String> names) {
    return expression != null
        && Expressions.containsNode(expression, node -> namesRelation(node, names));
  }

  /** Returns whether {@code node} has one of {@code names} as a regclass, row type or sequence. */
  static boolean namesRelation(Expression node, Set<String> names) {
    return CatalogFunctions.findLiteralRelation(node).filter(names::contains).isPresent()
        || (node.type().rowType() != null && names.contains(node.type().getUserTypeName()))
        || (node instanceof Expression.Call call
            && GatewayFunctions.SEQUENCE_FUNCTION_NAMES.contains(call.getName())
            && names.stream()
                .anyMatch(
                    name ->
                        call.arguments()
                            .containsAll(
                                Expressions.getChildren(GatewayFunctions.buildNextValue(name)))));
  }
}
