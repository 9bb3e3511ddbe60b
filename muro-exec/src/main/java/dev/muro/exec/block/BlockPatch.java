package dev.muro.exec.block;

import dev.muro.common.Bytes;
import dev.muro.exec.column.ColumnBatch;
import java.util.List;

/**
 * The rows of a block that changed after its base was written, in key order. Immutable.
 *
 * @param rows one row per entry, in the block's columns and the key
 * @param timestamp a reader below this timestamp must not see the rows
 */
record BlockPatch(List<Entry> entries, ColumnBatch rows, long timestamp) {
  static final BlockPatch EMPTY = new BlockPatch(List.of(), new ColumnBatch(0), 0);

  /** A changed key. {@code basePosition} is the first row of the base that is not below it. */
  record Entry(Bytes key, int basePosition, boolean replacesBaseRow, boolean isDeleted) {}

  long estimateHeapBytes() {
    return rows.estimateHeapBytes() + 100L * entries.size() + 150L * rows.getWidth();
  }
}
