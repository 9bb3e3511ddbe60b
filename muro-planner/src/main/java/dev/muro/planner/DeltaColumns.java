package dev.muro.planner;

import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.delta.GuardedReader;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvTransaction;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The columns that the deltas planned on this node change. It affects only speed. Thread-safe. */
final class DeltaColumns {
  private static final int MAX_TABLE_COUNT = 10_000;

  /** The sets are not modified. */
  private final Map<Integer, BitSet> columnsByTableId = new ConcurrentHashMap<>();

  void recordDelta(BoundStatement.Update update) {
    if (columnsByTableId.size() > MAX_TABLE_COUNT) {
      columnsByTableId.clear();
    }
    BitSet columns = new BitSet();
    update.assignments().forEach(assignment -> columns.set(assignment.columnIndex()));
    columnsByTableId.merge(
        update.table().id(),
        columns,
        (earlier, added) -> {
          added.or(earlier);
          return added;
        });
  }

  /** Returns a reader for {@code plan} that holds up no delta on the columns that it ignores. */
  KvReader createReader(StatementPlan plan, KvTransaction transaction) {
    if (plan.needsTransaction() || plan.sharesLocks()) {
      return transaction;
    }
    Map<Integer, BitSet> guarded = new HashMap<>(2);
    plan.getReadColumns()
        .forEach(
            (tableId, readColumns) -> {
              BitSet changed = columnsByTableId.get(tableId);
              BitSet columns =
                  changed == null || changed.intersects(readColumns)
                      ? null
                      : GuardedReader.findGuardedColumns(
                          plan.getCatalog().getTable(tableId), readColumns);
              if (columns != null) {
                guarded.put(tableId, columns);
              }
            });
    return guarded.isEmpty() ? transaction : new GuardedReader(transaction, guarded);
  }
}
