package dev.muro.table.write;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the indexes from which an UPDATE deletes the entries of all its rows before it writes
 * any, so that rows which are written in different calls can exchange unique keys.
 */
final class VacatedIndexes {
  private VacatedIndexes() {}

  /** Returns null if a shadow or a child's path needs the old entries during the update. */
  static @Nullable List<IndexDescriptor> chooseIndexes(
      Catalog catalog, TableDescriptor table, List<Integer> assignedColumns) {
    Predicate<List<Integer>> isAssigned =
        columns -> !Collections.disjoint(columns, assignedColumns);
    if (table.isBeingRewritten()
        || !table.indexes().stream().allMatch(IndexDescriptor::isValid)
        || catalog.listChildren(table).stream()
            .map(child -> Objects.requireNonNull(child.parentKey()).referencedColumns())
            .anyMatch(isAssigned)) {
      return null;
    }
    // The entries of an index that is not unique end with the key of their row.
    return isAssigned.test(table.getClusteredIndex().columns())
            || isAssigned.test(table.primaryKey())
        ? table.indexes()
        : table.indexes().stream()
            .filter(index -> index.unique() && isAssigned.test(index.listReadColumns()))
            .toList();
  }
}
