package dev.muro.types.regex;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a pattern, and translates its characters and bracket expressions into the JDK's syntax. */
final class RegexLexer {
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:([a-z]+):]");
  private static final Pattern CLASS_ESCAPE = Pattern.compile("(\\\\[dswDSW])");
  private static final Pattern COLLATING_ELEMENT = Pattern.compile("(?s)\\[[.=](.)[.=]]");
  private static final Pattern NAMED_COLLATING_ELEMENT = Pattern.compile("(\\[[.=][\\w-]+[.=]])");
  private static final Pattern HEXADECIMAL_CODE =
      Pattern.compile("(x\\p{XDigit}{1,15}|u\\p{XDigit}{4}|U\\p{XDigit}{8})");
  private static final Pattern OCTAL_CODE = Pattern.compile("([0-3][0-7]{0,2}|[4-7][0-7]?)");

  private final String pattern;
  private int position;

  RegexLexer(String pattern) {
    this.pattern = pattern;
  }

  boolean isAtEnd() {
    return position == pattern.length();
  }

  boolean isAt(String token) {
    return pattern.startsWith(token, position);
  }

  boolean accept(String token) {
    boolean matches = isAt(token);
    position += matches ? token.length() : 0;
    return matches;
  }

  /** Consumes {@code token} if it is next, and returns its first group. */
  @Nullable String acceptMatch(Pattern token) {
    Matcher matcher = peekMatch(token);
    if (matcher == null) {
      return null;
    }
    position = matcher.end();
    return matcher.group(1);
  }

  @Nullable Matcher peekMatch(Pattern token) {
    Matcher matcher = token.matcher(pattern).region(position, pattern.length());
    return matcher.lookingAt() ? matcher : null;
  }

  /** Translates the next character as a literal. */
  String translateLiteral(boolean ignoresCase) {
    return CharacterClasses.translateCharacter(readCodePoint(), ignoresCase);
  }

  /** Translates a character, an escaped one, or an escape of a class. */
  String translateCharacter(boolean ignoresCase) {
    String escape = acceptMatch(CLASS_ESCAPE);
    return switch (escape) {
      case null -> CharacterClasses.translateCharacter(readCharacter(), ignoresCase);
      case "\\s" -> CharacterClasses.SPACE;
      case "\\S" -> "[^" + CharacterClasses.SPACE + "]";
      case "\\w" -> CharacterClasses.WORD;
      case "\\W" -> "[^" + CharacterClasses.WORD + "]";
      default -> escape;
    };
  }

  /** Translates a bracket expression after its opening bracket. */
  String translateBrackets(boolean excludesNewline, boolean ignoresCase) {
    StringBuilder result = new StringBuilder("[");
    if (accept("^")) {
      result.append(excludesNewline ? "^\\n" : "^");
    }
    do {
      result.append(translateBracketElement(ignoresCase));
      if (isAtRangeOperator()) {
        throw Regex.createError("invalid character range");
      }
    } while (!accept("]"));
    return result.append(']').toString();
  }

  private boolean isAtRangeOperator() {
    return isAt("-") && !isAt("-]");
  }

  private String translateBracketElement(boolean ignoresCase) {
    String name = acceptMatch(NAMED_CLASS);
    if (name != null) {
      return CharacterClasses.translateClass(name, ignoresCase);
    }
    if (peekMatch(CLASS_ESCAPE) != null) {
      return translateCharacter(ignoresCase);
    }
    boolean isCollatingElement = isAt("[.");
    int first = readRangeBound();
    if (isAtRangeOperator()) {
      position++;
      return CharacterClasses.translateRange(first, readRangeBound(), ignoresCase);
    }
    return isCollatingElement
        ? CharacterClasses.translateRange(first, first, ignoresCase)
        : CharacterClasses.translateCharacter(first, ignoresCase);
  }

  private int readRangeBound() {
    String element = acceptMatch(COLLATING_ELEMENT);
    if (element != null) {
      return element.codePointAt(0);
    }
    String name = acceptMatch(NAMED_COLLATING_ELEMENT);
    if (name != null) {
      throw Regex.createUnsupportedError("the named collating element " + name);
    }
    if (isAt("[.") || isAt("[=") || isAt("[:") || peekMatch(CLASS_ESCAPE) != null) {
      throw Regex.createError("invalid collating element, character class or range");
    }
    return readCharacter();
  }

  private int readCharacter() {
    return accept("\\") ? readEscape() : readCodePoint();
  }

  private int readEscape() {
    String hexadecimal = acceptMatch(HEXADECIMAL_CODE);
    if (hexadecimal != null) {
      long code = Long.parseLong(hexadecimal.substring(1), 16);
      if (code >= Integer.MAX_VALUE) {
        throw Regex.createError("invalid escape \\" + hexadecimal);
      }
      return (int) code;
    }
    String octal = acceptMatch(OCTAL_CODE);
    if (octal != null) {
      return Integer.parseInt(octal, 8);
    }
    int character = readCodePoint();
    int index = "abBefnrtv".indexOf(character);
    if (index >= 0) {
      return "\007\b\\\033\f\n\r\t\013".charAt(index);
    }
    if (character == 'c') {
      return readCodePoint() % ' ';
    }
    if (character <= 'z' && Character.isLetterOrDigit(character)) {
      throw Regex.createError("invalid escape \\ sequence");
    }
    return character;
  }

  private int readCodePoint() {
    if (isAtEnd()) {
      throw Regex.createError("it ends within brackets [] or an escape");
    }
    int codePoint = pattern.codePointAt(position);
    position += Character.charCount(codePoint);
    return codePoint;
  }
}
