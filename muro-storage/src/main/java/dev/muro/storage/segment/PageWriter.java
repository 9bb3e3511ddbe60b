package dev.muro.storage.segment;

import dev.muro.common.BytesWriter;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes a file as a sequence of pages. A page is any content and its checksum, which also covers
 * the page's offset, so that a misplaced page is detected. Not thread-safe.
 */
final class PageWriter implements AutoCloseable {
  static final int CHECKSUM_BYTES = Integer.BYTES;

  private static final int BUFFER_BYTES = 256 << 10;

  /** Steady writeback keeps a large file from delaying the Raft log's fsyncs. */
  private static final int SYNC_INTERVAL_BYTES = 2 << 20;

  /** Null for the pages of an inline segment. */
  private final @Nullable FileOutputStream file;

  private final OutputStream output;
  private int sizeBytes;
  private int syncedBytes;

  /** Creates the file {@code path}, which must not exist. */
  PageWriter(Path path) throws IOException {
    file = new FileOutputStream(Files.createFile(path).toFile());
    output = new BufferedOutputStream(file, BUFFER_BYTES);
  }

  /** Writes to {@code output}, from its start. */
  PageWriter(ByteArrayOutputStream output) {
    file = null;
    this.output = output;
  }

  static long createAddress(int offset, int contentLength) {
    return (long) offset << Integer.SIZE | contentLength;
  }

  static int getOffset(long address) {
    return (int) (address >>> Integer.SIZE);
  }

  static int getContentLength(long address) {
    return (int) address;
  }

  static int getEndOffset(long address) {
    return getOffset(address) + getContentLength(address) + CHECKSUM_BYTES;
  }

  static int computeChecksum(byte[] content, long address) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, getContentLength(address));
    return (int) checksum.getValue() ^ ~getOffset(address);
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Appends {@code content} as a page, and returns its address: its offset and content length. */
  long writePage(BytesWriter content) throws IOException {
    long address = createAddress(sizeBytes, content.size());
    content.writeInt(computeChecksum(content.getBuffer(), address));
    output.write(content.getBuffer(), 0, content.size());
    sizeBytes = Math.addExact(sizeBytes, content.size());
    if (sizeBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
      syncFile();
    }
    return address;
  }

  /** Starts at offset 0 again, after the caller has emptied the stream. */
  void resetOffset() {
    sizeBytes = 0;
    syncedBytes = 0;
  }

  void syncFile() throws IOException {
    output.flush();
    if (file != null) {
      file.getFD().sync();
    }
    syncedBytes = sizeBytes;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
