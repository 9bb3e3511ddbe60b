package dev.muro.exec.operator.scan;

import dev.muro.common.MuroException;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.RowFailures;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.FetchBudget;
import dev.muro.table.read.IndexRange;
import dev.muro.table.read.MatchCursor;
import dev.muro.table.read.TableCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the ranges of an index. They are output in index order if the plan needs that. */
public final class IndexSeekOperator implements Operator {
  /** Each request beyond the expected rows is this many times larger, since it costs a trip. */
  private static final int GROWTH_FACTOR = 8;

  private static final int MAX_REQUEST_ROWS = 4096;

  private final TaskContext context;
  private final CompiledRead read;
  private final CompiledAccess access;
  private final List<IndexRange> ranges;

  /** Whether the only range is a whole table, all of whose rows are needed in any order. */
  private final boolean isUnorderedScan;

  private int nextRangeIndex;
  private int requestRowCount;
  private @Nullable MatchCursor cursor;
  private int cursorRangeCount;
  private @Nullable FetchBudget budget;
  private @Nullable MuroException failure;

  public IndexSeekOperator(
      TaskContext context,
      CompiledRead read,
      CompiledAccess access,
      long expectedRowCount,
      boolean isUnorderedScan) {
    this.isUnorderedScan = isUnorderedScan;
    this.context = context;
    this.read = read;
    this.access = access;
    this.ranges = access.evaluateRanges(Rows.EMPTY, context.evaluation());
    this.requestRowCount = Math.clamp(expectedRowCount, 1, MAX_REQUEST_ROWS);
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    RowFailures.throwIfPresent(failure);
    while (cursor != null || nextRangeIndex < ranges.size()) {
      context.checkpoint();
      if (cursor == null) {
        int end = Math.min(ranges.size(), nextRangeIndex + FetchBudget.getMaxRangeCount(budget));
        cursorRangeCount = end - nextRangeIndex;
        budget = FetchBudget.createIfNeeded(budget, cursorRangeCount, context);
        cursor =
            isUnorderedScan
                ? scanTable()
                : access.openCursor(context, read, ranges.subList(nextRangeIndex, end), false);
        nextRangeIndex = end;
      }
      List<TableCursor.Match> matches =
          budget == null
              ? cursor.readNext(requestRowCount)
              : budget.readNext(cursor, cursorRangeCount, requestRowCount);
      if (matches != null) {
        requestRowCount = Math.min(MAX_REQUEST_ROWS, requestRowCount * GROWTH_FACTOR);
        RowBatch output = new RowBatch();
        failure = read.addOutputRows(matches, context.evaluation(), output);
        return output;
      }
      cursor = null;
    }
    return null;
  }

  private TableCursor scanTable() {
    TableCursor table = context.tableReader().scanUnordered(read.getScan(context.evaluation()));
    table.setFilterSource(() -> read.encodeValidationFilter(context.evaluation()));
    return table;
  }
}
