package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.Span;
import dev.muro.storage.StoreKeys;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes versions. In both sections a stored value is a kind byte, the timestamp, and the user
 * value or a {@link VersionChain}. A history key escapes each 0x00 of the user key as 0x00 0xFF and
 * ends it with 0x00 0x01, so that the versions of one key are contiguous, newest first. That key
 * holds the timestamp of the entry's oldest version. Its value has that of the version that
 * superseded the entry instead, or its own if it is a tombstone.
 */
public final class VersionCodec {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final byte TOMBSTONE_KIND = 0;
  public static final byte VALUE_KIND = 1;
  static final byte CHAIN_KIND = 2;
  public static final int HEADER_LENGTH = 1 + Long.BYTES;
  private static final int HISTORY_SUFFIX_LENGTH = 2 + Long.BYTES;

  private VersionCodec() {}

  static Bytes encodeNewestKey(Bytes key) {
    byte[] encoded = new byte[1 + key.length()];
    encoded[0] = StoreKeys.NEWEST_VERSION_SECTION;
    System.arraycopy(key.unwrap(), 0, encoded, 1, key.length());
    return Bytes.wrap(encoded);
  }

  public static Bytes decodeNewestKey(Bytes storeKey) {
    return Bytes.wrap(Arrays.copyOfRange(storeKey.unwrap(), 1, storeKey.length()));
  }

  static BytesReader openNewestKey(Bytes storeKey) {
    return openReader(storeKey, 1);
  }

  static @Nullable BytesReader openValue(Bytes version) {
    return isTombstone(version) ? null : openReader(version, VersionChain.getValueOffset(version));
  }

  private static BytesReader openReader(Bytes bytes, int offset) {
    BytesReader reader = new BytesReader(bytes);
    reader.skip(offset);
    return reader;
  }

  public static Span getNewestRange(Span span) {
    return new Span(encodeNewestKey(span.start()), encodeNewestKey(span.end()));
  }

  static Bytes encodeHistoryKey(Bytes key, long timestamp) {
    byte[] source = key.unwrap();
    int zeroCount = 0;
    for (byte value : source) {
      zeroCount += value == 0 ? 1 : 0;
    }
    byte[] encoded = new byte[1 + source.length + zeroCount + HISTORY_SUFFIX_LENGTH];
    int offset = 0;
    encoded[offset++] = StoreKeys.HISTORY_SECTION;
    for (byte value : source) {
      encoded[offset++] = value;
      if (value == 0) {
        encoded[offset++] = (byte) 0xFF;
      }
    }
    encoded[offset + 1] = 1;
    LONG_VIEW.set(encoded, offset + 2, ~timestamp);
    return Bytes.wrap(encoded);
  }

  static Bytes decodeHistoryKey(Bytes storeKey) {
    byte[] source = storeKey.unwrap();
    byte[] key = new byte[source.length];
    int length = 0;
    int offset = 1;
    while (offset < source.length - HISTORY_SUFFIX_LENGTH) {
      key[length++] = source[offset];
      offset += source[offset] == 0 ? 2 : 1;
    }
    return Bytes.wrap(Arrays.copyOf(key, length));
  }

  static long decodeHistoryTimestamp(Bytes storeKey) {
    return ~(long) LONG_VIEW.get(storeKey.unwrap(), storeKey.length() - Long.BYTES);
  }

  /** Returns the history value of {@code version}, which is hidden from {@code newerTimestamp}. */
  static Bytes encodeSuperseded(Bytes version, long newerTimestamp) {
    if (isTombstone(version)) {
      return version;
    }
    byte[] encoded = version.toByteArray();
    LONG_VIEW.set(encoded, 1, newerTimestamp);
    return Bytes.wrap(encoded);
  }

  static Span getHistoryRange(Span span) {
    return new Span(
        encodeHistoryKey(span.start(), Long.MAX_VALUE),
        encodeHistoryKey(span.end(), Long.MAX_VALUE));
  }

  /** Returns the range of the older versions of {@code key} at or below {@code timestamp}. */
  static Span getHistoryRange(Bytes key, long timestamp) {
    return new Span(encodeHistoryKey(key, timestamp), encodeHistoryKey(key, 0));
  }

  static Bytes encodeVersion(long timestamp, @Nullable Bytes value) {
    return value == null
        ? encodeVersion(TOMBSTONE_KIND, timestamp, Bytes.EMPTY.unwrap(), 0, 0)
        : encodeVersion(VALUE_KIND, timestamp, value.unwrap(), 0, value.length());
  }

  /** Encodes the value that {@code reader} has next, after its length. */
  static Bytes encodeNextValue(long timestamp, BytesReader reader) {
    int length = reader.readVarInt();
    return encodeVersion(VALUE_KIND, timestamp, reader.unwrap(), reader.position(), length);
  }

  private static Bytes encodeVersion(
      byte kind, long timestamp, byte[] data, int offset, int length) {
    byte[] encoded = new byte[HEADER_LENGTH + length];
    System.arraycopy(data, offset, encoded, HEADER_LENGTH, length);
    encoded[0] = kind;
    LONG_VIEW.set(encoded, 1, timestamp);
    return Bytes.wrap(encoded);
  }

  public static long decodeTimestamp(Bytes version) {
    return readLong(version, 1);
  }

  static long readLong(Bytes version, int offset) {
    return (long) LONG_VIEW.get(version.unwrap(), offset);
  }

  static boolean isTombstone(Bytes version) {
    return version.unwrap()[0] == TOMBSTONE_KIND;
  }
}
