package dev.muro.exec.operator;

import dev.muro.exec.column.ColumnBatch;
import java.util.Arrays;

/** The build side of a hash join: its rows, in one linked list per key. */
final class JoinTable {
  static final int END = KeyTable.ABSENT;

  private final KeyTable keys;
  private final ColumnBatch rows;

  /** By key index. A key that contains NULL has an empty list. */
  private int[] firstRows = {};

  private int[] nextRows = {};
  private boolean hasNullKeys;

  JoinTable(int keyWidth, int rowWidth) {
    keys = new KeyTable(keyWidth);
    rows = new ColumnBatch(rowWidth);
  }

  static boolean containsNull(ColumnBatch rowKeys, int row) {
    for (int column = 0; column < rowKeys.getWidth(); column++) {
      if (rowKeys.getColumn(column).isNull(row)) {
        return true;
      }
    }
    return false;
  }

  ColumnBatch getRows() {
    return rows;
  }

  int getKeyCount() {
    return keys.size();
  }

  long estimateHeapBytes() {
    return keys.estimateHeapBytes()
        + rows.estimateHeapBytes()
        + 4L * firstRows.length
        + 5L * nextRows.length;
  }

  /** Adds {@code batch}, and returns whether one of its {@code rowKeys} contains NULL. */
  boolean addRows(ColumnBatch batch, ColumnBatch rowKeys) {
    int firstRow = rows.getRowCount();
    int[] keyIndexes = keys.findKeys(rowKeys, true);
    rows.appendRows(batch, null, batch.getRowCount());
    firstRows = growList(firstRows, keys.size());
    nextRows = growList(nextRows, rows.getRowCount());
    boolean hasNullKey = false;
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (containsNull(rowKeys, row)) {
        hasNullKey = true;
      } else {
        nextRows[firstRow + row] = firstRows[keyIndexes[row]];
        firstRows[keyIndexes[row]] = firstRow + row;
      }
    }
    hasNullKeys |= hasNullKey;
    return hasNullKey;
  }

  /** Returns the first row or {@link #END} for each of {@code probeKeys}, in a reused array. */
  int[] findFirstRows(ColumnBatch probeKeys) {
    int[] found = keys.findKeys(probeKeys, false);
    if (hasUniqueKeys() && !hasNullKeys) {
      // Each key then has the index of its row.
      return found;
    }
    for (int row = 0; row < probeKeys.getRowCount(); row++) {
      found[row] = found[row] == KeyTable.ABSENT ? END : firstRows[found[row]];
    }
    return found;
  }

  /** Returns the row after {@code row} with the same key, or {@link #END}. */
  int getNextRow(int row) {
    return hasUniqueKeys() ? END : nextRows[row];
  }

  private boolean hasUniqueKeys() {
    return keys.size() == rows.getRowCount();
  }

  private static int[] growList(int[] list, int length) {
    if (list.length >= length) {
      return list;
    }
    int[] grown = Arrays.copyOf(list, length + length / 2);
    Arrays.fill(grown, list.length, grown.length, END);
    return grown;
  }
}
