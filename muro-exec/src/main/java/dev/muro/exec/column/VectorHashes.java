package dev.muro.exec.column;

import dev.muro.common.Bytes;
import dev.muro.types.Values;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Hashes rows so that equal values hash alike on every node and in every representation. */
public final class VectorHashes {
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final long NULL_BITS = 0x5851f42d4c957f2dL;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private VectorHashes() {}

  /** Returns the hash of each row of {@code keys}, in {@code buffer} if that is long enough. */
  public static long[] hashRows(ColumnBatch keys, long[] buffer) {
    int count = keys.getRowCount();
    long[] hashes = buffer.length < count ? new long[count] : buffer;
    boolean startsWithLongs = keys.getWidth() > 0 && hasPlainLongs(keys.getColumn(0));
    if (startsWithLongs) {
      long[] values = keys.getColumn(0).getLongs();
      for (int index = 0; index < count; index++) {
        hashes[index] = mixBits(values[index]);
      }
    } else {
      Arrays.fill(hashes, 0, count, 0);
    }
    for (int column = startsWithLongs ? 1 : 0; column < keys.getWidth(); column++) {
      addColumn(keys.getColumn(column), count, hashes);
    }
    return hashes;
  }

  /** Returns a hash of a slice of {@code data} whose high bits are well mixed. */
  static long hashBytes(byte[] data, int offset, int length) {
    long hash = length;
    int end = offset + length;
    int position = offset;
    for (; position + Long.BYTES <= end; position += Long.BYTES) {
      hash = mixBits(hash + (long) LONG_VIEW.get(data, position));
    }
    long tail = 0;
    if (position + Long.BYTES <= data.length) {
      tail = (long) LONG_VIEW.get(data, position) & ~(-1L << (Byte.SIZE * (end - position)));
    } else {
      for (int index = end - 1; index >= position; index--) {
        tail = tail << Byte.SIZE | (data[index] & 0xff);
      }
    }
    return (hash + tail) * MULTIPLIER;
  }

  private static boolean hasPlainLongs(Vector vector) {
    return vector.getKind().isOrderedByLong()
        && vector.getScale() == 0
        && vector.getNulls() == null;
  }

  private static void addColumn(Vector vector, int count, long[] hashes) {
    long[] values = vector.getLongs();
    if (hasPlainLongs(vector)) {
      for (int index = 0; index < count; index++) {
        hashes[index] = mixBits(hashes[index] + values[index]);
      }
    } else {
      for (int index = 0; index < count; index++) {
        hashes[index] = mixBits(hashes[index] + computeBits(vector, index));
      }
    }
  }

  private static long computeBits(Vector vector, int index) {
    if (vector.isNull(index)) {
      return NULL_BITS;
    }
    long value = vector.getLongs()[index];
    return switch (vector.getKind()) {
      case NULL, BOOLEAN, INTEGER, DATE, TIMESTAMP, TIMESTAMPTZ -> value;
      case NUMERIC -> computeNumericBits(value, vector.getScale());
      case FLOAT -> Double.doubleToLongBits(Double.longBitsToDouble(value) + 0.0);
      case TEXT, BINARY ->
          hashBytes(vector.getBytes(), Vector.getSliceOffset(value), Vector.getSliceLength(value));
      case OBJECT -> computeObjectBits(vector.getValue(index));
    };
  }

  /** Only numerics, strings and types without a primitive form are ever held as objects. */
  private static long computeObjectBits(@Nullable Object value) {
    return switch (value) {
      case String text -> computeObjectBits(Bytes.ofUtf8(text));
      case Bytes binary -> hashBytes(binary.unwrap(), 0, binary.length());
      case BigDecimal number -> {
        BigDecimal stripped = number.stripTrailingZeros();
        BigDecimal plain = stripped.scale() < 0 ? stripped.setScale(0) : stripped;
        BigInteger unscaled = plain.unscaledValue();
        yield unscaled.bitLength() < Long.SIZE
            ? computeNumericBits(unscaled.longValue(), plain.scale())
            : plain.hashCode();
      }
      case null, default -> Values.hash(value);
    };
  }

  private static long computeNumericBits(long unscaled, int scale) {
    long digits = unscaled;
    int remainingScale = scale;
    for (; remainingScale > 0 && digits % 10 == 0; remainingScale--) {
      digits /= 10;
    }
    return digits + remainingScale * MULTIPLIER;
  }

  private static long mixBits(long bits) {
    long mixed = (bits ^ (bits >>> 32)) * MULTIPLIER;
    mixed = (mixed ^ (mixed >>> 29)) * 0xbf58476d1ce4e5b9L;
    return mixed ^ (mixed >>> 32);
  }
}
