package dev.muro.exec.operator;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorHashes;
import dev.muro.exec.column.VectorKind;
import java.util.Arrays;

/** A hash table that numbers distinct keys from 0. NULL equals NULL. Not thread-safe. */
final class KeyTable {
  static final int ABSENT = -1;

  private final ColumnBatch keys;

  /** Open addressing with linear probing, at most half full. An element is a key index plus 1. */
  private int[] slots = new int[16];

  private long[] keyHashes = new long[8];
  private long[] rowHashes = {};
  private int[] rowKeyIndexes = {};
  private int[] pendingRows = {};

  KeyTable(int width) {
    keys = new ColumnBatch(width);
  }

  /** Returns the keys in the order of their indexes. */
  ColumnBatch getKeys() {
    return keys;
  }

  int size() {
    return keys.getRowCount();
  }

  /** Returns the hashes of the rows of the last {@link #findKeys}. */
  long[] getRowHashes() {
    return rowHashes;
  }

  long estimateHeapBytes() {
    return keys.estimateHeapBytes() + 4L * slots.length + 8L * keyHashes.length;
  }

  /**
   * Returns the key index of each row of {@code input}, in an array that the next call reuses. An
   * unknown key is added if {@code addsKeys}, and is {@link #ABSENT} otherwise.
   */
  int[] findKeys(ColumnBatch input, boolean addsKeys) {
    int count = input.getRowCount();
    rowHashes = VectorHashes.hashRows(input, rowHashes);
    if (rowKeyIndexes.length < count) {
      rowKeyIndexes = new int[count + count / 4];
      pendingRows = new int[rowKeyIndexes.length];
    }
    // The hash of one long is a bijection, so it identifies the key.
    boolean isHashExact =
        keys.getWidth() == 0
            || (keys.getWidth() == 1
                && isPlainLong(input.getColumn(0))
                && (size() == 0 || isPlainLong(keys.getColumn(0))));
    int pendingCount = probeFirstSlots(count, isHashExact);
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      long hash = rowHashes[row];
      int mask = slots.length - 1;
      int slot = (int) hash & mask;
      int keyIndex = slots[slot] - 1;
      while (keyIndex != ABSENT
          && (keyHashes[keyIndex] != hash || !(isHashExact || isEqual(input, row, keyIndex)))) {
        slot = (slot + 1) & mask;
        keyIndex = slots[slot] - 1;
      }
      rowKeyIndexes[row] = keyIndex == ABSENT && addsKeys ? addKey(input, row, slot) : keyIndex;
    }
    return rowKeyIndexes;
  }

  /**
   * Resolves the rows whose key is in its first slot, lists the others in {@code pendingRows} and
   * returns their count. These loops have no branch on the data, so their cache misses overlap.
   */
  private int probeFirstSlots(int count, boolean isHashExact) {
    int mask = slots.length - 1;
    for (int row = 0; row < count; row++) {
      rowKeyIndexes[row] = slots[(int) rowHashes[row] & mask] - 1;
    }
    int pendingCount = 0;
    int inexact = isHashExact ? 0 : 1;
    for (int row = 0; row < count; row++) {
      int keyIndex = rowKeyIndexes[row];
      long difference = keyHashes[keyIndex & ~(keyIndex >> 31)] ^ rowHashes[row];
      pendingRows[pendingCount] = row;
      pendingCount += (int) ((difference | -difference) >>> 63) | (keyIndex >>> 31) | inexact;
    }
    return pendingCount;
  }

  private static boolean isPlainLong(Vector vector) {
    return vector.getKind().isOrderedByLong()
        && vector.getKind() != VectorKind.NUMERIC
        && vector.getNulls() == null;
  }

  private boolean isEqual(ColumnBatch input, int row, int keyIndex) {
    for (int column = 0; column < keys.getWidth(); column++) {
      if (!input.getColumn(column).isEqual(row, keys.getColumn(column), keyIndex)) {
        return false;
      }
    }
    return true;
  }

  private int addKey(ColumnBatch input, int row, int slot) {
    int keyIndex = size();
    keys.appendFrom(input, row);
    keyHashes[keyIndex] = rowHashes[row];
    slots[slot] = keyIndex + 1;
    if (size() == keyHashes.length) {
      growTable();
    }
    return keyIndex;
  }

  private void growTable() {
    keyHashes = Arrays.copyOf(keyHashes, 2 * keyHashes.length);
    slots = new int[2 * keyHashes.length];
    int mask = slots.length - 1;
    for (int keyIndex = 0; keyIndex < size(); keyIndex++) {
      int slot = (int) keyHashes[keyIndex] & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = keyIndex + 1;
    }
  }
}
