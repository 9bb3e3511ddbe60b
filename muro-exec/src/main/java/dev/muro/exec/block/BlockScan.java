package dev.muro.exec.block;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.exec.kernel.VectorFilter;
import dev.muro.storage.StoreView;
import dev.muro.txn.api.LocalView;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of one key space that pass a filter, in key order and exact at one timestamp, from
 * the node's column segments and column blocks. It builds the blocks that are missing. Not
 * thread-safe.
 */
public final class BlockScan implements AutoCloseable {
  /**
   * What to read. A table row has {@code columnCount} columns and then the storage key.
   *
   * @param outputKeySpaceId replaces {@code keySpaceId} in the keys that the scan outputs
   * @param cachedColumns the columns that a new block should hold besides those that are read
   */
  public record Request(
      int keySpaceId,
      int outputKeySpaceId,
      int columnCount,
      Expression filter,
      List<Integer> outputColumns,
      BitSet cachedColumns) {}

  /** The heap to build the largest block: its rows, and their encoded and compressed forms. */
  public static final long BUILD_HEAP_BYTES = 4 * BlockLoader.MAX_BLOCK_BYTES;

  private final BlockSource source;
  private final BlockIndex index;
  private final Request request;
  private final VectorFilter filter;
  private final int[] filterColumns;
  private final BitSet readColumns;
  private final BlockLoader loader;
  private final SealedRows sealedRows;
  private final ColumnBatch tableRows;
  private final ColumnBatch output;
  private @Nullable SourceView view;

  /** The block in the reader. It stays there for the next range, which often continues in it. */
  private @Nullable ColumnBlock block;

  private Bytes position = Bytes.EMPTY;
  private Bytes end = Bytes.EMPTY;
  private int distinctValueCount = Integer.MAX_VALUE;

  /** Creates a scan that has no range yet. */
  public BlockScan(BlockSource source, Request request, EvaluationContext evaluation) {
    this.source = source;
    this.request = request;
    index = source.store().index;
    filter = new VectorFilter(request.filter(), evaluation);
    readColumns = Expressions.getReferencedColumns(request.filter());
    filterColumns = readColumns.stream().toArray();
    request.outputColumns().forEach(readColumns::set);
    readColumns.clear(request.columnCount());
    loader = new BlockLoader(source.store());
    sealedRows = new SealedRows(request.columnCount(), readColumns, request.outputKeySpaceId());
    tableRows = new ColumnBatch(request.columnCount() + 1);
    output = new ColumnBatch(request.outputColumns().size());
  }

  /** Returns up to which of {@code suffixes} this node can serve them, or null for none at all. */
  public @Nullable Bytes findLocalEnd(Span suffixes) {
    Span keys = StorageKeys.createSpan(request.keySpaceId(), suffixes);
    if (view == null || !view.span().contains(keys.start())) {
      replaceView(keys.start(), keys.start().successor());
    }
    return view != null && view.span().contains(keys.start())
        ? StorageKeys.getSuffix(Bytes.min(keys.end(), view.span().end()))
        : null;
  }

  /** Starts on the keys with {@code suffixes}, which {@link #findLocalEnd} has just accepted. */
  public void startRange(Span suffixes) {
    position = StorageKeys.createKey(request.keySpaceId(), suffixes.start());
    end = StorageKeys.createKey(request.keySpaceId(), suffixes.end());
  }

  /** Omits the unread rows of the range whose suffix is below {@code suffix}. */
  public void skipTo(Bytes suffix) {
    position = Bytes.max(position, StorageKeys.createKey(request.keySpaceId(), suffix));
  }

  /** See {@link dev.muro.exec.operator.ColumnOperator#allowOneRowPerPrefix}. */
  public void allowOneRowPerPrefix(int valueCount) {
    distinctValueCount = valueCount;
  }

  public boolean isRangeFinished() {
    return position.compareTo(end) >= 0;
  }

  public long estimateHeapBytes() {
    return loader.getReader().estimateHeapBytes()
        + sealedRows.estimateHeapBytes()
        + output.estimateHeapBytes();
  }

