package dev.muro.storage.segment;

import dev.muro.common.BytesWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** Writes up to a block's longs in the smaller form of {@link PackedLongs}. Not thread-safe. */
final class PackedLongsWriter {
  /** A wider value could straddle nine bytes, so it takes all 64 bits. */
  private static final int MAX_PACKED_BITS = 56;

  private static final int CAPACITY = BlockBuilder.MAX_ROW_COUNT;
  private static final int SLOT_BITS = PackedLongs.computeIndexWidth(4 * CAPACITY);

  /** A hash table of the indexes into {@link #distinctValues}, each plus 1. */
  private final short[] slots = new short[1 << SLOT_BITS];

  private final long[] distinctValues = new long[CAPACITY];
  private final long[] indexes = new long[CAPACITY];
  private final byte[] packed = new byte[(CAPACITY + 1) * Long.BYTES];

  /** Appends the first {@code count} of {@code values}, of which there is at least one. */
  void writeLongs(BytesWriter output, long[] values, int count) {
    long minimum = values[0];
    long maximum = minimum;
    for (int index = 1; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    if (minimum == maximum) {
      output.writeByte(0).writeSignedVarLong(minimum);
      return;
    }
    int distinctCount = buildDictionary(values, count);
    long step = maximum - minimum < 0 ? 1 : computeStep(distinctCount, minimum);
    int neededBits = Long.SIZE - Long.numberOfLeadingZeros((maximum - minimum) / step);
    int width = neededBits > MAX_PACKED_BITS ? Long.SIZE : neededBits;
    int indexWidth = PackedLongs.computeIndexWidth(distinctCount);
    boolean usesDictionary = distinctCount * width + count * indexWidth < count * width;
    output
        .writeByte(usesDictionary ? width | PackedLongs.DICTIONARY_FLAG : width)
        .writeSignedVarLong(minimum)
        .writeVarLong(step);
    if (usesDictionary) {
      packBits(
          output.writeVarInt(distinctCount), distinctValues, distinctCount, minimum, step, width);
      packBits(output, indexes, count, 0, 1, indexWidth);
    } else {
      packBits(output, values, count, minimum, step, width);
    }
  }

  /** Fills {@link #distinctValues} and {@link #indexes}, and returns the distinct count. */
  private int buildDictionary(long[] values, int count) {
    Arrays.fill(slots, (short) 0);
    int distinctCount = 0;
    for (int row = 0; row < count; row++) {
      int slot = (int) (HashCommon.mix(values[row]) >>> (Long.SIZE - SLOT_BITS));
      while (slots[slot] != 0 && distinctValues[slots[slot] - 1] != values[row]) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        distinctValues[distinctCount++] = values[row];
        slots[slot] = (short) distinctCount;
      }
      indexes[row] = slots[slot] - 1L;
    }
    return distinctCount;
  }

  /** Returns the greatest common divisor of the offsets, such as a second for many timestamps. */
  private long computeStep(int distinctCount, long minimum) {
    long divisor = 0;
    for (int index = 0; index < distinctCount && divisor != 1; index++) {
      for (long other = distinctValues[index] - minimum; other != 0; ) {
        long remainder = divisor % other;
        divisor = other;
        other = remainder;
      }
    }
    return divisor;
  }

  private void packBits(
      BytesWriter output, long[] values, int count, long minimum, long step, int width) {
    int length = PackedLongs.computePackedBytes(count, width);
    long pendingBits = 0;
    for (int index = 0, bitIndex = 0; index < count; index++, bitIndex += width) {
      long offset = step == 1 ? values[index] - minimum : (values[index] - minimum) / step;
      long word = pendingBits | offset << (bitIndex & 7);
      PackedLongs.LONG_VIEW.set(packed, bitIndex >>> 3, word);
      pendingBits = width == Long.SIZE ? 0 : word >>> (((bitIndex & 7) + width) & ~7);
    }
    output.writeRaw(packed, 0, length);
  }
}
