package dev.muro.sql.parser;

import dev.muro.types.Identifiers;

/**
 * One lexical unit.
 *
 * @param text the value after case folding and unquoting
 * @param start the offset of the first character in the SQL text
 * @param end the offset after the last character
 * @param fullText {@code text} before the truncation of an identifier
 */
record Token(Kind kind, String text, int start, int end, String fullText) {
  Token(Kind kind, String text, int start, int end) {
    this(kind, text, start, end, text);
  }

  enum Kind {
    /** A keyword or an unquoted identifier. */
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  /** Returns whether this is the keyword, operator or punctuation {@code expected}. */
  boolean is(String expected) {
    return (kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION)
        && text.equals(expected);
  }

  /** Returns whether this can name a table or a column. */
  boolean isIdentifier() {
    return kind == Kind.QUOTED_IDENTIFIER || (kind == Kind.WORD && !Identifiers.isReserved(text));
  }
}
