package dev.muro.common;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Builds a byte string. Fixed-width numbers are big-endian. */
public final class BytesWriter {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private byte[] buffer;
  private int size;

  public BytesWriter() {
    this(64);
  }

  public BytesWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  public BytesWriter writeByte(int value) {
    reserveCapacity(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public BytesWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public BytesWriter writeInt(int value) {
    reserveCapacity(Integer.BYTES);
    INT.set(buffer, size, value);
    size += Integer.BYTES;
    return this;
  }

  public BytesWriter writeLong(long value) {
    return writeInt((int) (value >>> 32)).writeInt((int) value);
  }

  public BytesWriter writeDouble(double value) {
    return writeLong(Double.doubleToRawLongBits(value));
  }

  public BytesWriter writeVarInt(int value) {
    return writeVarLong(Integer.toUnsignedLong(value));
  }

  /** Writes 7 bits per byte, the lowest first. */
  public BytesWriter writeVarLong(long value) {
    reserveCapacity(10);
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      buffer[size++] = (byte) (rest | 0x80);
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  public BytesWriter writeSignedVarLong(long value) {
    return writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes the length and the content. */
  public BytesWriter writeBytes(Bytes bytes) {
    return writeVarInt(bytes.length()).writeRaw(bytes);
  }

  /** Writes the length and the content in UTF-8. */
  public BytesWriter writeString(String text) {
    return writeBytes(Bytes.ofUtf8(text));
  }

  /** Writes the content without its length. */
  public BytesWriter writeRaw(Bytes bytes) {
    return writeRaw(bytes.unwrap(), 0, bytes.length());
  }

  public BytesWriter writeRaw(byte[] source, int offset, int length) {
    reserveCapacity(length);
    System.arraycopy(source, offset, buffer, size, length);
    size += length;
    return this;
  }

  public int size() {
    return size;
  }

  /** Returns the array whose first {@link #size} bytes were written, until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public void clear() {
    size = 0;
  }

  public Bytes toBytes() {
    return Bytes.wrap(Arrays.copyOf(buffer, size));
  }

  private void reserveCapacity(int byteCount) {
    if (byteCount > buffer.length - size) {
      // The slack keeps a few bytes after a large value from doubling the buffer.
      buffer =
          Arrays.copyOf(buffer, Math.max(Math.addExact(size, byteCount + 64), buffer.length * 2));
    }
  }
}
