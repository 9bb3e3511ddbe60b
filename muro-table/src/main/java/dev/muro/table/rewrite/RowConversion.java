package dev.muro.table.rewrite;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Constraints;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TypeChange;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the rows of a table from the catalog {@code before} into its new key spaces in {@code
 * after}, with the values that {@code change} computes. All rows stay locked until {@code
 * transaction} ends.
 */
public record RowConversion(
    TypeChange change,
    Catalog before,
    Catalog after,
    KvTransaction transaction,
    EvaluationContext evaluation) {
  /** Copies the rows and checks their constraints. */
  public void convertRows() {
    TableDescriptor table = after.getTable(change.tableName());
    // A row may reference a later one, so foreign keys are checked after the last.
    TableDescriptor target =
        Constraints.removeOtherForeignKeys(Constraints.removeUnvalidated(table));
    TableWriter writer =
        new TableWriter(after, transaction, KeyHints.NONE, evaluation, DeferredChecks.NONE);
    Map<Integer, Evaluator> evaluators = new TreeMap<>();
    change
        .conversions()
        .forEach((column, value) -> evaluators.put(column, ExpressionCompiler.compile(value)));
    Consumer<@Nullable Object[]> droppedValueEraser =
        TableBackfill.createColumnFiller(target, evaluation);
    visitPages(
        before,
        before.getTable(change.tableName()),
        rows -> {
          List<@Nullable Object[]> newRows = new ArrayList<>(rows.size());
          for (@Nullable Object[] row : rows) {
            @Nullable Object[] newRow = row.clone();
            evaluators.forEach(
                (column, evaluator) -> newRow[column] = evaluator.evaluate(row, evaluation));
            droppedValueEraser.accept(newRow);
            newRows.add(newRow);
          }
          writer.insertRows(target, newRows);
        });
    for (TableDescriptor source : after.tables().values()) {
      for (ForeignKey key : Constraints.removeUnvalidated(source).foreignKeys()) {
        if ((source.id() == table.id() && change.convertsAny(key.columns()))
            || (key.referencedTableId() == table.id()
                && change.convertsAny(key.referencedColumns()))) {
          visitPages(after, source, rows -> writer.checkReferences(source, key, rows));
        }
      }
    }
  }

  private void visitPages(
      Catalog catalog, TableDescriptor table, Consumer<List<@Nullable Object[]>> visitor) {
    new TableReader(catalog, transaction, KeyHints.NONE)
        .scanSuffixes(TableScan.ofWholeRows(table, false), StorageKeys.ALL_SUFFIXES)
        .forEachPage(
            rows -> {
              evaluation.checkCancellation();
              visitor.accept(rows);
            });
  }
}
