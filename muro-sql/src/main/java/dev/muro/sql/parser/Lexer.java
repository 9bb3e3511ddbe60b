package dev.muro.sql.parser;

import dev.muro.catalog.LongNames;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.SqlSyntaxException;
import dev.muro.sql.parser.Token.Kind;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Splits SQL text into tokens by PostgreSQL's rules, with standard_conforming_strings on. */
final class Lexer {
  /** Bounds the memory that one query string can occupy as tokens and syntax tree. */
  static final int MAX_TOKEN_COUNT = 500_000;

  private static final int MAX_OPERATOR_LENGTH = 63;
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final String NON_STANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";

  private final String sql;
  private final LongNames longNames;
  private int offset;

  private Lexer(String sql, LongNames longNames) {
    this.longNames = longNames;
    this.sql = sql;
  }

  /** Returns the tokens of {@code sql}; the last has the kind END. */
  static List<Token> tokenize(String sql, LongNames longNames) {
    Lexer lexer = new Lexer(sql, longNames);
    List<Token> tokens = new ArrayList<>();
    Token token;
    do {
      if (tokens.size() > MAX_TOKEN_COUNT) {
        throw SqlErrors.createTooComplex("query has more than " + MAX_TOKEN_COUNT + " tokens");
      }
      token = lexer.readToken();
      tokens.add(token);
    } while (token.kind() != Kind.END);
    return tokens;
  }

