package dev.muro.types.format;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.DateTimes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Interval;
import dev.muro.types.NamedOid;
import dev.muro.types.NetworkAddress;
import dev.muro.types.Numerics;
import dev.muro.types.PaddedString;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.json.Json;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.UUID;

/** PostgreSQL's binary send and receive formats. */
public final class BinaryFormat {
  /** PostgreSQL counts from 2000-01-01. The smallest and largest integer are the infinities. */
  private static final int EPOCH_OFFSET_DAYS = 10_957;

  private static final long EPOCH_OFFSET_MICROS = EPOCH_OFFSET_DAYS * DateTimes.MICROS_PER_DAY;
  private static final int NUMERIC_HEADER_BYTES = 8;
  private static final short NUMERIC_NEGATIVE = 0x4000;
  private static final int NUMERIC_BASE = 10_000;

  private static final int GROUPS_PER_LONG = 4;
  private static final char JSONB_VERSION = 1;

  private BinaryFormat() {}

  /**
   * Encodes {@code value}. An array of an enum names that enum, which its kind does not identify.
   */
  public static byte[] encodeValue(Object value, SqlType type) {
    if (type.kind() == TypeKind.COMPOSITE) {
      return CompositeFormat.encodeBinary((SqlArray) value, type);
    }
    return type.kind().isArray()
        ? ArrayBinary.encode((SqlArray) value, type.getElementType())
        : encode(value, type.kind());
  }

  /** Decodes the result of {@link #encodeValue}, or fails as {@link #decode} does. */
  public static Object decodeValue(byte[] bytes, SqlType type) {
    if (type.kind().isArray()) {
      return ArrayBinary.decode(bytes, 0, bytes.length, type);
    }
    return type.rowType() != null
        ? CompositeFormat.decodeBinary(bytes, type.rowType())
        : decode(bytes, 0, bytes.length, type.kind());
  }

  /** Encodes {@code value}, which has the type {@code kind}. */
  public static byte[] encode(Object value, TypeKind kind) {
    return switch (kind) {
      case FLOAT4 -> encodeInteger(Float.floatToIntBits((Float) value), kind);
      case TIME -> encodeInteger(DateTimes.toMicros((LocalTime) value), kind);
      case BYTE_CHAR -> Arrays.copyOf(value.toString().getBytes(StandardCharsets.UTF_8), 1);
      case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE ->
          encodeInteger(((NamedOid) value).oid(), kind);
      case JSON -> ((Json) value).text().getBytes(StandardCharsets.UTF_8);
      case JSONB -> (JSONB_VERSION + ((Json) value).text()).getBytes(StandardCharsets.UTF_8);
      case TEXT, VARCHAR, UNKNOWN, CHAR, NAME, VOID ->
          value.toString().getBytes(StandardCharsets.UTF_8);
      case INET, CIDR -> ((NetworkAddress) value).encodeBinary();
      case BYTEA -> ((Bytes) value).toByteArray();
      case ENUM -> ((NamedOid) value).name().getBytes(StandardCharsets.UTF_8);
      case NUMERIC -> encodeNumeric((BigDecimal) value);
      case BOOLEAN -> encodeInteger((Boolean) value ? 1 : 0, kind);
      case INT2, INT4, INT8, OID -> encodeInteger((Long) value, kind);
      case FLOAT8 -> encodeInteger(Double.doubleToLongBits((Double) value), kind);
      case DATE ->
          encodeInteger(
              Math.clamp(
                  ((LocalDate) value).toEpochDay() - EPOCH_OFFSET_DAYS,
                  Integer.MIN_VALUE,
                  Integer.MAX_VALUE),
              kind);
      case TIMESTAMP ->
          encodeInteger(toPostgresMicros(DateTimes.toEpochMicros((LocalDateTime) value)), kind);
      case TIMESTAMPTZ ->
          encodeInteger(toPostgresMicros(DateTimes.toEpochMicros((Instant) value)), kind);
      case INTERVAL -> {
        Interval interval = (Interval) value;
        ByteBuffer buffer = ByteBuffer.allocate(kind.getLengthBytes());
        yield buffer
            .putLong(interval.micros())
            .putInt(interval.days())
            .putInt(interval.months())
            .array();
      }
      case UUID -> {
        UUID uuid = (UUID) value;
        ByteBuffer buffer = ByteBuffer.allocate(kind.getLengthBytes());
        yield buffer
            .putLong(uuid.getMostSignificantBits())
            .putLong(uuid.getLeastSignificantBits())
            .array();
      }
      default -> ArrayBinary.encode((SqlArray) value, SqlType.of(kind.getElementKind()));
    };
  }

