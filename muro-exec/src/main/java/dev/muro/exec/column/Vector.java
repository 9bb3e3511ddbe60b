package dev.muro.exec.column;

import dev.muro.common.Bytes;
import dev.muro.types.DateTimes;
import dev.muro.types.ValueSink;
import dev.muro.types.Values;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A growable, reusable column of SQL values. The values choose the {@link VectorKind}; one that
 * does not fit converts the vector to objects, so no value ever changes. Not thread-safe.
 */
public final class Vector implements ValueSink {
  /** Longer strings stay objects, so that repeating one in a join does not copy it. */
  public static final int MAX_SLICE_BYTES = 4096;

  /** The highest scale whose power of ten fits in a long. */
  public static final int MAX_SCALE = 18;

  private static final long[] NO_LONGS = {};
  private static final boolean[] NO_NULLS = {};
  private static final byte[] NO_BYTES = {};
  private static final @Nullable Object[] NO_OBJECTS = {};

  private VectorKind kind = VectorKind.NULL;
  private int scale;
  private int size;

  /** Has the vector's capacity for every kind. The element of a NULL slice is a valid slice. */
  private long[] longs = NO_LONGS;

  /** Valid, and as long as {@code longs}, only if {@code mayHaveNulls}. */
  private boolean[] nulls = NO_NULLS;

  private boolean mayHaveNulls;

  /** What the slices refer to: {@code ownBytes}, or after a gather the bytes of its source. */
  private byte[] bytes = NO_BYTES;

  private byte[] ownBytes = NO_BYTES;
  private int byteCount;
  private @Nullable Object[] objects = NO_OBJECTS;
  private long objectBytes;

  /** Packs a slice into a long. */
  public static long createSlice(int offset, int length) {
    return (long) offset << Integer.SIZE | length;
  }

  public static int getSliceOffset(long slice) {
    return (int) (slice >>> Integer.SIZE);
  }

  public static int getSliceLength(long slice) {
    return (int) slice;
  }

  public VectorKind getKind() {
    return kind;
  }

  /** Returns the scale of a {@code NUMERIC} vector, and 0 for any other. */
  public int getScale() {
    return scale;
  }

  public int size() {
    return size;
  }

  /** Returns the backing array, which may be longer than the vector. */
  public long[] getLongs() {
    return longs;
  }

  /** Returns the null mask, or null if no value is NULL. */
  public boolean @Nullable [] getNulls() {
    return mayHaveNulls ? nulls : null;
  }

  /** Returns the array that the slices refer to. */
  public byte[] getBytes() {
    return bytes;
  }

  public boolean isNull(int index) {
    return mayHaveNulls && nulls[index];
  }

  /** Returns whether equal longs of both vectors mean equal values, and the reverse. */
  public boolean isComparableByLong(Vector other) {
    return kind == other.kind && scale == other.scale && kind.isOrderedByLong();
  }

  /** Estimates the retained heap, including unused capacity. */
  public long estimateHeapBytes() {
    return 8L * longs.length + nulls.length + ownBytes.length + 4L * objects.length + objectBytes;
  }

  /** Removes all values and keeps the buffers. */
  public void clear() {
    reset(VectorKind.NULL, 0, 0);
  }

  /** Replaces the content with {@code newSize} values, and returns the array to write them to. */
  public long[] reset(VectorKind newKind, int newScale, int newSize) {
    if (kind == VectorKind.OBJECT) {
      Arrays.fill(objects, 0, size, null);
      objectBytes = 0;
    }
    kind = newKind;
    scale = newScale;
    size = 0;
    mayHaveNulls = false;
    bytes = ownBytes;
    byteCount = 0;
    reserveRows(newSize);
    size = newSize;
    return longs;
  }

  /**
   * Like {@link #reset}, for slices of the first {@code sourceLength} bytes of {@code source},
   * which are not copied. None may be longer than {@link #MAX_SLICE_BYTES}.
   */
  public long[] resetToSlices(VectorKind newKind, byte[] source, int sourceLength, int newSize) {
    long[] slices = reset(newKind, 0, newSize);
    bytes = source;
    byteCount = sourceLength;
    return slices;
  }

