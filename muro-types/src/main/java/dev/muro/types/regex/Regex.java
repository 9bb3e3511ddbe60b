package dev.muro.types.regex;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** A compiled regular expression. Thread-safe. */
public final class Regex {
  /**
   * Matches the same texts unless it has back references, but may choose another of several
   * matches.
   */
  final Pattern jdkPattern;

  final RegexNode root;

  /**
   * If so, {@code jdkPattern} can miss a match, since an empty iteration ends its loop and captures
   * nothing, and its backtracking does not restore the groups inside a repeated group.
   */
  final boolean needsPositionSearch;

  /** Compiles {@code pattern} with PostgreSQL's {@code options}, or fails with 2201B. */
  public Regex(String pattern, String options) {
    try {
      RegexParser parser = new RegexParser(pattern, options);
      root = parser.parsePattern();
      jdkPattern = parser.compileTranslation();
      needsPositionSearch = parser.needsPositionSearch();
    } catch (PatternSyntaxException e) {
      throw e.getDescription().startsWith("Look-behind")
          ? createUnsupportedError("a repeated group in a lookbehind constraint")
          : createError(e.getDescription());
    } catch (StackOverflowError _) {
      throw createError("it is nested too deeply");
    }
  }

  /** Creates the error 2201B. */
  public static MuroException createError(String reason) {
    return new MuroException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
  }

  static MuroException createUnsupportedError(String feature) {
    return new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported in a regular expression");
  }
}
