package dev.muro.table.hint;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.types.KeyCodec;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An array of slots of equal width, for values that consist of integers. Each integer is stored as
 * its distance from its column's base. That of the first column is at least 1, so 0 marks an empty
 * slot. See journal/packed-hints.md.
 *
 * <p>A <em>dense</em> table has a slot for each integer from its first key on, and is exact. Any
 * other finds the slot by a perfect hash function: the key's hash selects a bucket, whose seed is
 * mixed into that hash. Its slots start with a fingerprint, so one lookup in 256 of an absent key
 * finds another key's value.
 */
final class PackedTable implements SegmentTable {
  static final int FINGERPRINT_BITS = 8;

  /** A field is read with one unaligned load of eight bytes. */
  static final int MAX_FIELD_BITS = Long.SIZE - Byte.SIZE;

  /**
   * The start of the buffer. The buckets' seeds and then the slots follow it as bit fields.
   *
   * @param bucketCount 0 in a dense table
   * @param firstKey the key of a dense table's first slot
   * @param endsWithKey whether the key's values follow the stored integers in each value
   * @param bases by column
   * @param bitCounts by column
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Header(
      int slotCount,
      int bucketCount,
      int seedBits,
      long firstKey,
      boolean endsWithKey,
      long[] bases,
      byte[] bitCounts) {
    private static final int FIXED_BYTES = 2 * Integer.BYTES + Long.BYTES + 3;

    static Header readFrom(ByteBuffer source) {
      int columnCount = source.get();
      Header header =
          new Header(
              source.getInt(),
              source.getInt(),
              source.get(),
              source.getLong(),
              source.get() != 0,
              new long[columnCount],
              new byte[columnCount]);
      source.get(header.bitCounts).asLongBuffer().get(header.bases);
      return header;
    }

    void writeTo(ByteBuffer target) {
      target.put((byte) bases.length).putInt(slotCount).putInt(bucketCount).put((byte) seedBits);
      target.putLong(firstKey).put((byte) (endsWithKey ? 1 : 0));
      target.put(bitCounts).asLongBuffer().put(bases);
    }

    int getSeedOffset(int bucket) {
      return (FIXED_BYTES + bases.length * (Long.BYTES + 1)) * Byte.SIZE + bucket * seedBits;
    }

    int computeSlotBits() {
      int bitCount = bucketCount == 0 ? 0 : FINGERPRINT_BITS;
      for (byte columnBits : bitCounts) {
        bitCount += columnBits;
      }
      return bitCount;
    }
  }

  private final ByteBuffer buffer;
  private final Header header;
  private final int firstSlotOffset;
  private final int slotBits;

  PackedTable(ByteBuffer buffer) {
    this.buffer = buffer;
    header = Header.readFrom(buffer.duplicate().clear());
    firstSlotOffset = header.getSeedOffset(header.bucketCount);
    slotBits = header.computeSlotBits();
  }

  @Override
  public ByteBuffer buffer() {
    return buffer;
  }

  @Override
  public @Nullable Bytes findValue(Bytes indexKey, long hash) {
    int bitOffset = header.bucketCount == 0 ? findDenseSlot(indexKey) : findHashedSlot(hash);
    if (bitOffset < 0 || readBits(bitOffset, header.bitCounts[0]) == 0) {
      return null;
    }
    int keyLength = header.endsWithKey ? indexKey.length() - StorageKeys.KEY_SPACE_BYTES : 0;
    BytesWriter value = new BytesWriter(header.bases.length * (1 + Integer.BYTES) + keyLength);
    for (int column = 0; column < header.bases.length; column++) {
      long distance = readBits(bitOffset, header.bitCounts[column]);
      KeyCodec.writeIntegerValue(value, header.bases[column] + distance, false);
      bitOffset += header.bitCounts[column];
    }
    return value.writeRaw(indexKey.unwrap(), indexKey.length() - keyLength, keyLength).toBytes();
  }

  /** Returns the bit offset of the first column of {@code indexKey}, or -1. */
  private int findDenseSlot(Bytes indexKey) {
    if (!isIntegerKey(indexKey)) {
      return -1;
    }
    long slot = readIntegerKey(indexKey) - header.firstKey;
    return slot < 0 || slot >= header.slotCount ? -1 : firstSlotOffset + (int) slot * slotBits;
  }

  /** As {@link #findDenseSlot}, for the key with {@code hash}. */
  private int findHashedSlot(long hash) {
    int bucket = selectBucket(hash, header.bucketCount);
    long seed = readBits(header.getSeedOffset(bucket), header.seedBits);
    int bitOffset = firstSlotOffset + selectSlot(hash, seed, header.slotCount) * slotBits;
    return readBits(bitOffset, FINGERPRINT_BITS) == getFingerprint(hash)
        ? bitOffset + FINGERPRINT_BITS
        : -1;
  }

  private long readBits(int bitOffset, int bitCount) {
    long word = buffer.getLong(bitOffset / Byte.SIZE);
    return (word >>> (Long.SIZE - bitOffset % Byte.SIZE - bitCount)) & ((1L << bitCount) - 1);
  }

  static boolean isIntegerKey(Bytes indexKey) {
    return KeyCodec.isInteger(indexKey, StorageKeys.KEY_SPACE_BYTES, indexKey.length());
  }

  static long readIntegerKey(Bytes indexKey) {
    return KeyCodec.readIntegerValue(indexKey, StorageKeys.KEY_SPACE_BYTES);
  }

  static long getFingerprint(long hash) {
    return hash & ((1 << FINGERPRINT_BITS) - 1);
  }

  static int selectBucket(long hash, int bucketCount) {
    return (int) (((hash >>> Integer.SIZE) * bucketCount) >>> Integer.SIZE);
  }

  static int selectSlot(long hash, long seed, int slotCount) {
    return selectBucket(HashCommon.murmurHash3(hash + seed), slotCount);
  }
}
