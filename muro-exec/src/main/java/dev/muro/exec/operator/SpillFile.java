package dev.muro.exec.operator;

import dev.muro.common.BytesWriter;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.column.BatchCodec;
import dev.muro.exec.column.Checksums;
import dev.muro.exec.column.ColumnBatch;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of batches in several streams. It has no name once it is open, so a crash leaves
 * nothing behind. It is closed when all streams were read, or with the task's memory account.
 */
final class SpillFile implements AutoCloseable {
  private record Page(long offset, int length, int checksum) {}

  private final TaskContext context;
  private final MemoryPool pool;
  private final BatchCodec codec = new BatchCodec();
  private final BytesWriter writer = new BytesWriter();
  private final List<Deque<Page>> streams = new ArrayList<>();
  private @Nullable RandomAccessFile file;
  private byte[] buffer = {};
  private long sizeBytes;
  private int unreadPageCount;

  SpillFile(TaskContext context) {
    this.context = context;
    this.pool = context.memory().getPool();
  }

  /** Appends a non-empty batch to the stream {@code streamIndex}. All writes precede all reads. */
  void writeBatch(int streamIndex, ColumnBatch batch) {
    context.checkpoint();
    writer.clear();
    codec.writeBatch(writer, batch);
    byte[] page = writer.toBytes().unwrap();
    try {
      if (file == null) {
        Path path =
            Files.createTempFile(
                Files.createDirectories(pool.getSpillDirectory()), "muro-spill", null);
        try {
          file = new RandomAccessFile(path.toFile(), "rw");
          context.memory().addSpillFile(this);
        } finally {
          Files.delete(path);
        }
      }
      pool.reserveSpillSpace(page.length);
      getStream(streamIndex)
          .add(new Page(sizeBytes, page.length, Checksums.computeCrc(page, page.length)));
      sizeBytes += page.length;
      unreadPageCount++;
      file.write(page);
    } catch (IOException e) {
      throw new MuroException(
          SqlState.DISK_FULL,
          "could not write a spill file in " + pool.getSpillDirectory() + ": " + e);
    }
  }

  /** Returns the batches of the stream {@code streamIndex}, which can be read once. */
  ColumnOperator readStream(int streamIndex) {
    Deque<Page> pages = getStream(streamIndex);
    return new ColumnOperator() {
      private @Nullable ColumnBatch batch;

      @Override
      public @Nullable ColumnBatch nextColumns() {
        batch = pages.isEmpty() ? null : codec.readBatch(readPage(pages.remove()), batch);
        return batch;
      }
    };
  }

  @Override
  public void close() {
    RandomAccessFile closed = file;
    if (closed != null) {
      file = null;
      context.memory().removeSpillFile(this);
      pool.releaseSpillSpace(sizeBytes);
      try {
        closed.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private Deque<Page> getStream(int streamIndex) {
    while (streams.size() <= streamIndex) {
      streams.add(new ArrayDeque<>());
    }
    return streams.get(streamIndex);
  }

  private byte[] readPage(Page page) {
    context.checkpoint();
    buffer = buffer.length < page.length() ? new byte[page.length()] : buffer;
    try {
      RandomAccessFile source = Objects.requireNonNull(file, "spill file");
      source.seek(page.offset());
      source.readFully(buffer, 0, page.length());
      if (Checksums.computeCrc(buffer, page.length()) != page.checksum()) {
        throw new IOException("wrong checksum at offset " + page.offset());
      }
    } catch (IOException e) {
      throw new MuroException(SqlState.IO_ERROR, "could not read a spill file: " + e);
    }
    if (--unreadPageCount == 0) {
      close();
    }
    return buffer;
  }
}
