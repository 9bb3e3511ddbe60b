package dev.muro.types.function;

import static dev.muro.types.TypeKind.ANY;
import static dev.muro.types.TypeKind.BYTEA;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.INT8;
import static dev.muro.types.TypeKind.TEXT;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Identifiers;
import dev.muro.types.NetworkAddress;
import dev.muro.types.PaddedString;
import dev.muro.types.SqlType;
import dev.muro.types.Values;
import dev.muro.types.format.NetworkText;
import dev.muro.types.format.TextFormat;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Functions that quote, encode, hash or assemble strings. */
final class TextConversionFunctions {
  private static final Pattern FORMAT_SPECIFIER =
      Pattern.compile("%%|%(?:([0-9]{1,9})\\$)?(-*)([0-9]{1,9})?(.?)");
  private static final int BASE64_LINE_LENGTH = 76;

  private TextConversionFunctions() {}

  static void register(FunctionList functions) {
    functions.addUnary("quote_ident", TEXT, TEXT, name -> Identifiers.quoteIfNeeded((String) name));
    functions.addStable(
        "quote_literal", List.of(ANY), TEXT, (values, context) -> quoteValue(values[0], context));
    functions.add(
        new FunctionDefinition(
            "quote_nullable",
            List.of(ANY),
            false,
            TEXT,
            Volatility.STABLE,
            (FunctionBody.NullAware) (values, context) -> quoteValue(values[0], context)));
    FunctionBody.NullAware formatter =
        (values, context) ->
            values[0] instanceof String template ? formatTemplate(template, values, context) : null;
    functions.addNullAware("format", List.of(TEXT), TEXT, formatter);
    functions.add(
        new FunctionDefinition(
            "format", List.of(TEXT, ANY), true, TEXT, Volatility.STABLE, formatter));
    functions.addUnary("initcap", TEXT, TEXT, text -> capitalizeWords((String) text));
    functions.addImmutable(
        "translate",
        List.of(TEXT, TEXT, TEXT),
        TEXT,
        (values, _) ->
            translateCharacters((String) values[0], (String) values[1], (String) values[2]));
    functions.addUnary(
        "bit_length",
        TEXT,
        INT4,
        text -> (long) Byte.SIZE * ((String) text).getBytes(StandardCharsets.UTF_8).length);
    functions.addUnary(
        "to_hex", INT4, TEXT, value -> Integer.toHexString(IntegerFunctions.toInt(value)));
    functions.addUnary("to_hex", INT8, TEXT, value -> Long.toHexString((Long) value));
    functions.addBinary(
        "encode",
        BYTEA,
        TEXT,
        TEXT,
        (bytes, format) -> encodeBytes(((Bytes) bytes).toByteArray(), (String) format));
    functions.addBinary(
        "decode", TEXT, TEXT, BYTEA, (text, format) -> decodeBytes((String) text, (String) format));
    for (int bitCount : List.of(224, 256, 384, 512)) {
      functions.addUnary(
          "sha" + bitCount,
          BYTEA,
          BYTEA,
          bytes -> Bytes.wrap(computeDigest("SHA-" + bitCount, ((Bytes) bytes).toByteArray())));
    }
    functions.addVariadic(
        "num_nulls",
        List.of(ANY),
        INT4,
        (values, _) -> Arrays.stream(values).filter(Objects::isNull).count());
    functions.addVariadic(
        "num_nonnulls",
        List.of(ANY),
        INT4,
        (values, _) -> Arrays.stream(values).filter(Objects::nonNull).count());
  }

  static byte[] computeDigest(String algorithm, byte[] bytes) {
    try {
      return MessageDigest.getInstance(algorithm).digest(bytes);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the JDK provides no " + algorithm, exception);
    }
  }

