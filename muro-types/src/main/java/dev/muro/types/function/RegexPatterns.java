package dev.muro.types.function;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.regex.Regex;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Caches compiled regular expressions, and converts SIMILAR TO patterns. */
final class RegexPatterns {
  private static final int MAX_CACHED_PATTERN_COUNT = 256;
  private static final int MAX_PATTERN_LENGTH = 32 * 1024;
  private static final int SHORT_PATTERN_LENGTH = 1024;

  private static final Pattern BRACKET_START = Pattern.compile("\\[\\^?]?");

  /** What the first and the second escaped double quote of SIMILAR TO become. */
  private static final List<String> SEPARATORS = List.of("){1,1}?(", "){1,1}(?:");

  private record Key(String pattern, String options) {}

  /** A pattern is usually the same for all rows, and compiling costs more than matching. */
  private static final Map<Key, Regex> CACHE = new ConcurrentHashMap<>();

  private RegexPatterns() {}

  /** Compiles {@code pattern} with PostgreSQL's {@code options}, or fails with 2201B. */
  static Regex compile(String pattern, String options) {
    int length = pattern.length() + options.length();
    if (pattern.length() > MAX_PATTERN_LENGTH || options.length() > MAX_PATTERN_LENGTH) {
      throw Regex.createError("it has more than " + MAX_PATTERN_LENGTH + " characters");
    }
    Key key = new Key(pattern, options);
    Regex regex = CACHE.get(key);
    if (regex == null) {
      // The longer a pattern is, the fewer others stay cached with it.
      if (CACHE.size() >= MAX_CACHED_PATTERN_COUNT / (1 + length / SHORT_PATTERN_LENGTH)) {
        CACHE.clear();
      }
      regex = new Regex(pattern, options);
      CACHE.put(key, regex);
    }
    return regex;
  }

  /** Returns the regular expression of a SIMILAR TO pattern. */
  static String convertSimilar(String pattern, String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw new MuroException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string");
    }
    StringBuilder result = new StringBuilder("^(?:");
    Matcher bracket = BRACKET_START.matcher(pattern);
    int bracketDepth = 0;
    int separatorCount = 0;
    for (int index = 0; index < pattern.length(); index = pattern.offsetByCodePoints(index, 1)) {
      int character = pattern.codePointAt(index);
      int nextIndex = index + Character.charCount(character);
      boolean isEscape = escape.indexOf(character) >= 0;
      if (isEscape && bracketDepth == 0 && pattern.startsWith("\"", nextIndex)) {
        if (separatorCount == SEPARATORS.size()) {
          throw Regex.createError("it has more than two escaped double quotes");
        }
        result.append(SEPARATORS.get(separatorCount++));
        index = nextIndex;
      } else if (isEscape) {
        if (nextIndex < pattern.length()) {
          result.append('\\').appendCodePoint(pattern.codePointAt(nextIndex));
          index = nextIndex;
        }
      } else if (bracketDepth > 0) {
        result.append(character == '\\' ? "\\" : "").appendCodePoint(character);
        bracketDepth += (character == '[' ? 1 : 0) - (character == ']' ? 1 : 0);
      } else if (bracket.region(index, pattern.length()).lookingAt()) {
        result.append(bracket.group());
        index = bracket.end() - 1;
        bracketDepth = 1;
      } else {
        result.append(
            switch (character) {
              case '%' -> ".*";
              case '_' -> ".";
              case '(' -> "(?:";
              case '\\', '.', '^', '$' -> "\\" + (char) character;
              default -> Character.toString(character);
            });
      }
    }
    return result.append(")$").toString();
  }
}
