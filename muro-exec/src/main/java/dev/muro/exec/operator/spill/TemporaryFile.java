package dev.muro.exec.operator.spill;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.DescriptorShare;
import dev.muro.exec.column.Checksums;
import dev.muro.exec.operator.memory.MemoryPool;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Checksummed byte strings in the spill directory, within the node's limit of spill space. The file
 * has no name once it is open, so a crash leaves nothing behind. Not thread-safe.
 */
public final class TemporaryFile implements AutoCloseable {
  /** Where one byte string is stored. */
  public record Extent(long offset, int length, int checksum) {}

  private final MemoryPool pool;
  private @Nullable FileHandle handle;
  private long sizeBytes;

  /** Prepares a file, which is created by the first append. */
  public TemporaryFile(MemoryPool pool) {
    this.pool = pool;
  }

  /** Appends {@code data}. */
  public Extent appendBytes(byte[] data) {
    FileHandle target = handle == null ? new FileHandle(pool.getSpillDirectory()) : handle;
    handle = target;
    pool.reserveSpillSpace(data.length);
    Extent extent = new Extent(sizeBytes, data.length, Checksums.computeCrc(data, data.length));
    sizeBytes += data.length;
    pool.getSpillExecutor().runOperation(() -> target.writeBytes(extent.offset(), data));
    return extent;
  }

  /** Reads {@code extent} into the start of {@code buffer}, which is unusable after a failure. */
  public void readBytes(Extent extent, byte[] buffer) {
    FileHandle source = Objects.requireNonNull(handle, "spill file");
    pool.getSpillExecutor().runOperation(() -> source.readBytes(extent, buffer));
  }

  /** Deletes the content. Idempotent. */
  @Override
  public void close() {
    FileHandle closed = handle;
    if (closed != null) {
      handle = null;
      pool.releaseSpillSpace(sizeBytes);
      sizeBytes = 0;
      pool.getSpillExecutor().detachOperation(closed::close);
    }
  }

  /** Thread-safe, since an abandoned operation can run beside later ones. */
  private static final class FileHandle {
    private static final AtomicInteger OPEN_FILE_COUNT = new AtomicInteger();

    private final Path directory;
    private @Nullable RandomAccessFile file;
    private boolean closed;

    FileHandle(Path directory) {
      this.directory = directory;
    }

    synchronized void writeBytes(long offset, byte[] data) {
      try {
        seekTo(offset).write(data);
      } catch (IOException e) {
        throw new MuroException(
            SqlState.DISK_FULL, "could not write a spill file in " + directory + ": " + e);
      }
    }

    synchronized void readBytes(Extent extent, byte[] buffer) {
      try {
        seekTo(extent.offset()).readFully(buffer, 0, extent.length());
        if (Checksums.computeCrc(buffer, extent.length()) != extent.checksum()) {
          throw new IOException("wrong checksum at offset " + extent.offset());
        }
      } catch (IOException e) {
        throw new MuroException(SqlState.IO_ERROR, "could not read a spill file: " + e);
      }
    }

    private RandomAccessFile seekTo(long offset) throws IOException {
      if (closed) {
        throw new ClosedChannelException();
      }
      if (file == null) {
        file = openFile();
      }
      file.seek(offset);
      return file;
    }

    private RandomAccessFile openFile() throws IOException {
      int maxFileCount = DescriptorShare.SPILL_FILES.computeLimit();
      if (OPEN_FILE_COUNT.get() >= maxFileCount) {
        throw new MuroException(
            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
            "this node has reached its limit of "
                + maxFileCount
                + " spill files; raise RLIMIT_NOFILE");
      }
      Path path = Files.createTempFile(Files.createDirectories(directory), "muro-spill", null);
      try {
        RandomAccessFile opened = new RandomAccessFile(path.toFile(), "rw");
        OPEN_FILE_COUNT.incrementAndGet();
        return opened;
      } finally {
        Files.delete(path);
      }
    }

    synchronized void close() {
      closed = true;
      try {
        if (file != null) {
          OPEN_FILE_COUNT.decrementAndGet();
          file.close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
