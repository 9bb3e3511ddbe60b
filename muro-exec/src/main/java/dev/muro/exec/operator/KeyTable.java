package dev.muro.exec.operator;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorHashes;
import dev.muro.exec.column.VectorKind;
import java.util.Arrays;

/** A hash table that numbers distinct keys from 0. NULL equals NULL. Not thread-safe. */
public final class KeyTable {
  public static final int ABSENT = -1;

  private final ColumnBatch keys;

  /**
   * Open addressing with linear probing, at most half full. An element has the key's hash above the
   * bits of a slot number, then a bit that is set unless the slot is the key's first, then the key
   * index plus 1. So one load identifies a hash that is in its first slot.
   */
  private long[] slots;

  private long[] keyHashes;
  private long[] rowHashes = {};
  private long[] rowSlots = {};
  private int[] rowKeyIndexes = {};
  private int[] pendingRows = {};

  public KeyTable(int width) {
    this(width, 0);
  }

  /** Creates a table that holds {@code keyCount} keys without growing. */
  public KeyTable(int width, int keyCount) {
    keys = new ColumnBatch(width);
    keyHashes = new long[Math.max(8, keyCount + 1)];
    slots = new long[computeSlotCount(keyHashes.length)];
  }

  private static int computeSlotCount(int keyCount) {
    return Integer.highestOneBit(keyCount - 1) * 4;
  }

  /** Returns the keys in the order of their indexes. */
  public ColumnBatch getKeys() {
    return keys;
  }

  public int size() {
    return keys.getRowCount();
  }

  /** Returns the hashes of the rows of the last {@link #findKeys}. */
  public long[] getRowHashes() {
    return rowHashes;
  }

  public long estimateHeapBytes() {
    return keys.estimateHeapBytes() + 8L * slots.length + 8L * keyHashes.length;
  }

  /**
   * Returns the key index of each row of {@code input}, in an array that the next call reuses. An
   * unknown key is added if {@code addsKeys}, and is {@link #ABSENT} otherwise.
   */
  public int[] findKeys(ColumnBatch input, boolean addsKeys) {
    int count = input.getRowCount();
    rowHashes = VectorHashes.hashRows(input, rowHashes);
    if (rowKeyIndexes.length < count) {
      rowKeyIndexes = new int[count + count / 4];
      rowSlots = new long[rowKeyIndexes.length];
      pendingRows = new int[rowKeyIndexes.length];
    }
    // The hash of one long is a bijection, so it identifies the key.
    boolean isHashExact =
        keys.getWidth() == 0
            || (keys.getWidth() == 1
                && isPlainLong(input.getColumn(0))
                && (size() == 0 || isPlainLong(keys.getColumn(0))));
    int pendingCount = probeFirstSlots(input, isHashExact, addsKeys);
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      long hash = rowHashes[row];
      int mask = slots.length - 1;
      int slot = (int) hash & mask;
      int keyIndex = getKeyIndex(slots[slot]);
      while (keyIndex != ABSENT
          && (((slots[slot] ^ hash) & ~(long) mask) != 0
              || keyHashes[keyIndex] != hash
              || !(isHashExact || isEqual(input, row, keyIndex)))) {
        slot = (slot + 1) & mask;
        keyIndex = getKeyIndex(slots[slot]);
      }
      rowKeyIndexes[row] = keyIndex == ABSENT && addsKeys ? addKey(input, row, slot) : keyIndex;
    }
    return rowKeyIndexes;
  }

  /**
   * Resolves the rows whose key is in its first slot, lists the others in {@code pendingRows} and
   * returns their count. These loops have no branch on the data, so their cache misses overlap.
   */
  private int probeFirstSlots(ColumnBatch input, boolean isHashExact, boolean addsKeys) {
    int count = input.getRowCount();
    int mask = slots.length - 1;
    long indexMask = slots.length / 2 - 1L;
    for (int row = 0; row < count; row++) {
      rowSlots[row] = slots[(int) rowHashes[row] & mask];
    }
    int pendingCount = 0;
    int inexact = isHashExact || tryMarkUnequalKeys(input) ? 0 : 1;
    int adding = addsKeys ? 1 : 0;
    for (int row = 0; row < count; row++) {
      int keyIndex = (int) (rowSlots[row] & indexMask) - 1;
      long difference = (rowSlots[row] & ~indexMask) ^ (rowHashes[row] & ~(long) mask);
      int mismatch = (int) ((difference | -difference) >>> 63) | inexact;
      int empty = keyIndex >>> 31;
      rowKeyIndexes[row] = keyIndex;
      pendingRows[pendingCount] = row;
      pendingCount += (empty & adding) | (mismatch & ~empty);
    }
    return pendingCount;
  }

  /**
   * Marks each element of {@code rowSlots} with another key as displaced, if longs identify the
   * keys.
   */
  private boolean tryMarkUnequalKeys(ColumnBatch input) {
    long displacement = slots.length / 2;
    for (int column = 0; column < keys.getWidth(); column++) {
      Vector stored = keys.getColumn(column);
      Vector probed = input.getColumn(column);
      if (!stored.isComparableByLong(probed)
          || stored.getNulls() != null
          || probed.getNulls() != null) {
        return false;
      }
      long[] storedValues = stored.getLongs();
      long[] values = probed.getLongs();
      for (int row = 0; row < input.getRowCount(); row++) {
        long difference = storedValues[Math.max(0, getKeyIndex(rowSlots[row]))] ^ values[row];
        rowSlots[row] |= ((difference | -difference) >> 63) & displacement;
      }
    }
    return true;
  }

  private int getKeyIndex(long element) {
    return ((int) element & (slots.length / 2 - 1)) - 1;
  }

  private void fillSlot(int slot, int keyIndex) {
    long hash = keyHashes[keyIndex];
    int mask = slots.length - 1;
    int displacement = slot == ((int) hash & mask) ? 0 : slots.length / 2;
    slots[slot] = (hash & ~(long) mask) | displacement | (keyIndex + 1);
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
    fillSlot(slot, keyIndex);
    if (size() == keyHashes.length) {
      growTable();
    }
    return keyIndex;
  }

  private void growTable() {
    keyHashes = Arrays.copyOf(keyHashes, 2 * keyHashes.length);
    slots = new long[computeSlotCount(keyHashes.length)];
    int mask = slots.length - 1;
    for (int keyIndex = 0; keyIndex < size(); keyIndex++) {
      int slot = (int) keyHashes[keyIndex] & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      fillSlot(slot, keyIndex);
    }
  }
}
