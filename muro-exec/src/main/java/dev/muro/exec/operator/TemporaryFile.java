package dev.muro.exec.operator;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.column.Checksums;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checksummed byte strings in the spill directory, within the node's limit of spill space. The file
 * has no name once it is open, so a crash leaves nothing behind. Not thread-safe.
 */
public final class TemporaryFile implements AutoCloseable {
  /** Where one byte string is stored. */
  public record Extent(long offset, int length, int checksum) {}

  private final MemoryPool pool;
  private @Nullable RandomAccessFile file;
  private long sizeBytes;

  /** Prepares a file, which is created by the first append. */
  public TemporaryFile(MemoryPool pool) {
    this.pool = pool;
  }

  /** Appends {@code data}. */
  public Extent appendBytes(byte[] data) {
    try {
      if (file == null) {
        Path path =
            Files.createTempFile(
                Files.createDirectories(pool.getSpillDirectory()), "muro-spill", null);
        try {
          file = new RandomAccessFile(path.toFile(), "rw");
        } finally {
          Files.delete(path);
        }
      }
      pool.reserveSpillSpace(data.length);
      Extent extent = new Extent(sizeBytes, data.length, Checksums.computeCrc(data, data.length));
      sizeBytes += data.length;
      file.seek(extent.offset());
      file.write(data);
      return extent;
    } catch (IOException e) {
      throw new MuroException(
          SqlState.DISK_FULL,
          "could not write a spill file in " + pool.getSpillDirectory() + ": " + e);
    }
  }

  /** Reads {@code extent} into the start of {@code buffer}. */
  public void readBytes(Extent extent, byte[] buffer) {
    try {
      RandomAccessFile source = Objects.requireNonNull(file, "spill file");
      source.seek(extent.offset());
      source.readFully(buffer, 0, extent.length());
      if (Checksums.computeCrc(buffer, extent.length()) != extent.checksum()) {
        throw new IOException("wrong checksum at offset " + extent.offset());
      }
    } catch (IOException e) {
      throw new MuroException(SqlState.IO_ERROR, "could not read a spill file: " + e);
    }
  }

  /** Deletes the content. Idempotent. */
  @Override
  public void close() {
    RandomAccessFile closed = file;
    if (closed != null) {
      file = null;
      pool.releaseSpillSpace(sizeBytes);
      sizeBytes = 0;
      try {
        closed.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
