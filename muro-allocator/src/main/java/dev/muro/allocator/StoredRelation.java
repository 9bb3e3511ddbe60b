package dev.muro.allocator;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One key space in the terms of SQL: an index, or one column group of one slice of a table.
 *
 * @param sliceConditions what the rows of its slice satisfy
 */
public record StoredRelation(
    String name,
    int keySpaceId,
    List<String> keyColumnNames,
    List<String> columnNames,
    List<String> sliceConditions) {

  /** Returns the parts and indexes of all tables of {@code catalog}. */
  public static List<StoredRelation> listRelations(Catalog catalog) {
    List<StoredRelation> relations = new ArrayList<>();
    for (TableDescriptor table : catalog.tables().values()) {
      TableLayout layout = table.layout();
      IndexDescriptor clustered = table.getClusteredIndex();
      for (int slice = 0; slice < layout.slices().size(); slice++) {
        for (int group = 0; group < layout.columnGroups().size(); group++) {
          relations.add(
              new StoredRelation(
                  table.name(),
                  layout.getKeySpaceId(slice, group),
                  listKeyNames(catalog, table, clustered),
                  listNames(table, layout.columnGroups().get(group)),
                  listSliceConditions(table, slice)));
        }
      }
      // The clustered index of a sliced table holds only the keys.
      for (IndexDescriptor index :
          table.indexes().subList(layout.isSliced() ? 0 : 1, table.indexes().size())) {
        relations.add(
            new StoredRelation(
                index.name(),
                index.keySpaceId(),
                listKeyNames(catalog, table, index),
                listNames(table, index.listReadColumns()),
                List.of()));
      }
    }
    return relations;
  }

  public Span getSpan() {
    return StorageKeys.createSpan(keySpaceId);
  }

  /** Returns an SQL condition for the rows of {@code span}, which lies within this key space. */
  public String formatPredicate(Span span) {
    List<String> bounds = new ArrayList<>();
    addBound(bounds, keyColumnNames, ">=", span.start());
    addBound(bounds, keyColumnNames, "<", span.end());
    bounds.addAll(sliceConditions);
    return bounds.isEmpty() ? "true" : String.join(" AND ", bounds);
  }

  private static List<String> listKeyNames(
      Catalog catalog, TableDescriptor table, IndexDescriptor index) {
    return KeyColumn.listKeyColumns(catalog, table, index).stream().map(KeyColumn::name).toList();
  }

  private static List<String> listNames(TableDescriptor table, List<Integer> columns) {
    return columns.stream()
        .map(table.columns()::get)
        .filter(column -> !column.hidden())
        .map(ColumnDescriptor::name)
        .toList();
  }

  private static List<String> listSliceConditions(TableDescriptor table, int sliceIndex) {
    List<TableLayout.Slice> slices = table.layout().slices();
    List<String> conditions = new ArrayList<>();
    for (int bound = Math.max(1, sliceIndex);
        bound <= Math.min(sliceIndex + 1, slices.size() - 1);
        bound++) {
      conditions.add(
          table.columns().get(table.layout().sliceColumn()).name()
              + (bound == sliceIndex ? " >= " : " < ")
              + formatLiteral(KeyCodec.decode(slices.get(bound).lowerBound()).getFirst()));
    }
    return conditions;
  }

  private static void addBound(
      List<String> bounds, List<String> keyColumnNames, String operator, Bytes key) {
    List<@Nullable Object> values = KeyCodec.decode(StorageKeys.getSuffix(key));
    int columnCount = Math.min(values.size(), keyColumnNames.size());
    if (columnCount == 0) {
      return;
    }
    // An ancestor's row sorts before a cut among its descendants.
    String ancestorOperator = operator.equals("<") ? "<=" : ">";
    String columns = String.join(", ", keyColumnNames.subList(0, columnCount));
    String literals =
        values.stream()
            .limit(columnCount)
            .map(StoredRelation::formatLiteral)
            .collect(Collectors.joining(", "));
    bounds.add(
        (columnCount == 1 ? "%s %s %s" : "(%s) %s (%s)")
            .formatted(
                columns, columnCount < values.size() ? ancestorOperator : operator, literals));
  }

  private static String formatLiteral(@Nullable Object value) {
    return switch (value) {
      case null -> "NULL";
      case Number _, Boolean _ -> value.toString();
      default -> "'" + value.toString().replace("'", "''") + "'";
    };
  }
}
