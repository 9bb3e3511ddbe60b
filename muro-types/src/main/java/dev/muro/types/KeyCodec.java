package dev.muro.types;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.types.json.Json;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes values so that unsigned byte order equals {@link Values#compare}, with NULL last.
 *
 * <p>Each encoding starts with a tag and is self-delimiting, so keys are concatenations and are
 * split without knowing types or directions. Equal values have equal encodings, so a decoded
 * numeric has lost its trailing zeros and a decoded interval its months. A descending value is the
 * bitwise complement of the ascending one. No tag is 0x00 or 0xff: appending 0xff to a prefix of
 * whole values gives an upper bound of all its extensions. The tags are a stored format.
 */
public final class KeyCodec {
  static final int FALSE = 0x02;
  static final int TRUE = 0x03;

  /** The tag of 0. An integer of n bytes has this tag plus n, or minus n if it is negative. */
  static final int INTEGER_ZERO = 0x10;

  static final int NEGATIVE_NUMERIC = 0x20;
  static final int ZERO_NUMERIC = 0x21;
  static final int POSITIVE_NUMERIC = 0x22;
  static final int FLOAT = 0x28;
  static final int STRING = 0x30;
  static final int BINARY = 0x31;
  static final int PADDED_STRING = 0x32;
  static final int DATE = 0x40;
  static final int TIMESTAMP = 0x41;
  static final int TIMESTAMPTZ = 0x42;
  static final int INTERVAL = 0x43;
  static final int IDENTIFIER = 0x50;
  static final int REAL = 0x29;
  static final int TIME = 0x44;
  static final int NAMED_OID = 0x51;
  static final int JSON = 0x52;
  static final int NETWORK_ADDRESS = 0x53;
  static final int ARRAY = 0x60;
  static final int NULL = 0x7e;

  /** Precedes the fraction of a {@link NamedOid}. It is neither a tag nor a tag's successor. */
  static final int FRACTION = 0x70;

  /** Ends the elements of an array. It is below every tag, so a prefix sorts first. */
  static final int ARRAY_END = 0x01;

  /** Among arrays with equal elements, the one with the lower bound 0 sorts first. */
  static final int ZERO_BASED_ARRAY_END = 0x00;

  /** Ends a string or the digits of a numeric. */
  static final int TERMINATOR = 0;

  /** In a string, the bytes 0 and 1 become this byte followed by the byte plus 1. */
  static final int ESCAPE = 1;

  /** The mask that complements a byte. */
  static final int COMPLEMENT = 0xff;

  private KeyCodec() {}

  /** Encodes {@code values} in ascending order. */
  public static Bytes encode(@Nullable Object... values) {
    BytesWriter writer = new BytesWriter();
    for (Object value : values) {
      writeValue(writer, value, false);
    }
    return writer.toBytes();
  }

  /** Decodes all values of {@code key}. */
  public static List<@Nullable Object> decode(Bytes key) {
    List<@Nullable Object> values = new ArrayList<>();
    BytesReader reader = new BytesReader(key);
    while (reader.hasRemaining()) {
      values.add(readValue(reader));
    }
    return values;
  }

  /** Appends {@code value} in ascending order. */
  public static void writeValue(BytesWriter writer, @Nullable Object value) {
    writeValue(writer, value, false);
  }

  /** Appends {@code value}. In descending order NULL is first. */
  public static void writeValue(BytesWriter writer, @Nullable Object value, boolean descending) {
    int mask = descending ? COMPLEMENT : 0;
    switch (value) {
      case null -> writer.writeByte(NULL ^ mask);
      case Long number -> writeInteger(writer, number, mask);
      case String text -> writeString(writer, STRING, text.getBytes(StandardCharsets.UTF_8), mask);
      case Instant instant ->
          writeInteger(
              writer.writeByte(TIMESTAMPTZ ^ mask), DateTimes.toEpochMicros(instant), mask);
      case LocalDate date -> writeInteger(writer.writeByte(DATE ^ mask), date.toEpochDay(), mask);
      case LocalDateTime timestamp ->
          writeInteger(
              writer.writeByte(TIMESTAMP ^ mask), DateTimes.toEpochMicros(timestamp), mask);
      case BigDecimal number -> writeNumeric(writer, number, mask);
      case Boolean flag -> writer.writeByte((flag ? TRUE : FALSE) ^ mask);
      case Double number ->
          writeInteger(
              writer.writeByte(FLOAT ^ mask),
              flipNegativeBits(Double.doubleToLongBits(number + 0.0)),
              mask);
      case Interval interval -> {
        writeInteger(writer.writeByte(INTERVAL ^ mask), interval.getWholeDays(), mask);
        writeInteger(writer, interval.getRemainderMicros(), mask);
      }
      case UUID uuid -> {
        writeBigEndian(
            writer.writeByte(IDENTIFIER ^ mask), uuid.getMostSignificantBits(), Long.BYTES, mask);
        writeBigEndian(writer, uuid.getLeastSignificantBits(), Long.BYTES, mask);
      }
      case PaddedString padded ->
          writeString(writer, PADDED_STRING, padded.text().getBytes(StandardCharsets.UTF_8), mask);
      case Bytes bytes -> writeString(writer, BINARY, bytes.toByteArray(), mask);
      case Float number ->
          writeValue(writer.writeByte(REAL ^ mask), number.doubleValue(), descending);
      case LocalTime time -> writeInteger(writer.writeByte(TIME ^ mask), time.toNanoOfDay(), mask);
      case NamedOid named -> {
        writeInteger(writer.writeByte(NAMED_OID ^ mask), named.oid(), mask);
        if (!named.fraction().isEmpty()) {
          writeString(writer, FRACTION, named.fraction().getBytes(StandardCharsets.UTF_8), mask);
        }
      }
      case NetworkAddress address ->
          writeString(
              writer, NETWORK_ADDRESS, address.toSortKey().getBytes(StandardCharsets.UTF_8), mask);
      case Json json -> writeString(writer, JSON, json.toSortKey().toByteArray(), mask);
      case SqlArray array -> {
        array.checkRoomToEncode();
        writer.writeByte(ARRAY ^ mask);
        for (Object element : array.getElements()) {
          writeValue(writer, element, descending);
        }
        writer.writeByte((array.isZeroBased() ? ZERO_BASED_ARRAY_END : ARRAY_END) ^ mask);
      }
      default -> throw Values.createUnsupportedClassError(value);
    }
  }

  /** Reads one value of either direction. */
  public static @Nullable Object readValue(BytesReader reader) {
    return KeyDecoder.readValue(reader);
  }

  /**
   * Returns the offset just after the value that starts at {@code offset} in {@code key}, or -1 if
   * no complete value starts there, as at the end of the key or of a range boundary.
   */
  public static int skipValue(Bytes key, int offset) {
    return KeyDecoder.skipValue(key, offset);
  }

  /** Like {@link #writeValue} for an integer, which is not boxed. */
  public static void writeIntegerValue(BytesWriter writer, long value, boolean descending) {
    writeInteger(writer, value, descending ? COMPLEMENT : 0);
  }

  /** Returns whether the bytes {@code start} to {@code end} of {@code key} are one integer. */
  public static boolean isInteger(Bytes key, int start, int end) {
    return KeyDecoder.isInteger(key, start, end);
  }

  /** Reads the integer of either direction that {@link #isInteger} has found at {@code start}. */
  public static long readIntegerValue(Bytes key, int start) {
    return KeyDecoder.readIntegerValue(key, start);
  }

  /** Returns whether the value that starts with {@code firstByte} is in descending order. */
  public static boolean isDescending(byte firstByte) {
    return KeyDecoder.getMask(firstByte & 0xff) != 0;
  }

  /** Maps the bits of a double to a long of the same order, and back. */
  static long flipNegativeBits(long bits) {
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }

  private static void writeInteger(BytesWriter writer, long value, int mask) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value | 1 : value);
    int byteCount = Math.ceilDiv(bitCount, Byte.SIZE);
    writer.writeByte((INTEGER_ZERO + (value < 0 ? -byteCount : byteCount)) ^ mask);
    writeBigEndian(writer, value, byteCount, mask);
  }

  private static void writeBigEndian(BytesWriter writer, long value, int byteCount, int mask) {
    writer.writeLowBytes(mask == 0 ? value : ~value, byteCount);
  }

  private static void writeString(BytesWriter writer, int tag, byte[] bytes, int mask) {
    writer.writeByte(tag ^ mask);
    for (byte element : bytes) {
      if (element == TERMINATOR || element == ESCAPE) {
        writer.writeByte(ESCAPE ^ mask).writeByte((element + 1) ^ mask);
      } else {
        writer.writeByte(element ^ mask);
      }
    }
    writer.writeByte(TERMINATOR ^ mask);
  }

  /** Writes the exponent e and the digit pairs (each plus 1) of the magnitude 0.dddd * 10^e. */
  private static void writeNumeric(BytesWriter writer, BigDecimal number, int mask) {
    writer.writeByte((ZERO_NUMERIC + number.signum()) ^ mask);
    if (number.signum() == 0) {
      return;
    }
    int magnitudeMask = number.signum() < 0 ? mask ^ COMPLEMENT : mask;
    BigDecimal stripped = number.stripTrailingZeros();
    writeInteger(writer, (long) stripped.precision() - stripped.scale(), magnitudeMask);
    String digits = stripped.unscaledValue().abs().toString();
    for (int index = 0; index < digits.length(); index += 2) {
      int secondDigit = index + 1 < digits.length() ? digits.charAt(index + 1) - '0' : 0;
      writer.writeByte(((digits.charAt(index) - '0') * 10 + secondDigit + 1) ^ magnitudeMask);
    }
    writer.writeByte(TERMINATOR ^ magnitudeMask);
  }
}
