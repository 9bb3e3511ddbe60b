package dev.muro.types.format;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Interval;
import dev.muro.types.IntervalField;
import dev.muro.types.NamedOid;
import dev.muro.types.NetworkAddress;
import dev.muro.types.PaddedString;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.TypeModifiers;
import dev.muro.types.Values;
import dev.muro.types.function.Casts;
import dev.muro.types.function.Volatility;
import dev.muro.types.json.Json;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/** PostgreSQL's text input and output formats, with DateStyle ISO and IntervalStyle postgres. */
public final class TextFormat {
  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern UUID_DIGITS =
      Pattern.compile("(?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");
  private static final int UUID_DIGITS_PER_LONG = 16;

  private static final int MAX_NAME_BYTES = 63;

  private TextFormat() {}

  /** Formats {@code value}; a timestamptz is shown in {@code timeZone}. */
  public static String format(Object value, ZoneId timeZone) {
    return switch (value) {
      case String text -> text;
      case Long number -> number.toString();
      case BigDecimal number -> number.toPlainString();
      case Boolean flag -> flag ? "t" : "f";
      case Double number -> NumberText.formatDouble(number);
      case LocalDate date -> DateTimeText.formatDate(date);
      case LocalDateTime timestamp -> DateTimeText.formatTimestamp(timestamp, null);
      case Instant instant -> DateTimeText.formatInstant(instant, timeZone);
      case Interval interval -> IntervalText.format(interval);
      case PaddedString padded -> padded.toString();
      case UUID uuid -> uuid.toString();
      case Bytes bytes -> "\\x" + HEX.formatHex(bytes.toByteArray());
      case Float number -> NumberText.formatFloat(number);
      case LocalTime time -> DateTimeText.formatTime(time);
      case NamedOid named -> named.name();
      case NetworkAddress address -> NetworkText.formatAddress(address);
      case Json json -> json.text();
      case SqlArray array ->
          array.isComposite()
              ? CompositeFormat.formatText(array, timeZone)
              : ArrayText.format(array, timeZone);
      default -> throw Values.createUnsupportedClassError(value);
    };
  }

  /**
   * Parses {@code text} and applies the modifiers of {@code type} as an assignment does.
   *
   * @param context supplies the time zone, and the transaction time for {@code 'now'}
   */
  public static Object parse(String text, SqlType type, EvaluationContext context) {
    TypeKind kind = type.kind();
    Object value =
        switch (kind) {
          case TEXT, VARCHAR, UNKNOWN, ENUM -> text;
          case CHAR -> PaddedString.of(text);
          case VOID -> "";
          case INT2, INT4, INT8 -> NumberText.parseInteger(text, kind);
          case NUMERIC -> NumberText.parseNumeric(text);
          case FLOAT8 -> NumberText.parseFloat(text, kind);
          case FLOAT4 -> (float) NumberText.parseFloat(text, kind);
          case BOOLEAN -> parseBoolean(text);
          case DATE, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parse(text, kind, context);
          case INTERVAL ->
              IntervalText.parse(
                  text, IntervalField.findRestriction(type).orElse(IntervalField.SECOND));
          case INET, CIDR -> NetworkText.parseAddress(text, kind);
          case UUID -> parseUuid(text);
          case BYTEA -> parseBytea(text);
          case NAME -> truncateUtf8(text, MAX_NAME_BYTES);
          case BYTE_CHAR -> parseByteChar(text);
          case OID -> Values.checkOidRange(NumberText.parseInteger(text, kind));
          case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE -> parseNamedOid(text, kind);
          case TIME -> DateTimeParser.parseTime(text, context);
          case JSON, JSONB -> Json.parse(text, kind == TypeKind.JSONB);
          case COMPOSITE ->
              CompositeFormat.parseText(text, requireNonNull(type.rowType()), context);
          case COMPOSITE_ARRAY ->
              ArrayText.parse(text, TypeKind.TEXT_ARRAY, context)
                  .mapElements(element -> parse((String) element, type.getElementType(), context));
          default -> ArrayText.parse(text, kind, context);
        };
    return TypeModifiers.apply(value, type, false);
  }

