package dev.muro.types.regex;

import java.util.BitSet;
import java.util.stream.IntStream;

/** The character classes and case variants of the locale C.UTF-8, in the JDK's pattern syntax. */
final class CharacterClasses {
  static final String WORD = "[\\w\\p{IsAlphabetic}\\p{Nd}]";

  /** Excludes the no-break spaces. */
  static final String SPACE = "[\\s\\p{Z}&&[^\\xa0\\x{2007}\\x{202f}]]";

  private static final String ALPHANUMERIC = "[\\p{IsAlphabetic}\\p{Nd}]";

  /** Includes the digits of other scripts, since POSIX allows only ASCII in the class digit. */
  private static final String ALPHABETIC = "[" + ALPHANUMERIC + "&&[^0-9]]";

  private static final String NON_GRAPHIC = "\\p{Cn}\\p{Cc}\\p{Cs}" + SPACE;

  /** No later code point has a case mapping. */
  private static final int MAX_CASED_CODE_POINT = 0x1ffff;

  private static final BitSet CASED_CODE_POINTS =
      IntStream.rangeClosed(0, MAX_CASED_CODE_POINT)
          .filter(codePoint -> Character.toLowerCase(codePoint) != Character.toUpperCase(codePoint))
          .collect(BitSet::new, BitSet::set, BitSet::or);

  private CharacterClasses() {}

  /** Translates the POSIX class {@code name}, or fails with 2201B. */
  static String translateClass(String name, boolean ignoresCase) {
    return switch (name) {
      case "alnum" -> ALPHANUMERIC;
      case "alpha" -> ALPHABETIC;
      case "ascii" -> "\\p{ASCII}";
      case "blank" -> "\\p{Blank}";
      case "cntrl" -> "\\p{Cc}";
      case "digit" -> "\\d";
      case "graph" -> "[^" + NON_GRAPHIC + "]";
      case "lower" -> ignoresCase ? ALPHABETIC : "[\\p{IsLowercase}[\\p{Lt}&&\\p{IsLatin}]]";
      case "print" -> "[^\\p{Cn}\\p{Cc}\\p{Cs}\\p{Zl}\\p{Zp}]";
      case "punct" -> "[^" + NON_GRAPHIC + ALPHANUMERIC + "]";
      case "space" -> SPACE;
      case "upper" -> ignoresCase ? ALPHABETIC : "[\\p{IsUppercase}\\p{Lt}]";
      case "word" -> WORD;
      case "xdigit" -> "\\p{XDigit}";
      default -> throw Regex.createError("invalid character class \"" + name + "\"");
    };
  }

  /**
   * Translates a literal character. With {@code ignoresCase} it matches only its lowercase and
   * uppercase mappings, whereas the JDK's flag also matches other characters with those mappings.
   */
  static String translateCharacter(int codePoint, boolean ignoresCase) {
    return ignoresCase && CASED_CODE_POINTS.get(codePoint)
        ? "["
            + quoteCharacter(Character.toLowerCase(codePoint))
            + quoteCharacter(Character.toUpperCase(codePoint))
            + "]"
        : quoteCharacter(codePoint);
  }

  /** Translates the range from {@code first} to {@code last} of a bracket expression. */
  static String translateRange(int first, int last, boolean ignoresCase) {
    if (first > last) {
      throw Regex.createError("invalid character range");
    }
    StringBuilder result = new StringBuilder(quoteRange(first, last));
    if (ignoresCase) {
      BitSet variants =
          CASED_CODE_POINTS.get(first, last + 1).stream()
              .map(offset -> first + offset)
              .flatMap(
                  member ->
                      IntStream.of(Character.toLowerCase(member), Character.toUpperCase(member)))
              .filter(variant -> variant < first || variant > last)
              .collect(BitSet::new, BitSet::set, BitSet::or);
      int start = variants.nextSetBit(0);
      while (start >= 0) {
        int end = variants.nextClearBit(start);
        result.append(quoteRange(start, end - 1));
        start = variants.nextSetBit(end);
      }
    }
    return result.toString();
  }

  private static String quoteRange(int first, int last) {
    return first > Character.MAX_CODE_POINT
        ? quoteCharacter(first)
        : quoteCharacter(first) + "-" + quoteCharacter(Math.min(last, Character.MAX_CODE_POINT));
  }

  /** Returns an empty class for a {@code codePoint} beyond Unicode, which an escape can denote. */
  private static String quoteCharacter(int codePoint) {
    return codePoint > Character.MAX_CODE_POINT
        ? "[^\\d\\D]"
        : "\\x{" + Integer.toHexString(codePoint) + "}";
  }
}
