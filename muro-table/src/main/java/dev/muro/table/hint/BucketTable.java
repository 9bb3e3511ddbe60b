package dev.muro.table.hint;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A hash table with entries of varying length, for values of any type.
 *
 * <p>An entry is 16 bits of its key's hash, so about one lookup in 8,000 of an absent key finds
 * another key's value; the index of a <em>template</em>; and the bits in which the value differs
 * from that template. A template has the number of those bits, whether the key's own values follow,
 * the number of bytes, and the minimum and bit width of each byte.
 *
 * @param buffer the bit offset of each bucket and of their end, the byte offset of each template,
 *     the templates, and the buckets' entries
 */
record BucketTable(int entryCount, int templateCount, ByteBuffer buffer) implements SegmentTable {
  static final int TEMPLATE_HEADER_BYTES = 4;
  private static final int ENTRIES_PER_BUCKET = 8;

  @Override
  public @Nullable Bytes findValue(Bytes indexKey, long hash) {
    int bucketCount = getBucketCount(entryCount);
    int bucket = getBucket(hash, bucketCount);
    int indexBits = countBits(templateCount - 1);
    int endOffset = buffer.getInt((bucket + 1) * Integer.BYTES);
    for (int offset = buffer.getInt(bucket * Integer.BYTES); offset < endOffset; ) {
      boolean matches = readBits(offset, Short.SIZE) == (hash & 0xffff);
      int templateIndex = readBits(offset + Short.SIZE, indexBits);
      int templateOffset = buffer.getInt((bucketCount + 1 + templateIndex) * Integer.BYTES);
      offset += Short.SIZE + indexBits;
      if (matches) {
        return readSuffix(templateOffset, offset, indexKey);
      }
      offset += buffer.getShort(templateOffset);
    }
    return null;
  }

  private Bytes readSuffix(int templateOffset, int firstBitOffset, Bytes indexKey) {
    int keyLength =
        buffer.get(templateOffset + 2) == 0 ? 0 : indexKey.length() - StorageKeys.KEY_SPACE_BYTES;
    int length = buffer.get(templateOffset + 3);
    byte[] suffix = new byte[length + keyLength];
    int bitOffset = firstBitOffset;
    for (int index = 0; index < length; index++) {
      int fieldOffset = templateOffset + TEMPLATE_HEADER_BYTES + 2 * index;
      int bitCount = buffer.get(fieldOffset + 1);
      suffix[index] = (byte) (buffer.get(fieldOffset) + readBits(bitOffset, bitCount));
      bitOffset += bitCount;
    }
    System.arraycopy(indexKey.unwrap(), indexKey.length() - keyLength, suffix, length, keyLength);
    return Bytes.wrap(suffix);
  }

  private int readBits(int bitOffset, int bitCount) {
    int word = buffer.getInt(bitOffset / Byte.SIZE);
    return (word >>> (Integer.SIZE - bitOffset % Byte.SIZE - bitCount)) & ((1 << bitCount) - 1);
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
