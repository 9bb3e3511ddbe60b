package dev.muro.exec.exchange;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.ColumnOperator;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Passes rows from one task to another on the same node, without encoding them. */
public final class BatchQueue {
  private final long capacityBytes;

  /** Guarded by this object, as are the following three fields. */
  private final Deque<ColumnBatch> batches = new ArrayDeque<>();

  private long queuedBytes;
  private boolean isFinished;
  private boolean isDiscarding;

  /** Confined to the producer. */
  private @Nullable ColumnBatch openBatch;

  public BatchQueue(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Adds copies of {@code count} rows of {@code source}. Blocks while the queue is full. */
  public void addRows(ColumnBatch source, int[] indexes, int count, Waiter waiter) {
    if (openBatch == null) {
      openBatch = new ColumnBatch(source.getWidth());
    }
    openBatch.appendRows(source, indexes, count);
    if (openBatch.getRowCount() >= ColumnBatch.TARGET_ROW_COUNT
        || openBatch.estimateHeapBytes() >= capacityBytes) {
      publishBatch();
      waiter.waitUntil(this, () -> queuedBytes < capacityBytes);
    }
  }

  /** Marks the end of the rows. */
  public synchronized void finishRows() {
    publishBatch();
    isFinished = true;
    notifyAll();
  }

  /** Returns the consumer's view of the rows. */
  public ColumnOperator openReader(Waiter waiter) {
    return () -> {
      waiter.waitUntil(this, () -> isFinished || !batches.isEmpty());
      return takeBatch();
    };
  }

  /** Drops all present and later rows, because the consumer needs no more. */
  public synchronized void discardBatches() {
    isDiscarding = true;
    batches.clear();
    queuedBytes = 0;
    notifyAll();
  }

  private synchronized @Nullable ColumnBatch takeBatch() {
    ColumnBatch batch = batches.poll();
    queuedBytes -= batch == null ? 0 : batch.estimateHeapBytes();
    notifyAll();
    return batch;
  }

  private synchronized void publishBatch() {
    if (openBatch != null && openBatch.getRowCount() > 0 && !isDiscarding) {
      batches.add(openBatch);
      queuedBytes += openBatch.estimateHeapBytes();
      notifyAll();
    }
    openBatch = null;
  }
}
