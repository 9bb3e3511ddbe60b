package dev.muro.exec.operator.aggregate;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.KeyRuns;
import dev.muro.exec.operator.KeyTable;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryReservation;
import dev.muro.exec.operator.spill.SpillPartitions;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the keys of rows until its memory runs out. From then on it spills the rows of unknown
 * keys, so each key is either in the table or in one partition.
 */
final class GroupTable {
  private final TaskContext context;
  private final int level;
  private final KeyTable table;
  private final KeyRuns runs;
  private final ColumnBatch keys;
  private final MemoryReservation memory;
  private @Nullable SpillPartitions partitions;

  /** Creates a table whose keys are the first {@code keyWidth} columns of its rows. */
  GroupTable(TaskContext context, int keyWidth, int level) {
    this.context = context;
    this.level = level;
    table = new KeyTable(keyWidth);
    runs = new KeyRuns(keyWidth);
    keys = new ColumnBatch(keyWidth);
    memory = new MemoryReservation(context.memory());
  }

  ColumnBatch getKeys() {
    return table.getKeys();
  }

  int size() {
    return table.size();
  }

  long estimateHeapBytes() {
    return table.estimateHeapBytes();
  }

  /** Returns each row's key index, or {@link KeyTable#ABSENT} for a row that was spilled. */
  int[] addRows(ColumnBatch batch) {
    for (int column = 0; column < keys.getWidth(); column++) {
      keys.setColumn(column, batch.getColumn(column));
    }
    keys.setRowCount(batch.getRowCount());
    if (partitions == null) {
      return runs.findKeys(table, keys, true);
    }
    int[] keyIndexes = table.findKeys(keys, false);
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (keyIndexes[row] == KeyTable.ABSENT) {
        partitions.addRow(batch, row, table.getRowHashes()[row]);
      }
    }
    return keyIndexes;
  }

  /**
   * Accounts for the table and {@code stateBytes}. Returns false if it should take no more keys.
   */
  boolean tryReserveMemory(long stateBytes) {
    long bytes = table.estimateHeapBytes() + stateBytes;
    if (partitions != null || level == SpillPartitions.MAX_LEVEL) {
      memory.resize(bytes);
      return true;
    }
    return memory.tryResize(bytes);
  }

  /** Spills the rows of all further keys. */
  void startSpilling() {
    partitions = new SpillPartitions(context, level);
  }

  /** Ends the input, and returns the spilled rows if there may be any. */
  @Nullable SpillPartitions finishInput() {
    if (partitions != null) {
      partitions.finishWriting();
    }
    return partitions;
  }

  /** Call it when the table is no longer referenced. */
  void releaseMemory() {
    memory.resize(0);
  }
}
