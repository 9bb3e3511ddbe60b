package dev.muro.sql.binder.query;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.postgres.BuiltInRows;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.sql.plan.SystemView;
import dev.muro.types.RowType;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Describes the relations of the system catalog to itself, at the first query that needs that. */
public final class BuiltInRelations {
  /**
   * By the views that the node computes. Binding can be cancelled or lack memory, and must then be
   * repeated.
   */
  private static final Map<List<SystemView>, BuiltInRows> ROWS = new ConcurrentHashMap<>();

  private BuiltInRelations() {}

  public static BuiltInRows getRows(List<SystemView> systemViews) {
    BuiltInRows rows = ROWS.get(systemViews);
    if (rows == null) {
      rows = new BuiltInRows(describeRelations(systemViews));
      ROWS.put(systemViews, rows);
    }
    return rows;
  }

  private static SortedMap<String, BuiltInRows.Relation> describeRelations(
      List<SystemView> systemViews) {
    SortedMap<String, BuiltInRows.Relation> relations = new TreeMap<>();
    for (SystemView view : systemViews) {
      relations.put(view.schema() + "." + view.name(), describeRelation(view.columns(), null));
    }
    SystemCatalogBinder.getRelations()
        .forEach(
            (name, view) ->
                relations.put(
                    name,
                    describeRelation(
                        Binder.bind(
                                SqlParser.parse("TABLE " + name).getFirst(),
                                Catalog.EMPTY,
                                List.of(),
                                List.of())
                            .resultColumns(),
                        view.sql())));
    return relations;
  }

  private static BuiltInRows.Relation describeRelation(
      List<ResultColumn> columns, @Nullable String query) {
    return new BuiltInRows.Relation(
        columns.stream()
            .filter(column -> !column.name().equals("tableoid"))
            .map(column -> new RowType.Field(column.name(), column.type()))
            .toList(),
        query);
  }
}
