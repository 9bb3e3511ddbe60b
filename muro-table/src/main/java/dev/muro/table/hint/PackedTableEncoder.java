package dev.muro.table.hint;

import dev.muro.common.Bytes;
import dev.muro.txn.api.KeyValue;
import dev.muro.types.KeyCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes one {@link PackedTable}. */
final class PackedTableEncoder {
  /** Larger buckets need fewer bits of seeds per key, but exponentially more attempts. */
  private static final int KEYS_PER_BUCKET = 4;

  /** The last buckets need free slots to choose from. */
  private static final int KEYS_PER_SPARE_SLOT = 32;

  /** What the seeds and the spare slots add to a hashed key, approximately. */
  private static final int HASH_OVERHEAD_BITS = 4;

  /** Seeds rarely exceed 10,000, unless two keys have the same hash. */
  private static final int MAX_SEED = 1 << 20;

  private final List<KeyValue> entries;
  private final boolean endsWithKey;

  /** The integers of all values, entry by entry. */
  private final LongArrayList integers = new LongArrayList();

  private long[] bases = {};
  private byte[] bitCounts = {};

  private PackedTableEncoder(List<KeyValue> entries) {
    this.entries = entries;
    endsWithKey =
        entries.stream()
            .allMatch(
                entry -> {
                  int length = SegmentTable.countRepeatedKeyBytes(entry);
                  return length > 0 && length < entry.value().length();
                });
  }

  /**
   * Returns a table on the heap. Returns null unless all values are equally many ascending
   * integers, optionally followed by their key's values.
   */
  static @Nullable PackedTable tryEncodeTable(List<KeyValue> entries) {
    PackedTableEncoder encoder = new PackedTableEncoder(entries);
    if (entries.isEmpty() || !encoder.tryDecodeValues() || !encoder.tryMeasureColumns()) {
      return null;
    }
    PackedTable dense = encoder.tryEncodeDense();
    return dense == null ? encoder.tryEncodeHashed() : dense;
  }

  private boolean tryDecodeValues() {
    int columnCount = 0;
    for (KeyValue entry : entries) {
      Bytes value = entry.value();
      int length = value.length() - (endsWithKey ? SegmentTable.countRepeatedKeyBytes(entry) : 0);
      int firstIndex = integers.size();
      for (int start = 0, end; start < length; start = end) {
        end = KeyCodec.skipValue(value, start);
        if (end > length
            || !KeyCodec.isInteger(value, start, end)
            || KeyCodec.isDescending(value.get(start))) {
          return false;
        }
        integers.add(KeyCodec.readIntegerValue(value, start));
      }
      columnCount = firstIndex == 0 ? integers.size() : columnCount;
      if (columnCount == 0
          || integers.size() - firstIndex != columnCount
          || length > HintTable.MAX_SUFFIX_BYTES) {
        return false;
      }
    }
    bases = new long[columnCount];
    bitCounts = new byte[columnCount];
    return true;
  }

  private long getInteger(int entryIndex, int column) {
    return integers.getLong(entryIndex * bases.length + column);
  }

  private boolean tryMeasureColumns() {
    for (int index = 0; index < bases.length; index++) {
      int column = index;
      LongSummaryStatistics range =
          IntStream.range(0, entries.size())
              .mapToLong(entryIndex -> getInteger(entryIndex, column))
              .summaryStatistics();
      if (countBits(range.getMax() - range.getMin()) >= PackedTable.MAX_FIELD_BITS) {
        return false;
      }
      bases[column] = range.getMin() - (column == 0 ? 1 : 0);
      bitCounts[column] = (byte) countBits(range.getMax() - bases[column]);
    }
    return true;
  }

  /** Returns null if a key is no integer, or if the gaps would take more than hashing does. */
  private @Nullable PackedTable tryEncodeDense() {
    if (!entries.stream().map(KeyValue::key).allMatch(PackedTable::isIntegerKey)) {
      return null;
    }
    long[] keys =
        entries.stream().map(KeyValue::key).mapToLong(PackedTable::readIntegerKey).toArray();
    LongSummaryStatistics range = Arrays.stream(keys).summaryStatistics();
    long lastSlot = range.getMax() - range.getMin();
    PackedTable.Header header = createHeader((int) lastSlot + 1, 0, 0, range.getMin());
    int slotBits = header.computeSlotBits();
    long hashedBits =
        (long) keys.length * (slotBits + PackedTable.FINGERPRINT_BITS + HASH_OVERHEAD_BITS);
    if (lastSlot < 0 || lastSlot >= hashedBits / slotBits) {
      return null;
    }
    ByteBuffer buffer = allocateBuffer(header);
    for (int index = 0; index < keys.length; index++) {
      int slot = (int) (keys[index] - range.getMin());
      writeColumns(buffer, header.getSeedOffset(0) + slot * slotBits, index);
    }
    return new PackedTable(buffer);
  }

