package dev.muro.types;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.types.json.Json;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads and skips the values that {@link KeyCodec} wrote. */
final class KeyDecoder {
  private static final int INCOMPLETE = -1;

  private KeyDecoder() {}

  static @Nullable Object readValue(BytesReader reader) {
    return readValue(reader, reader.readByte() & 0xff);
  }

  private static @Nullable Object readValue(BytesReader reader, int firstByte) {
    int mask = getMask(firstByte);
    int tag = firstByte ^ mask;
    return switch (tag) {
      case KeyCodec.NULL -> null;
      case KeyCodec.FALSE, KeyCodec.TRUE -> tag == KeyCodec.TRUE;
      case KeyCodec.ZERO_NUMERIC -> BigDecimal.ZERO;
      case KeyCodec.POSITIVE_NUMERIC -> readMagnitude(reader, mask);
      case KeyCodec.NEGATIVE_NUMERIC -> readMagnitude(reader, mask ^ KeyCodec.COMPLEMENT).negate();
      case KeyCodec.FLOAT ->
          Double.longBitsToDouble(KeyCodec.flipNegativeBits(readInteger(reader, mask)));
      case KeyCodec.STRING -> readString(reader, mask).toString(StandardCharsets.UTF_8);
      case KeyCodec.PADDED_STRING ->
          PaddedString.of(readString(reader, mask).toString(StandardCharsets.UTF_8));
      case KeyCodec.BINARY -> Bytes.wrap(readString(reader, mask).toByteArray());
      case KeyCodec.DATE -> LocalDate.ofEpochDay(readInteger(reader, mask));
      case KeyCodec.TIMESTAMP -> DateTimes.toLocalDateTime(readInteger(reader, mask));
      case KeyCodec.TIMESTAMPTZ -> DateTimes.toInstant(readInteger(reader, mask));
      case KeyCodec.INTERVAL ->
          Interval.ofChecked(0, readInteger(reader, mask), readInteger(reader, mask));
      case KeyCodec.IDENTIFIER ->
          new UUID(
              readBigEndian(reader, 0, Long.BYTES, mask),
              readBigEndian(reader, 0, Long.BYTES, mask));
      case KeyCodec.REAL -> ((Double) Objects.requireNonNull(readValue(reader))).floatValue();
      case KeyCodec.TIME -> LocalTime.ofNanoOfDay(readInteger(reader, mask));
      case KeyCodec.NAMED_OID -> readNamedOid(reader, mask);
      case KeyCodec.JSON -> Json.fromSortKey(Bytes.wrap(readString(reader, mask).toByteArray()));
      case KeyCodec.NETWORK_ADDRESS ->
          NetworkAddress.fromSortKey(readString(reader, mask).toString(StandardCharsets.UTF_8));
      case KeyCodec.ARRAY -> readArray(reader, mask);
      default -> readIntegerPayload(reader, tag, mask);
    };
  }

  static int skipValue(Bytes key, int offset) {
    if (offset < 0 || offset >= key.length()) {
      return INCOMPLETE;
    }
    int firstByte = key.get(offset) & 0xff;
    int mask = getMask(firstByte);
    int tag = firstByte ^ mask;
    int next = offset + 1;
    int end =
        switch (tag) {
          case KeyCodec.NULL, KeyCodec.FALSE, KeyCodec.TRUE, KeyCodec.ZERO_NUMERIC -> next;
          case KeyCodec.POSITIVE_NUMERIC -> skipString(key, skipValue(key, next), mask);
          case KeyCodec.NEGATIVE_NUMERIC ->
              skipString(key, skipValue(key, next), mask ^ KeyCodec.COMPLEMENT);
          case KeyCodec.STRING,
              KeyCodec.PADDED_STRING,
              KeyCodec.BINARY,
              KeyCodec.JSON,
              KeyCodec.NETWORK_ADDRESS ->
              skipString(key, next, mask);
          case KeyCodec.NAMED_OID -> skipFraction(key, skipValue(key, next), mask);
          case KeyCodec.ARRAY -> skipArray(key, next, mask);
          case KeyCodec.REAL,
              KeyCodec.TIME,
              KeyCodec.FLOAT,
              KeyCodec.DATE,
              KeyCodec.TIMESTAMP,
              KeyCodec.TIMESTAMPTZ ->
              skipValue(key, next);
          case KeyCodec.INTERVAL -> skipValue(key, skipValue(key, next));
          case KeyCodec.IDENTIFIER -> next + 2 * Long.BYTES;
          default ->
              getIntegerLength(tag) <= Long.BYTES ? next + getIntegerLength(tag) : INCOMPLETE;
        };
    return end > key.length() ? INCOMPLETE : end;
  }

