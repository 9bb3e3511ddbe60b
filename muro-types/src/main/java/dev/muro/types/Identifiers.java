package dev.muro.types;

import dev.muro.types.format.TextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keywords that restrict identifiers, and the quoting that avoids them. */
public final class Identifiers {
  /** PostgreSQL's reserved words, including those that may name only a function or a type. */
  private static final Set<String> RESERVED =
      splitWords(
          """
          all analyse analyze and any array as asc asymmetric authorization binary both case cast
          check collate collation column concurrently constraint create cross current_catalog
          current_date current_role current_schema current_time current_timestamp current_user
          default deferrable desc distinct do else end except false fetch for foreign freeze from
          full grant group having ilike in initially inner intersect into is isnull join lateral
          leading left like limit localtime localtimestamp natural not notnull null offset on only
          or order outer overlaps placing primary references returning right select session_user
          similar some symmetric table tablesample then to trailing true union unique user using
          variadic verbose when where window with
          """);

  /** The keywords that may name a column, but not a function or a type. */
  private static final Set<String> COLUMN_KEYWORDS =
      splitWords(
          """
          between bigint bit boolean char character coalesce dec decimal exists extract float
          greatest grouping inout int integer interval least national nchar none normalize nullif
          numeric out overlay position precision real row setof smallint substring time timestamp
          treat trim values varchar
          """);

  private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*");

  private static final int MAX_NAME_BYTES = 63;

  private Identifiers() {}

  /** Returns the longest prefix of {@code name} that has at most 63 bytes. */
  public static String truncateName(String name) {
    return name.length() <= MAX_NAME_BYTES / 3
        ? name
        : TextFormat.truncateUtf8(name, MAX_NAME_BYTES);
  }

  public static List<String> listKeywords() {
    return Stream.concat(RESERVED.stream(), COLUMN_KEYWORDS.stream()).sorted().toList();
  }

  public static boolean isReserved(String word) {
    return RESERVED.contains(word);
  }

  /** Returns {@code name} as {@code quote_ident} does. */
  public static String quoteIfNeeded(String name) {
    boolean isPlain =
        PLAIN_IDENTIFIER.matcher(name).matches()
            && !isReserved(name)
            && !COLUMN_KEYWORDS.contains(name);
    return isPlain ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  /**
   * Returns the identifiers that {@code separator} separates in {@code text}, or null if that is
   * not such a list. Unquoted ones are folded to lower case.
   */
  public static @Nullable List<String> trySplitList(String text, char separator) {
    List<String> names = new ArrayList<>(2);
    int start = 0;
    boolean isInQuotes = false;
    for (int end = 0; end <= text.length(); end++) {
      if (end < text.length() && (isInQuotes || text.charAt(end) != separator)) {
        isInQuotes ^= text.charAt(end) == '"';
        continue;
      }
      String name = tryParseIdentifier(text.substring(start, end).trim());
      if (name == null) {
        return text.isBlank() ? List.of() : null;
      }
      names.add(name);
      start = end + 1;
    }
    return names;
  }

  private static @Nullable String tryParseIdentifier(String text) {
    if (text.startsWith("\"")) {
      if (text.length() < 2 || !text.endsWith("\"")) {
        return null;
      }
      String content = text.substring(1, text.length() - 1);
      return content.replace("\"\"", "").contains("\"") ? null : content.replace("\"\"", "\"");
    }
    char[] characters = text.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] <= ' ') {
        return null;
      }
      if (characters[index] <= 'Z') {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return text.isEmpty() ? null : new String(characters);
  }

  /** Returns whether unquoted {@code word} has a syntax of its own as a function or a type. */
  public static boolean isColumnKeyword(String word) {
    return COLUMN_KEYWORDS.contains(word);
  }

  /** Returns the words of {@code words}, which are separated by whitespace. */
  public static Set<String> splitWords(String words) {
    return Set.of(words.strip().split("\\s+", -1));
  }
}
