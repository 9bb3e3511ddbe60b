package dev.muro.types.format;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.UnsupportedValueException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text format of one-dimensional arrays and of vectors. */
final class ArrayText {
  private static final String WHITESPACE = " \t\n\r\f\013";

  private final String text;
  private int position;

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
    return joiner.toString();
  }

  static SqlArray parse(String text, TypeKind kind, EvaluationContext context) {
    List<@Nullable String> fields = new ArrayList<>();
    if (!kind.isVector()) {
      new ArrayText(text).readFields(fields);
    } else if (!text.isBlank()) {
      Pattern.compile("\\s+")
          .splitAsStream(text.strip())
          .forEach(field -> SqlArray.addElement(fields, field));
    }
    SqlArray elements =
        SqlArray.of(fields)
            .mapElements(
                field ->
                    TextFormat.parse((String) field, SqlType.of(kind.getElementKind()), context));
    return SqlArray.of(elements.getElements(), kind.isVector());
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

  private void readFields(List<@Nullable String> fields) {
    if (accept('[')) {
      throw new UnsupportedValueException(SqlArray.createMultidimensionalError().getMessage());
    }
    require(accept('{'));
    if (accept('{')) {
      throw new UnsupportedValueException(SqlArray.createMultidimensionalError().getMessage());
    }
    if (!accept('}')) {
      do {
        SqlArray.addElement(fields, accept('"') ? readQuotedField() : readPlainField());
      } while (accept(','));
      require(accept('}'));
    }
    require(text.substring(position).isBlank());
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