  /** Reads the next block of the range. Its rows, possibly none, are valid until the next call. */
  public ColumnBatch readBlock() {
    if ((block == null || !block.span.contains(position)) && isPositionSealed()) {
      SourceView current = Objects.requireNonNull(view, "view");
      Bytes rowsEnd = sealedRows.tryLoadRows(new Span(position, end), current.timestamp());
      if (rowsEnd != null) {
        int count = filterRows(sealedRows::getColumn, null, sealedRows.getRowCount());
        if (count > 0 && request.outputColumns().contains(request.columnCount())) {
          count = sealedRows.selectKeys(filter.getSelectedRows(), count, distinctValueCount);
        }
        outputSelectedRows(sealedRows::getColumn, count);
        position = rowsEnd;
        return output;
      }
      Span unserved = new Span(position, sealedRows.findUnservedEnd(position));
      block = loader.buildBlock(unserved, readColumns.stream().toArray(), current, false);
    }
    for (boolean mustBuild = false; ; mustBuild = true) {
      ColumnBlock current =
          block != null && block.span.contains(position) ? block : loadBlock(mustBuild);
      block = current;
      Span span = new Span(position, Bytes.min(end, current.span.end()));
      try {
        readRows(current, span);
        position = span.end();
        return output;
      } catch (UncheckedIOException _) {
        // The file was replaced or is damaged. A block that was just built is not read from disk.
        index.dropBlock(current);
        block = null;
      }
    }
  }

  @Override
  public void close() {
    closeView();
    loader.close();
    sealedRows.close();
  }

  /** Also drops a block that was built before the position was sealed. */
  private boolean isPositionSealed() {
    boolean isSealed =
        sealedRows.findSealedStart(Objects.requireNonNull(view, "view"), position).equals(position);
    ColumnBlock obsolete = isSealed ? index.findBlock(position, false).block() : null;
    if (obsolete != null) {
      index.dropBlock(obsolete);
    }
    return isSealed;
  }

  private ColumnBlock loadBlock(boolean mustBuild) {
    SourceView current = Objects.requireNonNull(view, "view");
    BlockIndex.Lookup lookup = index.findBlock(position, true);
    ColumnBlock found = lookup.block();
    if (current.requestSequence()
            < Math.max(lookup.minSequence(), source.store().getNextMinSequence())
        || (found != null && !current.isAtOrAfter(found))) {
      replaceView(position, end);
      current = Objects.requireNonNull(view, "view");
      lookup = index.findBlock(position, true);
      found = lookup.block();
    }
    List<Change> changes = Change.selectLatest(lookup.changes(), current);
    if (found != null
        && !mustBuild
        && canServe(found, current)
        && !loader.isWorthRebuilding(found, changes)) {
      ColumnBlock patched = loader.openBlock(found, changes, current);
      if (patched != null
          && (!source.store().countOpenedBlock() || loader.verifyBlock(patched, current))) {
        return patched;
      }
    }
    BitSet columns = found == null ? new BitSet() : found.getColumnSet();
    columns.or(readColumns);
    columns.or(request.cachedColumns());
    Bytes unsealedEnd = sealedRows.findSealedStart(current, position);
    // A newer view can have a segment that the previous one lacked.
    boolean isSealed = unsealedEnd.equals(position);
    Bytes limit =
        Bytes.min(
            isSealed ? current.span().end() : unsealedEnd,
            Objects.requireNonNullElse(lookup.nextStart(), Span.ALL.end()));
    return loader.buildBlock(
        new Span(position, limit), columns.stream().toArray(), current, !isSealed);
  }

  private boolean canServe(ColumnBlock candidate, SourceView current) {
    return current.isAtOrAfter(candidate)
        && current.span().contains(candidate.span)
        && candidate.deletionTimestamp <= current.timestamp()
        && readColumns.stream()
            .allMatch(column -> Arrays.binarySearch(candidate.columns, column) >= 0);
  }

  /** Opens a new view at {@code start}, but keeps the old one unless it reaches {@code minEnd}. */
  private void replaceView(Bytes start, Bytes minEnd) {
    index.trackKeySpace(request.keySpaceId());
    ChangeLog log = source.store().log;
    long requestSequence = log.takeSequence();
    LocalView local =
        source
            .views()
            .apply(StorageKeys.createSpan(request.keySpaceId(), StorageKeys.ALL_SUFFIXES), start);
    if (local instanceof LocalView.Open(Span span, StoreView store)) {
      if (span.end().compareTo(minEnd) < 0) {
        store.close();
        return;
      }
      closeView();
      view = new SourceView(store, span, source.timestamp(), requestSequence, log.takeSequence());
    }
  }

