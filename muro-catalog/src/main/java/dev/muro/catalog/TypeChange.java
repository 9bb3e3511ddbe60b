package dev.muro.catalog;

import dev.muro.types.expr.Expression;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The clauses ALTER COLUMN TYPE of one statement.
 *
 * @param columns all columns of the table, with their new types and defaults
 * @param conversions by column index, the new value over the old row. A column whose stored values
 *     stay valid has none
 * @param expressions the new form of each check and index expression that changes
 */
public record TypeChange(
    String tableName,
    List<ColumnDescriptor> columns,
    Map<Integer, Expression> conversions,
    Map<Expression, Expression> expressions) {
  /**
   * Returns a layout change that must come first, because a path or a slice depends on a converted
   * value.
   */
  public Optional<LayoutChange> findPreparation(Catalog catalog) {
    TableDescriptor table = catalog.getIdleTable(tableName);
    if (table.layout().isSliced() && conversions.containsKey(table.layout().sliceColumn())) {
      return Optional.of(
          LayoutChange.Fragment.of(table).withSlices(TableLayout.UNSLICED, List.of()));
    }
    return Stream.concat(
            catalog.listChildren(table).stream(),
            Stream.of(table).filter(TableDescriptor::hasInferredParent))
        .filter(_ -> convertsAny(table.getClusteredIndex().columns()))
        .findFirst()
        .map(dependent -> new LayoutChange.Recluster(dependent.name(), null, List.of()));
  }

  public boolean convertsAny(List<Integer> columnIndexes) {
    return !Collections.disjoint(conversions.keySet(), columnIndexes);
  }

  /**
   * Returns the resulting catalog. With conversions, the table has new key spaces, which the caller
   * fills.
   */
  public Catalog applyTo(Catalog catalog) {
    TableDescriptor table = catalog.getIdleTable(tableName);
    TableDescriptor retyped =
        table
            .mapDefinitions(UnaryOperator.identity(), old -> expressions.getOrDefault(old, old))
            .withColumns(tableName, columns);
    Catalog result =
        RowTypes.updateResults(catalog, table, retyped)
            .replaceTable(
                table.id(),
                conversions.isEmpty()
                    ? retyped
                    : new TableFactory(catalog).assignNewKeySpaces(retyped));
    result =
        ForeignKeySuspension.resumeKeysOfColumns(
            StoredRows.adaptTables(result, table, retyped),
            result.getTable(tableName).id(),
            IntStream.range(0, columns.size())
                .filter(
                    column ->
                        conversions.containsKey(column)
                            || !columns
                                .get(column)
                                .type()
                                .equals(table.columns().get(column).type()))
                .boxed()
                .toList());
    for (TableDescriptor source : result.tables().values()) {
      for (ForeignKey key : source.foreignKeys()) {
        for (int index = 0; index < key.columns().size(); index++) {
          TableFactory.checkKeyTypes(
              key.name(),
              source.columns().get(key.columns().get(index)).type(),
              result
                  .getTable(key.referencedTableId())
                  .columns()
                  .get(key.referencedColumns().get(index))
                  .type());
        }
      }
    }
    return conversions.isEmpty()
        ? result
        : new RowRewrite(result.getTable(tableName).id(), RowRewrite.UNCOMMITTED, false)
            .addTo(result);
  }
}
