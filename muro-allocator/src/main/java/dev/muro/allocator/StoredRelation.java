package dev.muro.allocator;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Span;
import dev.muro.types.Identifiers;
import dev.muro.types.expr.ExpressionPrinter;
import java.util.ArrayList;
import java.util.List;

/**
 * One key space in the terms of SQL: a sequence, an index, or one column group of one slice of a
 * table.
 *
 * @param sliceConditions what the rows of its slice, or of a partial index, satisfy
 */
public record StoredRelation(
    String name,
    int keySpaceId,
    List<KeyColumn> keyColumns,
    List<String> columnNames,
    List<String> sliceConditions) {

  /** Returns the parts and indexes of all tables of {@code catalog}, and its sequences. */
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
                  KeyColumn.listKeyColumns(catalog, table, clustered),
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
                KeyColumn.listKeyColumns(catalog, table, index),
                listNames(table, index.listReadColumns()),
                listIndexConditions(table, index)));
        for (int slice = 0;
            layout.isIndexSliced(index) && slice < layout.slices().size();
            slice++) {
          int keySpaceId = layout.getIndexKeySpaceId(slice, index);
          if (keySpaceId != TableLayout.NOT_STORED) {
            List<String> conditions = new ArrayList<>(listIndexConditions(table, index));
            conditions.addAll(listSliceConditions(table, slice));
            relations.add(
                new StoredRelation(
                    index.name(),
                    keySpaceId,
                    KeyColumn.listKeyColumns(catalog, table, index),
                    listNames(table, index.listReadColumns()),
                    conditions));
          }
        }
      }
    }
    for (SequenceDescriptor sequence : catalog.listObjects(SequenceDescriptor.class)) {
      relations.add(
          new StoredRelation(
              sequence.name(), sequence.getKeySpaceId(), List.of(), List.of(), List.of()));
    }
    return relations;
  }

  public Span getSpan() {
    return StorageKeys.createSpan(keySpaceId);
  }

  /** Returns an SQL condition for the rows of {@code span}, which lies within this key space. */
  public String formatPredicate(Span span) {
    List<String> bounds = new ArrayList<>();
    KeyBounds.formatBound(keyColumns, StorageKeys.getSuffix(span.start()), /* isStart= */ true)
        .ifPresent(bounds::add);
    KeyBounds.formatBound(keyColumns, StorageKeys.getSuffix(span.end()), /* isStart= */ false)
        .ifPresent(bounds::add);
    bounds.addAll(sliceConditions);
    return bounds.isEmpty() ? "true" : String.join(" AND ", bounds);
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
      ColumnDescriptor column = table.columns().get(table.layout().sliceColumn());
      KeyColumn key =
          new KeyColumn(
              Identifiers.quoteIfNeeded(column.name()), column.type(), false, !column.notNull());
      KeyBounds.formatBound(List.of(key), slices.get(bound).lowerBound(), bound == sliceIndex)
          .ifPresent(conditions::add);
    }
    return conditions;
  }

  private static List<String> listIndexConditions(TableDescriptor table, IndexDescriptor index) {
    return index.predicate() == null
        ? List.of()
        : List.of(
            "("
                + ExpressionPrinter.print(
                    index.predicate(),
                    column -> Identifiers.quoteIfNeeded(table.columns().get(column).name()))
                + ")");
  }
}
