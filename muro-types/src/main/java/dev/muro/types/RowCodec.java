package dev.muro.types;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.json.Json;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows for storage and transfer. Each value starts with a tag, so decoding needs no types
 * and a value is skipped without being built. The tags are a stored format: never renumber them.
 */
public final class RowCodec {
  public static final int NULL = 0;
  public static final int FALSE = 1;
  public static final int TRUE = 2;
  public static final int INTEGER = 3;
  public static final int SMALL_NUMERIC = 4;
  private static final int LARGE_NUMERIC = 5;
  public static final int FLOAT = 6;
  private static final int STRING = 7;
  public static final int DATE = 8;
  public static final int TIMESTAMP = 9;
  public static final int TIMESTAMPTZ = 10;
  private static final int INTERVAL = 11;
  private static final int IDENTIFIER = 12;
  private static final int BINARY = 13;
  private static final int PADDED_STRING = 14;
  private static final int REAL = 15;
  public static final int TIME = 16;
  private static final int NAMED_OID = 17;
  private static final int JSON = 18;
  private static final int JSONB = 19;
  private static final int ARRAY = 20;
  private static final int VECTOR = 21;
  private static final int FRACTIONAL_OID = 22;
  private static final int ZERO_BASED_ARRAY = 23;
  private static final int NETWORK_ADDRESS = 24;
  private static final int COMPOSITE = 25;

  /** Every number with this many decimal digits fits in a long. */
  private static final int MAX_SMALL_NUMERIC_DIGITS = 18;

  private RowCodec() {}

  /** Encodes all of {@code values}. */
  public static Bytes encode(@Nullable Object[] values) {
    BytesWriter writer = new BytesWriter();
    writeRow(writer, values, values.length);
    return writer.toBytes();
  }

  /** Decodes the result of {@link #encode}. */
  public static @Nullable Object[] decode(Bytes bytes) {
    return readRow(new BytesReader(bytes));
  }

  /**
   * Decodes the values whose indexes are in {@code projection} into the same indexes of {@code
   * destination}. Other elements, and those that the encoded row lacks, are left unchanged.
   */
  public static void decodeInto(Bytes bytes, BitSet projection, @Nullable Object[] destination) {
    BytesReader reader = new BytesReader(bytes);
    int valueCount = Math.min(readValueCount(reader), projection.length());
    for (int index = 0; index < valueCount; index++) {
      if (projection.get(index)) {
        destination[index] = readValue(reader);
      } else {
        skipValue(reader);
      }
    }
  }

  /** Appends the first {@code valueCount} elements of {@code values} as one row. */
  public static void writeRow(BytesWriter writer, @Nullable Object[] values, int valueCount) {
    writer.writeVarInt(valueCount);
    for (int index = 0; index < valueCount; index++) {
      writeValue(writer, values[index]);
    }
  }

  /** Reads one row that {@link #writeRow} wrote. */
  public static @Nullable Object[] readRow(BytesReader reader) {
    @Nullable Object[] values = new @Nullable Object[readValueCount(reader)];
    for (int index = 0; index < values.length; index++) {
      values[index] = readValue(reader);
    }
    return values;
  }

  /** Reads the header of a row. Fails with XX001 for an empty row; see docs/guide/upgrades.md. */
  public static int readValueCount(BytesReader reader) {
    if (!reader.hasRemaining()) {
      throw new MuroException(
          SqlState.DATA_CORRUPTED,
          "a stored row is empty; SELECT ... FOR SHARE on its table reports its key");
    }
    return reader.readVarInt();
  }

  /** Encodes a single value. */
  public static Bytes encodeValue(@Nullable Object value) {
    BytesWriter writer = new BytesWriter();
    writeValue(writer, value);
    return writer.toBytes();
  }

  /** Decodes the result of {@link #encodeValue}. */
  public static @Nullable Object decodeValue(Bytes bytes) {
    return readValue(new BytesReader(bytes));
  }

