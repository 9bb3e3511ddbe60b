package dev.muro.catalog.dependency;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.TableDescriptor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The tables whose keys a statement can use: those that it names, those to which its changes of
 * keys can cascade, and all that these reference.
 */
public final class RelatedTables {
  private RelatedTables() {}

  /**
   * Returns whether all tables that are related to {@code names} agree, including their layouts.
   *
   * @param writtenNames the tables in which keys may have been inserted, changed or deleted
   */
  public static boolean areUnchanged(
      Collection<String> names, Collection<String> writtenNames, Catalog used, Catalog other) {
    Map<Integer, List<Integer>> targetIds = new HashMap<>();
    Map<Integer, List<Integer>> sourceIds = new HashMap<>();
    for (Catalog catalog : List.of(used, other)) {
      for (TableDescriptor table : catalog.tables().values()) {
        Stream.concat(Stream.of(table), Stream.ofNullable(table.shadow()).map(Shadow::table))
            .flatMap(RelatedTables::streamReferences)
            .map(ForeignKey::referencedTableId)
            .forEach(
                targetId -> {
                  targetIds.computeIfAbsent(table.id(), _ -> new ArrayList<>()).add(targetId);
                  sourceIds.computeIfAbsent(targetId, _ -> new ArrayList<>()).add(table.id());
                });
      }
    }
    Set<Integer> usedIds = collectReachableIds(findIds(writtenNames, used), sourceIds);
    usedIds.addAll(findIds(names, used));
    Set<TableDescriptor> affected = SchemaObjects.listTablesOfChangedObjects(used, other);
    for (int tableId : collectReachableIds(usedIds, targetIds)) {
      TableDescriptor table = used.tables().get(tableId);
      if (table == null || !table.equals(other.tables().get(tableId)) || affected.contains(table)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether an update of {@code column} can concern the tables that reference its own. */
  public static boolean isKeyColumn(TableDescriptor table, int column) {
    // Each execution of an UPDATE asks, so this allocates no streams.
    boolean isKey = table.isBeingRewritten() || table.primaryKey().contains(column);
    for (IndexDescriptor index : table.indexes()) {
      isKey |= index.unique() && index.columns().contains(column);
    }
    for (ForeignKey key : table.foreignKeys()) {
      isKey |= key.columns().contains(column);
    }
    return isKey || (table.parentKey() != null && table.parentKey().columns().contains(column));
  }

  private static Stream<ForeignKey> streamReferences(TableDescriptor table) {
    return Stream.concat(table.foreignKeys().stream(), Stream.ofNullable(table.parentKey()));
  }

  private static List<Integer> findIds(Collection<String> names, Catalog catalog) {
    return names.stream()
        .flatMap(name -> catalog.findTable(name).stream())
        .map(TableDescriptor::id)
        .toList();
  }

  private static Set<Integer> collectReachableIds(
      Collection<Integer> startIds, Map<Integer, List<Integer>> neighborIds) {
    Set<Integer> visitedIds = new HashSet<>();
    Deque<Integer> pendingIds = new ArrayDeque<>(startIds);
    while (!pendingIds.isEmpty()) {
      int tableId = pendingIds.remove();
      if (visitedIds.add(tableId)) {
        pendingIds.addAll(neighborIds.getOrDefault(tableId, List.of()));
      }
    }
    return visitedIds;
  }
}
