package dev.muro.sql.binder.query;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.postgres.BuiltInRows;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.parser.SqlParser;
import dev.muro.types.RowType;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Describes the relations of the system catalog to itself, at the first query that needs that. */
public final class BuiltInRelations {
  /** Not a constant: binding can be cancelled or lack memory, and must then be repeated. */
  private static volatile @Nullable BuiltInRows rows;

  private BuiltInRelations() {}

  public static BuiltInRows getRows() {
    BuiltInRows result = rows;
    if (result == null) {
      result = new BuiltInRows(describeRelations());
      rows = result;
    }
    return result;
  }

  private static SortedMap<String, List<RowType.Field>> describeRelations() {
    SortedMap<String, List<RowType.Field>> relations = new TreeMap<>();
    for (String name : SystemCatalogBinder.getRelationNames()) {
      relations.put(
          name,
          Binder.bind(
                  SqlParser.parse("TABLE " + name).getFirst(), Catalog.EMPTY, List.of(), List.of())
              .resultColumns()
              .stream()
              .filter(column -> !column.name().equals("tableoid"))
              .map(column -> new RowType.Field(column.name(), column.type()))
              .toList());
    }
    return relations;
  }
}