  /** Returns whether {@link #parse} gives the same value for {@code text} in every context. */
  public static boolean isContextIndependent(String text, SqlType type) {
    if (type.rowType() != null) {
      return Casts.getVolatility(SqlType.TEXT, type) == Volatility.IMMUTABLE;
    }
    TypeKind kind = type.kind();
    if (kind.isArray()) {
      return !kind.getElementKind().isDateTime() && kind != TypeKind.TIME_ARRAY;
    }
    if (kind == TypeKind.TIME) {
      return !text.trim().equalsIgnoreCase("now");
    }
    return !kind.isDateTime() || DateTimeParser.isContextIndependent(text, kind);
  }

  static MuroException createSyntaxError(String text, TypeKind kind) {
    return new MuroException(
        kind.isDateTime() || kind == TypeKind.INTERVAL || kind == TypeKind.TIME
            ? SqlState.INVALID_DATETIME_FORMAT
            : SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type " + kind.getSqlName() + ": \"" + text + "\"");
  }

  private static boolean parseBoolean(String text) {
    return switch (text.trim().toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default -> throw createSyntaxError(text, TypeKind.BOOLEAN);
    };
  }

  private static UUID parseUuid(String text) {
    boolean hasBraces = text.startsWith("{") && text.endsWith("}");
    String body = hasBraces ? text.substring(1, text.length() - 1) : text;
    if (!UUID_DIGITS.matcher(body).matches()) {
      throw createSyntaxError(text, TypeKind.UUID);
    }
    String digits = body.replace("-", "");
    return new UUID(
        HexFormat.fromHexDigitsToLong(digits, 0, UUID_DIGITS_PER_LONG),
        HexFormat.fromHexDigitsToLong(digits, UUID_DIGITS_PER_LONG, digits.length()));
  }

  private static Bytes parseBytea(String text) {
    if (text.startsWith("\\x")) {
      return parseHex(text.substring(2));
    }
    byte[] input = text.getBytes(StandardCharsets.UTF_8);
    ByteArrayOutputStream output = new ByteArrayOutputStream(input.length);
    int index = 0;
    while (index < input.length) {
      if (input[index] != '\\') {
        output.write(input[index++]);
      } else if (index + 1 < input.length && input[index + 1] == '\\') {
        output.write('\\');
        index += 2;
      } else if (index + 3 < input.length && isOctalByte(input, index + 1)) {
        output.write(
            (input[index + 1] - '0') << 6
                | (input[index + 2] - '0') << 3
                | (input[index + 3] - '0'));
        index += 4;
      } else {
        throw createSyntaxError(text, TypeKind.BYTEA);
      }
    }
    return Bytes.wrap(output.toByteArray());
  }

  private static boolean isOctalByte(byte[] input, int offset) {
    return (input[offset] & ~3) == '0'
        && (input[offset + 1] & ~7) == '0'
        && (input[offset + 2] & ~7) == '0';
  }

  private static Bytes parseHex(String digits) {
    try {
      return Bytes.wrap(
          HEX.parseHex(
              digits.replace(" ", "").replace("\n", "").replace("\r", "").replace("\t", "")));
    } catch (IllegalArgumentException _) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data for type bytea");
    }
  }

  public static String truncateUtf8(String text, int maxBytes) {
    CharBuffer characters = CharBuffer.wrap(text);
    var _ =
        StandardCharsets.UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(maxBytes), true);
    return text.substring(0, characters.position());
  }

  private static String parseByteChar(String text) {
    int code =
        text.matches("\\\\[0-7]{3}")
            ? Integer.parseInt(text.substring(1), 8) & 0xff
            : text.chars().findFirst().orElse(0);
    if (code > Byte.MAX_VALUE) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED, "a \"char\" outside ASCII is not supported");
    }
    return code == 0 ? "" : Character.toString(code);
  }

  private static NamedOid parseNamedOid(String text, TypeKind kind) {
    if (text.equals("-") || text.matches("[0-9]+")) {
      return NamedOid.of(
          text.equals("-") ? 0 : Values.checkOidRange(NumberText.parseInteger(text, kind)), kind);
    }
    if (kind != TypeKind.REGTYPE) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a cast of the name \"" + text + "\" to " + kind.getSqlName() + " is not supported here");
    }
    String name =
        text.strip()
            .toLowerCase(Locale.ROOT)
            .replaceAll("^\"?pg_catalog\"?\\.|\\([0-9, ]*\\)|\"", "");
    return NamedOid.of(SqlType.resolveName(name, List.of()).getOid(), kind);
  }
}
