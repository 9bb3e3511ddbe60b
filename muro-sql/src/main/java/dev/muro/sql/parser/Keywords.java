package dev.muro.sql.parser;

import dev.muro.types.Identifiers;
import java.util.Set;

/** The keyword classes that the grammar needs. */
final class Keywords {

  /** The first words of PostgreSQL's statements that Muro does not implement. */
  private static final Set<String> UNSUPPORTED_STATEMENTS =
      Identifiers.splitWords(
          """
          checkpoint cluster grant
          import listen load notify reassign refresh reindex revoke
          security unlisten
          """);

  /** The words after CREATE or DROP in PostgreSQL's statements that Muro does not implement. */
  private static final Set<String> UNSUPPORTED_OBJECTS =
      Identifiers.splitWords(
          """
          access aggregate cast collation constraint conversion database default event
          extension foreign function global group language local materialized operator or owned
          policy procedure recursive role routine rule schema sequence server statistics
          tablespace temp temporary text transform trigger type unlogged user view
          """);

  private Keywords() {}

  static boolean isUnsupportedStatement(String word) {
    return UNSUPPORTED_STATEMENTS.contains(word);
  }

  static boolean isUnsupportedObject(String word) {
    return UNSUPPORTED_OBJECTS.contains(word);
  }
}