  /** Decodes a range of {@code bytes}, or fails with 08P01 (too short) or 22P03 (malformed). */
  public static Object decode(byte[] bytes, int offset, int length, TypeKind kind) {
    // TypeModifiers turns an enum's label into its value.
    if (kind == TypeKind.NAME || kind == TypeKind.ENUM) {
      return TextFormat.parse(
          Utf8.decode(bytes, offset, length), SqlType.NAME, EvaluationContext.EMPTY);
    }
    if (length < kind.getLengthBytes()) {
      throw new MuroException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message");
    }
    if (kind.getLengthBytes() > 0 && length > kind.getLengthBytes()) {
      throw createFormatError(kind);
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, length);
    return switch (kind) {
      case TEXT, VARCHAR, UNKNOWN -> Utf8.decode(bytes, offset, length);
      case CHAR -> PaddedString.of(Utf8.decode(bytes, offset, length));
      case INET, CIDR -> decodeAddress(Arrays.copyOfRange(bytes, offset, offset + length), kind);
      case BYTEA -> Bytes.wrap(Arrays.copyOfRange(bytes, offset, offset + length));
      case NUMERIC -> decodeNumeric(buffer);
      case BOOLEAN -> buffer.get() != 0;
      case INT2 -> (long) buffer.getShort();
      case INT4 -> (long) buffer.getInt();
      case INT8 -> buffer.getLong();
      case FLOAT8 -> buffer.getDouble();
      case DATE -> decodeDate(buffer.getInt());
      case TIMESTAMP -> DateTimes.toLocalDateTime(decodeInstant(buffer.getLong()), ZoneOffset.UTC);
      case TIMESTAMPTZ -> decodeInstant(buffer.getLong());
      case INTERVAL -> {
        long micros = buffer.getLong();
        int days = buffer.getInt();
        yield new Interval(buffer.getInt(), days, micros);
      }
      case UUID -> new UUID(buffer.getLong(), buffer.getLong());
      case FLOAT4 -> buffer.getFloat();
      case VOID -> "";
      case TIME -> DateTimes.toTime(buffer.getLong());
      case BYTE_CHAR -> bytes[offset] == 0 ? "" : Utf8.decode(bytes, offset, length);
      case OID -> Integer.toUnsignedLong(buffer.getInt());
      case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE ->
          NamedOid.of(Integer.toUnsignedLong(buffer.getInt()), kind);
      case JSON -> Json.parse(Utf8.decode(bytes, offset, length), false);
      case JSONB -> {
        if (length == 0 || bytes[offset] != JSONB_VERSION) {
          throw createFormatError(kind);
        }
        yield Json.parse(Utf8.decode(bytes, offset + 1, length - 1), true);
      }
      default -> ArrayBinary.decode(bytes, offset, length, SqlType.of(kind));
    };
  }