  private static String quoteValue(@Nullable Object value, EvaluationContext context) {
    if (value == null) {
      return "NULL";
    }
    String text =
        switch (value) {
          case Boolean flag -> flag.toString();
          case PaddedString padded -> padded.text();
          case NetworkAddress address -> NetworkText.formatWithPrefixLength(address);
          default -> TextFormat.format(value, context.getTimeZone());
        };
    Values.checkTextLength(text.length());
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  private static String formatTemplate(
      String template, @Nullable Object[] values, EvaluationContext context) {
    StringBuilder result = new StringBuilder();
    Matcher matcher = FORMAT_SPECIFIER.matcher(template);
    int index = 0;
    while (matcher.find()) {
      matcher.appendReplacement(result, "");
      if (matcher.group().equals("%%")) {
        result.append('%');
        continue;
      }
      index = matcher.group(1) == null ? index + 1 : Integer.parseInt(matcher.group(1));
      if (index < 1 || index >= values.length) {
        throw createError("format() has no argument " + index);
      }
      context.checkCancellation();
      String text = formatArgument(values[index], matcher.group(4), context);
      int width = matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3));
      Values.checkTextLength((long) result.length() + Math.max(width, text.length()));
      String padding = " ".repeat(Math.max(0, width - text.codePointCount(0, text.length())));
      result.append(matcher.group(2).isEmpty() ? padding + text : text + padding);
    }
    return matcher.appendTail(result).toString();
  }

  private static String formatArgument(
      @Nullable Object value, String conversion, EvaluationContext context) {
    String text = value == null ? null : TextFormat.format(value, context.getTimeZone());
    return switch (conversion) {
      case "s" -> text == null ? "" : text;
      case "L" -> quoteValue(text, context);
      case "I" -> {
        if (text == null) {
          throw new MuroException(
              SqlState.NULL_VALUE_NOT_ALLOWED,
              "null values cannot be formatted as an SQL identifier");
        }
        yield Identifiers.quoteIfNeeded(text);
      }
      case "*" ->
          throw new MuroException(
              SqlState.FEATURE_NOT_SUPPORTED, "a width argument of format() is not supported");
      default -> throw createError("unrecognized format() type specifier \"" + conversion + "\"");
    };
  }

  private static String capitalizeWords(String text) {
    StringBuilder result = new StringBuilder();
    boolean isInWord = false;
    for (int index = 0; index < text.length(); index = text.offsetByCodePoints(index, 1)) {
      int codePoint = text.codePointAt(index);
      result.appendCodePoint(
          isInWord ? Character.toLowerCase(codePoint) : Character.toUpperCase(codePoint));
      isInWord = Character.isAlphabetic(codePoint) || Character.isDigit(codePoint);
    }
    return result.toString();
  }

  private static String translateCharacters(String text, String from, String to) {
    PrimitiveIterator.OfInt targets = to.codePoints().iterator();
    Map<Integer, String> replacements = new HashMap<>();
    from.codePoints()
        .forEach(
            source ->
                replacements.putIfAbsent(
                    source, targets.hasNext() ? Character.toString(targets.nextInt()) : ""));
    StringBuilder result = new StringBuilder();
    text.codePoints()
        .forEach(
            codePoint ->
                result.append(replacements.getOrDefault(codePoint, Character.toString(codePoint))));
    return result.toString();
  }

  private static String encodeBytes(byte[] bytes, String format) {
    Values.checkTextLength(bytes.length);
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "hex" -> HexFormat.of().formatHex(bytes);
      case "base64" ->
          Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'}).encodeToString(bytes);
      case "escape" -> {
        StringBuilder result = new StringBuilder();
        for (byte element : bytes) {
          if (element <= 0) {
            result.append(String.format("\\%03o", element & 0xff));
          } else {
            result.append(element == '\\' ? "\\" : "").append((char) element);
          }
        }
        yield result.toString();
      }
      default -> throw createError("unrecognized encoding: \"" + format + "\"");
    };
  }

  private static Object decodeBytes(String text, String format) {
    try {
      return switch (format.toLowerCase(Locale.ROOT)) {
        case "hex" -> TextFormat.parse("\\x" + text, SqlType.BYTEA, EvaluationContext.EMPTY);
        case "escape" -> TextFormat.parse(text, SqlType.BYTEA, EvaluationContext.EMPTY);
        case "base64" -> decodeBase64(text.replaceAll("\\s", ""));
        default -> throw createError("unrecognized encoding: \"" + format + "\"");
      };
    } catch (IllegalArgumentException _) {
      throw createError("invalid base64 data");
    }
  }

  /**
   * As in PostgreSQL, each group after the first padded one has as few bytes as that one. The
   * padding is optional, since stored indexes and checks have accepted rows without it.
   */
  private static Bytes decodeBase64(String text) {
    int paddingIndex = text.indexOf('=');
    if (paddingIndex < 0) {
      return Bytes.wrap(Base64.getDecoder().decode(text));
    }
    if (text.length() % 4 != 0 || paddingIndex % 4 < 2) {
      throw createError("invalid base64 end sequence");
    }
    byte[] decoded = Base64.getDecoder().decode(text.replace('=', 'A'));
    int byteCount = paddingIndex / 4 * 3;
    ByteArrayOutputStream result = new ByteArrayOutputStream();
    result.write(decoded, 0, byteCount);
    for (int offset = byteCount; offset < decoded.length; offset += 3) {
      result.write(decoded, offset, paddingIndex % 4 - 1);
    }
    return Bytes.wrap(result.toByteArray());
  }

  private static MuroException createError(String message) {
    return new MuroException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
