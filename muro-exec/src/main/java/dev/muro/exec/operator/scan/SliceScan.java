package dev.muro.exec.operator.scan;

import dev.muro.catalog.SliceRange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.exec.block.BlockScan;
import dev.muro.exec.block.BlockSource;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.plan.TableRead;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one slice of a table from column blocks, and joins its column groups by their suffixes. */
final class SliceScan implements AutoCloseable {
  /** A block of a table with more fixed-width columns holds only those that were read. */
  private static final int MAX_CACHED_COLUMN_COUNT = 16;

  /** The scan of one column group, which outputs {@code columns} of the table. */
  private record Part(BlockScan scan, List<Integer> columns) {}

  private final TaskContext context;
  private final TableRead read;
  private final int slice;

  /** Whether one block scan can filter and project by itself. */
  private final boolean isDirect;

  private final List<Part> parts = new ArrayList<>();

  SliceScan(TaskContext context, BlockSource source, TableRead read, int slice) {
    this.context = context;
    this.read = read;
    this.slice = slice;
    TableDescriptor table = read.table();
    BitSet readColumns = read.listReadColumns();
    List<Integer> groups = table.layout().listGroups(readColumns);
    boolean checksSlice = ColumnGroupMerger.mayHaveForeignRows(table);
    isDirect = groups.size() == 1 && !checksSlice;
    if (checksSlice) {
      readColumns.set(table.layout().sliceColumn());
    }
    for (int group : groups) {
      List<Integer> groupColumns = table.layout().columnGroups().get(group);

      List<Integer> columns =
          isDirect
              ? read.outputColumns()
              : Stream.concat(
                      groupColumns.stream().filter(readColumns::get),
                      Stream.of(table.columns().size()))
                  .toList();
      BlockScan.Request request =
          new BlockScan.Request(
              table.layout().getKeySpaceId(slice, group),
              group == 0 && table.layout().isSliced()
                  ? table.id()
                  : table.layout().getKeySpaceId(slice, group),
              table.columns().size(),
              isDirect
                  ? SliceRange.removeImpliedConjuncts(
                      table.layout(), slice, read.filter(), context.evaluation())
                  : Expression.Constant.TRUE,
              columns,
              listCachedColumns(table, groupColumns));
      parts.add(new Part(new BlockScan(source, request, context.evaluation()), columns));
    }
  }

  long estimateHeapBytes() {
    return parts.stream().mapToLong(part -> part.scan().estimateHeapBytes()).sum();
  }

  /** Returns up to which of {@code suffixes} this node has all parts, or null for none at all. */
  @Nullable Bytes findLocalEnd(Span suffixes) {
    Bytes end = suffixes.end();
    for (int index = 0; index < parts.size() && end != null; index++) {
      end = parts.get(index).scan().findLocalEnd(new Span(suffixes.start(), end));
    }
    return end;
  }

  /** Returns the rows of {@code suffixes}, which {@link #findLocalEnd} has just accepted. */
  ColumnOperator openRange(Span suffixes) {
    List<ColumnOperator> inputs =
        parts.stream().map(part -> readBlocks(part.scan(), suffixes)).toList();
    return isDirect
        ? inputs.getFirst()
        : new ColumnGroupMerger(
            inputs, parts.stream().map(Part::columns).toList(), read, slice, context.evaluation());
  }

  /** Several column groups are not skipped, because their merger holds rows of each. */
  void allowSkipTo(Bytes suffix) {
    if (isDirect) {
      parts.getFirst().scan().skipTo(suffix);
    }
  }

  /** The merger of several column groups filters later, and so needs all rows. */
  void allowOneRowPerPrefix(int valueCount) {
    if (isDirect) {
      parts.getFirst().scan().allowOneRowPerPrefix(valueCount);
    }
  }

  @Override
  public void close() {
    parts.forEach(part -> part.scan().close());
  }

  /** Reading the store costs far more than storing narrow columns that a later query may need. */
  private static BitSet listCachedColumns(TableDescriptor table, List<Integer> groupColumns) {
    BitSet columns = new BitSet();
    for (int column : groupColumns) {
      TypeKind kind = table.columns().get(column).type().kind();
      columns.set(column, !kind.isCharacter() && kind != TypeKind.BYTEA);
    }
    return columns.cardinality() <= MAX_CACHED_COLUMN_COUNT ? columns : new BitSet();
  }

  private ColumnOperator readBlocks(BlockScan scan, Span suffixes) {
    scan.startRange(suffixes);
    return () -> {
      while (!scan.isRangeFinished()) {
        context.checkpoint();
        ColumnBatch batch = scan.readBlock();
        if (batch.getRowCount() > 0) {
          return batch;
        }
      }
      return null;
    };
  }
}
