package dev.muro.exec.operator;

import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Span;
import dev.muro.exec.block.BlockScan;
import dev.muro.exec.block.BlockSource;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.plan.TableRead;
import dev.muro.types.TypeKind;
import java.util.BitSet;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Reads a table's rows in the task's suffix ranges, in storage key order. */
final class RangeScanOperator implements ColumnOperator {
  /** A block of a table with more fixed-width columns holds only those that were read. */
  private static final int MAX_CACHED_COLUMN_COUNT = 16;

  private final Iterator<Span> ranges;
  private final PartScan part;

  RangeScanOperator(TaskContext context, TableRead tableRead, CompiledRead read) {
    ranges = context.host().iterateSuffixRanges();
    TableDescriptor table = tableRead.table();
    BlockSource source = context.host().getBlockSource();
    BlockScan blocks = null;
    if (source != null && !table.layout().isFragmented()) {
      blocks =
          new BlockScan(
              source,
              new BlockScan.Request(
                  table.id(),
                  table.columns().size(),
                  tableRead.filter(),
                  tableRead.outputColumns(),
                  listCachedColumns(table)),
              context.evaluation());
    }
    part = new PartScan(context, read, read.getScan(), blocks);
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    ColumnBatch batch = part.nextColumns();
    while (batch == null && ranges.hasNext()) {
      part.startRange(ranges.next());
      batch = part.nextColumns();
    }
    if (batch == null) {
      part.close();
    }
    return batch;
  }

  /** Reading the store costs far more than storing narrow columns that a later query may need. */
  private static BitSet listCachedColumns(TableDescriptor table) {
    BitSet columns = new BitSet();
    for (int column : table.layout().columnGroups().getFirst()) {
      TypeKind kind = table.columns().get(column).type().kind();
      columns.set(column, !kind.isCharacter() && kind != TypeKind.BYTEA);
    }
    return columns.cardinality() <= MAX_CACHED_COLUMN_COUNT ? columns : new BitSet();
  }
}
