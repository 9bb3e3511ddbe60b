package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A reusable view of bit-packed longs, each of which is read in constant time.
 *
 * <pre>
 * width and flag, minimum, [step], [distinct count], packed (value - minimum) / step, [indexes]
 * </pre>
 *
 * <p>With {@link #DICTIONARY_FLAG}, only the distinct values are packed, and an index per row
 * follows. The array must have {@link #PADDING_BYTES} after its content.
 */
final class PackedLongs {
  static final int PADDING_BYTES = Long.BYTES;
  static final int DICTIONARY_FLAG = 0x80;
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] data = Bytes.EMPTY.unwrap();
  private long minimum;
  private long step;
  private int width;
  private long mask;
  private int offset;

  /** 0 without a dictionary. */
  private int indexWidth;

  private int indexOffset;

  static int computePackedBytes(int count, int width) {
    return Math.ceilDiv(count * width, Byte.SIZE);
  }

  static int computeIndexWidth(int distinctCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(distinctCount - 1);
  }

  /** Points this view at the {@code count} longs that {@code reader} has next, and skips them. */
  void parse(BytesReader reader, int count) {
    data = reader.unwrap();
    int header = reader.readByte() & 0xFF;
    width = header & ~DICTIONARY_FLAG;
    minimum = reader.readSignedVarLong();
    indexWidth = 0;
    if (width == 0) {
      return;
    }
    mask = -1L >>> (Long.SIZE - width);
    step = reader.readVarLong();
    int packedCount = header == width ? count : reader.readVarInt();
    offset = reader.position();
    reader.skip(computePackedBytes(packedCount, width));
    if (header != width) {
      indexWidth = computeIndexWidth(packedCount);
      indexOffset = reader.position();
      reader.skip(computePackedBytes(count, indexWidth));
    }
  }

  boolean isConstant() {
    return width == 0;
  }

  long get(int row) {
    return width == 0 ? minimum : getPacked(indexWidth == 0 ? row : getIndex(row));
  }

  /** Copies the rows {@code start} to {@code end} to {@code output} from {@code outputIndex} on. */
  void copyRows(int start, int end, long[] output, int outputIndex) {
    int shift = outputIndex - start;
    if (width == 0) {
      Arrays.fill(output, outputIndex, end + shift, minimum);
    } else if (indexWidth == 0) {
      for (int row = start; row < end; row++) {
        output[row + shift] = getPacked(row);
      }
    } else {
      for (int row = start; row < end; row++) {
        output[row + shift] = getPacked(getIndex(row));
      }
    }
  }

  private long getPacked(int index) {
    return minimum + step * (readBits(offset, index * width) & mask);
  }

  private int getIndex(int row) {
    return (int) readBits(indexOffset, row * indexWidth) & ((1 << indexWidth) - 1);
  }

  private long readBits(int start, int bitIndex) {
    return (long) LONG_VIEW.get(data, start + (bitIndex >>> 3)) >>> (bitIndex & 7);
  }
}
