package dev.muro.exec.operator.scan;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.join.PathInput;
import dev.muro.exec.plan.TableRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the slices of a table in key order. It copies runs of consecutive rows, and passes a batch
 * that precedes all other slices through.
 */
final class SliceMerger implements ColumnOperator {
  private final ColumnBatch output;
  private final List<PathInput> unreadSlices = new ArrayList<>();

  /**
   * The slices with a current row, in ascending order from {@link #queueStart} to {@link
   * #queueEnd}. No suffix is a prefix of another in the same table. A parent has a run in most
   * slices, so a slice that has advanced usually belongs at the end, which one comparison shows.
   */
  private final PathInput[] queue;

  private int queueStart;
  private int queueEnd;
  private int[] runRows = {};

  /** Replaces the queue once the consumer needs only one row per prefix. */
  private @Nullable PrefixMerger prefixMerger;

  SliceMerger(List<ColumnOperator> inputs, TableRead read) {
    output = new ColumnBatch(read.outputColumns().size());
    queue = new PathInput[8 * inputs.size()];
    int keyIndex = read.outputColumns().indexOf(read.table().columns().size());
    inputs.forEach(
        input -> unreadSlices.add(new PathInput(input, keyIndex, /* checksOrder= */ false)));
  }

  @Override
  public void allowOneRowPerPrefix(int valueCount) {
    if (prefixMerger == null && valueCount != Integer.MAX_VALUE) {
      List<PathInput> slices = new ArrayList<>(unreadSlices);
      slices.addAll(Arrays.asList(queue).subList(queueStart, queueEnd));
      prefixMerger = new PrefixMerger(slices, output.getWidth(), valueCount);
    }
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    if (prefixMerger != null) {
      return prefixMerger.nextColumns();
    }
    for (PathInput slice : unreadSlices) {
      slice.readBatch();
      if (!slice.isFinished) {
        enqueueSlice(slice);
      }
    }
    unreadSlices.clear();
    output.clear();
    while (queueStart < queueEnd
        && output.getRowCount() < ColumnBatch.TARGET_ROW_COUNT
        && unreadSlices.isEmpty()) {
      PathInput slice = queue[queueStart++];
      int start = slice.row;
      slice.row = findRunEnd(slice);
      if (!slice.needsBatch()) {
        enqueueSlice(slice);
      } else {
        // Ending the batch here bounds it by the input batches, however wide the rows are.
        unreadSlices.add(slice);
        if (start == 0 && output.getRowCount() == 0) {
          return slice.batch;
        }
      }
      appendRun(slice, start);
    }
    return output.getRowCount() == 0 ? null : output;
  }

  private void enqueueSlice(PathInput slice) {
    if (queueEnd == queue.length) {
      System.arraycopy(queue, queueStart, queue, 0, queueEnd - queueStart);
      queueEnd -= queueStart;
      queueStart = 0;
    }
    int index = queueEnd;
    if (index > queueStart && isBefore(slice, slice.row, queue[index - 1])) {
      int low = queueStart;
      for (index--; low < index; ) {
        int middle = (low + index) >>> 1;
        if (isBefore(slice, slice.row, queue[middle])) {
          index = middle;
        } else {
          low = middle + 1;
        }
      }
      System.arraycopy(queue, index, queue, index + 1, queueEnd - index);
    }
    queue[index] = slice;
    queueEnd++;
  }

  private static boolean isBefore(PathInput slice, int row, PathInput other) {
    return slice.compareKey(row, other.keyBytes, other.keySlices[other.row]) < 0;
  }

  /** Returns the end of the rows of {@code slice} that precede those of all other slices. */
  private int findRunEnd(PathInput slice) {
    int rowCount = slice.batch.getRowCount();
    int end = queueStart == queueEnd ? rowCount : slice.row + 1;
    while (end < rowCount && isBefore(slice, end, queue[queueStart])) {
      end++;
    }
    return end;
  }

  /** Appends the rows of {@code slice} from {@code start} up to its current one. */
  private void appendRun(PathInput slice, int start) {
    int rowCount = slice.row - start;
    runRows = runRows.length < rowCount ? new int[2 * rowCount] : runRows;
    for (int index = 0; index < rowCount; index++) {
      runRows[index] = start + index;
    }
    for (int column = 0; column < output.getWidth(); column++) {
      output.getColumn(column).appendRows(slice.batch.getColumn(column), runRows, rowCount);
    }
    output.setRowCount(output.getRowCount() + rowCount);
  }
}
