package dev.muro.exec.operator.scan;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.join.PathInput;
import dev.muro.exec.plan.TableRead;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges the slices of a table in key order, and puts their keys into the table's key space. It
 * copies runs of consecutive rows, and passes a batch that precedes all other slices through.
 */
final class SliceMerger implements ColumnOperator {
  private final List<Integer> outputColumns;
  private final int keyColumn;
  private final Bytes keyPrefix;
  private final ColumnBatch output;

  /** Shares the vectors of an input batch, except for {@link #keys}. */
  private final ColumnBatch passedBatch;

  private final Vector keys = new Vector();
  private final List<PathInput> unreadSlices = new ArrayList<>();

  /** The slices with a current row. No suffix is a prefix of another in the same table. */
  private final PriorityQueue<PathInput> slices =
      new PriorityQueue<>(
          (left, right) -> left.compareKey(left.row, right.keyBytes, right.keySlices[right.row]));

  private byte[] key = {};
  private int[] runRows = {};

  SliceMerger(List<ColumnOperator> inputs, TableRead read) {
    outputColumns = read.outputColumns();
    keyColumn = read.table().columns().size();
    keyPrefix = StorageKeys.createKey(read.table().id(), Bytes.EMPTY);
    output = new ColumnBatch(outputColumns.size());
    passedBatch = new ColumnBatch(outputColumns.size());
    inputs.forEach(
        input -> unreadSlices.add(new PathInput(input, outputColumns.indexOf(keyColumn))));
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    unreadSlices.forEach(this::enqueueSlice);
    unreadSlices.clear();
    output.clear();
    while (!slices.isEmpty()
        && output.getRowCount() < ColumnBatch.TARGET_ROW_COUNT
        && unreadSlices.isEmpty()) {
      PathInput slice = slices.remove();
      int start = slice.row;
      slice.row = findRunEnd(slice);
      if (!slice.needsBatch()) {
        slices.add(slice);
      } else {
        // Ending the batch here bounds it by the input batches, however wide the rows are.
        unreadSlices.add(slice);
        if (start == 0 && output.getRowCount() == 0) {
          return passBatch(slice);
        }
      }
      appendRun(slice, start);
    }
    return output.getRowCount() == 0 ? null : output;
  }

  private void enqueueSlice(PathInput slice) {
    slice.readBatch();
    if (!slice.isFinished) {
      slices.add(slice);
    }
  }

  /** Returns the end of the rows of {@code slice} that precede those of all other slices. */
  private int findRunEnd(PathInput slice) {
    PathInput next = slices.peek();
    int rowCount = slice.batch.getRowCount();
    int end = next == null ? rowCount : slice.row + 1;
    while (end < rowCount
        && next != null
        && slice.compareKey(end, next.keyBytes, next.keySlices[next.row]) < 0) {
      end++;
    }
    return end;
  }

  private ColumnBatch passBatch(PathInput slice) {
    keys.clear();
    appendKeys(slice, 0, keys);
    for (int column = 0; column < passedBatch.getWidth(); column++) {
      passedBatch.setColumn(
          column, outputColumns.get(column) == keyColumn ? keys : slice.batch.getColumn(column));
    }
    passedBatch.setRowCount(slice.row);
    return passedBatch;
  }

  /** Appends the rows of {@code slice} from {@code start} up to its current one. */
  private void appendRun(PathInput slice, int start) {
    int rowCount = slice.row - start;
    runRows = runRows.length < rowCount ? new int[2 * rowCount] : runRows;
    for (int index = 0; index < rowCount; index++) {
      runRows[index] = start + index;
    }
    for (int column = 0; column < output.getWidth(); column++) {
      if (outputColumns.get(column) == keyColumn) {
        appendKeys(slice, start, output.getColumn(column));
      } else {
        output.getColumn(column).appendRows(slice.batch.getColumn(column), runRows, rowCount);
      }
    }
    output.setRowCount(output.getRowCount() + rowCount);
  }

  private void appendKeys(PathInput slice, int start, Vector target) {
    for (int row = start; row < slice.row; row++) {
      int length = Vector.getSliceLength(slice.keySlices[row]);
      key = key.length < length ? new byte[length] : key;
      System.arraycopy(slice.keyBytes, Vector.getSliceOffset(slice.keySlices[row]), key, 0, length);
      System.arraycopy(keyPrefix.unwrap(), 0, key, 0, keyPrefix.length());
      target.appendSlice(VectorKind.BINARY, key, 0, length);
    }
  }
}
