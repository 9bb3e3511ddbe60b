package dev.muro.types.format;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text format of one-dimensional arrays and of vectors. */
final class ArrayText {
  private static final String WHITESPACE = " \t\n\r\f\013";
  private static final Pattern BOUNDS = Pattern.compile("\\s*+\\[([01]):([0-9]{1,9})]\\s*+=");

  private static final Pattern ANY_BOUNDS =
      Pattern.compile("(?:\\s*+\\[[+-]?[0-9]++(?::[+-]?[0-9]++)?]){1,6}\\s*+=");
  private static final int MAX_DIMENSION_COUNT = 6;

  private final String text;
  private int position;

  /** Whether the text has several dimensions, or bounds that {@link #BOUNDS} does not match. */
  private boolean isUnsupported;

  private ArrayText(String text) {
    this.text = text;
  }

  static String format(SqlArray array, ZoneId timeZone) {
    array.checkRoomToEncode();
    StringJoiner joiner =
        array.isVector() ? new StringJoiner(" ") : new StringJoiner(",", "{", "}");
    for (Object element : array.getElements()) {
      CancellationScope.checkCancellation();
      joiner.add(element == null ? "NULL" : quoteElement(TextFormat.format(element, timeZone)));
    }
    return array.isZeroBased() ? "[0:" + (array.size() - 1) + "]=" + joiner : joiner.toString();
  }

  static SqlArray parse(String text, TypeKind kind, EvaluationContext context) {
    List<@Nullable String> fields = new ArrayList<>();
    ArrayText parser = new ArrayText(text);
    int lowerBound = 0;
    if (!kind.isVector()) {
      lowerBound = parser.readArray(fields);
    } else if (!text.isBlank()) {
      Pattern.compile("\\s+")
          .splitAsStream(text.strip())
          .forEach(field -> SqlArray.addElement(fields, field));
    }
    SqlArray elements =
        SqlArray.ofLowerBound(lowerBound, fields)
            .mapElements(
                field ->
                    TextFormat.parse((String) field, SqlType.of(kind.getElementKind()), context));
    // An invalid element takes precedence, since a handler may catch its error.
    if (parser.isUnsupported) {
      throw SqlArray.createMultidimensionalError();
    }
    return kind.isVector() ? SqlArray.of(elements.getElements(), true) : elements;
  }

  private static String quoteElement(String element) {
    boolean needsQuotes =
        element.isEmpty()
            || element.equalsIgnoreCase("null")
            || element
                .chars()
                .anyMatch(
                    character ->
                        "{},\"\\".indexOf(character) >= 0 || WHITESPACE.indexOf(character) >= 0);
    return needsQuotes ? '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"' : element;
  }

  /** Appends the elements to {@code fields}, and returns the lower bound. */
  private int readArray(List<@Nullable String> fields) {
    Matcher bounds = BOUNDS.matcher(text);
    if (!bounds.lookingAt()) {
      readFields(fields);
      return 1;
    }
    position = bounds.end();
    int lowerBound = Integer.parseInt(bounds.group(1));
    int length = Integer.parseInt(bounds.group(2)) - lowerBound + 1;
    readFields(fields);
    require(length > 0 && fields.size() == length);
    return lowerBound;
  }

  private void readFields(List<@Nullable String> fields) {
    Matcher bounds = ANY_BOUNDS.matcher(text);
    boolean hasOtherBounds = position == 0 && bounds.lookingAt();
    position = hasOtherBounds ? bounds.end() : position;
    require(accept('{'));
    isUnsupported = readDimensions(fields, 1).size() > 1 || hasOtherBounds;
    require(
        text.substring(position).chars().allMatch(character -> WHITESPACE.indexOf(character) >= 0));
  }

  /** Reads an array after its opening brace, and returns the length of each dimension. */
  private List<Integer> readDimensions(List<@Nullable String> fields, int depth) {
    if (depth > MAX_DIMENSION_COUNT) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "an array can have at most " + MAX_DIMENSION_COUNT + " dimensions");
    }
    List<Integer> innerLengths = List.of();
    int length = 0;
    if (!accept('}')) {
      do {
        List<Integer> lengths = List.of();
        if (accept('{')) {
          lengths = readDimensions(fields, depth + 1);
        } else {
          SqlArray.addElement(fields, accept('"') ? readQuotedField() : readPlainField());
        }
        require(length++ == 0 || lengths.equals(innerLengths));
        innerLengths = lengths;
      } while (accept(','));
      require(accept('}'));
    }
    List<Integer> result = new ArrayList<>(innerLengths);
    result.addFirst(length);
    return result;
  }

  private String readQuotedField() {
    StringBuilder field = new StringBuilder();
    for (char character = readCharacter(); character != '"'; character = readCharacter()) {
      field.append(character == '\\' ? readCharacter() : character);
    }
    return field.toString();
  }

  private @Nullable String readPlainField() {
    StringBuilder field = new StringBuilder();
    int significantLength = 0;
    boolean hasEscape = false;
    while (position < text.length() && "{},\"".indexOf(text.charAt(position)) < 0) {
      char character = readCharacter();
      hasEscape |= character == '\\';
      field.append(character == '\\' ? readCharacter() : character);
      significantLength = WHITESPACE.indexOf(character) < 0 ? field.length() : significantLength;
    }
    require(significantLength > 0);
    String value = field.substring(0, significantLength);
    return !hasEscape && value.equalsIgnoreCase("null") ? null : value;
  }

  private char readCharacter() {
    require(position < text.length());
    return text.charAt(position++);
  }

  private boolean accept(char expected) {
    while (position < text.length() && WHITESPACE.indexOf(text.charAt(position)) >= 0) {
      position++;
    }
    boolean matches = position < text.length() && text.charAt(position) == expected;
    position += matches ? 1 : 0;
    return matches;
  }

  private void require(boolean isWellFormed) {
    if (!isWellFormed) {
      throw new MuroException(
          SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + text + "\"");
    }
  }
}
