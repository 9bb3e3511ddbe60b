package dev.muro.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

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

  /** Returns the deferral of each constraint that is called {@code constraintName}. */
  public static List<Deferral> listDeferrals(Catalog catalog, String constraintName) {
    List<Deferral> deferrals = new ArrayList<>();
    for (TableDescriptor table : catalog.tables().values()) {
      findTrigger(catalog, table.name(), constraintName)
          .map(TriggerDescriptor::deferral)
          .ifPresent(deferrals::add);
      if (table.listConstraintNames().contains(constraintName)) {
        deferrals.add(Deferral.NOT_DEFERRABLE);
      }
    }
    return deferrals;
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
}