  /** Appends a single value. */
  public static void writeValue(BytesWriter writer, @Nullable Object value) {
    switch (value) {
      case null -> writer.writeByte(NULL);
      case Long number -> writer.writeByte(INTEGER).writeSignedVarLong(number);
      case String text -> writer.writeByte(STRING).writeString(text);
      case BigDecimal number -> writeNumeric(writer, number);
      case Instant instant ->
          writer.writeByte(TIMESTAMPTZ).writeLong(DateTimes.toEpochMicros(instant));
      case LocalDate date -> writer.writeByte(DATE).writeSignedVarLong(date.toEpochDay());
      case Boolean flag -> writer.writeByte(flag ? TRUE : FALSE);
      case LocalDateTime timestamp ->
          writer.writeByte(TIMESTAMP).writeLong(DateTimes.toEpochMicros(timestamp));
      case Double number -> writer.writeByte(FLOAT).writeLong(Double.doubleToLongBits(number));
      case Interval(int months, int days, long micros) ->
          writer.writeByte(INTERVAL).writeInt(months).writeInt(days).writeLong(micros);
      case UUID uuid ->
          writer
              .writeByte(IDENTIFIER)
              .writeLong(uuid.getMostSignificantBits())
              .writeLong(uuid.getLeastSignificantBits());
      case PaddedString(String text, int spaceCount) ->
          writer.writeByte(PADDED_STRING).writeString(text).writeVarInt(spaceCount);
      case Bytes bytes -> writer.writeByte(BINARY).writeBytes(bytes);
      case Float number -> writer.writeByte(REAL).writeInt(Float.floatToIntBits(number));
      case LocalTime time -> writer.writeByte(TIME).writeLong(time.toNanoOfDay());
      case NamedOid(long oid, String name, String fraction) ->
          (fraction.isEmpty()
                  ? writer.writeByte(NAMED_OID)
                  : writer.writeByte(FRACTIONAL_OID).writeString(fraction))
              .writeString(name)
              .writeSignedVarLong(oid);
      case NetworkAddress address ->
          writer.writeByte(NETWORK_ADDRESS).writeBytes(Bytes.wrap(address.encodeBinary()));
      case Json(String text, boolean isJsonb) ->
          writer.writeByte(isJsonb ? JSONB : JSON).writeString(text);
      case SqlArray composite when composite.isComposite() -> {
        composite.checkRoomToEncode();
        writeRow(writer.writeByte(COMPOSITE), composite.getElements().toArray(), composite.size());
        composite.getFieldNames().forEach(writer::writeString);
      }
      case SqlArray array -> {
        array.checkRoomToEncode();
        writeRow(
            writer.writeByte(
                array.isVector() ? VECTOR : array.isZeroBased() ? ZERO_BASED_ARRAY : ARRAY),
            array.getElements().toArray(),
            array.size());
      }
      default -> throw Values.createUnsupportedClassError(value);
    }
  }

  /** Reads a single value into {@code sink}. */
  public static void transferValue(BytesReader reader, ValueSink sink) {
    int tag = reader.readByte();
    switch (tag) {
      case INTEGER -> sink.appendInteger(reader.readSignedVarLong());
      case SMALL_NUMERIC ->
          sink.appendNumeric(reader.readSignedVarLong(), (int) reader.readSignedVarLong());
      case DATE -> sink.appendDate(reader.readSignedVarLong());
      case TIMESTAMP, TIMESTAMPTZ -> sink.appendTimestamp(reader.readLong(), tag == TIMESTAMPTZ);
      case STRING -> {
        int length = reader.readVarInt();
        reader.skip(length);
        sink.appendText(reader.unwrap(), reader.position() - length, length);
      }
      default -> sink.appendValue(readContent(reader, tag));
    }
  }

  /** Reads a single value. */
  public static @Nullable Object readValue(BytesReader reader) {
    return readContent(reader, reader.readByte());
  }

