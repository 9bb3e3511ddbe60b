package dev.muro.exec.operator.spill;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.VectorHashes;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.TaskContext;
import org.jspecify.annotations.Nullable;

/** Divides rows on disk by the hash of their keys. Each level uses other bits of the hash. */
public final class SpillPartitions {
  private static final int BITS_PER_LEVEL = 4;
  public static final int COUNT = 1 << BITS_PER_LEVEL;

  /** The inputs of this level are not partitioned again. */
  public static final int MAX_LEVEL = 4;

  /** Hash tables use the bits below this one, and exchanges the highest bits. */
  private static final int FIRST_BIT = 26;

  private static final int PAGE_ROW_COUNT = 512;
  private static final long PAGE_BYTES = 128 * 1024;

  private final SpillFile file;
  private final int shift;
  private final @Nullable ColumnBatch[] pages = new ColumnBatch[COUNT];
  private long[] hashes = {};

  public SpillPartitions(TaskContext context, int level) {
    file = new SpillFile(context);
    shift = FIRST_BIT + BITS_PER_LEVEL * level;
  }

  /** Adds all rows of {@code batch}, whose keys are {@code keys}. */
  public void addRows(ColumnBatch batch, ColumnBatch keys) {
    hashes = VectorHashes.hashRows(keys, hashes);
    for (int row = 0; row < batch.getRowCount(); row++) {
      addRow(batch, row, hashes[row]);
    }
  }

  /** Returns the index of the partition. */
  public int addRow(ColumnBatch batch, int row, long keyHash) {
    int partition = (int) (keyHash >>> shift) & (COUNT - 1);
    ColumnBatch page = pages[partition];
    if (page == null) {
      page = new ColumnBatch(batch.getWidth());
      pages[partition] = page;
    }
    page.appendFrom(batch, row);
    boolean isOversized = page.estimateHeapBytes() > PAGE_BYTES;
    if (isOversized || page.getRowCount() == PAGE_ROW_COUNT) {
      file.writeBatch(partition, page);
      page.clear();
      pages[partition] = isOversized ? null : page;
    }
    return partition;
  }

  public void finishWriting() {
    for (int partition = 0; partition < COUNT; partition++) {
      ColumnBatch page = pages[partition];
      if (page != null && page.getRowCount() > 0) {
        file.writeBatch(partition, page);
      }
      pages[partition] = null;
    }
  }

  public ColumnOperator readPartition(int partition) {
    return file.readStream(partition);
  }
}