  /** Returns the null mask for writing. */
  public boolean[] enableNulls() {
    if (!mayHaveNulls) {
      nulls = nulls.length < longs.length ? new boolean[longs.length] : nulls;
      Arrays.fill(nulls, 0, size, false);
      mayHaveNulls = true;
    }
    return nulls;
  }

  /** Sets every row to NULL that is NULL in {@code source}. */
  public void addNullsOf(Vector source) {
    if (source.mayHaveNulls) {
      boolean[] mask = enableNulls();
      for (int index = 0; index < size; index++) {
        mask[index] |= source.nulls[index];
      }
    }
  }

  /** Replaces the content with {@code count} NULLs. */
  public void fillNulls(int count) {
    Arrays.fill(reset(VectorKind.NULL, 0, count), 0, count, 0);
    Arrays.fill(enableNulls(), 0, count, true);
  }

  /** Returns the value at {@code index} as the object that {@link Values} describes. */
  public @Nullable Object getValue(int index) {
    if (isNull(index)) {
      return null;
    }
    long value = longs[index];
    int offset = getSliceOffset(value);
    return switch (kind) {
      case TEXT -> new String(bytes, offset, getSliceLength(value), StandardCharsets.UTF_8);
      case BINARY -> Bytes.wrap(Arrays.copyOfRange(bytes, offset, offset + getSliceLength(value)));
      case OBJECT -> objects[index];
      default -> toValue(kind, scale, value);
    };
  }

  @Override
  public void appendInteger(long value) {
    appendLong(VectorKind.INTEGER, 0, value);
  }

  @Override
  public void appendNumeric(long unscaledValue, int valueScale) {
    if (valueScale >= 0 && valueScale <= MAX_SCALE) {
      appendLong(VectorKind.NUMERIC, valueScale, unscaledValue);
    } else {
      appendObject(BigDecimal.valueOf(unscaledValue, valueScale));
    }
  }

  @Override
  public void appendDate(long epochDay) {
    appendLong(VectorKind.DATE, 0, epochDay);
  }

  @Override
  public void appendTimestamp(long epochMicros, boolean hasTimeZone) {
    appendLong(hasTimeZone ? VectorKind.TIMESTAMPTZ : VectorKind.TIMESTAMP, 0, epochMicros);
  }

  @Override
  public boolean tryAppendLongs(long[] values, int count) {
    if (!kind.isOrderedByLong()) {
      return false;
    }
    reserveRows(size + count);
    System.arraycopy(values, 0, longs, size, count);
    if (mayHaveNulls) {
      Arrays.fill(nulls, size, size + count, false);
    }
    size += count;
    return true;
  }

  @Override
  public void appendText(byte[] utf8, int offset, int length) {
    appendSlice(VectorKind.TEXT, utf8, offset, length);
  }

  @Override
  public void appendValue(@Nullable Object value) {
    switch (value) {
      case null -> appendNull();
      case Object _ when kind == VectorKind.OBJECT -> appendObject(value);
      case Long number -> appendLong(VectorKind.INTEGER, 0, number);
      case BigDecimal number
          when number.precision() <= MAX_SCALE
              && number.scale() >= 0
              && number.scale() <= MAX_SCALE ->
          appendLong(
              VectorKind.NUMERIC,
              number.scale(),
              number.scaleByPowerOfTen(number.scale()).longValue());
      case String text when text.length() <= MAX_SLICE_BYTES -> {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        appendSlice(VectorKind.TEXT, utf8, 0, utf8.length);
      }
      case Bytes binary when binary.length() <= MAX_SLICE_BYTES ->
          appendSlice(VectorKind.BINARY, binary.unwrap(), 0, binary.length());
      case Boolean flag -> appendLong(VectorKind.BOOLEAN, 0, flag ? 1 : 0);
      case Double number -> appendLong(VectorKind.FLOAT, 0, Double.doubleToLongBits(number));
      case LocalDate date -> appendLong(VectorKind.DATE, 0, date.toEpochDay());
      case LocalDateTime time -> appendLong(VectorKind.TIMESTAMP, 0, DateTimes.toEpochMicros(time));
      case Instant time -> appendLong(VectorKind.TIMESTAMPTZ, 0, DateTimes.toEpochMicros(time));
      default -> appendObject(value);
    }
  }

