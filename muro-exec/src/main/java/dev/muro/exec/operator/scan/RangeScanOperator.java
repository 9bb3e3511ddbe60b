package dev.muro.exec.operator.scan;

import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.exec.block.BlockScan;
import dev.muro.exec.block.BlockSource;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.ConcatenationOperator;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.RowConverter;
import dev.muro.exec.operator.RowFailures;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryReservation;
import dev.muro.exec.operator.memory.TaskResource;
import dev.muro.exec.plan.TableRead;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableScan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table's rows in ascending suffix ranges: from column blocks where this node has a copy,
 * and through the table layer elsewhere. They are in storage key order if that key is an output.
 */
public final class RangeScanOperator implements ColumnOperator, TaskResource {
  private static final int REQUEST_ROWS = 4096;

  private final TaskContext context;
  private final TableRead tableRead;
  private final CompiledRead read;
  private final TableScan scan;
  private final Iterator<Span> ranges;
  private final MemoryReservation memory;

  /** Null if blocks can't serve this scan, or if it is closed. */
  private @Nullable BlockSource source;

  /** One per slice; empty while their memory is not reserved. */
  private final List<SliceScan> slices = new ArrayList<>();

  private int distinctValueCount = Integer.MAX_VALUE;

  /** The last size of the buffers of {@link #slices}. New ones would grow to it again. */
  private long bufferBytes;

  private final ColumnOperator rows = new RowConverter(this::readRows);
  private @Nullable TableCursor cursor;
  private Bytes cursorEnd = Bytes.EMPTY;

  /** The rounds of {@link #cursor} in which {@link #slices} had their memory. */
  private int roundCount;

  private @Nullable MuroException failure;
  private Bytes minSuffix = Bytes.EMPTY;

  /** The part of the current range that has one source, and what follows it in that range. */
  private ColumnOperator segment = rows;

  private Span remainder = new Span(Bytes.EMPTY, Bytes.EMPTY);

  public RangeScanOperator(
      TaskContext context, TableRead tableRead, CompiledRead read, Iterator<Span> ranges) {
    this.context = context;
    this.tableRead = tableRead;
    this.read = read;
    scan = read.getScan(context.evaluation());
    this.ranges = ranges;
    memory = new MemoryReservation(context.memory());
    source = streamSliceIndexes().findAny().isPresent() ? context.host().getBlockSource() : null;
    if (source != null) {
      context.memory().addResource(this);
    }
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    ColumnBatch batch = segment.nextColumns();
    while (batch == null && (!remainder.isEmpty() || ranges.hasNext())) {
      Span range = remainder.isEmpty() ? ranges.next() : remainder;
      remainder =
          new Span(Bytes.min(range.end(), Bytes.max(range.start(), minSuffix)), range.end());
      if (!remainder.isEmpty()) {
        segment = openSegment(remainder);
        segment.allowOneRowPerPrefix(distinctValueCount);
        batch = segment.nextColumns();
      }
    }
    if (batch == null) {
      close();
    }
    return batch;
  }

  @Override
  public void allowSkipTo(Bytes suffix) {
    minSuffix = suffix;
    slices.forEach(slice -> slice.allowSkipTo(suffix));
  }

  @Override
  public void allowOneRowPerPrefix(int valueCount) {
    distinctValueCount = valueCount;
    slices.forEach(slice -> slice.allowOneRowPerPrefix(valueCount));
    segment.allowOneRowPerPrefix(valueCount);
  }

  @Override
  public void close() {
    context.memory().removeResource(this);
    source = null;
    segment = rows;
    releaseSlices();
  }

  private IntStream streamSliceIndexes() {
    return IntStream.range(0, tableRead.table().layout().slices().size())
        .filter(scan.slices()::containsSlice);
  }

  /**
   * Opens {@link #slices} with the memory for one segment, or else closes them and returns false.
   * Rows are slower, but need no buffers for each slice.
   */
  private boolean reserveSlices() {
    BlockSource blocks = source;
    if (blocks == null) {
      return false;
    }
    if (!slices.isEmpty()) {
      bufferBytes = slices.stream().mapToLong(SliceScan::estimateHeapBytes).sum();
    }
    // The buffers grow while the segment is read, most of all if it builds blocks of wide rows.
    if (!memory.tryResize(bufferBytes + BlockScan.BUILD_HEAP_BYTES)) {
      releaseSlices();
      return false;
    }
    if (slices.isEmpty()) {
      streamSliceIndexes()
          .forEach(slice -> slices.add(new SliceScan(context, blocks, tableRead, slice)));
      allowOneRowPerPrefix(distinctValueCount);
    }
    return true;
  }

  /**
   * Returns whether {@link #slices} have their memory. Without it, the tasks that may hold it
   * compute first. See journal/bugs/memory-shortage-stalls-scans.md.
   */
  private boolean retryReservation() {
    if (source == null || !slices.isEmpty() || reserveSlices()) {
      return source != null;
    }
    context.host().deferCpu();
    return reserveSlices();
  }

  private void releaseSlices() {
    slices.forEach(SliceScan::close);
    slices.clear();
    memory.resize(0);
  }

  private ColumnOperator openSegment(Span range) {
    Bytes end = reserveSlices() ? findLocalEnd(range) : null;
    remainder = new Span(end == null ? range.end() : end, range.end());
    if (end == null) {
      cursor = context.tableReader().scanSuffixes(scan, range);
      cursorEnd = range.end();
      roundCount = 0;
      return rows;
    }
    Span suffixes = new Span(range.start(), end);
    List<ColumnOperator> inputs = slices.stream().map(slice -> slice.openRange(suffixes)).toList();
    TableDescriptor table = tableRead.table();
    return inputs.size() > 1 && tableRead.outputColumns().contains(table.columns().size())
        ? new SliceMerger(inputs, tableRead)
        : new ConcatenationOperator(inputs.size(), inputs::get);
  }

  private @Nullable Bytes findLocalEnd(Span range) {
    Bytes end = range.isEmpty() ? null : range.end();
    for (int index = 0; index < slices.size() && end != null; index++) {
      end = slices.get(index).findLocalEnd(new Span(range.start(), end));
    }
    return end;
  }

  private @Nullable RowBatch readRows() {
    RowFailures.throwIfPresent(failure);
    context.checkpoint();
    List<TableCursor.Match> matches = cursor == null ? null : cursor.readNext(REQUEST_ROWS);
    if (matches == null) {
      cursor = null;
      return null;
    }
    // A copy that lagged or waited for a prepare at the start can usually serve blocks soon after.
    if (cursor != null
        && !cursor.isFinished()
        && retryReservation()
        && Integer.bitCount(++roundCount) == 1
        && !matches.isEmpty()) {
      @Nullable Object[] lastRow = matches.getLast().getRow();
      Bytes lastKey = (Bytes) Objects.requireNonNull(lastRow[lastRow.length - 1]);
      Span unread = new Span(StorageKeys.getSuffix(lastKey).successor(), cursorEnd);
      if (findLocalEnd(unread) != null) {
        remainder = unread;
        cursor = null;
      }
    }
    RowBatch output = new RowBatch();
    failure = read.addOutputRows(matches, context.evaluation(), output);
    return output;
  }
}
