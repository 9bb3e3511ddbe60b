package dev.muro.sql.parser;

import dev.muro.sql.ast.Expr;
import dev.muro.sql.parser.QueryShape.Literal;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Finds a {@link QueryShape} without the lexer, if the query string equals a recent one except for
 * the digits of its numbers and the contents of its strings. Thread-safe.
 */
public final class ShapeFinder {
  private static final int SAMPLE_COUNT = 512;

  /** Bounds the samples' heap to a few megabytes. */
  private static final int MAX_SAMPLE_LENGTH = 4096;

  private static final int NO_MATCH = -1;

  /** A query string whose literals are all plain; see {@link #skipLiteral}. */
  private record Sample(String sql, QueryShape shape) {}

  /** By {@link #hashWithoutLiterals}. */
  private final AtomicReferenceArray<@Nullable Sample> samples =
      new AtomicReferenceArray<>(SAMPLE_COUNT);

  /** Returns what {@link QueryShape#find} does. */
  public @Nullable QueryShape findShape(String sql) {
    if (sql.length() > MAX_SAMPLE_LENGTH) {
      return QueryShape.find(sql);
    }
    QueryShape shape = matchSample(sql);
    if (shape == null) {
      shape = QueryShape.find(sql);
      if (shape != null && hasPlainLiterals(sql, shape)) {
        samples.set(hashWithoutLiterals(sql), new Sample(sql, shape));
      }
    }
    return shape;
  }

  /** Returns null unless {@code sql} differs from its sample only in plain literals. */
  @Nullable QueryShape matchSample(String sql) {
    Sample sample = samples.get(hashWithoutLiterals(sql));
    if (sample == null) {
      return null;
    }
    QueryShape known = sample.shape();
    StringBuilder key = new StringBuilder(known.key().length());
    List<Literal> literals = new ArrayList<>(known.literals().size());
    List<String> statements = new ArrayList<>(known.statements().size());
    List<Integer> starts = new ArrayList<>(known.statements().size());
    // Both strings are compared up to these offsets.
    int sampleEnd = 0;
    int end = 0;
    for (int index = 0; index < known.statements().size(); index++) {
      int sampleStart = known.statementStarts().get(index);
      int statementStart = sampleStart + end - sampleEnd;
      while (literals.size() < known.literals().size()
          && known.literals().get(literals.size()).statementIndex() == index) {
        Literal literal = known.literals().get(literals.size());
        int commonLength = sampleStart + literal.start() - sampleEnd;
        int start = end + commonLength;
        char first = sample.sql().charAt(sampleEnd + commonLength);
        int literalEnd =
            sql.regionMatches(end, sample.sql(), sampleEnd, commonLength)
                ? skipLiteral(sql, start, first)
                : NO_MATCH;
        if (literalEnd == NO_MATCH) {
          return null;
        }
        String value = readValue(sql, start, literalEnd);
        SqlType type = first == '\'' ? SqlType.UNKNOWN : Expr.NumberLiteral.findType(value);
        literals.add(
            new Literal(value, type, index, start - statementStart, literalEnd - statementStart));
        QueryShape.appendPlaceholder(key.append(sql.substring(end, start)), type);
        sampleEnd = sampleStart + literal.end();
        end = literalEnd;
      }
      int statementEnd = sampleStart + known.statements().get(index).length() + end - sampleEnd;
      if (statementEnd > sql.length()) {
        return null;
      }
      statements.add(sql.substring(statementStart, statementEnd));
      starts.add(statementStart);
    }
    int restLength = sample.sql().length() - sampleEnd;
    return end + restLength == sql.length()
            && sql.regionMatches(end, sample.sql(), sampleEnd, restLength)
        ? new QueryShape(key.append(sql.substring(end)).toString(), literals, statements, starts)
        : null;
  }

  private static boolean hasPlainLiterals(String sql, QueryShape shape) {
    for (Literal literal : shape.literals()) {
      int offset = shape.statementStarts().get(literal.statementIndex());
      int start = offset + literal.start();
      int end = offset + literal.end();
      // A point would extend a number that has no fraction.
      if (skipLiteral(sql, start, sql.charAt(start)) != end || sql.startsWith(".", end)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the end of the plain literal at {@code start}, or {@link #NO_MATCH}. That is a string
   * without a prefix or a doubled quote, or digits with an optional sign and fraction. It must
   * begin with a quote, a sign or a digit as {@code first} does, so that the previous token is the
   * same.
   */
  private static int skipLiteral(String sql, int start, char first) {
    boolean hasPrefix = first == '\'' || first == '-';
    if (start >= sql.length() || (hasPrefix && sql.charAt(start) != first)) {
      return NO_MATCH;
    }
    if (first == '\'') {
      int close = sql.indexOf('\'', start + 1);
      return close < 0 ? NO_MATCH : close + 1;
    }
    int end = skipDigits(sql, hasPrefix ? start + 1 : start);
    return end != NO_MATCH && sql.startsWith(".", end) ? skipDigits(sql, end + 1) : end;
  }

  /** Returns the end of one or more digits, or {@link #NO_MATCH}. */
  private static int skipDigits(String sql, int start) {
    int end = start;
    while (end < sql.length() && isDigit(sql.charAt(end))) {
      end++;
    }
    return end == start ? NO_MATCH : end;
  }

  private static String readValue(String sql, int start, int end) {
    return sql.charAt(start) == '\''
        ? sql.substring(start + 1, end - 1)
        : sql.substring(start, end);
  }

  /** It only selects the sample, and so may mistake a comment or an identifier for a literal. */
  private static int hashWithoutLiterals(String sql) {
    int hash = 0;
    for (int offset = 0; offset < sql.length(); offset++) {
      char character = sql.charAt(offset);
      if (character == '\'') {
        offset = Math.max(offset, sql.indexOf('\'', offset + 1));
      } else if (!isDigit(character) && character != '.') {
        hash = 31 * hash + character;
      }
    }
    return Math.floorMod(hash ^ (hash >>> 16), SAMPLE_COUNT);
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }
}
