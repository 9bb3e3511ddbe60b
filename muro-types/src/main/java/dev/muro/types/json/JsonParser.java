package dev.muro.types.json;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.HeapGuard;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses RFC 8259 text and keeps each value's source, which the operators of json return as is. */
final class JsonParser {
  private static final int MAX_DEPTH = 200;
  private static final int UNICODE_ESCAPE_DIGITS = 4;
  private static final Pattern NUMBER =
      Pattern.compile("-?(?:0|[1-9][0-9]*+)(?:\\.[0-9]++)?(?:[eE][+-]?[0-9]++)?");

  private final String text;
  private final boolean checksStrings;
  private int position;
  private int nodeCount;

  private JsonParser(String text, boolean checksStrings) {
    this.text = text;
    this.checksStrings = checksStrings;
  }

  /** Parses {@code text}; {@code checksStrings} rejects the escapes that type text cannot hold. */
  static JsonNode parse(String text, boolean checksStrings) {
    JsonParser parser = new JsonParser(text, checksStrings);
    JsonNode root = parser.parseValue(0);
    parser.skipWhitespace();
    if (parser.position < text.length()) {
      throw parser.createSyntaxError();
    }
    return root;
  }

  private JsonNode parseValue(int depth) {
    if (depth > MAX_DEPTH) {
      throw new MuroException(
          SqlState.STATEMENT_TOO_COMPLEX, "JSON is nested more than " + MAX_DEPTH + " levels deep");
    }
    skipWhitespace();
    HeapGuard.PROCESS.checkGrowth(++nodeCount);
    int start = position;
    List<String> keys = new ArrayList<>();
    List<JsonNode> children = new ArrayList<>();
    String string = "";
    JsonNode.Kind kind;
    if (accept("{")) {
      kind = JsonNode.Kind.OBJECT;
      parseMembers(
          "}",
          () -> {
            expect("\"");
            keys.add(parseString());
            expect(":");
            children.add(parseValue(depth + 1));
          });
    } else if (accept("[")) {
      kind = JsonNode.Kind.ARRAY;
      parseMembers("]", () -> children.add(parseValue(depth + 1)));
    } else if (accept("\"")) {
      kind = JsonNode.Kind.STRING;
      string = parseString();
    } else if (accept("true") || accept("false")) {
      kind = JsonNode.Kind.BOOLEAN;
    } else if (accept("null")) {
      kind = JsonNode.Kind.NULL;
    } else {
      Matcher matcher = NUMBER.matcher(text).region(position, text.length());
      if (!matcher.lookingAt()) {
        throw createSyntaxError();
      }
      kind = JsonNode.Kind.NUMBER;
      position = matcher.end();
    }
    return new JsonNode(
        kind,
        CharBuffer.wrap(text, start, position),
        string,
        List.copyOf(keys),
        List.copyOf(children));
  }

  private void parseMembers(String terminator, Runnable memberParser) {
    if (!accept(terminator)) {
      do {
        memberParser.run();
      } while (accept(","));
      expect(terminator);
    }
  }

  /** Parses the rest of a string after its opening quote. */
  private String parseString() {
    StringBuilder result = new StringBuilder();
    for (char character = readCharacter(); character != '"'; character = readCharacter()) {
      result.append(character == '\\' ? parseEscape() : character);
    }
    if (checksStrings
        && result
            .codePoints()
            .anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
      throw createSyntaxError();
    }
    return result.toString();
  }

  private char parseEscape() {
    char character = readCharacter();
    int index = "\"\\/bfnrt".indexOf(character);
    if (index >= 0) {
      return "\"\\/\b\f\n\r\t".charAt(index);
    }
    int end = position + UNICODE_ESCAPE_DIGITS;
    if (character != 'u'
        || end > text.length()
        || !text.substring(position, end).chars().allMatch(HexFormat::isHexDigit)) {
      throw createSyntaxError();
    }
    int code = HexFormat.fromHexDigits(text, position, end);
    if (checksStrings && code == 0) {
      throw new MuroException(
          SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
    }
    position = end;
    return (char) code;
  }

  private char readCharacter() {
    if (position == text.length() || text.charAt(position) < ' ') {
      throw createSyntaxError();
    }
    return text.charAt(position++);
  }

  private boolean accept(String token) {
    skipWhitespace();
    boolean matches = text.startsWith(token, position);
    position += matches ? token.length() : 0;
    return matches;
  }

  private void expect(String token) {
    if (!accept(token)) {
      throw createSyntaxError();
    }
  }

  private void skipWhitespace() {
    while (position < text.length() && " \t\r\n".indexOf(text.charAt(position)) >= 0) {
      position++;
    }
  }

  private MuroException createSyntaxError() {
    return new MuroException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type json at character " + (position + 1));
  }
}
