package dev.muro.storage.rocks;

import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.storage.buffer.NetWrites;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Encodes a batch in the format of RocksDB's write_batch.cc, which is also that of its log. The
 * batch then crosses JNI once instead of once per key. Not thread-safe.
 */
final class BatchEncoder {
  private static final int DELETION_TAG = 0x0;
  private static final int VALUE_TAG = 0x1;
  private static final int LOG_DATA_TAG = 0x3;
  private static final int RANGE_DELETION_TAG = 0xF;
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** The tag and the two lengths of a typical record. */
  private static final int RECORD_OVERHEAD_BYTES = 6;

  /** The tag, and a length in the five bytes of the longest varint. */
  private static final int PADDING_HEADER_BYTES = 6;

  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private BytesWriter retainedWriter = new BytesWriter();

  /** Returns an array that is valid until the next call. */
  byte[] encodeBatch(NetWrites writes) {
    List<Span> ranges =
        writes.getDeletedRanges().stream().filter(range -> !range.isEmpty()).toList();
    // The header is a sequence number, which RocksDB assigns, and the little-endian record count.
    BytesWriter writer =
        prepareWriter(
                HEADER_BYTES
                    + writes.getSizeBytes()
                    + RECORD_OVERHEAD_BYTES * (writes.getEntryCount() + 2))
            .writeLong(0)
            .writeInt(0);
    for (Span range : ranges) {
      writer.writeByte(RANGE_DELETION_TAG).writeBytes(range.start()).writeBytes(range.end());
    }
    int writeCount =
        writes.visitWrites(
            (data, keyOffset, valueOffset, endOffset, isDeletion) -> {
              writer.writeByte(isDeletion ? DELETION_TAG : VALUE_TAG);
              writer
                  .writeVarInt(valueOffset - keyOffset)
                  .writeRaw(data, keyOffset, valueOffset - keyOffset);
              if (!isDeletion) {
                writer
                    .writeVarInt(endOffset - valueOffset)
                    .writeRaw(data, valueOffset, endOffset - valueOffset);
              }
            });
    return appendPadding(writer)
        .putInt(Long.BYTES, Integer.reverseBytes(ranges.size() + writeCount))
        .array();
  }

  /** RocksDB copies a batch's whole array, so that is reused only for a similar size. */
  private BytesWriter prepareWriter(int sizeBytes) {
    if (sizeBytes > MAX_RETAINED_BYTES) {
      return new BytesWriter(sizeBytes);
    }
    int capacity = retainedWriter.getBuffer().length;
    if (capacity < sizeBytes || capacity > 2 * sizeBytes) {
      retainedWriter = new BytesWriter(sizeBytes + sizeBytes / 8);
    }
    retainedWriter.clear();
    return retainedWriter;
  }

  /** Declares the rest of the array of {@code writer} as log data, which memtables ignore. */
  private static ByteBuffer appendPadding(BytesWriter writer) {
    int offset = writer.size();
    writer.writeRaw(new byte[PADDING_HEADER_BYTES], 0, PADDING_HEADER_BYTES);
    ByteBuffer batch =
        ByteBuffer.wrap(writer.getBuffer()).position(offset).put((byte) LOG_DATA_TAG);
    int length = batch.capacity() - writer.size();
    for (; batch.position() < writer.size() - 1; length >>>= 7) {
      batch.put((byte) (length | 0x80));
    }
    return batch.put((byte) length);
  }
}
