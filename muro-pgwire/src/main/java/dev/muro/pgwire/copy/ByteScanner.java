package dev.muro.pgwire.copy;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Skips the bytes that have no meaning in COPY's formats, eight at a time. */
final class ByteScanner {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final long firstPattern;
  private final long secondPattern;
  private final long thirdPattern;
  private final long fourthPattern;

  /** Creates a scanner that stops at the given ASCII characters, which may repeat. */
  ByteScanner(char first, char second, char third, char fourth) {
    firstPattern = first * LOW_BITS;
    secondPattern = second * LOW_BITS;
    thirdPattern = third * LOW_BITS;
    fourthPattern = fourth * LOW_BITS;
  }

  /**
   * Returns an index below {@code end} before which none of the characters occurs. It is that of
   * the first one, unless that is among the last eight bytes. {@code start} must be below {@code
   * end}.
   */
  int skipPlainBytes(byte[] bytes, int start, int end) {
    int index = start;
    for (; index + Long.BYTES < end; index += Long.BYTES) {
      long word = (long) WORD.get(bytes, index);
      long matches =
          markZeroBytes(word ^ firstPattern)
              | markZeroBytes(word ^ secondPattern)
              | markZeroBytes(word ^ thirdPattern)
              | markZeroBytes(word ^ fourthPattern);
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    return index;
  }

  /** Sets the high bit of the lowest zero byte, and possibly of bytes above it. */
  private static long markZeroBytes(long word) {
    return (word - LOW_BITS) & ~word & HIGH_BITS;
  }
}
