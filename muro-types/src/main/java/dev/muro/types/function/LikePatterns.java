package dev.muro.types.function;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;

/** Matches LIKE patterns, whose escape character is the backslash. */
final class LikePatterns {
  private static final char ESCAPE = '\\';

  private static final int STEPS_PER_CANCELLATION_CHECK = 1 << 20;

  private LikePatterns() {}

  /** Backtracks only to the last {@code %}, so the time is at most the product of the lengths. */
  static boolean matchPattern(String text, String pattern, EvaluationContext context) {
    int stepCount = 0;
    int textIndex = 0;
    int patternIndex = 0;
    int retryPatternIndex = -1;
    int retryTextIndex = 0;
    while (textIndex < text.length()) {
      if (++stepCount % STEPS_PER_CANCELLATION_CHECK == 0) {
        context.checkCancellation();
      }
      boolean hasToken = patternIndex < pattern.length();
      if (hasToken && pattern.charAt(patternIndex) == '%') {
        retryPatternIndex = ++patternIndex;
        retryTextIndex = textIndex;
      } else if (hasToken && pattern.charAt(patternIndex) == '_') {
        textIndex = text.offsetByCodePoints(textIndex, 1);
        patternIndex++;
      } else if (hasToken && readLiteral(pattern, patternIndex) == text.charAt(textIndex)) {
        textIndex++;
        patternIndex += pattern.charAt(patternIndex) == ESCAPE ? 2 : 1;
      } else if (retryPatternIndex >= 0) {
        retryTextIndex = text.offsetByCodePoints(retryTextIndex, 1);
        textIndex = retryTextIndex;
        patternIndex = retryPatternIndex;
      } else {
        return false;
      }
    }
    while (patternIndex < pattern.length() && pattern.charAt(patternIndex) == '%') {
      patternIndex++;
    }
    return patternIndex == pattern.length();
  }

  /** Rewrites a pattern whose escape character is {@code escape} (none if it is empty). */
  static String convertEscape(String pattern, String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw new MuroException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string");
    }
    StringBuilder result = new StringBuilder();
    boolean isEscaped = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      boolean isEscape = !isEscaped && !escape.isEmpty() && codePoint == escape.codePointAt(0);
      if (isEscape || (!isEscaped && codePoint == ESCAPE)) {
        result.append(ESCAPE);
      }
      if (!isEscape) {
        result.appendCodePoint(codePoint);
      }
      isEscaped = isEscape;
    }
    return result.toString();
  }

  private static char readLiteral(String pattern, int index) {
    if (pattern.charAt(index) != ESCAPE) {
      return pattern.charAt(index);
    }
    if (index + 1 == pattern.length()) {
      throw new MuroException(
          SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
    }
    return pattern.charAt(index + 1);
  }
}