  /** Appends NULL. */
  public void appendNull() {
    reserveRows(size + 1);
    enableNulls()[size] = true;
    longs[size++] = 0;
  }

  /** Appends a value of a kind that is neither a slice nor an object. */
  public void appendLong(VectorKind valueKind, int valueScale, long value) {
    if (adoptKind(valueKind, valueScale)) {
      appendElement(value);
    } else {
      appendObject(toValue(valueKind, valueScale, value));
    }
  }

  /** Appends a copy of a slice of {@code source}. */
  public void appendSlice(VectorKind valueKind, byte[] source, int offset, int length) {
    if (length <= MAX_SLICE_BYTES && adoptKind(valueKind, 0)) {
      appendElement(createSlice(copyBytes(source, offset, length), length));
    } else if (valueKind == VectorKind.TEXT) {
      appendObject(new String(source, offset, length, StandardCharsets.UTF_8));
    } else {
      appendObject(Bytes.wrap(Arrays.copyOfRange(source, offset, offset + length)));
    }
  }

  /** Appends a copy of the value of {@code source} at {@code index}. */
  public void appendFrom(Vector source, int index) {
    long value = source.longs[index];
    if (source.isNull(index)) {
      appendNull();
    } else if (source.kind.isSlice()) {
      appendSlice(source.kind, source.bytes, getSliceOffset(value), getSliceLength(value));
    } else if (source.kind == VectorKind.OBJECT) {
      appendValue(source.objects[index]);
    } else {
      appendLong(source.kind, source.scale, value);
    }
  }

  /** Appends copies of {@code count} values: those at {@code rows}, or the first if it is null. */
  public void appendRows(Vector source, int @Nullable [] rows, int count) {
    if (source.mayHaveNulls
        || !source.kind.isOrderedByLong()
        || !adoptKind(source.kind, source.scale)) {
      for (int index = 0; index < count; index++) {
        appendFrom(source, rows == null ? index : rows[index]);
      }
      return;
    }
    reserveRows(size + count);
    if (rows == null) {
      System.arraycopy(source.longs, 0, longs, size, count);
    } else {
      for (int index = 0; index < count; index++) {
        longs[size + index] = source.longs[rows[index]];
      }
    }
    if (mayHaveNulls) {
      Arrays.fill(nulls, size, size + count, false);
    }
    size += count;
  }

  /**
   * Replaces the content with the values of {@code source} at {@code rows}. Slices are not copied,
   * so they are valid only until {@code source} is reused.
   */
  public void gather(Vector source, int[] rows, int count) {
    long[] output = reset(source.kind, source.scale, count);
    long[] input = source.longs;
    for (int index = 0; index < count; index++) {
      output[index] = input[rows[index]];
    }
    bytes = source.bytes;
    byteCount = source.byteCount;
    if (source.mayHaveNulls) {
      boolean[] mask = enableNulls();
      for (int index = 0; index < count; index++) {
        mask[index] = source.nulls[rows[index]];
      }
    }
    if (kind == VectorKind.OBJECT) {
      for (int index = 0; index < count; index++) {
        objects[index] = source.objects[rows[index]];
      }
    }
  }

  /** Returns whether the value at {@code index} is not distinct from one of {@code other}. */
  public boolean isEqual(int index, Vector other, int otherIndex) {
    if (kind == other.kind && kind.isSlice() && !isNull(index) && !other.isNull(otherIndex)) {
      long slice = longs[index];
      long otherSlice = other.longs[otherIndex];
      int offset = getSliceOffset(slice);
      int otherOffset = getSliceOffset(otherSlice);
      return Arrays.equals(
          bytes,
          offset,
          offset + getSliceLength(slice),
          other.bytes,
          otherOffset,
          otherOffset + getSliceLength(otherSlice));
    }
    return compare(index, other, otherIndex) == 0;
  }

