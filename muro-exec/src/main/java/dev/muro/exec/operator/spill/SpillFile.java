package dev.muro.exec.operator.spill;

import dev.muro.common.BytesWriter;
import dev.muro.exec.column.BatchCodec;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.TaskResource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of batches in several streams. It is closed when all streams were read, or with
 * the task's memory account.
 */
public final class SpillFile implements TaskResource {
  private final TaskContext context;
  private final TemporaryFile file;
  private final BatchCodec codec = new BatchCodec();
  private final BytesWriter writer = new BytesWriter();
  private final List<Deque<TemporaryFile.Extent>> streams = new ArrayList<>();
  private byte[] buffer = {};
  private boolean isOpen;
  private int unreadPageCount;

  public SpillFile(TaskContext context) {
    this.context = context;
    this.file = new TemporaryFile(context.memory().getPool());
  }

  /** Appends a non-empty batch to the stream {@code streamIndex}. All writes precede all reads. */
  public void writeBatch(int streamIndex, ColumnBatch batch) {
    getStream(streamIndex).add(appendBatch(batch));
    unreadPageCount++;
  }

  /**
   * Appends a non-empty batch outside the streams, which {@link #readBatch} reads any number of
   * times.
   */
  public TemporaryFile.Extent appendBatch(ColumnBatch batch) {
    context.checkpoint();
    writer.clear();
    codec.writeBatch(writer, batch);
    if (!isOpen) {
      isOpen = true;
      context.memory().addResource(this);
    }
    return file.appendBytes(writer.toBytes().unwrap());
  }

  /** Reads the batch at {@code page}, into {@code reusedBatch} if that is given. */
  public ColumnBatch readBatch(TemporaryFile.Extent page, @Nullable ColumnBatch reusedBatch) {
    context.checkpoint();
    byte[] target = buffer.length < page.length() ? new byte[page.length()] : buffer;
    // A read that is cancelled can still fill its buffer.
    buffer = new byte[0];
    file.readBytes(page, target);
    buffer = target;
    return codec.readBatch(buffer, reusedBatch);
  }

  /** Returns the batches of the stream {@code streamIndex}, which can be read once. */
  public ColumnOperator readStream(int streamIndex) {
    Deque<TemporaryFile.Extent> pages = getStream(streamIndex);
    return new ColumnOperator() {
      private @Nullable ColumnBatch batch;

      @Override
      public @Nullable ColumnBatch nextColumns() {
        batch = pages.isEmpty() ? null : readBatch(pages.remove(), batch);
        if (batch != null && --unreadPageCount == 0) {
          close();
        }
        return batch;
      }
    };
  }

  @Override
  public void close() {
    if (isOpen) {
      isOpen = false;
      context.memory().removeResource(this);
      file.close();
    }
  }

  private Deque<TemporaryFile.Extent> getStream(int streamIndex) {
    while (streams.size() <= streamIndex) {
      streams.add(new ArrayDeque<>());
    }
    return streams.get(streamIndex);
  }
}
