package dev.muro.common;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A fast 64-bit hash of a prefix of a byte array, for tables in memory. Not cryptographic. */
public final class PrefixHashes {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PrefixHashes() {}

  /** Hashes {@code kind} and the first {@code length} bytes of {@code data}. */
  public static long computeHash(byte kind, byte[] data, int length) {
    return computeHash(kind, data, 0, length);
  }

  /** As above, but without the bytes before {@code start}. */
  public static long computeHash(byte kind, byte[] data, int start, int length) {
    long hash = ((long) (length - start) << Byte.SIZE | kind) * MULTIPLIER;
    int offset = start;
    for (; offset + Long.BYTES <= length; offset += Long.BYTES) {
      hash = mixWord(hash, (long) LONG_VIEW.get(data, offset));
    }
    long lastWord = 0;
    for (; offset < length; offset++) {
      lastWord = lastWord << Byte.SIZE | (data[offset] & 0xFF);
    }
    return mixWord(mixWord(hash, lastWord), 0);
  }

  private static long mixWord(long hash, long word) {
    long product = (hash ^ word) * MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }
}
