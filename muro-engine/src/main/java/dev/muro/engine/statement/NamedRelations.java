package dev.muro.engine.statement;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.Views;
import java.util.List;
import java.util.stream.Stream;

/** The tables and views that a statement names, through views too. */
public record NamedRelations(List<TableDescriptor> tables, List<ViewDescriptor> views) {
  public static NamedRelations of(CompiledStatement statement) {
    Catalog catalog = statement.getSchema().catalog();
    List<String> names = List.copyOf(statement.getRelationNames());
    List<ViewDescriptor> views = Views.listViews(catalog, names);
    return new NamedRelations(
        Stream.concat(names.stream(), views.stream().flatMap(view -> view.dependencies().stream()))
            .distinct()
            .flatMap(name -> catalog.findTable(name).stream())
            .toList(),
        views);
  }

  /** Returns whether {@code other} has these views, and these tables with the same columns. */
  public boolean areDefinedIn(Catalog other) {
    return other.views().values().containsAll(views)
        && tables.stream()
            .allMatch(
                table ->
                    other
                        .findTable(table.name())
                        .filter(counterpart -> listColumns(counterpart).equals(listColumns(table)))
                        .isPresent());
  }

  private static List<ColumnDescriptor> listColumns(TableDescriptor table) {
    return table.columns().stream().filter(column -> !column.hidden()).toList();
  }
}