  /** Compares two values like {@link Values#compare}. */
  public int compare(int index, Vector other, int otherIndex) {
    if (isNull(index) || other.isNull(otherIndex)) {
      return Boolean.compare(isNull(index), other.isNull(otherIndex));
    }
    long value = longs[index];
    long otherValue = other.longs[otherIndex];
    if (isComparableByLong(other)) {
      return Long.compare(value, otherValue);
    }
    if (kind == other.kind && kind.isSlice()) {
      // UTF-8 bytes have the order of their code points.
      int offset = getSliceOffset(value);
      int otherOffset = getSliceOffset(otherValue);
      return Arrays.compareUnsigned(
          bytes,
          offset,
          offset + getSliceLength(value),
          other.bytes,
          otherOffset,
          otherOffset + getSliceLength(otherValue));
    }
    return Values.compare(getValue(index), other.getValue(otherIndex));
  }

  /** Appends bytes for slices to refer to, and returns their offset. */
  @SuppressWarnings("ReferenceEquality") // Ownership is the identity of the array.
  int copyBytes(byte[] source, int offset, int length) {
    int end = Math.addExact(byteCount, length);
    if (bytes != ownBytes || end > ownBytes.length) {
      ownBytes = end > ownBytes.length ? new byte[Math.max(end, end + end / 2)] : ownBytes;
      System.arraycopy(bytes, 0, ownBytes, 0, byteCount);
      bytes = ownBytes;
    }
    System.arraycopy(source, offset, bytes, byteCount, length);
    byteCount = end;
    return end - length;
  }

  /** Converts a long of a kind that is neither a slice nor an object. */
  public static @Nullable Object toValue(VectorKind kind, int scale, long value) {
    return switch (kind) {
      case NULL -> null;
      case BOOLEAN -> value != 0;
      case INTEGER -> value;
      case NUMERIC -> BigDecimal.valueOf(value, scale);
      case FLOAT -> Double.longBitsToDouble(value);
      case DATE -> LocalDate.ofEpochDay(value);
      case TIMESTAMP -> DateTimes.toLocalDateTime(value);
      case TIMESTAMPTZ -> DateTimes.toInstant(value);
      case TEXT, BINARY, OBJECT -> throw new IllegalArgumentException(kind + " is not a long");
    };
  }

  /** Returns whether the vector can hold a value of this representation. */
  private boolean adoptKind(VectorKind valueKind, int valueScale) {
    if (kind == VectorKind.NULL) {
      kind = valueKind;
      scale = valueScale;
    }
    return kind == valueKind && scale == valueScale;
  }

  private void appendElement(long value) {
    reserveRows(size + 1);
    if (mayHaveNulls) {
      nulls[size] = false;
    }
    longs[size++] = value;
  }

  private void appendObject(@Nullable Object value) {
    if (kind != VectorKind.OBJECT) {
      objects = objects.length < longs.length ? new Object[longs.length] : objects;
      for (int index = 0; index < size; index++) {
        objects[index] = getValue(index);
        objectBytes += Values.estimateHeapBytes(objects[index]);
      }
      kind = VectorKind.OBJECT;
      scale = 0;
    }
    appendElement(0);
    objects[size - 1] = value;
    objectBytes += Values.estimateHeapBytes(value);
  }

  void reserveRows(int rowCount) {
    if (rowCount > longs.length) {
      longs = Arrays.copyOf(longs, Math.max(rowCount, longs.length + longs.length / 2 + 4));
      nulls = mayHaveNulls ? Arrays.copyOf(nulls, longs.length) : nulls;
    }
    if (kind == VectorKind.OBJECT && objects.length < longs.length) {
      objects = Arrays.copyOf(objects, longs.length);
    }
  }
}
