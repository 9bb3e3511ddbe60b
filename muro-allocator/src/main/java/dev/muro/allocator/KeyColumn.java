package dev.muro.allocator;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.List;

/** One value of a storage key's suffix. An ancestor's column is qualified with its table's name. */
public record KeyColumn(String name, SqlType type, boolean descending) {
  /** Returns the values of the suffixes of {@code index}, in order. */
  public static List<KeyColumn> listKeyColumns(
      Catalog catalog, TableDescriptor table, IndexDescriptor index) {
    return listQualified(catalog, table, index, "");
  }

  private static List<KeyColumn> listQualified(
      Catalog catalog, TableDescriptor table, IndexDescriptor index, String qualifier) {
    List<KeyColumn> keyColumns = new ArrayList<>();
    TableDescriptor parent = catalog.findParent(table);
    if (parent != null && index.kind() != IndexDescriptor.Kind.GLOBAL) {
      keyColumns.addAll(
          listQualified(catalog, parent, parent.getClusteredIndex(), parent.name() + "."));
    }
    for (int i = index.requiredEqualityColumns(); i < index.columns().size(); i++) {
      ColumnDescriptor column = index.describeKeys(table).get(i);
      keyColumns.add(
          new KeyColumn(qualifier + column.name(), column.type(), index.descending().get(i)));
    }
    return keyColumns;
  }
}
