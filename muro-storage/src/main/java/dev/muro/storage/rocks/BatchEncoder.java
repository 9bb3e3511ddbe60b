package dev.muro.storage.rocks;

import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.storage.buffer.NetWrites;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Encodes a batch in the format of RocksDB's write_batch.cc, which is also that of its log. The
 * batch then crosses JNI once instead of once per key.
 */
final class BatchEncoder {
  private static final int DELETION_TAG = 0x0;
  private static final int VALUE_TAG = 0x1;
  private static final int RANGE_DELETION_TAG = 0xF;
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** The tag and the two lengths of a typical record. */
  private static final int RECORD_OVERHEAD_BYTES = 6;

  private BatchEncoder() {}

  static byte[] encodeBatch(NetWrites writes) {
    List<Span> ranges =
        writes.getDeletedRanges().stream().filter(range -> !range.isEmpty()).toList();
    // The header is a sequence number, which RocksDB assigns, and the little-endian record count.
    BytesWriter writer =
        new BytesWriter(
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
    return ByteBuffer.wrap(writer.toBytes().unwrap())
        .putInt(Long.BYTES, Integer.reverseBytes(ranges.size() + writeCount))
        .array();
  }
}