  private void closeView() {
    if (view != null) {
      view.store().close();
      view = null;
      sealedRows.forgetView();
    }
  }

  private void readRows(ColumnBlock current, Span span) {
    BlockReader reader = loader.getReader();
    boolean skipsBase = isBaseExcluded(current);
    int baseStart = 0;
    int baseEnd = 0;
    if (!skipsBase) {
      baseStart = span.start().equals(current.span.start()) ? 0 : reader.findBaseRow(span.start());
      baseEnd =
          span.end().equals(current.span.end())
              ? current.base.rowCount()
              : reader.findBaseRow(span.end());
    }
    boolean isPrefix = baseStart == 0 && current.patch.entries().isEmpty();
    int count =
        isPrefix
            ? baseEnd
            : reader.listRows(span, baseStart, baseEnd, skipsBase ? 0 : current.base.rowCount());
    IntFunction<Vector> columns = column -> getColumn(current, column, skipsBase);
    outputSelectedRows(
        columns, filterRows(columns, isPrefix ? null : reader.getOrderedRows(), count));
    if (request.outputKeySpaceId() != request.keySpaceId()) {
      for (int column = 0; output.getRowCount() > 0 && column < output.getWidth(); column++) {
        if (request.outputColumns().get(column) == request.columnCount()) {
          replaceKeySpace(output.getColumn(column));
        }
      }
    }
  }

  /** Gives {@code keys} a copy of their bytes, which a block's other readers still need. */
  private void replaceKeySpace(Vector keys) {
    int count = keys.size();
    if (keys.getKind() != VectorKind.BINARY) {
      List<Bytes> values =
          IntStream.range(0, count)
              .mapToObj(row -> (Bytes) Objects.requireNonNull(keys.getValue(row)))
              .toList();
      keys.clear();
      values.forEach(
          key ->
              keys.appendValue(
                  StorageKeys.createKey(request.outputKeySpaceId(), StorageKeys.getSuffix(key))));
      return;
    }
    BytesWriter content = new BytesWriter(count * Vector.getSliceLength(keys.getLongs()[0]));
    long[] slices = keys.getLongs();
    for (int row = 0; row < count; row++) {
      int offset = Vector.getSliceOffset(slices[row]) + StorageKeys.KEY_SPACE_BYTES;
      int length = Vector.getSliceLength(slices[row]);
      slices[row] = Vector.createSlice(content.size(), length);
      content
          .writeInt(request.outputKeySpaceId())
          .writeRaw(keys.getBytes(), offset, length - StorageKeys.KEY_SPACE_BYTES);
    }
    var _ = keys.resetToSlices(VectorKind.BINARY, content.getBuffer(), content.size(), count);
  }

  /** Selects those of {@code rows}, or of the first {@code count}, that pass. Returns how many. */
  private int filterRows(IntFunction<Vector> columns, int @Nullable [] rows, int count) {
    if (count == 0) {
      return 0;
    }
    for (int column : filterColumns) {
      tableRows.setColumn(column, columns.apply(column));
    }
    return filter.selectRows(tableRows, rows, count);
  }

  private void outputSelectedRows(IntFunction<Vector> columns, int count) {
    for (int column = 0; count > 0 && column < output.getWidth(); column++) {
      output
          .getColumn(column)
          .gather(
              columns.apply(request.outputColumns().get(column)), filter.getSelectedRows(), count);
    }
    output.setRowCount(count);
  }

  private Vector getColumn(ColumnBlock current, int tableColumn, boolean skipsBase) {
    int stored =
        tableColumn == request.columnCount()
            ? ColumnBlock.computeWidth(current.columns) - 1
            : Arrays.binarySearch(current.columns, tableColumn);
    return skipsBase
        ? current.patch.rows().getColumn(stored)
        : loader.getReader().getColumn(stored);
  }

  private boolean isBaseExcluded(ColumnBlock current) {
    for (int column : filterColumns) {
      if (column < request.columnCount() && !current.base.pages().isEmpty()) {
        BlockFile.Page page =
            current.base.pages().get(Arrays.binarySearch(current.columns, column));
        if (page.range() != null
            && filter.excludesRange(column, page.kind(), page.scale(), page.range())) {
          return true;
        }
      }
    }
    return false;
  }
}
