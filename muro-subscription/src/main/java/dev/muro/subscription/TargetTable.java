package dev.muro.subscription;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.catalog.Triggers;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** A subscribed table or partition of this cluster. {@code table} stores its rows. */
record TargetTable(Catalog catalog, Subscription.TableName name, TableDescriptor table) {
  /** Returns the relation {@code name}, or fails with 42P01. */
  static TargetTable resolve(Catalog catalog, Subscription.TableName name) {
    return Optional.ofNullable(Schemas.findStoredName(catalog, name.schema(), name.name()))
        .flatMap(
            storedName ->
                catalog
                    .findTable(storedName)
                    .or(() -> TablePartition.find(catalog, storedName).map(TablePartition::parent)))
        .map(table -> new TargetTable(catalog, name, table))
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.UNDEFINED_TABLE,
                    "the published table " + name + " does not exist in this cluster"));
  }

  /**
   * Returns {@code elements} so that a table follows those that it references, except in a cycle.
   */
  static <T> List<T> sortParentsFirst(Collection<T> elements, Function<T, TargetTable> targets) {
    Map<Integer, List<T>> unvisited = new LinkedHashMap<>();
    elements.forEach(
        element ->
            unvisited
                .computeIfAbsent(targets.apply(element).table.id(), _ -> new ArrayList<>())
                .add(element));
    List<T> sorted = new ArrayList<>();
    while (!unvisited.isEmpty()) {
      visitTable(unvisited.keySet().iterator().next(), unvisited, targets, sorted);
    }
    return sorted;
  }

  private static <T> void visitTable(
      int tableId,
      Map<Integer, List<T>> unvisited,
      Function<T, TargetTable> targets,
      List<T> sorted) {
    List<T> elements = unvisited.remove(tableId);
    if (elements != null) {
      for (ForeignKey key : targets.apply(elements.getFirst()).table.foreignKeys()) {
        visitTable(key.referencedTableId(), unvisited, targets, sorted);
      }
      sorted.addAll(elements);
    }
  }

  /** Returns the index of the column {@code columnName}, or fails with 42703. */
  int resolveColumn(String columnName) {
    int index = table.listColumnNames().indexOf(columnName);
    if (index < 0) {
      throw new MuroException(
          SqlState.UNDEFINED_COLUMN,
          "table %s of this cluster lacks the published column \"%s\"".formatted(name, columnName));
    }
    return index;
  }

  boolean isReferenced() {
    return !catalog.listForeignKeysTo(table).isEmpty();
  }

  /** Returns whether a foreign key's action can have made a change that the source then sends. */
  boolean hasReferentialActions() {
    return table.foreignKeys().stream()
        .map(ForeignKey::getRules)
        .anyMatch(rules -> rules.onDelete().changesRows() || rules.onUpdate().changesRows());
  }

  /** Returns whether a trigger fires for a subscription, and so must see each change by itself. */
  boolean hasTriggers(Map<String, String> settings) {
    return Triggers.listTriggers(catalog, table.name()).stream()
        .anyMatch(trigger -> trigger.isEnabledFor(settings));
  }
}
