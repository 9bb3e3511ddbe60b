package dev.muro.allocator;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.types.Identifiers;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One value of a storage key's suffix.
 *
 * @param name its SQL text. An ancestor's column is qualified with its table's name
 */
public record KeyColumn(String name, SqlType type, boolean descending, boolean nullable) {
  /** Returns the values of the suffixes of {@code index}, in order. */
  public static List<KeyColumn> listKeyColumns(
      Catalog catalog, TableDescriptor table, IndexDescriptor index) {
    return listQualified(catalog, table, index, "", /* optional= */ false);
  }

  /** The row of {@code table} is {@code optional} above an inferred path, which allows orphans. */
  private static List<KeyColumn> listQualified(
      Catalog catalog,
      TableDescriptor table,
      IndexDescriptor index,
      String qualifier,
      boolean optional) {
    List<KeyColumn> keyColumns = new ArrayList<>();
    TableDescriptor parent = catalog.findParent(table);
    if (parent != null && index.kind() != IndexDescriptor.Kind.GLOBAL) {
      keyColumns.addAll(
          listQualified(
              catalog,
              parent,
              parent.getClusteredIndex(),
              Identifiers.quoteIfNeeded(parent.name()) + ".",
              optional || Objects.requireNonNull(table.parentKey()).isInferred()));
    }
    for (int i = index.requiredEqualityColumns(); i < index.columns().size(); i++) {
      ColumnDescriptor column = index.describeKeys(table).get(i);
      String name =
          index.columns().get(i) < 0
              ? "(" + column.name() + ")"
              : qualifier + Identifiers.quoteIfNeeded(column.name());
      keyColumns.add(
          new KeyColumn(
              name, column.type(), index.descending().get(i), optional || !column.notNull()));
    }
    return keyColumns;
  }
}
