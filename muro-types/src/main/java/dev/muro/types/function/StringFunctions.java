package dev.muro.types.function;

import static dev.muro.types.TypeKind.BOOLEAN;
import static dev.muro.types.TypeKind.BYTEA;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.TEXT;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Operators and functions of text and bytea. Lengths and positions count code points. */
final class StringFunctions {

  private StringFunctions() {}

  static void register(FunctionList functions) {
    registerPredicates(functions);
    registerMeasures(functions);
    registerSubstrings(functions);
    registerConstructors(functions);
    registerChar(functions);
    registerBytea(functions);
  }

  private static void registerPredicates(FunctionList functions) {
    for (TypeKind kind : List.of(TEXT, TypeKind.CHAR)) {
      functions.addImmutable(
          "~~",
          List.of(kind, TEXT),
          BOOLEAN,
          (arguments, context) ->
              LikePatterns.matchPattern(arguments[0].toString(), (String) arguments[1], context));
      functions.addImmutable(
          "~~*",
          List.of(kind, TEXT),
          BOOLEAN,
          (arguments, context) ->
              LikePatterns.matchPattern(
                  toLowerCase(arguments[0].toString()),
                  toLowerCase((String) arguments[1]),
                  context));
    }
    registerBinary(functions, "like_escape", TEXT, LikePatterns::convertEscape);
    registerBinary(functions, "starts_with", BOOLEAN, String::startsWith);
  }

  private static void registerMeasures(FunctionList functions) {
    for (String name : List.of("length", "char_length", "character_length")) {
      registerUnary(functions, name, INT4, StringFunctions::countCodePoints);
    }
    registerUnary(
        functions,
        "octet_length",
        INT4,
        text -> (long) text.getBytes(StandardCharsets.UTF_8).length);
    registerUnary(
        functions, "ascii", INT4, text -> text.isEmpty() ? 0L : (long) text.codePointAt(0));
    registerBinary(functions, "position", INT4, StringFunctions::findPosition);
    registerBinary(functions, "strpos", INT4, StringFunctions::findPosition);
  }

  private static void registerSubstrings(FunctionList functions) {
    for (String name : List.of("substring", "substr")) {
      registerCounted(functions, name, (text, start) -> slice(text, start - 1, Long.MAX_VALUE));
      functions.addImmutable(
          name,
          List.of(TEXT, INT4, INT4),
          TEXT,
          (values, _) -> getSubstring((String) values[0], (Long) values[1], (Long) values[2]));
    }
    registerCounted(
        functions,
        "left",
        (text, count) -> slice(text, 0, count < 0 ? countCodePoints(text) + count : count));
    registerCounted(
        functions,
        "right",
        (text, count) ->
            slice(text, count < 0 ? -count : countCodePoints(text) - count, Long.MAX_VALUE));
    for (List<TypeKind> parameters :
        List.of(List.of(TEXT, TEXT, INT4), List.of(TEXT, TEXT, INT4, INT4))) {
      functions.addImmutable(
          "overlay",
          parameters,
          TEXT,
          (values, _) ->
              overlayText(
                  (String) values[0],
                  (String) values[1],
                  (Long) values[2],
                  values.length > 3 ? (Long) values[3] : countCodePoints((String) values[1])));
    }
    registerTrim(functions, "btrim", true, true);
    registerTrim(functions, "ltrim", true, false);
    registerTrim(functions, "rtrim", false, true);
    functions.addImmutable(
        "split_part",
        List.of(TEXT, TEXT, INT4),
        TEXT,
        (values, _) -> getField((String) values[0], (String) values[1], (Long) values[2]));
  }

