package dev.muro.exec.block;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * The rows of a block that changed after its base was written, in key order. Immutable.
 *
 * @param entries the result of {@link #encodeEntry} for each changed key
 * @param rows one row per entry, in the block's columns, the timestamp and the key
 * @param timestamp the highest timestamp of {@code rows}
 */
record BlockPatch(IntList entries, ColumnBatch rows, long timestamp) {
  static final BlockPatch EMPTY = new BlockPatch(IntList.of(), new ColumnBatch(1), 0);

  private static final int REPLACES_BASE_ROW = 1;
  private static final int DELETED = 2;
  private static final int FLAG_COUNT = 2;

  /** {@code basePosition} is the first row of the base that is not below the entry's key. */
  static int encodeEntry(int basePosition, boolean replacesBaseRow, boolean isDeleted) {
    return basePosition << FLAG_COUNT
        | (replacesBaseRow ? REPLACES_BASE_ROW : 0)
        | (isDeleted ? DELETED : 0);
  }

  int getBasePosition(int index) {
    return entries.getInt(index) >> FLAG_COUNT;
  }

  boolean replacesBaseRow(int index) {
    return (entries.getInt(index) & REPLACES_BASE_ROW) != 0;
  }

  boolean isDeleted(int index) {
    return (entries.getInt(index) & DELETED) != 0;
  }

  Vector getKeys() {
    return rows.getColumn(rows.getWidth() - 1);
  }

  long estimateHeapBytes() {
    return rows.estimateHeapBytes()
        + (long) Integer.BYTES * entries.size()
        + 150L * rows.getWidth();
  }
}
