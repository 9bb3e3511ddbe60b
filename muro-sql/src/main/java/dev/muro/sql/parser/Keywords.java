package dev.muro.sql.parser;

import java.util.Set;

/** The keyword classes that the grammar needs. */
final class Keywords {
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

  /** The first words of PostgreSQL's statements that Muro does not implement. */
  private static final Set<String> UNSUPPORTED_STATEMENTS =
      splitWords(
          """
          checkpoint close cluster comment declare do execute fetch grant
          import listen load lock merge move notify prepare reassign refresh reindex release revoke
          savepoint security unlisten
          """);

  /** The words after CREATE or DROP in PostgreSQL's statements that Muro does not implement. */
  private static final Set<String> UNSUPPORTED_OBJECTS =
      splitWords(
          """
          access aggregate cast collation constraint conversion database default domain event
          extension foreign function global group language local materialized operator or owned
          policy procedure publication recursive role routine rule schema sequence server statistics
          subscription tablespace temp temporary text transform trigger type unlogged user view
          """);

  private Keywords() {}

  static boolean isReserved(String word) {
    return RESERVED.contains(word);
  }

  static boolean isUnsupportedStatement(String word) {
    return UNSUPPORTED_STATEMENTS.contains(word);
  }

  static boolean isUnsupportedObject(String word) {
    return UNSUPPORTED_OBJECTS.contains(word);
  }

  private static Set<String> splitWords(String words) {
    return Set.of(words.strip().split("\\s+", -1));
  }
}
