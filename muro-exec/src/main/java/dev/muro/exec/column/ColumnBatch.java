package dev.muro.exec.column;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows as one {@link Vector} per column. Reusable, and not thread-safe. */
public final class ColumnBatch {
  /** The row count at which a producer hands a batch over. It is not an upper limit. */
  public static final int TARGET_ROW_COUNT = 2048;

  private final Vector[] columns;
  private int rowCount;

  /** Creates an empty batch of {@code width} columns. */
  public ColumnBatch(int width) {
    columns = new Vector[width];
    for (int index = 0; index < width; index++) {
      columns[index] = new Vector();
    }
  }

  public int getWidth() {
    return columns.length;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Sets the row count, after the caller has filled the columns. */
  public void setRowCount(int rowCount) {
    this.rowCount = rowCount;
  }

  public Vector getColumn(int index) {
    return columns[index];
  }

  /** Refers to {@code column} without copying it. Such a batch must not be cleared or filled. */
  public void setColumn(int index, Vector column) {
    columns[index] = column;
  }

  /** Removes all rows and keeps the buffers. */
  public void clear() {
    for (Vector column : columns) {
      column.clear();
    }
    rowCount = 0;
  }

  /** Appends {@code row}. */
  public void appendRow(@Nullable Object[] row) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendValue(row[index]);
    }
    rowCount++;
  }

  /** Makes room for {@code capacity} rows, so that appending them copies no column. */
  public void reserveRows(int capacity) {
    for (Vector column : columns) {
      column.reserveRows(capacity);
    }
  }

  /** Appends a copy of the row of {@code source} at {@code row}. */
  public void appendFrom(ColumnBatch source, int row) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendFrom(source.columns[index], row);
    }
    rowCount++;
  }

  /** Appends copies of {@code count} rows: those at {@code rows}, or the first if it is null. */
  public void appendRows(ColumnBatch source, int @Nullable [] rows, int count) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendRows(source.columns[index], rows, count);
    }
    rowCount += count;
  }

  /** Replaces the content as {@link Vector#gather} does. */
  public void gather(ColumnBatch source, int[] rows, int count) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].gather(source.columns[index], rows, count);
    }
    rowCount = count;
  }

  /** Returns the row at {@code row} as objects. */
  public @Nullable Object[] getRow(int row) {
    @Nullable Object[] values = new Object[columns.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = columns[index].getValue(row);
    }
    return values;
  }

  /** Returns all rows as objects. */
  public List<@Nullable Object[]> toRows() {
    List<@Nullable Object[]> rows = new ArrayList<>(rowCount);
    for (int row = 0; row < rowCount; row++) {
      rows.add(getRow(row));
    }
    return rows;
  }

  /** Estimates the retained heap, including unused capacity. */
  public long estimateHeapBytes() {
    long bytes = 0;
    for (Vector column : columns) {
      bytes += column.estimateHeapBytes();
    }
    return bytes;
  }
}
