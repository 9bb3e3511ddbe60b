package dev.muro.exec.column;

import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Encodes longs as bit-packed offsets from their minimum, or as runs of equal values. */
final class LongPacker {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** A wider value could straddle nine bytes, so it takes all 64 bits. */
  private static final int MAX_PACKED_BITS = 56;

  private static final int MIN_MEAN_RUN_LENGTH = 4;

  private byte[] packed = {};
  private long[] runValues = {};
  private long[] runLengths = {};

  /** Appends the first {@code count} of {@code values}. */
  void writeLongs(BytesWriter writer, long[] values, int count) {
    int runCount = Math.min(count, 1);
    for (int index = 1; index < count; index++) {
      runCount += values[index] == values[index - 1] ? 0 : 1;
    }
    if (runCount > count / MIN_MEAN_RUN_LENGTH || runCount <= 1) {
      writePacked(writer.writeVarInt(0), values, count);
      return;
    }
    reserveRuns(runCount);
    int run = -1;
    for (int index = 0; index < count; index++) {
      if (index == 0 || values[index] != values[index - 1]) {
        runValues[++run] = values[index];
        runLengths[run] = 0;
      }
      runLengths[run]++;
    }
    writePacked(writer.writeVarInt(runCount), runValues, runCount);
    writePacked(writer, runLengths, runCount);
  }

  /** Reads {@code count} longs from {@code reader}, whose backing array is {@code data}. */
  void readLongs(BytesReader reader, byte[] data, long[] values, int count) {
    int runCount = reader.readVarInt();
    if (runCount == 0) {
      readPacked(reader, data, values, count);
      return;
    }
    reserveRuns(runCount);
    readPacked(reader, data, runValues, runCount);
    readPacked(reader, data, runLengths, runCount);
    int position = 0;
    for (int run = 0; run < runCount; run++) {
      int end = position + (int) runLengths[run];
      Arrays.fill(values, position, end, runValues[run]);
      position = end;
    }
  }

  private void reserveRuns(int runCount) {
    if (runValues.length < runCount) {
      runValues = new long[2 * runCount];
      runLengths = new long[2 * runCount];
    }
  }

  private void writePacked(BytesWriter writer, long[] values, int count) {
    long minimum = count == 0 ? 0 : values[0];
    long maximum = minimum;
    for (int index = 1; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    int neededBits = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    int bitWidth = neededBits > MAX_PACKED_BITS ? Long.SIZE : neededBits;
    int length = getPackedLength(count, bitWidth);
    if (packed.length < length + Long.BYTES) {
      packed = new byte[2 * length + Long.BYTES];
    }
    long word = 0;
    int usedBits = 0;
    int position = 0;
    for (int index = 0; index < count; index++) {
      long offset = values[index] - minimum;
      word |= offset << usedBits;
      usedBits += bitWidth;
      if (usedBits >= Long.SIZE) {
        LONG_VIEW.set(packed, position, word);
        position += Long.BYTES;
        usedBits -= Long.SIZE;
        word = usedBits == 0 ? 0 : offset >>> (bitWidth - usedBits);
      }
    }
    LONG_VIEW.set(packed, position, word);
    writer.writeSignedVarLong(minimum).writeByte(bitWidth).writeRaw(packed, 0, length);
  }

  private static void readPacked(BytesReader reader, byte[] data, long[] values, int count) {
    long minimum = reader.readSignedVarLong();
    int bitWidth = reader.readByte();
    int start = reader.position();
    reader.skip(getPackedLength(count, bitWidth));
    if (bitWidth == 0) {
      Arrays.fill(values, 0, count, minimum);
      return;
    }
    long mask = -1L >>> (Long.SIZE - bitWidth);
    // The last values are read bytewise if a whole word would pass the end of the array.
    int wordCount = Math.clamp((data.length - start - 8L) * Byte.SIZE / bitWidth, 0, count);
    long bit = 0;
    for (int index = 0; index < wordCount; index++, bit += bitWidth) {
      long word = (long) LONG_VIEW.get(data, start + (int) (bit >>> 3));
      values[index] = minimum + (word >>> (bit & 7) & mask);
    }
    for (int index = wordCount; index < count; index++, bit += bitWidth) {
      int first = start + (int) (bit >>> 3);
      long word = 0;
      for (int last = Math.min(first + Long.BYTES, data.length) - 1; last >= first; last--) {
        word = word << Byte.SIZE | (data[last] & 0xff);
      }
      values[index] = minimum + (word >>> (bit & 7) & mask);
    }
  }

  private static int getPackedLength(int count, int bitWidth) {
    return Math.toIntExact(Math.ceilDiv((long) count * bitWidth, Byte.SIZE));
  }
}