  private static void registerConstructors(FunctionList functions) {
    registerBinary(functions, "||", TEXT, StringFunctions::concatenate);
    registerUnary(functions, "lower", TEXT, StringFunctions::toLowerCase);
    registerUnary(functions, "upper", TEXT, text -> mapCodePoints(text, Character::toUpperCase));
    registerUnary(functions, "reverse", TEXT, text -> new StringBuilder(text).reverse().toString());
    registerUnary(
        functions, "md5", TEXT, text -> computeMd5(text.getBytes(StandardCharsets.UTF_8)));
    functions.addUnary(
        "chr", INT4, TEXT, codePoint -> toCharacter(IntegerFunctions.toInt(codePoint)));
    registerCounted(functions, "repeat", StringFunctions::repeatText);
    registerPadding(functions, "lpad", true);
    registerPadding(functions, "rpad", false);
    functions.addImmutable(
        "replace",
        List.of(TEXT, TEXT, TEXT),
        TEXT,
        (values, _) -> replaceText((String) values[0], (String) values[1], (String) values[2]));
    functions.addVariadic("concat", List.of(TEXT), TEXT, (values, _) -> joinNonNull("", values, 0));
    functions.addVariadic(
        "concat_ws",
        List.of(TEXT, TEXT),
        TEXT,
        (values, _) ->
            values[0] instanceof String separator ? joinNonNull(separator, values, 1) : null);
  }

  /** Registers the functions that see the padding of char. The others get its cast to text. */
  private static void registerChar(FunctionList functions) {
    functions.addUnary("bpcharout", TypeKind.CHAR, TEXT, Object::toString);
    functions.addUnary(
        "octet_length",
        TypeKind.CHAR,
        INT4,
        value -> (long) value.toString().getBytes(StandardCharsets.UTF_8).length);
  }

  private static void registerBytea(FunctionList functions) {
    functions.addUnary("length", BYTEA, INT4, bytes -> (long) ((Bytes) bytes).length());
    functions.addUnary("octet_length", BYTEA, INT4, bytes -> (long) ((Bytes) bytes).length());
    functions.addUnary("md5", BYTEA, TEXT, bytes -> computeMd5(((Bytes) bytes).toByteArray()));
    functions.addBinary(
        "||",
        BYTEA,
        BYTEA,
        BYTEA,
        (left, right) -> {
          Values.checkTextLength((long) ((Bytes) left).length() + ((Bytes) right).length());
          return ((Bytes) left).concat((Bytes) right);
        });
  }

  private static void registerUnary(
      FunctionList functions, String name, TypeKind result, Function<String, Object> body) {
    functions.addUnary(name, TEXT, result, text -> body.apply((String) text));
  }

  private static void registerBinary(
      FunctionList functions,
      String name,
      TypeKind result,
      BiFunction<String, String, Object> body) {
    functions.addBinary(
        name, TEXT, TEXT, result, (left, right) -> body.apply((String) left, (String) right));
  }

  private static void registerCounted(
      FunctionList functions, String name, BiFunction<String, Long, String> body) {
    functions.addBinary(
        name, TEXT, INT4, TEXT, (text, count) -> body.apply((String) text, (Long) count));
  }

  private static void registerTrim(
      FunctionList functions, String name, boolean leading, boolean trailing) {
    registerUnary(functions, name, TEXT, text -> trimText(text, " ", leading, trailing));
    registerBinary(
        functions, name, TEXT, (text, characters) -> trimText(text, characters, leading, trailing));
  }

  private static void registerPadding(FunctionList functions, String name, boolean leading) {
    registerCounted(functions, name, (text, length) -> padText(text, length, " ", leading));
    functions.addImmutable(
        name,
        List.of(TEXT, INT4, TEXT),
        TEXT,
        (values, _) -> padText((String) values[0], (Long) values[1], (String) values[2], leading));
  }

  private static long countCodePoints(String text) {
    return text.codePointCount(0, text.length());
  }

  private static long findPosition(String text, String substring) {
    int index = new TextSearch(substring).findNext(text, 0);
    return index < 0 ? 0 : text.codePointCount(0, index) + 1L;
  }

