package dev.muro.types.function;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Translates PostgreSQL's regular expressions and SIMILAR TO patterns into those of the JDK. */
final class RegexPatterns {
  private static final int MAX_CACHED_PATTERN_COUNT = 256;
  private static final int MAX_PATTERN_LENGTH = 32 * 1024;
  private static final Pattern CHARACTER_CLASS = Pattern.compile("\\[:([a-z]+):]");

  private record Key(String pattern, int flags) {}

  /** A pattern is usually the same for all rows, and compiling costs more than matching. */
  private static final Map<Key, Pattern> CACHE = new ConcurrentHashMap<>();

  private RegexPatterns() {}

  /** Compiles {@code pattern} with PostgreSQL's {@code options}, or fails with 2201B. */
  static Pattern compile(String pattern, String options) {
    int flags = Pattern.DOTALL | Pattern.UNIX_LINES;
    for (int index = 0; index < options.length(); index++) {
      flags =
          switch (options.charAt(index)) {
            case 'g' -> flags;
            case 'i' -> flags | Pattern.CASE_INSENSITIVE;
            case 'c' -> flags & ~Pattern.CASE_INSENSITIVE;
            case 'n', 'm' -> (flags | Pattern.MULTILINE) & ~Pattern.DOTALL;
            case 's' -> (flags | Pattern.DOTALL) & ~Pattern.MULTILINE;
            case 'x' -> flags | Pattern.COMMENTS;
            default ->
                throw new MuroException(
                    "bepqtw".indexOf(options.charAt(index)) >= 0
                        ? SqlState.FEATURE_NOT_SUPPORTED
                        : SqlState.INVALID_PARAMETER_VALUE,
                    "regular expression option \"" + options.charAt(index) + "\" is not supported");
          };
    }
    if (pattern.length() > MAX_PATTERN_LENGTH) {
      throw createError("it has more than " + MAX_PATTERN_LENGTH + " characters");
    }
    if (CACHE.size() >= MAX_CACHED_PATTERN_COUNT) {
      CACHE.clear();
    }
    try {
      return CACHE.computeIfAbsent(
          new Key(pattern, flags), key -> Pattern.compile(translatePattern(key), key.flags()));
    } catch (PatternSyntaxException e) {
      throw createError(e.getDescription());
    }
  }

  /** Returns the regular expression of a SIMILAR TO pattern. */
  static String convertSimilar(String pattern, String escape) {
    if (escape.length() > 1) {
      throw new MuroException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string");
    }
    StringBuilder result = new StringBuilder("^(?:");
    boolean isInBrackets = false;
    for (int index = 0; index < pattern.length(); index++) {
      char character = pattern.charAt(index);
      if (escape.indexOf(character) >= 0 && index + 1 < pattern.length()) {
        result.append('\\').append(pattern.charAt(++index));
      } else if (isInBrackets || character == '[') {
        result.append(character);
        isInBrackets = character != ']';
      } else {
        result.append(
            switch (character) {
              case '%' -> ".*";
              case '_' -> ".";
              case '(' -> "(?:";
              case '\\', '.', '^', '$' -> "\\" + character;
              default -> String.valueOf(character);
            });
      }
    }
    return result.append(")$").toString();
  }

  private static String translatePattern(Key key) {
    String pattern = key.pattern();
    StringBuilder result = new StringBuilder();
    for (int index = 0; index < pattern.length(); index++) {
      char character = pattern.charAt(index);
      if (character == '\\' && index + 1 < pattern.length()) {
        result.append(translateEscape(pattern.charAt(++index)));
      } else if (character == '[') {
        index = translateBrackets(pattern, index + 1, result);
      } else if (character == '$' && (key.flags() & Pattern.MULTILINE) == 0) {
        result.append("\\z");
      } else if (character == '{'
          && (index + 1 == pattern.length() || !Character.isDigit(pattern.charAt(index + 1)))) {
        result.append("\\{");
      } else {
        result.append(character);
      }
    }
    return result.toString();
  }

  /** Translates a bracket expression from {@code start}, and returns the index of its end. */
  private static int translateBrackets(String pattern, int start, StringBuilder result) {
    int first = pattern.startsWith("^", start) ? start + 1 : start;
    result.append(first > start ? "[^" : "[");
    for (int index = first; index < pattern.length(); index++) {
      char character = pattern.charAt(index);
      Matcher named = CHARACTER_CLASS.matcher(pattern).region(index, pattern.length());
      if (character == ']' && index > first) {
        result.append(']');
        return index;
      }
      if (named.lookingAt()) {
        String name = named.group(1);
        result.append(
            switch (name) {
              case "word" -> "\\w";
              case "xdigit" -> "\\p{XDigit}";
              default -> "\\p{" + Character.toUpperCase(name.charAt(0)) + name.substring(1) + "}";
            });
        index = named.end() - 1;
      } else if (character == '\\' && index + 1 < pattern.length()) {
        result.append(translateEscape(pattern.charAt(++index)));
      } else {
        result.append("[]&# ".indexOf(character) >= 0 ? "\\" : "").append(character);
      }
    }
    throw createError("brackets [] not balanced");
  }

  private static String translateEscape(char character) {
    return switch (character) {
      case 'm' -> "\\b(?=\\w)";
      case 'M' -> "\\b(?<=\\w)";
      case 'y' -> "\\b";
      case 'Y' -> "\\B";
      case 'Z' -> "\\z";
      case 'b' -> "\\x08";
      case 'B' -> "\\\\";
      case 'v' -> "\\x0b";
      case 'p', 'P', 'Q', 'E', 'h', 'H', 'R', 'X', 'k', 'G', 'N', 'V', 'z' ->
          throw createError("invalid escape \\ sequence");
      default -> "\\" + character;
    };
  }

  static MuroException createError(String reason) {
    return new MuroException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
  }
}
