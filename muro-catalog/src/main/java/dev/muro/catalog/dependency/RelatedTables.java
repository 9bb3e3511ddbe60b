package dev.muro.catalog.dependency;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.SchemaObjects;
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

/** The tables whose keys a statement can use: those that it names, and all that keys lead to. */
public final class RelatedTables {
  private RelatedTables() {}

  /**
   * Returns whether all tables that are related to {@code names} agree, including their layouts.
   */
  public static boolean areUnchanged(Collection<String> names, Catalog used, Catalog other) {
    Map<Integer, List<Integer>> neighborIds = new HashMap<>();
    for (Catalog catalog : List.of(used, other)) {
      for (TableDescriptor table : catalog.tables().values()) {
        Stream.concat(table.foreignKeys().stream(), Stream.ofNullable(table.parentKey()))
            .map(ForeignKey::referencedTableId)
            .forEach(
                targetId -> {
                  neighborIds.computeIfAbsent(table.id(), _ -> new ArrayList<>()).add(targetId);
                  neighborIds.computeIfAbsent(targetId, _ -> new ArrayList<>()).add(table.id());
                });
      }
    }
    Set<TableDescriptor> affected = SchemaObjects.listTablesOfChangedObjects(used, other);
    Set<Integer> visitedIds = new HashSet<>();
    Deque<Integer> pendingIds = new ArrayDeque<>();
    names.forEach(name -> used.findTable(name).ifPresent(table -> pendingIds.add(table.id())));
    while (!pendingIds.isEmpty()) {
      int tableId = pendingIds.remove();
      if (visitedIds.add(tableId)) {
        TableDescriptor table = used.tables().get(tableId);
        if (table == null
            || !table.equals(other.tables().get(tableId))
            || affected.contains(table)) {
          return false;
        }
        pendingIds.addAll(neighborIds.getOrDefault(tableId, List.of()));
      }
    }
    return true;
  }
}
