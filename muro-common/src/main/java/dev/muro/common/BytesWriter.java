package dev.muro.common;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds a byte string. Fixed-width numbers are big-endian. */
public final class BytesWriter {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** From this length, immutable content is referenced instead of growing the buffer for it. */
  private static final int MIN_REFERENCED_BYTES = 1024;

  /** Content that belongs before the byte at {@code position} of the buffer. */
  private record Reference(int position, Bytes source, int offset, int length) {}

  private byte[] buffer;

  /** The used part of {@link #buffer}. */
  private int size;

  private @Nullable List<Reference> references;
  private int referencedBytes;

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

  /** Writes the lowest {@code byteCount} bytes of {@code value}, up to eight. */
  public BytesWriter writeLowBytes(long value, int byteCount) {
    if (buffer.length - size >= Long.BYTES) {
      LONG.set(buffer, size, value << (Long.SIZE - byteCount * Byte.SIZE));
      size += byteCount;
    } else {
      for (int index = byteCount - 1; index >= 0; index--) {
        writeByte((int) (value >> (index * Byte.SIZE)));
      }
    }
    return this;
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
    return writeImmutable(bytes.unwrap(), 0, bytes.length());
  }

  /** Like {@link #writeRaw}, for a {@code source} that never changes, and may be copied later. */
  public BytesWriter writeImmutable(byte[] source, int offset, int length) {
    if (length < MIN_REFERENCED_BYTES || length <= buffer.length - size) {
      return writeRaw(source, offset, length);
    }
    Objects.checkFromIndexSize(offset, length, source.length);
    if (references == null) {
      references = new ArrayList<>();
    }
    references.add(new Reference(size, Bytes.wrap(source), offset, length));
    referencedBytes = Math.addExact(referencedBytes, length);
    return this;
  }

  public BytesWriter writeRaw(byte[] source, int offset, int length) {
    reserveCapacity(length);
    System.arraycopy(source, offset, buffer, size, length);
    size += length;
    return this;
  }

  public int size() {
    return size + referencedBytes;
  }

  /** Returns the array whose first {@link #size} bytes were written, until the next write. */
  public byte[] getBuffer() {
    if (references != null) {
      byte[] joined = joinContent(Math.max(size(), 2 * buffer.length));
      int joinedSize = size();
      clear();
      buffer = joined;
      size = joinedSize;
    }
    return buffer;
  }

  /** Keeps only the first {@code length} bytes. */
  public void truncate(int length) {
    var _ = getBuffer();
    size = Objects.checkIndex(length, size + 1);
  }

  public void clear() {
    size = 0;
    references = null;
    referencedBytes = 0;
  }

  public Bytes toBytes() {
    return Bytes.wrap(references == null ? Arrays.copyOf(buffer, size) : joinContent(size()));
  }

  /** Returns the content in order, as views that are valid until the next write. */
  public List<ByteBuffer> listParts() {
    List<ByteBuffer> parts = new ArrayList<>(1);
    int position = 0;
    for (Reference reference : references == null ? List.<Reference>of() : references) {
      parts.add(ByteBuffer.wrap(buffer, position, reference.position() - position));
      parts.add(
          ByteBuffer.wrap(reference.source().unwrap(), reference.offset(), reference.length()));
      position = reference.position();
    }
    parts.add(ByteBuffer.wrap(buffer, position, size - position));
    return parts;
  }

  private byte[] joinContent(int capacity) {
    ByteBuffer joined = ByteBuffer.allocate(capacity);
    listParts().forEach(joined::put);
    return joined.array();
  }

  private void reserveCapacity(int byteCount) {
    if (byteCount > buffer.length - size) {
      // The slack keeps a few bytes after a large value from doubling the buffer.
      buffer =
          Arrays.copyOf(buffer, Math.max(Math.addExact(size, byteCount + 64), buffer.length * 2));
    }
  }
}
