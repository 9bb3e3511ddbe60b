package dev.muro.pgwire.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A reusable buffer of outgoing messages, which fills in their length fields. */
final class MessageBuffer {
  /** Accesses a big-endian int in a byte array. */
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int INITIAL_BYTES = 2048;
  private static final int MAX_RETAINED_BYTES = 32 * 1024;

  private byte[] bytes = new byte[INITIAL_BYTES];
  private int position;

  /** The end of the last complete message. A message that failed halfway is overwritten. */
  private int completeLength;

  MessageBuffer beginMessage(char type) {
    position = completeLength;
    return putByte(type).putInt(0);
  }

  void endMessage() {
    INT.set(bytes, completeLength + 1, position - completeLength - 1);
    completeLength = position;
  }

  MessageBuffer putByte(int value) {
    reserveSpace(1);
    bytes[position++] = (byte) value;
    return this;
  }

  MessageBuffer putShort(int value) {
    return putInteger(value, Short.BYTES);
  }

  /** Appends the low {@code byteCount} bytes of {@code value}. */
  MessageBuffer putInteger(long value, int byteCount) {
    reserveSpace(Long.BYTES);
    LONG.set(bytes, position, value << (Long.SIZE - byteCount * Byte.SIZE));
    position += byteCount;
    return this;
  }

  MessageBuffer putInt(int value) {
    reserveSpace(Integer.BYTES);
    INT.set(bytes, position, value);
    position += Integer.BYTES;
    return this;
  }

  /** Appends the last {@code digitCount} decimal digits of {@code value}, which is not negative. */
  MessageBuffer putDigits(long value, int digitCount) {
    reserveSpace(digitCount);
    long rest = value;
    for (int index = digitCount - 1; index >= 0; index--, rest /= 10) {
      bytes[position + index] = (byte) ('0' + rest % 10);
    }
    position += digitCount;
    return this;
  }

  MessageBuffer putBytes(byte[] value) {
    return putBytes(value, 0, value.length);
  }

  MessageBuffer putBytes(byte[] source, int offset, int length) {
    reserveSpace(length);
    System.arraycopy(source, offset, bytes, position, length);
    position += length;
    return this;
  }

  /** Appends a zero-terminated string; a zero inside it would corrupt the message. */
  MessageBuffer putString(String value) {
    return putBytes(value.replace('\0', '?').getBytes(StandardCharsets.UTF_8)).putByte(0);
  }

  int getLength() {
    return completeLength;
  }

  void truncate(int length) {
    completeLength = length;
  }

  /** Sends the complete messages in one write, and empties the buffer. */
  void sendTo(ClientOutput connection, boolean releasesMemory) {
    int length = completeLength;
    completeLength = 0;
    if (length > 0) {
      connection.write(bytes, length);
    }
    if (releasesMemory && bytes.length > MAX_RETAINED_BYTES) {
      bytes = new byte[INITIAL_BYTES];
    }
  }

  private void reserveSpace(int length) {
    if (length > bytes.length - position) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, position + length));
    }
  }
}