  /** Returns the code points in [start, end); both bounds are clamped to the text. */
  private static String slice(String text, long start, long end) {
    int length = text.codePointCount(0, text.length());
    int from = Math.clamp(start, 0, length);
    int to = Math.clamp(end, from, length);
    return length == text.length()
        ? text.substring(from, to)
        : text.substring(text.offsetByCodePoints(0, from), text.offsetByCodePoints(0, to));
  }

  private static String getSubstring(String text, long position, long length) {
    if (length < 0) {
      throw new MuroException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return slice(text, position - 1, position - 1 + length);
  }

  private static String getField(String text, String delimiter, long position) {
    if (position == 0) {
      throw new MuroException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    TextSearch search = new TextSearch(delimiter);
    long index = position > 0 ? position - 1 : search.streamFields(text).count() + position;
    return index < 0 ? "" : search.streamFields(text).skip(index).findFirst().orElse("");
  }

  private static String trimText(
      String text, String characters, boolean leading, boolean trailing) {
    int[] codePoints = characters.codePoints().distinct().toArray();
    Arrays.sort(codePoints);
    int start = 0;
    int end = text.length();
    while (leading
        && start < end
        && Arrays.binarySearch(codePoints, text.codePointAt(start)) >= 0) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (trailing
        && start < end
        && Arrays.binarySearch(codePoints, text.codePointBefore(end)) >= 0) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  private static String padText(String text, long length, String fill, boolean leading) {
    long missingCount = length - countCodePoints(text);
    if (missingCount <= 0 || fill.isEmpty()) {
      return slice(text, 0, length);
    }
    String padding =
        slice(repeatText(fill, Math.ceilDiv(missingCount, countCodePoints(fill))), 0, missingCount);
    return leading ? padding + text : text + padding;
  }

  private static String repeatText(String text, long count) {
    Values.checkTextLength(text.length() * count);
    return text.repeat((int) Math.max(count, 0));
  }

  private static String replaceText(String text, String target, String replacement) {
    if (target.isEmpty()) {
      return text;
    }
    TextSearch search = new TextSearch(target);
    long resultLength = text.length();
    for (int index = search.findNext(text, 0);
        index >= 0;
        index = search.findNext(text, index + target.length())) {
      resultLength += replacement.length() - target.length();
    }
    Values.checkTextLength(resultLength);
    StringBuilder result = new StringBuilder((int) resultLength);
    int start = 0;
    for (int end = search.findNext(text, 0); end >= 0; end = search.findNext(text, start)) {
      result.append(text, start, end).append(replacement);
      start = end + target.length();
    }
    return result.append(text, start, text.length()).toString();
  }

  private static String concatenate(String left, String right) {
    Values.checkTextLength((long) left.length() + right.length());
    return left + right;
  }

  private static String joinNonNull(String separator, @Nullable Object[] values, int startIndex) {
    StringJoiner joiner = new StringJoiner(separator);
    for (int index = startIndex; index < values.length; index++) {
      if (values[index] instanceof String text) {
        Values.checkTextLength(joiner.add(text).length());
      }
    }
    return joiner.toString();
  }

  private static String toLowerCase(String text) {
    return mapCodePoints(text, Character::toLowerCase);
  }

  private static String mapCodePoints(String text, IntUnaryOperator mapper) {
    StringBuilder result = new StringBuilder(text.length());
    text.codePoints().map(mapper).forEach(result::appendCodePoint);
    return result.toString();
  }

  private static String toCharacter(int codePoint) {
    if (codePoint == 0
        || !Character.isValidCodePoint(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw new MuroException(
          codePoint < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested character not valid for encoding: " + codePoint);
    }
    return Character.toString(codePoint);
  }

  private static String computeMd5(byte[] bytes) {
    return HexFormat.of().formatHex(TextConversionFunctions.computeDigest("MD5", bytes));
  }

  private static String overlayText(String text, String replacement, long position, long length) {
    return concatenate(
        getSubstring(text, 1, position - 1) + replacement,
        slice(text, position - 1 + length, Long.MAX_VALUE));
  }
}
