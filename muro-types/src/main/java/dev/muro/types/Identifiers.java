package dev.muro.types;

import dev.muro.types.format.TextFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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

  /** Returns the words of {@code words}, which are separated by whitespace. */
  public static Set<String> splitWords(String words) {
    return Set.of(words.strip().split("\\s+", -1));
  }
}
