package dev.muro.sql.parser;

import dev.muro.catalog.LongNames;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.SqlSyntaxException;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Query;
import dev.muro.sql.parser.Token.Kind;
import dev.muro.types.SearchPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parsers' shared position in the token list and their nesting depth. */
final class TokenStream {
  private final String sql;
  private final List<Token> tokens;
  private int index;
  private int depth;

  /** Whether the next qualified name is that of a new temporary object. */
  private boolean expectsTemporaryName;

  private @Nullable SourceRanges ranges;

  TokenStream(String sql, LongNames longNames) {
    this(sql, Lexer.tokenize(sql, longNames));
  }

  private TokenStream(String sql, List<Token> tokens) {
    this.sql = sql;
    this.tokens = tokens;
  }

  /** Returns a stream of {@code selected}, which are tokens of this one. */
  TokenStream createSubstream(List<Token> selected) {
    TokenStream substream =
        new TokenStream(
            sql, Stream.concat(selected.stream(), Stream.of(tokens.getLast())).toList());
    substream.ranges = ranges;
    return substream;
  }

  /** Consumes the name of one of {@code constants} if it is next. */
  <E extends Enum<E>> @Nullable E acceptConstant(E[] constants) {
    for (E constant : constants) {
      if (accept(constant.name().toLowerCase(Locale.ROOT))) {
        return constant;
      }
    }
    return null;
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int distance) {
    return tokens.get(Math.min(index + distance, tokens.size() - 1));
  }

  /** Returns the offset after the last consumed token. */
  int getEndOffset() {
    return tokens.get(getPosition() - 1).end();
  }

  void setRanges(SourceRanges ranges) {
    this.ranges = ranges;
  }

  /**
   * Runs {@code parser}, and records the offsets of its result if {@link #setRanges} was called.
   */
  <T> T parseWithRange(Supplier<T> parser) {
    int start = peek().start();
    T node = parser.get();
    if (ranges != null) {
      ranges.recordRange(node, start, getEndOffset());
    }
    return node;
  }

  Query recordInsertSource(Query source) {
    if (ranges != null) {
      ranges.recordInsertSource(source);
    }
    return source;
  }

  Expr recordValuesEntry(Expr entry) {
    if (ranges != null) {
      ranges.recordValuesEntry(entry);
    }
    return entry;
  }

  /** Records that {@code node} starts at the offset {@code start}, and ends with the last token. */
  <T> T recordSelection(T node, int start) {
    if (ranges != null) {
      ranges.recordSelection(
          node,
          new SourceRanges.Selection(
              start,
              tokens.get(getPosition() - 2).start(),
              tokens.get(getPosition() - 1).start(),
              getEndOffset()));
    }
    return node;
  }

  int getPosition() {
    return index;
  }

  /** Returns the text from the token at {@code startPosition} to the last consumed one. */
  StatementText getTextSince(int startPosition) {
    return StatementText.of(sql, tokens.subList(startPosition, Math.min(index, tokens.size())));
  }

  /**
   * Returns the full text of the consumed identifiers from {@code startPosition} on that were
   * truncated.
   */
  List<String> listTruncatedSince(int startPosition) {
    return tokens.subList(startPosition, Math.min(index, tokens.size())).stream()
        .filter(token -> token.text().length() < token.fullText().length())
        .map(Token::fullText)
        .toList();
  }

  Token next() {
    Token token = peek();
    index++;
    return token;
  }

  /** Returns whether the next tokens are the keywords or symbols {@code expected}. */
  boolean isAt(String... expected) {
    for (int i = 0; i < expected.length; i++) {
      if (!peek(i).is(expected[i])) {
        return false;
      }
    }
    return true;
  }

  boolean isAtStatementEnd() {
    return isAt(";") || peek().kind() == Kind.END;
  }

  /** Consumes the sequence {@code expected} if it is next. */
  boolean accept(String... expected) {
    boolean matches = isAt(expected);
    if (matches) {
      index += expected.length;
    }
    return matches;
  }

  /** Consumes one token if it is one of {@code alternatives}. */
  boolean acceptAny(String... alternatives) {
    for (String alternative : alternatives) {
      if (accept(alternative)) {
        return true;
      }
    }
    return false;
  }

  void expect(String... expected) {
    for (String text : expected) {
      if (!accept(text)) {
        throw createSyntaxError();
      }
    }
  }

  String expectKind(Kind kind) {
    if (peek().kind() != kind) {
      throw createSyntaxError();
    }
    return next().text();
  }

  /** Fails with 0A000, naming {@code keywords}, if that sequence is next. */
  void rejectUnsupported(String... keywords) {
    if (isAt(keywords)) {
      throw SqlErrors.createUnsupported(String.join(" ", keywords).toUpperCase(Locale.ROOT));
    }
  }

