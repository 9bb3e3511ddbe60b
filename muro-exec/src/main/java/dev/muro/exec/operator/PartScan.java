package dev.muro.exec.operator;

import dev.muro.common.Span;
import dev.muro.exec.block.BlockScan;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.table.TableCursor;
import dev.muro.table.TableScan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one suffix range at a time: from the column blocks of one key space where this node has a
 * copy, and as rows through the table layer elsewhere. Its batches end with each range.
 */
final class PartScan implements ColumnOperator, TaskResource {
  private static final int REQUEST_ROWS = 4096;

  private final TaskContext context;
  private final CompiledRead read;
  private final TableScan scan;
  private final @Nullable BlockScan blocks;
  private final MemoryReservation memory;
  private final ColumnOperator rows = new RowConverter(this::readRows);
  private @Nullable TableCursor cursor;

  PartScan(TaskContext context, CompiledRead read, TableScan scan, @Nullable BlockScan blocks) {
    this.context = context;
    this.read = read;
    this.scan = scan;
    this.blocks = blocks;
    memory = new MemoryReservation(context.memory());
    context.memory().addResource(this);
  }

  void startRange(Span suffixes) {
    if (blocks == null) {
      cursor = context.tableReader().scanSuffixes(scan, suffixes);
    } else {
      blocks.startRange(suffixes);
    }
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    while (blocks != null && !blocks.isRangeFinished()) {
      context.checkpoint();
      ColumnBatch batch = blocks.readBlock();
      memory.resize(blocks.estimateHeapBytes());
      if (batch == null) {
        Span remainder = blocks.getRemainingSuffixes();
        cursor = context.tableReader().scanSuffixes(scan, remainder);
        blocks.startRange(new Span(remainder.end(), remainder.end()));
      } else if (batch.getRowCount() > 0) {
        return batch;
      }
    }
    return rows.nextColumns();
  }

  @Override
  public void close() {
    context.memory().removeResource(this);
    memory.resize(0);
    if (blocks != null) {
      blocks.close();
    }
  }

  private @Nullable RowBatch readRows() {
    context.checkpoint();
    List<TableCursor.Match> matches = cursor == null ? null : cursor.readNext(REQUEST_ROWS);
    if (matches == null) {
      cursor = null;
      return null;
    }
    return read.toOutputBatch(matches, context.evaluation());
  }
}