  static boolean isInteger(Bytes key, int start, int end) {
    if (start >= end || end - start > 1 + Long.BYTES) {
      return false;
    }
    int firstByte = key.get(start) & 0xff;
    return getIntegerLength(firstByte ^ getMask(firstByte)) == end - start - 1;
  }

  static long readIntegerValue(Bytes key, int start) {
    BytesReader reader = new BytesReader(key);
    reader.skip(start);
    return readInteger(reader, getMask(key.get(start) & 0xff));
  }

  /** Ascending tags are below 0x80, so the first byte shows the direction. */
  static int getMask(int firstByte) {
    return firstByte > Byte.MAX_VALUE ? KeyCodec.COMPLEMENT : 0;
  }

  private static int getIntegerLength(int tag) {
    return Math.abs(tag - KeyCodec.INTEGER_ZERO);
  }

  private static int readMaskedByte(BytesReader reader, int mask) {
    return (reader.readByte() ^ mask) & 0xff;
  }

  private static long readInteger(BytesReader reader, int mask) {
    return readIntegerPayload(reader, readMaskedByte(reader, mask), mask);
  }

  private static long readIntegerPayload(BytesReader reader, int tag, int mask) {
    if (getIntegerLength(tag) > Long.BYTES) {
      throw new IllegalArgumentException("unknown value tag " + tag + " in an encoded key");
    }
    return readBigEndian(reader, tag < KeyCodec.INTEGER_ZERO ? -1 : 0, getIntegerLength(tag), mask);
  }

  private static long readBigEndian(BytesReader reader, long highBits, int byteCount, int mask) {
    long value = highBits;
    for (int index = 0; index < byteCount; index++) {
      value = value << Byte.SIZE | readMaskedByte(reader, mask);
    }
    return value;
  }

  private static ByteArrayOutputStream readString(BytesReader reader, int mask) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (int element = readMaskedByte(reader, mask);
        element != KeyCodec.TERMINATOR;
        element = readMaskedByte(reader, mask)) {
      bytes.write(element == KeyCodec.ESCAPE ? readMaskedByte(reader, mask) - 1 : element);
    }
    return bytes;
  }

  private static BigDecimal readMagnitude(BytesReader reader, int mask) {
    int exponent = (int) readInteger(reader, mask);
    StringBuilder digits = new StringBuilder("0.");
    for (int pair = readMaskedByte(reader, mask);
        pair != KeyCodec.TERMINATOR;
        pair = readMaskedByte(reader, mask)) {
      digits.append((pair - 1) / 10).append((pair - 1) % 10);
    }
    return Numerics.normalize(
        new BigDecimal(digits.toString()).scaleByPowerOfTen(exponent).stripTrailingZeros());
  }

  private static int skipString(Bytes key, int offset, int mask) {
    for (int index = offset; index >= 0 && index < key.length(); index++) {
      if (((key.get(index) ^ mask) & 0xff) == KeyCodec.TERMINATOR) {
        return index + 1;
      }
    }
    return INCOMPLETE;
  }

  private static NamedOid readNamedOid(BytesReader reader, int mask) {
    NamedOid value = NamedOid.ofUnnamed(readInteger(reader, mask));
    if (!reader.hasRemaining() || ((reader.peekByte() ^ mask) & 0xff) != KeyCodec.FRACTION) {
      return value;
    }
    reader.skip(1);
    return new NamedOid(
        value.oid(), value.name(), readString(reader, mask).toString(StandardCharsets.UTF_8));
  }

  private static int skipFraction(Bytes key, int offset, int mask) {
    boolean hasFraction =
        offset >= 0
            && offset < key.length()
            && ((key.get(offset) ^ mask) & 0xff) == KeyCodec.FRACTION;
    return hasFraction ? skipString(key, offset + 1, mask) : offset;
  }

  private static SqlArray readArray(BytesReader reader, int mask) {
    List<@Nullable Object> elements = new ArrayList<>();
    int tag = readMaskedByte(reader, mask);
    while (!isArrayEnd(tag)) {
      elements.add(readValue(reader, tag ^ mask));
      tag = readMaskedByte(reader, mask);
    }
    return SqlArray.ofLowerBound(tag == KeyCodec.ARRAY_END ? 1 : 0, elements);
  }

  private static boolean isArrayEnd(int tag) {
    return tag == KeyCodec.ARRAY_END || tag == KeyCodec.ZERO_BASED_ARRAY_END;
  }

  private static int skipArray(Bytes key, int offset, int mask) {
    for (int index = offset; index >= 0 && index < key.length(); index = skipValue(key, index)) {
      if (isArrayEnd((key.get(index) ^ mask) & 0xff)) {
        return index + 1;
      }
    }
    return INCOMPLETE;
  }
}
