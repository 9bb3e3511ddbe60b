package dev.muro.common;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link BytesWriter} wrote. Truncated input throws IndexOutOfBoundsException. */
public final class BytesReader {
  private final byte[] data;
  private int position;

  public BytesReader(Bytes bytes) {
    data = bytes.unwrap();
  }

  /** Returns the array that is being read, which the caller must not change. */
  public byte[] unwrap() {
    return data;
  }

  /** Returns the next byte without consuming it. */
  public byte peekByte() {
    return data[position];
  }

  public byte readByte() {
    return data[position++];
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return (readByte() << 24)
        | ((readByte() & 0xFF) << 16)
        | ((readByte() & 0xFF) << 8)
        | (readByte() & 0xFF);
  }

  public long readLong() {
    return ((long) readInt() << 32) | Integer.toUnsignedLong(readInt());
  }

  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  public int readVarInt() {
    return (int) readVarLong();
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("varint before position " + position + " exceeds 64 bits");
  }

  public long readSignedVarLong() {
    long encoded = readVarLong();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  public Bytes readBytes() {
    return readRaw(readVarInt());
  }

  public String readString() {
    int length = readVarInt();
    skip(length);
    return new String(data, position - length, length, StandardCharsets.UTF_8);
  }

  public Bytes readRaw(int length) {
    skip(length);
    return Bytes.wrap(Arrays.copyOfRange(data, position - length, position));
  }

  public void skip(int length) {
    Objects.checkFromIndexSize(position, length, data.length);
    position += length;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return data.length - position;
  }

  public boolean hasRemaining() {
    return position < data.length;
  }
}
