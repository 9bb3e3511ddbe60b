package dev.muro.exec.plan;

import dev.muro.catalog.TableDescriptor;
import dev.muro.types.LockWaitPolicy;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.BitSet;
import java.util.List;

/**
 * What is read from a table. A table row has all columns in order, then the storage key.
 *
 * @param filter a condition over the table row
 * @param outputColumns the columns of the table row to output
 * @param forUpdate whether rows are read under exclusive locks
 * @param waitPolicy with SKIP_LOCKED the read locks nothing, and a later filter locks its rows
 */
public record TableRead(
    TableDescriptor table,
    Expression filter,
    List<Integer> outputColumns,
    boolean forUpdate,
    LockWaitPolicy waitPolicy) {
  /** Creates a read that waits for its locks. */
  public TableRead(
      TableDescriptor table, Expression filter, List<Integer> outputColumns, boolean forUpdate) {
    this(table, filter, outputColumns, forUpdate, LockWaitPolicy.WAIT);
  }

  /** Returns a new set of the stored columns that the filter or the output needs. */
  public BitSet listReadColumns() {
    BitSet columns = Expressions.getReferencedColumns(filter);
    outputColumns.forEach(columns::set);
    columns.clear(table.columns().size());
    return columns;
  }
}