  String parseIdentifier() {
    if (!peek().isIdentifier()) {
      throw createSyntaxError();
    }
    return next().text();
  }

  /** Parses a name in a position where reserved words are allowed. */
  String parseLabel() {
    return peek().kind() == Kind.WORD ? next().text() : parseIdentifier();
  }

  /**
   * Consumes {@code [GLOBAL | LOCAL] TEMP[ORARY]} if it is next. The next qualified name then has
   * the schema {@code pg_temp}.
   */
  void acceptTemporary() {
    if (peek(1).is("temp") || peek(1).is("temporary")) {
      acceptAny("global", "local");
    }
    expectsTemporaryName = acceptAny("temp", "temporary");
  }

  QualifiedName parseQualifiedName() {
    QualifiedName name = parseNameParts();
    if (!expectsTemporaryName) {
      return name;
    }
    expectsTemporaryName = false;
    if (name.schema() != null && !name.schema().equals(SearchPath.TEMPORARY_SCHEMA)) {
      throw new MuroException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create temporary relation in non-temporary schema");
    }
    return new QualifiedName(SearchPath.TEMPORARY_SCHEMA, name.name());
  }

  private QualifiedName parseNameParts() {
    String first = parseIdentifier();
    if (!accept(".")) {
      return new QualifiedName(null, first);
    }
    QualifiedName name = new QualifiedName(first, parseLabel());
    if (isAt(".")) {
      throw SqlErrors.createUnsupported("database-qualified name");
    }
    return name;
  }

  Expr.StringLiteral parseStringLiteral() {
    Token token = peek();
    return new Expr.StringLiteral(expectKind(Kind.STRING), token.start(), token.end());
  }

  int parseInteger() {
    boolean negative = accept("-");
    if (peek().kind() != Kind.NUMBER || !peek().text().matches("[0-9]{1,9}")) {
      throw createSyntaxError();
    }
    int value = Integer.parseInt(next().text());
    return negative ? -value : value;
  }

  /** Parses one or more comma-separated elements. */
  <T> List<T> parseList(Supplier<T> element) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(element.get());
    } while (accept(","));
    return List.copyOf(elements);
  }

  <T> List<T> parseParenthesizedList(Supplier<T> element) {
    expect("(");
    List<T> elements = parseList(element);
    expect(")");
    return elements;
  }

  /** Parses {@code (a, b)} if a parenthesis is next, and otherwise returns an empty list. */
  List<String> parseOptionalColumnList() {
    return isAt("(") ? parseParenthesizedList(this::parseIdentifier) : List.of();
  }

  /** Returns whether a query starts at the token {@code distance} ahead, without parentheses. */
  boolean isQueryKeyword(int distance) {
    Token token = peek(distance);
    return token.is("select")
        || token.is("with")
        || token.is("table")
        || (token.is("values") && peek(distance + 1).is("("));
  }

  /**
   * Returns whether the next token opens a parenthesized query. "((SELECT 1) UNION ...)" is one and
   * "((SELECT 1) + 1)" is not: the token after the inner parentheses decides.
   */
  boolean isAtParenthesizedQuery() {
    int openCount = 0;
    while (peek(openCount).is("(")) {
      openCount++;
    }
    if (openCount == 0 || !isQueryKeyword(openCount)) {
      return false;
    }
    int level = openCount;
    for (int distance = openCount; openCount > 1 && peek(distance).kind() != Kind.END; distance++) {
      if (peek(distance).is("(")) {
        level++;
      } else if (peek(distance).is(")") && --level < openCount) {
        openCount--;
        if (!isQueryContinuation(peek(distance + 1))) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean isQueryContinuation(Token token) {
    return List.of(")", "union", "intersect", "except", "order", "limit", "offset", "fetch", "for")
        .stream()
        .anyMatch(token::is);
  }

  /**
   * Adds one level to the nesting depth and returns the previous depth. Left-associative chains
   * call this once per element, since each element deepens the tree.
   */
  int increaseDepth() {
    if (depth >= SqlParser.MAX_NESTING_DEPTH) {
      throw SqlErrors.createTooComplex(
          "statement is nested more than " + SqlParser.MAX_NESTING_DEPTH + " levels deep");
    }
    return depth++;
  }

  void restoreDepth(int previousDepth) {
    depth = previousDepth;
  }

  /** Returns the syntax error for the next token. */
  MuroException createSyntaxError() {
    return createSyntaxError(peek());
  }

  MuroException createSyntaxError(Token token) {
    String message =
        token.kind() == Kind.END
            ? "syntax error at end of input"
            : "syntax error at or near \"" + sql.substring(token.start(), token.end()) + "\"";
    return new SqlSyntaxException(message, sql.codePointCount(0, token.start()) + 1);
  }
}
