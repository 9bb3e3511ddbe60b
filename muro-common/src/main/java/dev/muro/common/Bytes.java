package dev.muro.common;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** An immutable byte string in unsigned lexicographic order. */
public final class Bytes implements Comparable<Bytes> {
  public static final Bytes EMPTY = new Bytes(new byte[0]);

  private static final int MAX_SHORT_LENGTH = 64;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] data;

  private Bytes(byte[] data) {
    this.data = data;
  }

  /** Takes ownership of {@code data}, which nobody may change afterwards. */
  public static Bytes wrap(byte[] data) {
    return new Bytes(data);
  }

  /** Returns the low byte of each of {@code values}. */
  public static Bytes of(int... values) {
    byte[] data = new byte[values.length];
    for (int index = 0; index < data.length; index++) {
      data[index] = (byte) values[index];
    }
    return new Bytes(data);
  }

  public static Bytes ofUtf8(String text) {
    return new Bytes(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the backing array, which the caller must not change. */
  public byte[] unwrap() {
    return data;
  }

  public byte[] toByteArray() {
    return data.clone();
  }

  public String toUtf8() {
    return new String(data, StandardCharsets.UTF_8);
  }

  public int length() {
    return data.length;
  }

  public boolean isEmpty() {
    return data.length == 0;
  }

  public byte get(int index) {
    return data[index];
  }

  /** Returns the bytes in [{@code start}, {@code end}). */
  public Bytes slice(int start, int end) {
    Objects.checkFromToIndex(start, end, data.length);
    return new Bytes(Arrays.copyOfRange(data, start, end));
  }

  public Bytes concat(Bytes suffix) {
    byte[] joined = Arrays.copyOf(data, data.length + suffix.data.length);
    System.arraycopy(suffix.data, 0, joined, data.length, suffix.data.length);
    return new Bytes(joined);
  }

  public boolean startsWith(Bytes prefix) {
    return data.length >= prefix.data.length
        && Arrays.equals(data, 0, prefix.data.length, prefix.data, 0, prefix.data.length);
  }

  /** Returns the smallest byte string above this one. */
  public Bytes successor() {
    return new Bytes(Arrays.copyOf(data, data.length + 1));
  }

  /** Returns the smallest byte string above all that start with this one. */
  public Bytes prefixEnd() {
    int length = data.length;
    while (length > 0 && data[length - 1] == (byte) 0xFF) {
      length--;
    }
    Invariants.check(length > 0, "prefix %s has no end", this);
    byte[] end = Arrays.copyOf(data, length);
    end[length - 1]++;
    return new Bytes(end);
  }

  public static Bytes min(Bytes first, Bytes second) {
    return first.compareTo(second) <= 0 ? first : second;
  }

  public static Bytes max(Bytes first, Bytes second) {
    return first.compareTo(second) >= 0 ? first : second;
  }

  @Override
  public int compareTo(Bytes other) {
    // Keys are a few words long, so this loop beats the vectorized comparison and its set-up.
    byte[] otherData = other.data;
    int length = Math.min(data.length, otherData.length);
    if (length < Long.BYTES || length > MAX_SHORT_LENGTH) {
      return Arrays.compareUnsigned(data, otherData);
    }
    for (int end = Long.BYTES; end < length + Long.BYTES; end += Long.BYTES) {
      int offset = Math.min(end, length) - Long.BYTES;
      long word = (long) WORD.get(data, offset);
      long otherWord = (long) WORD.get(otherData, offset);
      if (word != otherWord) {
        return Long.compareUnsigned(word, otherWord);
      }
    }
    return data.length - otherData.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes bytes && Arrays.equals(data, bytes.data);
  }

  @Override
  public int hashCode() {
    // Arrays.hashCode gives three million consecutive integer keys only about 50,000 values.
    CRC32C checksum = new CRC32C();
    checksum.update(data, 0, data.length);
    return (int) checksum.getValue();
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(data);
  }
}