  private static @Nullable Object readContent(BytesReader reader, int tag) {
    return switch (tag) {
      case NULL -> null;
      case FALSE, TRUE -> tag == TRUE;
      case INTEGER -> reader.readSignedVarLong();
      case SMALL_NUMERIC ->
          BigDecimal.valueOf(reader.readSignedVarLong(), (int) reader.readSignedVarLong());
      case LARGE_NUMERIC ->
          new BigDecimal(
              new BigInteger(reader.readBytes().toByteArray()), (int) reader.readSignedVarLong());
      case FLOAT -> Double.longBitsToDouble(reader.readLong());
      case STRING -> reader.readString();
      case DATE -> LocalDate.ofEpochDay(reader.readSignedVarLong());
      case TIMESTAMP -> DateTimes.toLocalDateTime(reader.readLong());
      case TIMESTAMPTZ -> DateTimes.toInstant(reader.readLong());
      case INTERVAL -> new Interval(reader.readInt(), reader.readInt(), reader.readLong());
      case IDENTIFIER -> new UUID(reader.readLong(), reader.readLong());
      case BINARY -> reader.readBytes();
      case REAL -> Float.intBitsToFloat(reader.readInt());
      case TIME -> LocalTime.ofNanoOfDay(reader.readLong());
      case NAMED_OID, FRACTIONAL_OID -> {
        String fraction = tag == NAMED_OID ? "" : reader.readString();
        String name = reader.readString();
        yield new NamedOid(reader.readSignedVarLong(), name, fraction);
      }
      case NETWORK_ADDRESS -> NetworkAddress.decodeBinary(reader.readBytes().toByteArray());
      case JSON, JSONB -> new Json(reader.readString(), tag == JSONB);
      case ARRAY, VECTOR -> SqlArray.of(Arrays.asList(readRow(reader)), tag == VECTOR);
      case ZERO_BASED_ARRAY -> SqlArray.ofLowerBound(0, Arrays.asList(readRow(reader)));
      case PADDED_STRING -> new PaddedString(reader.readString(), reader.readVarInt());
      case COMPOSITE -> {
        List<@Nullable Object> values = Arrays.asList(readRow(reader));
        yield SqlArray.of(values.stream().map(_ -> reader.readString()).toList(), values);
      }
      default -> throw createUnknownTagError(tag);
    };
  }

  /** Advances past a single value without allocating. */
  public static void skipValue(BytesReader reader) {
    int tag = reader.readByte();
    switch (tag) {
      case NULL, FALSE, TRUE -> {}
      case INTEGER, DATE -> reader.readSignedVarLong();
      case SMALL_NUMERIC -> {
        reader.readSignedVarLong();
        reader.readSignedVarLong();
      }
      case REAL -> reader.skip(Float.BYTES);
      case ARRAY, VECTOR, ZERO_BASED_ARRAY, COMPOSITE -> {
        int elementCount = reader.readVarInt();
        for (int index = 0; index < elementCount; index++) {
          skipValue(reader);
        }
        for (int index = 0; tag == COMPOSITE && index < elementCount; index++) {
          reader.skip(reader.readVarInt());
        }
      }
      case FRACTIONAL_OID -> {
        reader.skip(reader.readVarInt());
        reader.skip(reader.readVarInt());
        reader.readSignedVarLong();
      }
      case LARGE_NUMERIC, PADDED_STRING, NAMED_OID -> {
        reader.skip(reader.readVarInt());
        reader.readSignedVarLong();
      }
      case FLOAT, TIME, TIMESTAMP, TIMESTAMPTZ -> reader.skip(Long.BYTES);
      case INTERVAL, IDENTIFIER -> reader.skip(2 * Long.BYTES);
      case STRING, BINARY, JSON, JSONB, NETWORK_ADDRESS -> reader.skip(reader.readVarInt());
      default -> throw createUnknownTagError(tag);
    }
  }

  private static void writeNumeric(BytesWriter writer, BigDecimal number) {
    if (number.precision() <= MAX_SMALL_NUMERIC_DIGITS) {
      writer
          .writeByte(SMALL_NUMERIC)
          .writeSignedVarLong(number.scaleByPowerOfTen(number.scale()).longValue());
    } else {
      writer.writeByte(LARGE_NUMERIC).writeBytes(Bytes.wrap(number.unscaledValue().toByteArray()));
    }
    writer.writeSignedVarLong(number.scale());
  }

  private static IllegalArgumentException createUnknownTagError(int tag) {
    return new IllegalArgumentException("unknown value tag " + tag + " in an encoded row");
  }
}
