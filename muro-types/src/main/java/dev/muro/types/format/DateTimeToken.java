package dev.muro.types.format;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A lowercase token of a date or time literal, as PostgreSQL delimits it. */
record DateTimeToken(Kind kind, String text) {
  private static final int MAX_TOKEN_COUNT = 25;
  private static final int MAX_TOKEN_LENGTH = 128;

  /** Has one group for each {@link Kind}, in the same order. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(\\d++:[\\d:.]*+)"
              + "|(\\d++(?:-\\d[\\d-]*+|/\\d[\\d/]*+|\\.\\d++\\.[\\d.]*+|-[a-z\\d-]*+|/[a-z\\d/]*+|\\.(?!\\d)[a-z\\d.]*+))"
              + "|(\\d++(?:\\.\\d*+)?|\\.\\d*+)"
              + "|([+-]\\s*+\\d[\\d:.-]*+)"
              + "|((?:[+-]\\s*+)?[a-z]++)");

  /** A date that starts with a month's name, or the name of a time zone. */
  private static final Pattern COMPOUND_WORD = Pattern.compile("[a-z]++[-/.+\\d][-/.+:\\w]*+");

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** The syntax of a token. */
  enum Kind {
    TIME,
    COMPOUND,
    NUMBER,
    OFFSET,
    WORD
  }

  /** Returns the tokens of {@code literal}, or none if it is malformed. */
  static List<DateTimeToken> splitLiteral(String literal) {
    String text = literal.toLowerCase(Locale.ROOT);
    List<DateTimeToken> tokens = new ArrayList<>();
    Matcher matcher = TOKEN.matcher(text);
    int position = 0;
    while (position < text.length()) {
      if (" \t\n\r\f\013!\"#$%&'()*,/:;<=>?@[\\]^_`{|}~".indexOf(text.charAt(position)) >= 0) {
        position++;
        continue;
      }
      if (tokens.size() == MAX_TOKEN_COUNT
          || !matcher.region(position, text.length()).lookingAt()) {
        return List.of();
      }
      int group = 1;
      while (matcher.start(group) < 0) {
        group++;
      }
      Kind kind = KINDS.get(group - 1);
      int end = matcher.end();
      if (kind == Kind.WORD) {
        Matcher compound = COMPOUND_WORD.matcher(text).region(position, text.length());
        if (compound.lookingAt()
            && ("-/.".indexOf(text.charAt(end)) >= 0
                || !DateTimeKeywords.isKeyword(matcher.group()))) {
          kind = Kind.COMPOUND;
          end = compound.end();
        }
      }
      if (end - position > MAX_TOKEN_LENGTH) {
        return List.of();
      }
      tokens.add(
          new DateTimeToken(
              kind, text.charAt(position) + text.substring(position + 1, end).trim()));
      position = end;
    }
    return tokens;
  }
}
