package dev.muro.exec.operator.scan;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.join.PathInput;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges slices in key order into one row for each prefix of {@code valueCount} key values. Most
 * prefixes occur in most slices, so it takes two comparisons for each of those and needs no queue.
 */
final class PrefixMerger implements ColumnOperator {
  /** Those that may have further rows. */
  private final List<PathInput> slices;

  private final ColumnBatch output;
  private final int valueCount;

  /** The slices whose current row has the lowest prefix. */
  private final PathInput[] lowestSlices;

  /** That prefix, with its key space. A batch's bytes end with the batch. */
  private byte[] prefix = {};

  private long prefixSlice;

  PrefixMerger(List<PathInput> slices, int width, int valueCount) {
    this.slices = new ArrayList<>(slices);
    this.valueCount = valueCount;
    output = new ColumnBatch(width);
    lowestSlices = new PathInput[slices.size()];
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    output.clear();
    for (PathInput slice : slices) {
      if (slice.needsBatch()) {
        slice.readBatch();
      }
    }
    slices.removeIf(slice -> slice.isFinished);
    // Ending with the first input batch bounds the output, however wide the rows are.
    boolean hasEndedBatch = slices.isEmpty();
    while (!hasEndedBatch) {
      int count = findLowestSlices();
      output.appendFrom(lowestSlices[0].batch, lowestSlices[0].row);
      for (int index = 0; index < count; index++) {
        hasEndedBatch |= skipPrefix(lowestSlices[index]);
      }
      hasEndedBatch |= output.getRowCount() == ColumnBatch.TARGET_ROW_COUNT;
    }
    return output.getRowCount() == 0 ? null : output;
  }

  /** Sets {@link #prefix}, and returns the number of {@link #lowestSlices}. */
  private int findLowestSlices() {
    int count = 0;
    for (int index = 0; index < slices.size(); index++) {
      PathInput slice = slices.get(index);
      int order = index == 0 ? -1 : slice.compareKey(slice.row, prefix, prefixSlice);
      if (order < 0) {
        copyPrefix(slice);
        count = 0;
      }
      if (order <= 0) {
        lowestSlices[count++] = slice;
      }
    }
    return count;
  }

  private void copyPrefix(PathInput slice) {
    long keySlice = slice.keySlices[slice.row];
    int start = Vector.getSliceOffset(keySlice);
    int keyEnd = start + Vector.getSliceLength(keySlice);
    Bytes keys = Bytes.wrap(slice.keyBytes);
    int end = start + StorageKeys.KEY_SPACE_BYTES;
    for (int count = 0; count < valueCount && end < keyEnd; count++) {
      end = KeyCodec.skipValue(keys, end);
    }
    // The padding lets comparisons read whole words.
    int capacity = end - start + Long.BYTES;
    prefix = prefix.length < capacity ? new byte[capacity] : prefix;
    System.arraycopy(slice.keyBytes, start, prefix, 0, end - start);
    prefixSlice = Vector.createSlice(0, end - start);
  }

  /** Passes the rows of {@code slice} that have the prefix, and returns whether a batch ended. */
  private boolean skipPrefix(PathInput slice) {
    boolean hasEndedBatch = false;
    do {
      slice.row++;
      if (slice.needsBatch()) {
        hasEndedBatch = true;
        slice.readBatch();
      }
    } while (!slice.isFinished && slice.compareKey(slice.row, prefix, prefixSlice) == 0);
    return hasEndedBatch;
  }
}
