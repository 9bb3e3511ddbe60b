package dev.muro.exec.operator;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import java.util.Arrays;

/**
 * Looks adjacent equal keys up once. Scans in key order and joins with a parent produce them. Not
 * thread-safe.
 */
public final class KeyRuns {
  /** A batch whose first rows have short runs is not searched further. */
  private static final int SAMPLE_ROW_COUNT = 64;

  private static final int MIN_MEAN_RUN_LENGTH = 2;

  private final ColumnBatch runKeys;

  /** Nonzero for the first row of each run. */
  private long[] differences = {};

  private int[] runStarts = {};
  private int[] rowKeyIndexes = {};

  public KeyRuns(int keyWidth) {
    runKeys = new ColumnBatch(keyWidth);
  }

  /** Like {@link KeyTable#findKeys}, but the table's row hashes are undefined afterwards. */
  public int[] findKeys(KeyTable table, ColumnBatch keys, boolean addsKeys) {
    int rowCount = keys.getRowCount();
    if (rowCount < SAMPLE_ROW_COUNT
        || findRuns(keys, SAMPLE_ROW_COUNT) > SAMPLE_ROW_COUNT / MIN_MEAN_RUN_LENGTH) {
      return table.findKeys(keys, addsKeys);
    }
    int runCount = findRuns(keys, rowCount);
    runStarts[runCount] = rowCount;
    runKeys.gather(keys, runStarts, runCount);
    int[] keyIndexes = table.findKeys(runKeys, addsKeys);
    for (int run = 0; run < runCount; run++) {
      Arrays.fill(rowKeyIndexes, runStarts[run], runStarts[run + 1], keyIndexes[run]);
    }
    return rowKeyIndexes;
  }

  /**
   * Fills {@code runStarts} and returns the run count, or {@code rowCount} if longs don't identify
   * the keys.
   */
  private int findRuns(ColumnBatch keys, int rowCount) {
    if (differences.length <= rowCount) {
      differences = new long[rowCount + rowCount / 4];
      runStarts = new int[differences.length];
      rowKeyIndexes = new int[differences.length];
    }
    differences[0] = 1;
    Arrays.fill(differences, 1, rowCount, 0);
    for (int column = 0; column < keys.getWidth(); column++) {
      Vector vector = keys.getColumn(column);
      if (vector.getKind() == VectorKind.OBJECT || vector.getNulls() != null) {
        return rowCount;
      }
      long[] values = vector.getLongs();
      for (int row = 1; row < rowCount; row++) {
        differences[row] |= values[row] ^ values[row - 1];
      }
    }
    int runCount = 0;
    for (int row = 0; row < rowCount; row++) {
      runStarts[runCount] = row;
      runCount += (int) ((differences[row] | -differences[row]) >>> 63);
    }
    return runCount;
  }
}
