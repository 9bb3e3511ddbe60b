package dev.muro.catalog;

import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Finds the triggers of a catalog, and removes those whose function is dropped. */
public final class Triggers {
  private Triggers() {}

  /** Returns the triggers of a table in firing order, which is that of their names. */
  public static List<TriggerDescriptor> listTriggers(Catalog catalog, String tableName) {
    return catalog.listObjects(TriggerDescriptor.class).stream()
        .filter(trigger -> trigger.tableName().equals(tableName))
        .sorted(Comparator.comparing(TriggerDescriptor::name))
        .toList();
  }

  public static Optional<TriggerDescriptor> findTrigger(
      Catalog catalog, String tableName, String name) {
    return listTriggers(catalog, tableName).stream()
        .filter(trigger -> trigger.name().equals(name))
        .findFirst();
  }

  /**
   * Returns the deferrals of the constraints in {@code schema} that are called {@code name}, by
   * {@link #formatModeKey}.
   */
  public static Map<String, List<Deferral>> collectDeferrals(
      Catalog catalog, String schema, String name) {
    Map<String, List<Deferral>> deferrals = new TreeMap<>();
    for (TableDescriptor table : catalog.tables().values()) {
      if (Schemas.getSchema(catalog, table.name()).equals(schema)) {
        Consumer<Deferral> adder =
            deferral ->
                deferrals
                    .computeIfAbsent(formatModeKey(table.name(), name), _ -> new ArrayList<>())
                    .add(deferral);
        findTrigger(catalog, table.name(), name).map(TriggerDescriptor::deferral).ifPresent(adder);
        if (table.listConstraintNames().contains(Schemas.toConstraintName(catalog, table, name))) {
          adder.accept(Deferral.NOT_DEFERRABLE);
        }
      }
    }
    return deferrals;
  }

  /**
   * Returns the name under which SET CONSTRAINTS keeps a constraint's mode. It outlasts a rename of
   * the table.
   */
  public static String formatModeKey(String tableName, String constraintName) {
    return tableName.substring(0, tableName.indexOf('.') + 1) + constraintName;
  }

  /** Removes the triggers whose function is absent, or without {@code cascade} fails with 2BP01. */
  static Catalog dropWithoutFunction(Catalog catalog, boolean cascade) {
    List<TriggerDescriptor> dependents =
        catalog.listObjects(TriggerDescriptor.class).stream()
            .filter(trigger -> catalog.findRoutine(trigger.getFunctionSignature()).isEmpty())
            .toList();
    if (!cascade && !dependents.isEmpty()) {
      throw Views.createDependencyError(
          "function " + dependents.getFirst().getFunctionSignature(),
          "trigger " + dependents.getFirst().name());
    }
    return SchemaObjects.replaceObjects(catalog, dependents::contains, List.of());
  }

  /**
   * Returns the triggers of existing tables whose condition has a node that meets {@code isUse}.
   */
  static List<TriggerDescriptor> listByCondition(Catalog catalog, Predicate<Expression> isUse) {
    return catalog.listObjects(TriggerDescriptor.class).stream()
        .filter(
            trigger ->
                trigger.condition() != null && Expressions.containsNode(trigger.condition(), isUse))
        .filter(trigger -> catalog.findTable(trigger.tableName()).isPresent())
        .toList();
  }
}
