package dev.muro.table.hint;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.KeyValue;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The hints of one range of an index, as an immutable hash table outside the heap. Nodes copy it as
 * it is.
 *
 * <p>An entry is 16 bits of its key's hash, so about one lookup in 8,000 of an absent key finds
 * another key's suffix; the index of a <em>template</em>; and the bits in which the suffix differs
 * from that template. A template has the number of those bits, whether the key's own values follow,
 * the number of bytes, and the minimum and bit width of each byte.
 *
 * @param span the index keys that it covers
 * @param timestamp the wall time at which the index was read
 * @param table the bit offset of each bucket and of their end, the byte offset of each template,
 *     the templates, and the buckets' entries
 */
record HintSegment(Span span, long timestamp, int entryCount, int templateCount, ByteBuffer table) {
  static final int TEMPLATE_HEADER_BYTES = 4;
  private static final int ENTRIES_PER_BUCKET = 8;

  /** A segment on the wire. */
  record Encoded(Span span, long timestamp, int entryCount, int templateCount, Bytes table) {
    HintSegment decode() {
      ByteBuffer copy = ByteBuffer.allocateDirect(table.length()).put(0, table.unwrap());
      return new HintSegment(span, timestamp, entryCount, templateCount, copy);
    }
  }

  static HintSegment build(Span span, long timestamp, List<KeyValue> indexEntries) {
    return new HintSegmentEncoder(indexEntries).encodeSegment(span, timestamp).decode();
  }

  /** Returns the same table for the keys in {@code limit}, which must overlap its span. */
  HintSegment restrictTo(Span limit) {
    return new HintSegment(
        Objects.requireNonNull(span.intersect(limit)), timestamp, entryCount, templateCount, table);
  }

  /** Returns the hint for {@code indexKey}, whose {@link HintTable#hashKey} is {@code hash}. */
  @Nullable Bytes findSuffix(Bytes indexKey, long hash) {
    int bucketCount = getBucketCount(entryCount);
    int bucket = getBucket(hash, bucketCount);
    int indexBits = countBits(templateCount - 1);
    int endOffset = table.getInt((bucket + 1) * Integer.BYTES);
    for (int offset = table.getInt(bucket * Integer.BYTES); offset < endOffset; ) {
      boolean matches = readBits(offset, Short.SIZE) == (hash & 0xffff);
      int templateIndex = readBits(offset + Short.SIZE, indexBits);
      int templateOffset = table.getInt((bucketCount + 1 + templateIndex) * Integer.BYTES);
      offset += Short.SIZE + indexBits;
      if (matches) {
        return readSuffix(templateOffset, offset, indexKey);
      }
      offset += table.getShort(templateOffset);
    }
    return null;
  }

  private Bytes readSuffix(int templateOffset, int firstBitOffset, Bytes indexKey) {
    int keyLength =
        table.get(templateOffset + 2) == 0 ? 0 : indexKey.length() - StorageKeys.KEY_SPACE_BYTES;
    int length = table.get(templateOffset + 3);
    byte[] suffix = new byte[length + keyLength];
    int bitOffset = firstBitOffset;
    for (int index = 0; index < length; index++) {
      int fieldOffset = templateOffset + TEMPLATE_HEADER_BYTES + 2 * index;
      int bitCount = table.get(fieldOffset + 1);
      suffix[index] = (byte) (table.get(fieldOffset) + readBits(bitOffset, bitCount));
      bitOffset += bitCount;
    }
    System.arraycopy(indexKey.unwrap(), indexKey.length() - keyLength, suffix, length, keyLength);
    return Bytes.wrap(suffix);
  }

  private int readBits(int bitOffset, int bitCount) {
    int word = table.getInt(bitOffset / Byte.SIZE);
    return (word >>> (Integer.SIZE - bitOffset % Byte.SIZE - bitCount)) & ((1 << bitCount) - 1);
  }

  Encoded encode() {
    byte[] copy = new byte[getSizeBytes()];
    table.get(0, copy);
    return new Encoded(span, timestamp, entryCount, templateCount, Bytes.wrap(copy));
  }

  int getSizeBytes() {
    return table.capacity();
  }

  /** Returns the bits that hold any number up to {@code maxValue}. */
  static int countBits(int maxValue) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(maxValue);
  }

  static int getBucketCount(int entryCount) {
    return entryCount / ENTRIES_PER_BUCKET + 1;
  }

  static int getBucket(long hash, int bucketCount) {
    return (int) ((hash >>> Integer.SIZE) % bucketCount);
  }
}