  private static byte[] encodeInteger(long value, TypeKind kind) {
    byte[] bytes = new byte[kind.getLengthBytes()];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) (value >> (Byte.SIZE * (bytes.length - 1 - index)));
    }
    return bytes;
  }

  /** Converts microseconds since 1970 to those of the binary format. */
  public static long toPostgresMicros(long epochMicros) {
    return DateTimes.isInfiniteMicros(epochMicros)
        ? epochMicros
        : epochMicros - EPOCH_OFFSET_MICROS;
  }

  private static NetworkAddress decodeAddress(byte[] bytes, TypeKind kind) {
    NetworkAddress address = NetworkAddress.decodeBinary(bytes);
    if (kind == TypeKind.CIDR && address.hasHostBits()) {
      throw createFormatError(kind);
    }
    return kind == TypeKind.CIDR ? address.toCidr() : address.toInet();
  }

  private static LocalDate decodeDate(int days) {
    if (days == Integer.MAX_VALUE || days == Integer.MIN_VALUE) {
      return days > 0 ? LocalDate.MAX : LocalDate.MIN;
    }
    return DateTimes.toDate((long) days + EPOCH_OFFSET_DAYS);
  }

  private static Instant decodeInstant(long micros) {
    if (micros == Long.MAX_VALUE || micros == Long.MIN_VALUE) {
      return DateTimes.toInstant(micros);
    }
    return DateTimes.checkRange(
        DateTimes.toInstant(micros).plus(EPOCH_OFFSET_DAYS, ChronoUnit.DAYS));
  }

  private static byte[] encodeNumeric(BigDecimal value) {
    int weight = Numerics.getWeight(value);
    // Groups align at the decimal point, and trailing zero groups are omitted.
    int fractionGroupCount = Math.ceilDiv(value.scale(), Numerics.DIGITS_PER_GROUP);
    short[] groups =
        splitGroups(
            value.scaleByPowerOfTen(fractionGroupCount * Numerics.DIGITS_PER_GROUP),
            value.signum() == 0 ? 0 : weight + 1 + fractionGroupCount);
    int groupCount = groups.length;
    while (groupCount > 0 && groups[groupCount - 1] == 0) {
      groupCount--;
    }
    ByteBuffer buffer = ByteBuffer.allocate(NUMERIC_HEADER_BYTES + groupCount * Short.BYTES);
    buffer.putShort((short) groupCount).putShort((short) weight);
    buffer.putShort(value.signum() < 0 ? NUMERIC_NEGATIVE : 0).putShort((short) value.scale());
    for (int index = 0; index < groupCount; index++) {
      buffer.putShort(groups[index]);
    }
    return buffer.array();
  }

  /** Returns the {@code groupCount} base-10,000 digits of the magnitude of {@code integer}. */
  private static short[] splitGroups(BigDecimal integer, int groupCount) {
    short[] groups = new short[groupCount];
    if (groupCount <= GROUPS_PER_LONG) {
      long rest = Math.abs(integer.setScale(0, RoundingMode.UNNECESSARY).longValue());
      for (int index = groupCount - 1; index >= 0; index--, rest /= NUMERIC_BASE) {
        groups[index] = (short) (rest % NUMERIC_BASE);
      }
      return groups;
    }
    String digits = integer.abs().toPlainString();
    for (int index = groupCount - 1, end = digits.length(); index >= 0; index--) {
      int start = Math.max(0, end - Numerics.DIGITS_PER_GROUP);
      groups[index] = (short) Integer.parseInt(digits, start, end, 10);
      end = start;
    }
    return groups;
  }

  private static BigDecimal decodeNumeric(ByteBuffer buffer) {
    if (buffer.remaining() < NUMERIC_HEADER_BYTES) {
      throw createFormatError(TypeKind.NUMERIC);
    }
    int groupCount = Short.toUnsignedInt(buffer.getShort());
    int weight = buffer.getShort();
    short sign = buffer.getShort();
    int scale = Short.toUnsignedInt(buffer.getShort());
    if (sign < 0) {
      throw Numerics.createNonFiniteError();
    }
    if ((sign != 0 && sign != NUMERIC_NEGATIVE)
        || scale > Numerics.MAX_SCALE
        || buffer.remaining() != groupCount * Short.BYTES) {
      throw createFormatError(TypeKind.NUMERIC);
    }
    BigDecimal base = BigDecimal.valueOf(NUMERIC_BASE);
    BigDecimal magnitude = BigDecimal.ZERO;
    while (buffer.hasRemaining()) {
      short group = buffer.getShort();
      if (group < 0 || group >= NUMERIC_BASE) {
        throw createFormatError(TypeKind.NUMERIC);
      }
      magnitude = magnitude.multiply(base).add(BigDecimal.valueOf(group));
    }
    BigDecimal value =
        magnitude
            .scaleByPowerOfTen((weight + 1 - groupCount) * Numerics.DIGITS_PER_GROUP)
            .setScale(scale, RoundingMode.DOWN);
    return sign == NUMERIC_NEGATIVE ? value.negate() : value;
  }

  static MuroException createFormatError(TypeKind kind) {
    return new MuroException(
        SqlState.INVALID_BINARY_REPRESENTATION,
        "incorrect binary data format for type " + kind.getSqlName());
  }
}
