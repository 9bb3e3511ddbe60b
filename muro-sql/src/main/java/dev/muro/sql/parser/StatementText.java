package dev.muro.sql.parser;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.common.MuroException;
import java.util.List;

/**
 * The text of one statement.
 *
 * @param sql as the client wrote it
 * @param normalized its tokens, with {@code ?} for each constant or list of constants. Statements
 *     that differ only in those have the same normalized text
 */
public record StatementText(String sql, String normalized) {
  private static final int MAX_NORMALIZED_LENGTH = 8192;

  /** Returns the text of {@code tokens}, which are consecutive tokens of {@code source}. */
  static StatementText of(String source, List<Token> tokens) {
    StringBuilder normalized = new StringBuilder();
    Token previous = null;
    for (Token token : tokens) {
      if (normalized.length() >= MAX_NORMALIZED_LENGTH) {
        break;
      }
      if (previous != null && needsSpace(previous, token)) {
        normalized.append(' ');
      }
      switch (token.kind()) {
        case STRING, NUMBER -> normalized.append('?');
        case WORD -> normalized.append(token.text());
        default -> normalized.append(source, token.start(), token.end());
      }
      removeRepetition(normalized, "?", ", ?");
      removeRepetition(normalized, "(?)", ", (?)");
      previous = token;
    }
    return new StatementText(
        source.substring(tokens.getFirst().start(), tokens.getLast().end()), normalized.toString());
  }

  /**
   * Returns the normalized text of the body of a routine, or {@code ?} if it has no valid tokens.
   */
  public static String normalizeBody(String body) {
    try {
      return of(body, Lexer.tokenize(body, new LongNames(Catalog.EMPTY))).normalized().strip();
    } catch (MuroException _) {
      return "?";
    }
  }

  private static boolean needsSpace(Token previous, Token next) {
    return !(previous.is("(") || previous.is(".") || next.is(")") || next.is(",") || next.is("."));
  }

  private static void removeRepetition(StringBuilder text, String first, String repetition) {
    int start = text.length() - repetition.length();
    if (start >= first.length()
        && text.indexOf(repetition, start) == start
        && text.indexOf(first, start - first.length()) == start - first.length()) {
      text.setLength(start);
    }
  }
}
