package dev.muro.exec.operator.scan;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.SliceRange;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.exec.modify.ReplacedRowTracker;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.RowFailures;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.plan.TableRead;
import dev.muro.table.delta.ScanFilter;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableScan;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The compiled form of a {@link TableRead} through one index. Thread-safe. */
public final class CompiledRead {
  private final TableScan scan;
  private final Expression condition;
  private final @Nullable Evaluator filter;
  private final @Nullable ScanFilter validationFilter;
  private final int[] outputColumns;
  private final boolean outputsWholeRow;

  public CompiledRead(TableRead read, IndexDescriptor index, boolean reverse) {
    int columnCount = read.table().columns().size();
    scan = new TableScan(read.table(), index, read.listReadColumns(), reverse, read.forUpdate());
    condition = read.filter();
    validationFilter = ScanFilter.compile(read.table(), index, condition);
    filter = read.filter().equals(Constant.TRUE) ? null : ExpressionCompiler.compile(read.filter());
    outputColumns = Rows.toIntArray(read.outputColumns());
    outputsWholeRow = Arrays.equals(outputColumns, IntStream.rangeClosed(0, columnCount).toArray());
  }

  /** Returns the filter for the validation of a scan, or null if its transaction cannot write. */
  @Nullable Bytes encodeValidationFilter(EvaluationContext context) {
    return validationFilter == null
            || context.findAttachment(ReplacedRowTracker.Owner.class) == null
        ? null
        : validationFilter.encode(context);
  }

  public TableScan getUnprunedScan() {
    return scan;
  }

  /** Returns the scan, without the slices that the filter excludes under {@code context}. */
  public TableScan getScan(EvaluationContext context) {
    TableLayout layout = scan.table().layout();
    return layout.isSliced()
        ? scan.withSlices(SliceRange.pruneSlices(layout, condition, context))
        : scan;
  }

  /** Returns the output columns of {@code tableRow}, or null if the filter rejects it. */
  public @Nullable Object @Nullable [] toOutputRow(
      @Nullable Object[] tableRow, EvaluationContext context) {
    if (filter != null && !filter.isTrue(tableRow, context)) {
      return null;
    }
    return outputsWholeRow ? tableRow : Rows.selectColumns(tableRow, outputColumns);
  }

  /** Fills {@code batch}, and returns the failure that must follow its rows, if any. */
  @Nullable MuroException addOutputRows(
      List<TableCursor.Match> matches, EvaluationContext context, RowBatch batch) {
    try {
      for (TableCursor.Match match : matches) {
        @Nullable Object[] row = toOutputRow(match.getRow(), context);
        if (row != null) {
          batch.add(row);
        }
      }
      return null;
    } catch (MuroException error) {
      return RowFailures.postponeFailure(error, batch);
    }
  }
}
