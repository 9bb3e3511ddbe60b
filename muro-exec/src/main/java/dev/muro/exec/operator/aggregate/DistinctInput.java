package dev.muro.exec.operator.aggregate;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.KeyTable;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.spill.SpillPartitions;

/** Passes each pair of a group and a value to an accumulator once. */
final class DistinctInput {
  private final TaskContext context;
  private final GroupAccumulator accumulator;
  private final int level;
  private final ColumnBatch pairs = new ColumnBatch(2);
  private GroupTable seenPairs;
  private int[] groups = {};

  DistinctInput(TaskContext context, GroupAccumulator accumulator, int level) {
    this.context = context;
    this.accumulator = accumulator;
    this.level = level;
    seenPairs = new GroupTable(context, 2, level);
  }

  /** Takes the arguments of {@link GroupAccumulator#addValues}. */
  void addValues(int[] rowGroups, Vector values, int count) {
    pairs.clear();
    for (int row = 0; row < count; row++) {
      if (rowGroups[row] != KeyTable.ABSENT && !values.isNull(row)) {
        pairs.getColumn(0).appendLong(VectorKind.INTEGER, 0, rowGroups[row]);
        pairs.getColumn(1).appendFrom(values, row);
      }
    }
    pairs.setRowCount(pairs.getColumn(0).size());
    addPairs(pairs);
  }

  /** Passes on the spilled pairs, and releases the memory. */
  void finishInput() {
    SpillPartitions partitions = seenPairs.finishInput();
    seenPairs.releaseMemory();
    seenPairs = new GroupTable(context, 2, level);
    for (int index = 0; partitions != null && index < SpillPartitions.COUNT; index++) {
      DistinctInput partition = new DistinctInput(context, accumulator, level + 1);
      ColumnOperator rows = partitions.readPartition(index);
      for (ColumnBatch batch = rows.nextColumns(); batch != null; batch = rows.nextColumns()) {
        partition.addPairs(batch);
      }
      partition.finishInput();
    }
  }

  private void addPairs(ColumnBatch batch) {
    int count = batch.getRowCount();
    groups = groups.length < count ? new int[count] : groups;
    int nextNewIndex = seenPairs.size();
    int[] pairIndexes = seenPairs.addRows(batch);
    for (int row = 0; row < count; row++) {
      boolean isNew = pairIndexes[row] == nextNewIndex;
      nextNewIndex += isNew ? 1 : 0;
      groups[row] = isNew ? (int) batch.getColumn(0).getLongs()[row] : KeyTable.ABSENT;
    }
    accumulator.addValues(groups, batch.getColumn(1), count);
    if (!seenPairs.tryReserveMemory(0)) {
      seenPairs.startSpilling();
    }
  }
}
