package dev.muro.exec.operator.join;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.operator.BatchSlicer;
import dev.muro.exec.operator.KeyRuns;
import dev.muro.exec.operator.KeyTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The build side of a hash join: its rows, in one linked list per key. The lists are linked once
 * all rows are known, so the index never grows, and a dense integer key needs no hashing.
 */
final class JoinTable {
  static final int END = KeyTable.ABSENT;

  /** A direct index may have this many elements a row, which is the size of a hash table. */
  private static final int MAX_DIRECT_ELEMENTS_PER_ROW = 8;

  /** The direct index, or the hash table without its keys, and the two lists. */
  private static final int INDEX_BYTES_PER_ROW = 48;

  private final ColumnBatch rows;

  /** The key of each row. */
  private final ColumnBatch keys;

  private final KeyRuns probeRuns;
  private boolean hasDistinctKeys;
  private boolean hasDuplicateKeys;

  /** Null while {@code firstRows} is the direct index. */
  private @Nullable KeyTable hashTable;

  /**
   * By the index in {@code hashTable}, or by the key minus {@code minKey}. The direct index has one
   * more element, for the keys outside its range. A key that contains NULL has an empty list.
   */
  private int[] firstRows = {};

  private long minKey;
  private int[] nextRows = {};
  private int[] foundRows = {};

  JoinTable(int keyWidth, int rowWidth) {
    keys = new ColumnBatch(keyWidth);
    probeRuns = new KeyRuns(keyWidth);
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

  /** Returns whether any two rows differ in their key. */
  boolean hasDistinctKeys() {
    return hasDistinctKeys;
  }

  /** Returns whether a list has more than one row. */
  boolean hasDuplicateKeys() {
    return hasDuplicateKeys;
  }

  /** Includes what {@link #linkRows} will allocate. */
  long estimateHeapBytes() {
    return rows.estimateHeapBytes()
        + 2 * keys.estimateHeapBytes()
        + (long) (hasDistinctKeys ? INDEX_BYTES_PER_ROW : Integer.BYTES) * rows.getRowCount();
  }

  /** Adds {@code batch}, and returns whether one of its {@code rowKeys} contains NULL. */
  boolean addRows(ColumnBatch batch, ColumnBatch rowKeys) {
    int count = batch.getRowCount();
    rows.appendRows(batch, null, count);
    keys.appendRows(rowKeys, null, count);
    boolean hasNullKey = false;
    for (int column = 0; column < keys.getWidth(); column++) {
      Vector values = rowKeys.getColumn(column);
      for (int row = 0; row < count && !hasDistinctKeys; row++) {
        hasDistinctKeys = !values.isEqual(row, keys.getColumn(column), 0);
      }
      for (int row = 0; row < count && values.getNulls() != null; row++) {
        hasNullKey |= values.isNull(row);
      }
    }
    return hasNullKey;
  }

  /** Builds the index, after the last {@link #addRows}. */
  void linkRows() {
    nextRows = new int[rows.getRowCount()];
    if (!tryBuildDirectIndex()) {
      buildHashTable();
    }
  }

  /** Returns the first row or {@link #END} for each of {@code probeKeys}, in a reused array. */
  int[] findFirstRows(ColumnBatch probeKeys) {
    int count = probeKeys.getRowCount();
    KeyTable table = hashTable;
    if (table == null && probeKeys.getColumn(0).isComparableByLong(keys.getColumn(0))) {
      return findDirectly(probeKeys.getColumn(0), count);
    }
    // Numerics of different scales can be equal, which only their hashes show.
    table = table == null ? buildHashTable() : table;
    int[] found = probeRuns.findKeys(table, probeKeys, false);
    if (firstRows.length > 0) {
      for (int row = 0; row < count; row++) {
        found[row] = found[row] == KeyTable.ABSENT ? END : firstRows[found[row]];
      }
    }
    return found;
  }

  /** Returns the row after {@code row} with the same key, or {@link #END}. */
  int getNextRow(int row) {
    return hasDuplicateKeys ? nextRows[row] : END;
  }

  private boolean tryBuildDirectIndex() {
    if (keys.getWidth() != 1 || !keys.getColumn(0).getKind().isOrderedByLong()) {
      return false;
    }
    Vector column = keys.getColumn(0);
    long[] values = column.getLongs();
    int count = keys.getRowCount();
    long maxKey = Long.MIN_VALUE;
    minKey = Long.MAX_VALUE;
    for (int row = 0; row < count; row++) {
      if (!column.isNull(row)) {
        minKey = Math.min(minKey, values[row]);
        maxKey = Math.max(maxKey, values[row]);
      }
    }
    long maxDistance = Math.min((long) MAX_DIRECT_ELEMENTS_PER_ROW * count, 1 << 30);
    if (!hasDistinctKeys || Long.compareUnsigned(maxKey - minKey, maxDistance) > 0) {
      return false;
    }
    createEmptyLists((int) (maxKey - minKey) + 2);
    for (int row = 0; row < count; row++) {
      if (!column.isNull(row)) {
        prependRow((int) (values[row] - minKey), row);
      }
    }
    return true;
  }

  private int[] findDirectly(Vector column, int count) {
    foundRows = foundRows.length < count ? new int[count + count / 4] : foundRows;
    long[] values = column.getLongs();
    int outsideIndex = firstRows.length - 1;
    for (int row = 0; row < count; row++) {
      long distance = values[row] - minKey;
      foundRows[row] =
          firstRows[
              Long.compareUnsigned(distance, outsideIndex) < 0 ? (int) distance : outsideIndex];
    }
    for (int row = 0; row < count && column.getNulls() != null; row++) {
      foundRows[row] = column.isNull(row) ? END : foundRows[row];
    }
    return foundRows;
  }

  private KeyTable buildHashTable() {
    int maxKeyCount = hasDistinctKeys ? keys.getRowCount() : 1;
    KeyTable table = new KeyTable(keys.getWidth(), maxKeyCount);
    createEmptyLists(maxKeyCount);
    BatchSlicer slices = new BatchSlicer(keys);
    int firstRow = 0;
    int linkedRowCount = 0;
    for (ColumnBatch slice = slices.nextColumns(); slice != null; slice = slices.nextColumns()) {
      int[] keyIndexes = table.findKeys(slice, true);
      for (int row = 0; row < slice.getRowCount(); row++) {
        if (!containsNull(slice, row)) {
          prependRow(keyIndexes[row], firstRow + row);
          linkedRowCount++;
        }
      }
      firstRow += slice.getRowCount();
    }
    if (!hasDuplicateKeys && linkedRowCount == keys.getRowCount()) {
      // Each key then has the index of its row.
      createEmptyLists(0);
    }
    hashTable = table;
    return table;
  }

  private void createEmptyLists(int count) {
    firstRows = new int[count];
    Arrays.fill(firstRows, END);
  }

  private void prependRow(int list, int row) {
    nextRows[row] = firstRows[list];
    hasDuplicateKeys |= firstRows[list] != END;
    firstRows[list] = row;
  }
}
