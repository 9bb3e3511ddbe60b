package dev.muro.storage.rocks;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.storage.WriteBatch;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
  private static final int RECORD_OVERHEAD_BYTES = 4;

  private BatchEncoder() {}

  static byte[] encodeBatch(WriteBatch batch) {
    List<Span> ranges =
        batch.getDeletedRanges().isEmpty()
            ? List.of()
            : batch.getDeletedRanges().stream().filter(range -> !range.isEmpty()).toList();
    Map<Bytes, @Nullable Bytes> writes = batch.getPointWrites();
    // The header is a sequence number, which RocksDB assigns, and the little-endian record count.
    BytesWriter writer =
        new BytesWriter(
                Math.toIntExact(
                    HEADER_BYTES
                        + batch.getSizeBytes()
                        + (long) RECORD_OVERHEAD_BYTES * writes.size()))
            .writeLong(0)
            .writeInt(Integer.reverseBytes(ranges.size() + writes.size()));
    for (Span range : ranges) {
      writer.writeByte(RANGE_DELETION_TAG).writeBytes(range.start()).writeBytes(range.end());
    }
    writes.forEach(
        (key, value) -> {
          writer.writeByte(value == null ? DELETION_TAG : VALUE_TAG).writeBytes(key);
          if (value != null) {
            writer.writeBytes(value);
          }
        });
    return writer.toBytes().unwrap();
  }
}
