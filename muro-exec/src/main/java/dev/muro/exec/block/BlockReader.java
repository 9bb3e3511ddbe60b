package dev.muro.exec.block;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.exec.column.BatchCodec;
import dev.muro.exec.column.Checksums;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.types.Values;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the columns of one block at a time, each on first use. A column has the rows of the base
 * and then those of the patch. Read errors are thrown as {@link UncheckedIOException}.
 */
final class BlockReader implements AutoCloseable {
  private final BatchCodec codec;
  private ColumnBatch columns = new ColumnBatch(0);
  private final BitSet decodedColumns = new BitSet();
  private final BitSet patchedColumns = new BitSet();
  private BlockFile base = BlockFile.describeUnwritten(0);
  private BlockPatch patch = BlockPatch.EMPTY;
  private @Nullable RandomAccessFile file;
  private byte[] buffer = {};
  private int[] orderedRows = {};

  BlockReader(BatchCodec codec) {
    this.codec = codec;
  }

  long estimateHeapBytes() {
    return columns.estimateHeapBytes() + buffer.length + 4L * orderedRows.length;
  }

  /** Switches to {@code newBase}, which has {@code width} columns including the key. */
  void openBase(BlockFile newBase, int width) {
    close();
    columns = columns.getWidth() == width ? columns : new ColumnBatch(width);
    columns.clear();
    decodedColumns.set(0, width, newBase.pages().isEmpty());
    patchedColumns.clear();
    base = newBase;
    patch = BlockPatch.EMPTY;
  }

  /** Returns an empty batch for the rows of a base that is being built. */
  ColumnBatch startBase(int width) {
    openBase(BlockFile.describeUnwritten(0), width);
    return columns;
  }

  /** Describes the rows that were appended after {@link #startBase}. */
  void finishBase(BlockFile builtBase) {
    base = builtBase;
  }

  /** Sets the patch. Only reads of the base may precede it. */
  void setPatch(BlockPatch newPatch) {
    patch = newPatch;
  }

  Vector getColumn(int index) {
    Vector column = decodeColumn(index);
    if (!patchedColumns.get(index) && !patch.entries().isEmpty()) {
      patchedColumns.set(index);
      column.appendRows(patch.rows().getColumn(index), null, patch.entries().size());
    }
    return column;
  }

  /** Returns the first row of the base whose key is not below {@code key}. */
  int findBaseRow(Bytes key) {
    return findRow(getBaseKeys(), base.rowCount(), key);
  }

  boolean hasBaseKey(int row, Bytes key) {
    return row < base.rowCount() && compareKey(getBaseKeys(), row, key) == 0;
  }

  /**
   * Puts the existing rows of {@code span} into {@link #getOrderedRows} in key order, and returns
   * their count. The rows of the base in that span are {@code baseStart} to {@code baseEnd}.
   *
   * @param patchOffset the index of the patch's first row
   */
  int listRows(Span span, int baseStart, int baseEnd, int patchOffset) {
    int capacity = baseEnd - baseStart + patch.entries().size();
    orderedRows = orderedRows.length < capacity ? new int[capacity + capacity / 8] : orderedRows;
    int count = 0;
    int baseRow = baseStart;
    int patchEnd = findRow(patch.getKeys(), patch.entries().size(), span.end());
    for (int index = findRow(patch.getKeys(), patchEnd, span.start()); index < patchEnd; index++) {
      for (int end = Math.min(patch.getBasePosition(index), baseEnd); baseRow < end; baseRow++) {
        orderedRows[count++] = baseRow;
      }
      baseRow += patch.replacesBaseRow(index) ? 1 : 0;
      if (!patch.isDeleted(index)) {
        orderedRows[count++] = patchOffset + index;
      }
    }
    for (; baseRow < baseEnd; baseRow++) {
      orderedRows[count++] = baseRow;
    }
    return count;
  }

  int[] getOrderedRows() {
    return orderedRows;
  }

  @Override
  public void close() {
    RandomAccessFile closed = file;
    file = null;
    try {
      if (closed != null) {
        closed.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Vector getBaseKeys() {
    return decodeColumn(columns.getWidth() - 1);
  }

  private static int findRow(Vector keys, int rowCount, Bytes key) {
    int low = 0;
    for (int high = rowCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareKey(keys, middle, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  static int compareKey(Vector keys, int row, Bytes key) {
    if (keys.getKind() == VectorKind.OBJECT) {
      return Values.compare(keys.getValue(row), key);
    }
    int start = Vector.getSliceOffset(keys.getLongs()[row]);
    int end = start + Vector.getSliceLength(keys.getLongs()[row]);
    return Arrays.compareUnsigned(keys.getBytes(), start, end, key.unwrap(), 0, key.length());
  }

  /** Returns a column whose first rows are those of the base. */
  Vector decodeColumn(int index) {
    Vector column = columns.getColumn(index);
    if (!decodedColumns.get(index)) {
      codec.readVector(readPage(base.pages().get(index)), column, base.rowCount());
      decodedColumns.set(index);
    }
    return column;
  }

  private byte[] readPage(BlockFile.Page page) {
    // The slack lets the codec read whole words up to the page's end.
    int capacity = page.length() + Long.BYTES;
    buffer = buffer.length < capacity ? new byte[capacity + capacity / 8] : buffer;
    try {
      file = file == null ? new RandomAccessFile(base.path().toFile(), "r") : file;
      file.seek(page.offset());
      file.readFully(buffer, 0, page.length());
      if (Checksums.computeCrc(buffer, page.length()) != page.checksum()) {
        throw new IOException("wrong checksum at offset " + page.offset() + " of " + base.path());
      }
      return buffer;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