  private @Nullable PackedTable tryEncodeHashed() {
    long[] hashes = entries.stream().map(KeyValue::key).mapToLong(HintTable::hashKey).toArray();
    int slotCount = hashes.length + hashes.length / KEYS_PER_SPARE_SLOT + 1;
    int[] seeds = findSeeds(hashes, slotCount);
    if (seeds == null) {
      return null;
    }
    int seedBits = countBits(Arrays.stream(seeds).max().orElseThrow());
    PackedTable.Header header = createHeader(slotCount, seeds.length, seedBits, 0);
    ByteBuffer buffer = allocateBuffer(header);
    for (int bucket = 0; bucket < seeds.length; bucket++) {
      writeBits(buffer, header.getSeedOffset(bucket), seeds[bucket], seedBits);
    }
    for (int index = 0; index < hashes.length; index++) {
      long hash = hashes[index];
      int slot =
          PackedTable.selectSlot(
              hash, seeds[PackedTable.selectBucket(hash, seeds.length)], slotCount);
      int bitOffset = header.getSeedOffset(seeds.length) + slot * header.computeSlotBits();
      writeBits(buffer, bitOffset, PackedTable.getFingerprint(hash), PackedTable.FINGERPRINT_BITS);
      writeColumns(buffer, bitOffset + PackedTable.FINGERPRINT_BITS, index);
    }
    return new PackedTable(buffer);
  }

  /** Returns a seed for each bucket with which no two hashes share a slot, or null. */
  private static int @Nullable [] findSeeds(long[] hashes, int slotCount) {
    int[] seeds = new int[Math.ceilDiv(hashes.length, KEYS_PER_BUCKET)];
    List<LongArrayList> buckets =
        Stream.generate(() -> new LongArrayList(KEYS_PER_BUCKET)).limit(seeds.length).toList();
    for (long hash : hashes) {
      buckets.get(PackedTable.selectBucket(hash, seeds.length)).add(hash);
    }
    BitSet usedSlots = new BitSet(slotCount);
    // The largest buckets come first, while most slots are free.
    for (int bucket :
        IntStream.range(0, seeds.length)
            .boxed()
            .sorted(Comparator.comparingInt(index -> -buckets.get(index).size()))
            .toList()) {
      while (!tryOccupySlots(buckets.get(bucket), seeds[bucket], slotCount, usedSlots)) {
        if (++seeds[bucket] > MAX_SEED) {
          return null;
        }
      }
    }
    return seeds;
  }

  private static boolean tryOccupySlots(
      LongArrayList hashes, int seed, int slotCount, BitSet usedSlots) {
    for (int index = 0; index < hashes.size(); index++) {
      int slot = PackedTable.selectSlot(hashes.getLong(index), seed, slotCount);
      if (usedSlots.get(slot)) {
        for (int previous = 0; previous < index; previous++) {
          usedSlots.clear(PackedTable.selectSlot(hashes.getLong(previous), seed, slotCount));
        }
        return false;
      }
      usedSlots.set(slot);
    }
    return true;
  }

  private PackedTable.Header createHeader(
      int slotCount, int bucketCount, int seedBits, long firstKey) {
    return new PackedTable.Header(
        slotCount, bucketCount, seedBits, firstKey, endsWithKey, bases, bitCounts);
  }

  private static ByteBuffer allocateBuffer(PackedTable.Header header) {
    int bitCount =
        header.getSeedOffset(header.bucketCount()) + header.slotCount() * header.computeSlotBits();
    ByteBuffer buffer = ByteBuffer.allocate(bitCount / Byte.SIZE + Long.BYTES);
    header.writeTo(buffer);
    return buffer;
  }

  private void writeColumns(ByteBuffer buffer, int firstBitOffset, int entryIndex) {
    int bitOffset = firstBitOffset;
    for (int column = 0; column < bases.length; column++) {
      writeBits(
          buffer, bitOffset, getInteger(entryIndex, column) - bases[column], bitCounts[column]);
      bitOffset += bitCounts[column];
    }
  }

  private static void writeBits(ByteBuffer buffer, int bitOffset, long value, int bitCount) {
    int byteOffset = bitOffset / Byte.SIZE;
    buffer.putLong(
        byteOffset,
        buffer.getLong(byteOffset) | (value << (Long.SIZE - bitOffset % Byte.SIZE - bitCount)));
  }

  private static int countBits(long maxUnsignedValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(maxUnsignedValue);
  }
}
