package dev.muro.exec.operator;

import dev.muro.common.Span;
import dev.muro.table.TableCursor;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a table's rows in the task's suffix ranges, in storage key order. */
final class RangeScanOperator implements Operator {
  private static final int REQUEST_ROWS = 4096;

  private final TaskContext context;
  private final CompiledRead read;
  private final Iterator<Span> ranges;
  private @Nullable TableCursor cursor;

  RangeScanOperator(TaskContext context, CompiledRead read) {
    this.context = context;
    this.read = read;
    this.ranges = context.host().iterateSuffixRanges();
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    while (cursor != null || ranges.hasNext()) {
      context.checkpoint();
      if (cursor == null) {
        cursor =
            context.tableReader().scanSuffixes(read.getScan(context.evaluation()), ranges.next());
      }
      List<TableCursor.Match> matches = cursor.readNext(REQUEST_ROWS);
      if (matches != null) {
        return read.toOutputBatch(matches, context.evaluation());
      }
      cursor = null;
    }
    return null;
  }
}
