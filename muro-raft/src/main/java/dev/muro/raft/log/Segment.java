package dev.muro.raft.log;

import dev.muro.common.BytesWriter;
import dev.muro.common.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One segment file. All methods block.
 *
 * <pre>
 * header: format (4), segment number (4), salt (8), length of the previous segment (4), CRC (4)
 * record: body length (4), CRC of the salt and the body (4), body
 * marker: negated segment number (4), CRC of the salt and the offset (4)
 * </pre>
 *
 * <p>A marker precedes the first record after each sync. So an invalid record before a marker was
 * once durable, and is no torn write.
 *
 * <p>Files are reused, so that a sync need not update the file system's metadata. The salt differs
 * with each use, which makes the records of an earlier use invalid.
 *
 * @param previousLengthBytes where the previous segment's valid records end; it tells damage from
 *     the torn tail that a crash left
 */
record Segment(DiskFile file, int number, long salt, int previousLengthBytes) {

  static final int HEADER_BYTES = 24;
  static final int RECORD_HEADER_BYTES = 8;
  static final int MARKER_BYTES = 8;

  /** "MRL" and the format version. Later versions must keep the header's size and checksum. */
  private static final int FORMAT = 0x4D524C04;

  /** Its records are a subset of the current format's. */
  private static final int OLDEST_FORMAT = 0x4D524C01;

  /** Returns the segment in {@code file}, or null if its header was never completely written. */
  static @Nullable Segment readHeader(DiskFile file, int number) throws IOException {
    if (file.size() < HEADER_BYTES) {
      return null;
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    file.read(0, header);
    if (header.getInt(HEADER_BYTES - 4) != computeChecksum(0, header.array(), HEADER_BYTES - 4)
        || header.getInt(4) != number) {
      return null;
    }
    if (header.getInt(0) < OLDEST_FORMAT || header.getInt(0) > FORMAT) {
      throw new IOException(
          "log segment %s has the unknown format %X, expected %X to %X"
              .formatted(number, header.getInt(0), OLDEST_FORMAT, FORMAT));
    }
    return new Segment(file, number, header.getLong(8), header.getInt(16));
  }

  void writeHeader() throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(FORMAT).putInt(number).putLong(salt).putInt(previousLengthBytes);
    header.putInt(computeChecksum(0, header.array(), HEADER_BYTES - 4));
    file.write(0, header.flip());
  }

  byte[] encodeRecordHeader(BytesWriter body) {
    CRC32C checksum = startChecksum(salt);
    body.listParts().forEach(checksum::update);
    return ByteBuffer.allocate(RECORD_HEADER_BYTES)
        .putInt(body.size())
        .putInt((int) checksum.getValue())
        .array();
  }

  byte[] encodeMarker(int offset) {
    return ByteBuffer.allocate(MARKER_BYTES)
        .putInt(-number)
        .putInt(computeChecksum(salt + offset, new byte[0], 0))
        .array();
  }

  boolean hasMarkerAt(int offset, ReadBuffer buffer) throws IOException {
    byte[] bytes = buffer.read(file, offset, MARKER_BYTES);
    return bytes != null && bytes[0] < 0 && Arrays.equals(bytes, encodeMarker(offset));
  }

  /** Returns whether a sync has completed beyond {@code offset}. */
  boolean hasMarkerAfter(int offset) throws IOException {
    ReadBuffer buffer = new ReadBuffer();
    long fileSize = file.size();
    for (int start = offset + 1;
        start + MARKER_BYTES <= fileSize;
        start += ReadBuffer.MAX_READ_BYTES - MARKER_BYTES) {
      ByteBuffer block =
          ByteBuffer.wrap(
              ReadBuffer.readFully(
                  file, start, (int) Math.min(ReadBuffer.MAX_READ_BYTES, fileSize - start)));
      for (int index = 0; index + MARKER_BYTES <= block.limit(); index++) {
        if (block.getInt(index) == -number && hasMarkerAt(start + index, buffer)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether segment {@code number} has records in {@code file}, whatever its header says.
   */
  static boolean hasFirstMarker(DiskFile file, int number) throws IOException {
    byte[] bytes = new ReadBuffer().read(file, HEADER_BYTES, MARKER_BYTES);
    return bytes != null && ByteBuffer.wrap(bytes).getInt() == -number;
  }

  /** Returns the body of the record at {@code offset}, or null if no valid record starts there. */
  byte @Nullable [] readRecord(int offset, ReadBuffer buffer) throws IOException {
    byte[] headerBytes = buffer.read(file, offset, RECORD_HEADER_BYTES);
    if (headerBytes == null) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(headerBytes);
    int length = header.getInt();
    byte[] body = length <= 0 ? null : buffer.read(file, offset + RECORD_HEADER_BYTES, length);
    return body != null && header.getInt() == computeChecksum(salt, body, length) ? body : null;
  }

  private static int computeChecksum(long salt, byte[] bytes, int length) {
    CRC32C checksum = startChecksum(salt);
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  private static CRC32C startChecksum(long salt) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(salt).array());
    return checksum;
  }

  /** Reads ahead in one file, so that small neighboring records cost one system call. */
  static final class ReadBuffer {

    private static final int READ_AHEAD_BYTES = 16 << 10;

    /** The JDK keeps a direct buffer per thread that is as large as its largest heap read. */
    private static final int MAX_READ_BYTES = 256 << 10;

    private byte[] bytes = new byte[0];
    private int startOffset;
    private long fileSize = -1;

    /** Returns the bytes at {@code offset}, or null if the file ends before them. */
    byte @Nullable [] read(DiskFile file, int offset, int length) throws IOException {
      if (fileSize < 0) {
        fileSize = file.size();
      }
      if ((long) offset + length > fileSize) {
        return null;
      }
      if (length > READ_AHEAD_BYTES) {
        return readFully(file, offset, length);
      }
      if (offset < startOffset || offset + length > startOffset + bytes.length) {
        bytes = readFully(file, offset, (int) Math.min(READ_AHEAD_BYTES, fileSize - offset));
        startOffset = offset;
      }
      return Arrays.copyOfRange(bytes, offset - startOffset, offset - startOffset + length);
    }

    private static byte[] readFully(DiskFile file, int offset, int length) throws IOException {
      byte[] result = new byte[length];
      for (int done = 0; done < length; done += MAX_READ_BYTES) {
        file.read(
            (long) offset + done,
            ByteBuffer.wrap(result, done, Math.min(MAX_READ_BYTES, length - done)));
      }
      return result;
    }
  }
}
