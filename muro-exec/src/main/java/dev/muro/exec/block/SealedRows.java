package dev.muro.exec.block;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.storage.segment.SealedColumns;
import dev.muro.storage.segment.SealedRange;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Gives a {@link BlockScan} the rows of column segments, which need no block. Not thread-safe. */
final class SealedRows implements AutoCloseable {
  private final SealedColumns reader = new SealedColumns();
  private final BitSet readColumns;
  private final int outputKeySpaceId;

  /** The table's columns and then the key, each decoded on first use. */
  private final ColumnBatch rows;

  private final BitSet decodedColumns = new BitSet();

  /** The last result of the view's {@link StoreView#findSealedRange}, and what it was asked for. */
  private @Nullable SealedRange sealed;

  private Span searchedKeys = new Span(Bytes.EMPTY, Bytes.EMPTY);
  private Span sealedKeys = searchedKeys;

  SealedRows(int columnCount, BitSet readColumns, int outputKeySpaceId) {
    this.outputKeySpaceId = outputKeySpaceId;
    this.readColumns = readColumns;
    rows = new ColumnBatch(columnCount + 1);
  }

  /** Call it before the first use with another view. */
  void forgetView() {
    searchedKeys = new Span(Bytes.EMPTY, Bytes.EMPTY);
    sealed = null;
  }

  /** Returns the first key of {@code view} from {@code start} on that is sealed, or its end. */
  Bytes findSealedStart(SourceView view, Bytes start) {
    if (!searchedKeys.contains(start)) {
      Bytes end = view.span().end();
      sealed = view.store().findSealedRange(VersionCodec.getNewestRange(new Span(start, end)));
      sealedKeys =
          sealed == null
              ? new Span(end, end)
              : new Span(
                  VersionCodec.decodeNewestKey(sealed.range().start()),
                  VersionCodec.decodeNewestKey(sealed.range().end()));
      searchedKeys = new Span(start, sealedKeys.end());
    }
    return Bytes.max(start, sealedKeys.start());
  }

  /**
   * Loads the first rows of {@code keys}, whose start {@link #findSealedStart} has just returned.
   * Returns where they end, or null if the store must be read up to {@link #findUnservedEnd}.
   */
  @Nullable Bytes tryLoadRows(Span keys, long timestamp) {
    SealedRange current = requireNonNull(sealed);
    if (!current.isExact()) {
      return null;
    }
    decodedColumns.clear();
    Span range = VersionCodec.getNewestRange(requireNonNull(keys.intersect(sealedKeys)));
    Bytes end = reader.loadRows(current.file(), range, timestamp, readColumns);
    return end.equals(range.start()) ? null : VersionCodec.decodeNewestKey(end);
  }

  Bytes findUnservedEnd(Bytes start) {
    SealedRange current = requireNonNull(sealed);
    return current.isExact()
        ? VersionCodec.decodeNewestKey(
            SealedColumns.findBlockEnd(
                current.file(), VersionCodec.getNewestRange(new Span(start, sealedKeys.end()))))
        : sealedKeys.end();
  }

  int getRowCount() {
    return reader.getRowCount();
  }

  /** Returns a column of the loaded rows, which is valid until the next are loaded. */
  Vector getColumn(int tableColumn) {
    Vector vector = rows.getColumn(tableColumn);
    if (!decodedColumns.get(tableColumn)) {
      decodedColumns.set(tableColumn);
      vector.clear();
      if (tableColumn == rows.getWidth() - 1) {
        fillKeys(vector, reader.readKeys(outputKeySpaceId));
      } else {
        reader.readColumn(tableColumn, vector);
      }
    }
    return vector;
  }

  /**
   * Decodes only the keys of the first {@code count} of {@code selectedRows}, unless all have been.
   * It may remove rows from those that repeat the first {@code distinctValueCount} values of an
   * earlier key, and returns the remaining count.
   */
  int selectKeys(int[] selectedRows, int count, int distinctValueCount) {
    int keyColumn = rows.getWidth() - 1;
    if (decodedColumns.get(keyColumn)) {
      return count;
    }
    decodedColumns.set(keyColumn);
    SealedColumns.Keys keys =
        reader.readKeys(outputKeySpaceId, selectedRows, count, distinctValueCount);
    fillKeys(rows.getColumn(keyColumn), keys);
    int remainingCount = 0;
    for (int index = 0; index < count; index++) {
      int row = selectedRows[index];
      selectedRows[remainingCount] = row;
      remainingCount += keys.getOffset(row + 1) > keys.getOffset(row) ? 1 : 0;
    }
    return remainingCount;
  }

  private void fillKeys(Vector vector, SealedColumns.Keys keys) {
    int rowCount = getRowCount();
    long[] slices =
        vector.resetToSlices(
            VectorKind.BINARY, keys.getBytes(), keys.getOffset(rowCount), rowCount);
    int maxLength = 0;
    for (int row = 0; row < rowCount; row++) {
      int length = keys.getOffset(row + 1) - keys.getOffset(row);
      slices[row] = Vector.createSlice(keys.getOffset(row), length);
      maxLength = Math.max(maxLength, length);
    }
    if (maxLength > Vector.MAX_SLICE_BYTES) {
      vector.clear();
      for (int row = 0; row < rowCount; row++) {
        int offset = keys.getOffset(row);
        vector.appendSlice(
            VectorKind.BINARY, keys.getBytes(), offset, keys.getOffset(row + 1) - offset);
      }
    }
  }

  long estimateHeapBytes() {
    return reader.estimateHeapBytes() + rows.estimateHeapBytes();
  }

  @Override
  public void close() {
    reader.close();
  }
}