  private Token readToken() {
    skipWhitespaceAndComments();
    int start = offset;
    if (offset >= sql.length()) {
      return createToken(Kind.END, "", start);
    }
    char first = peek(0);
    if (first == '\'') {
      return createToken(Kind.STRING, readString(false), start);
    }
    if (sql.startsWith("..", offset)) {
      offset += 2;
      return createToken(Kind.PUNCTUATION, "..", start);
    }
    if (first == '"') {
      return readQuotedIdentifier();
    }
    if (isDigit(first) || (first == '.' && isDigit(peek(1)))) {
      return readNumber();
    }
    if (isIdentifierStart(first)) {
      return readWord();
    }
    if (first == '$') {
      return readParameterOrDollarString();
    }
    if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      return readOperator();
    }
    offset += sql.startsWith("::", offset) ? 2 : 1;
    return createToken(Kind.PUNCTUATION, sql.substring(start, offset), start);
  }

  private void skipWhitespaceAndComments() {
    while (offset < sql.length()) {
      if (isWhitespace(peek(0))) {
        offset++;
      } else if (sql.startsWith("--", offset)) {
        while (offset < sql.length() && peek(0) != '\n' && peek(0) != '\r') {
          offset++;
        }
      } else if (sql.startsWith("/*", offset)) {
        skipBlockComment();
      } else {
        return;
      }
    }
  }

  private void skipBlockComment() {
    int start = offset;
    int depth = 0;
    do {
      if (offset >= sql.length()) {
        throw createError("unterminated /* comment", start);
      }
      if (sql.startsWith("/*", offset)) {
        depth++;
        offset += 2;
      } else if (sql.startsWith("*/", offset)) {
        depth--;
        offset += 2;
      } else {
        offset++;
      }
    } while (depth > 0);
  }

  private Token readWord() {
    int start = offset;
    StringBuilder word = new StringBuilder();
    while (isIdentifierStart(peek(0)) || isDigit(peek(0)) || peek(0) == '$') {
      char character = sql.charAt(offset++);
      word.append(character < 0x80 ? Character.toLowerCase(character) : character);
    }
    String text = word.toString();
    if (peek(0) == '\'') {
      if (text.equals("e") || text.equals("n")) {
        return createToken(Kind.STRING, readString(text.equals("e")), start);
      }
      if (text.equals("b") || text.equals("x")) {
        throw SqlErrors.createUnsupported("bit string constant");
      }
    }
    if (text.equals("u") && peek(0) == '&' && (peek(1) == '\'' || peek(1) == '"')) {
      throw SqlErrors.createUnsupported("U& Unicode escape");
    }
    return createIdentifier(Kind.WORD, text, start);
  }

  private Token readQuotedIdentifier() {
    int start = offset;
    StringBuilder name = new StringBuilder();
    while (peek(0) == '"') {
      int close = sql.indexOf('"', offset + 1);
      if (close < 0) {
        throw createError("unterminated quoted identifier", start);
      }
      name.append(sql, offset == start ? offset + 1 : offset, close);
      offset = close + 1;
    }
    if (name.isEmpty()) {
      throw createError("zero-length delimited identifier", start);
    }
    return createIdentifier(Kind.QUOTED_IDENTIFIER, name.toString(), start);
  }

  private Token createIdentifier(Kind kind, String text, int start) {
    return new Token(kind, longNames.resolveIdentifier(text), start, offset, text);
  }

  private String readString(boolean backslashEscapes) {
    int start = offset++;
    // Large messages wait for each other, so the part without escapes is copied at once.
    int plainEnd = backslashEscapes ? offset : Math.max(offset, sql.indexOf('\'', offset));
    StringBuilder value = new StringBuilder(sql.substring(offset, plainEnd));
    offset = plainEnd;
    while (true) {
      if (offset >= sql.length()) {
        throw createError("unterminated quoted string", start);
      }
      char character = peek(0);
      if (character == '\\' && backslashEscapes) {
        readEscapes(value);
        continue;
      }
      offset++;
      if (character != '\'') {
        value.append(character);
      } else if (peek(0) == '\'') {
        value.append('\'');
        offset++;
      } else if (!skipStringContinuation()) {
        return value.toString();
      }
    }
  }

  /** Two constants separated only by whitespace with a newline are one constant. */
  private boolean skipStringContinuation() {
    int distance = 0;
    boolean hasNewline = false;
    while (isWhitespace(peek(distance))) {
      hasNewline |= peek(distance++) == '\n';
    }
    if (hasNewline && peek(distance) == '\'') {
      offset += distance + 1;
      return true;
    }
    return false;
  }

  /** Reads one escape, or a run of octal and hexadecimal escapes, which are UTF-8 bytes. */
  private void readEscapes(StringBuilder value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    while (peek(0) == '\\') {
      if (getDigit(peek(1), 8) >= 0) {
        offset++;
        bytes.write((int) readDigits(8, 1, 3));
      } else if (peek(1) == 'x' && getDigit(peek(2), 16) >= 0) {
        offset += 2;
        bytes.write((int) readDigits(16, 1, 2));
      } else {
        break;
      }
    }
    if (bytes.size() > 0) {
      value.append(decodeUtf8(bytes.toByteArray()));
      return;
    }
    char escape = peek(1);
    offset += 2;
    switch (escape) {
      case 'b' -> value.append('\b');
      case 'f' -> value.append('\f');
      case 'n' -> value.append('\n');
      case 'r' -> value.append('\r');
      case 't' -> value.append('\t');
      case 'u' -> value.appendCodePoint(readCodePoint(4));
      case 'U' -> value.appendCodePoint(readCodePoint(8));
      default -> value.append(escape);
    }
  }

  private int readCodePoint(int digitCount) {
    int start = offset - 2;
    long codePoint = readDigits(16, digitCount, digitCount);
    if (codePoint >= 0xD800 && codePoint <= 0xDBFF && sql.startsWith("\\u", offset)) {
      offset += 2;
      char low = (char) readDigits(16, 4, 4);
      if (Character.isLowSurrogate(low)) {
        return Character.toCodePoint((char) codePoint, low);
      }
    }
    if (codePoint == 0
        || codePoint > Character.MAX_CODE_POINT
        || (codePoint >= 0xD800 && codePoint <= 0xDFFF)) {
      throw createError("invalid Unicode escape value", start);
    }
    return (int) codePoint;
  }

  private long readDigits(int radix, int minCount, int maxCount) {
    long value = 0;
    int count = 0;
    for (; count < maxCount && getDigit(peek(0), radix) >= 0; count++) {
      value = value * radix + getDigit(sql.charAt(offset++), radix);
    }
    if (count < minCount) {
      throw new MuroException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
    }
    return value;
  }

  private static String decodeUtf8(byte[] bytes) {
    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      if (text.indexOf(0) >= 0) {
        throw new CharacterCodingException();
      }
      return text;
    } catch (CharacterCodingException e) {
      throw new MuroException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"", e);
    }
  }

  private Token readNumber() {
    int start = offset;
    skipDigits();
    if (peek(0) == '.' && peek(1) != '.') {
      offset++;
      skipDigits();
    }
    if (peek(0) == 'e' || peek(0) == 'E') {
      int prefixLength = peek(1) == '+' || peek(1) == '-' ? 2 : 1;
      if (isDigit(peek(prefixLength))) {
        offset += prefixLength;
        skipDigits();
      }
    }
    if (isIdentifierStart(peek(0))) {
      throw createError("trailing junk after numeric literal", start);
    }
    return createToken(Kind.NUMBER, sql.substring(start, offset).replace("_", ""), start);
  }

  private void skipDigits() {
    while (isDigit(peek(0)) || (peek(0) == '_' && isDigit(peek(-1)) && isDigit(peek(1)))) {
      offset++;
    }
  }

  private Token readParameterOrDollarString() {
    int start = offset++;
    if (isDigit(peek(0))) {
      while (isDigit(peek(0))) {
        offset++;
      }
      return createToken(Kind.PARAMETER, sql.substring(start + 1, offset), start);
    }
    while (isIdentifierStart(peek(0)) || isDigit(peek(0))) {
      offset++;
    }
    if (peek(0) != '$') {
      throw createError("syntax error at or near \"$\"", start);
    }
    String delimiter = sql.substring(start, ++offset);
    int close = sql.indexOf(delimiter, offset);
    if (close < 0) {
      throw createError("unterminated dollar-quoted string", start);
    }
    String value = sql.substring(offset, close);
    offset = close + delimiter.length();
    return createToken(Kind.STRING, value, start);
  }

  private Token readOperator() {
    int start = offset;
    boolean nonStandard = false;
    while (OPERATOR_CHARACTERS.indexOf(peek(0)) >= 0
        && !sql.startsWith("--", offset)
        && !sql.startsWith("/*", offset)) {
      nonStandard |= NON_STANDARD_OPERATOR_CHARACTERS.indexOf(sql.charAt(offset++)) >= 0;
      if (offset - start > MAX_OPERATOR_LENGTH) {
        throw createError("operator too long", start);
      }
    }
    // "a<-1" is "a < -1": a standard operator does not end in a sign.
    while (!nonStandard && offset - start > 1 && (peek(-1) == '+' || peek(-1) == '-')) {
      offset--;
    }
    String symbol = sql.substring(start, offset);
    return createToken(Kind.OPERATOR, symbol.equals("!=") ? "<>" : symbol, start);
  }

  /** Returns the character {@code distance} after the current one, or 0 after the end. */
  private char peek(int distance) {
    return offset + distance < sql.length() ? sql.charAt(offset + distance) : 0;
  }

  private Token createToken(Kind kind, String text, int start) {
    return new Token(kind, text, start, offset);
  }

  private MuroException createError(String message, int start) {
    return new SqlSyntaxException(message, sql.codePointCount(0, start) + 1);
  }

  private static int getDigit(char character, int radix) {
    return character < 0x80 ? Character.digit(character, radix) : -1;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isWhitespace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private static boolean isIdentifierStart(char character) {
    return character == '_' || character >= 0x80 || Character.isLetter(character);
  }
}
