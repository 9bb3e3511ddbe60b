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

/** Merges the slices of a table in key order, and puts their keys into the table's key space. */
final class SliceMerger implements ColumnOperator {
  private final List<Integer> outputColumns;
  private final int keyColumn;
  private final Bytes keyPrefix;
  private final ColumnBatch output;
  private final List<PathInput> unreadSlices = new ArrayList<>();

  /** The slices with a current row. No suffix is a prefix of another in the same table. */
  private final PriorityQueue<PathInput> slices =
      new PriorityQueue<>(
          (left, right) -> left.compareKey(left.row, right.keyBytes, right.keySlices[right.row]));

  private byte[] key = {};

  SliceMerger(List<ColumnOperator> inputs, TableRead read) {
    outputColumns = read.outputColumns();
    keyColumn = read.table().columns().size();
    keyPrefix = StorageKeys.createKey(read.table().id(), Bytes.EMPTY);
    output = new ColumnBatch(outputColumns.size());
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
      appendRow(slice);
      slice.row++;
      if (slice.needsBatch()) {
        // Ending the batch here bounds it by the input batches, however wide the rows are.
        unreadSlices.add(slice);
      } else {
        slices.add(slice);
      }
    }
    return output.getRowCount() == 0 ? null : output;
  }

  private void enqueueSlice(PathInput slice) {
    slice.readBatch();
    if (!slice.isFinished) {
      slices.add(slice);
    }
  }

  private void appendRow(PathInput slice) {
    int length = Vector.getSliceLength(slice.keySlices[slice.row]);
    key = key.length < length ? new byte[length] : key;
    System.arraycopy(
        slice.keyBytes, Vector.getSliceOffset(slice.keySlices[slice.row]), key, 0, length);
    System.arraycopy(keyPrefix.unwrap(), 0, key, 0, keyPrefix.length());
    for (int column = 0; column < output.getWidth(); column++) {
      if (outputColumns.get(column) == keyColumn) {
        output.getColumn(column).appendSlice(VectorKind.BINARY, key, 0, length);
      } else {
        output.getColumn(column).appendFrom(slice.batch.getColumn(column), slice.row);
      }
    }
    output.setRowCount(output.getRowCount() + 1);
  }
}
