package dev.muro.sql.parser;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the statements and types in routines and views that a node of protocol version 8 cannot
 * parse.
 */
public final class Version9Statements {
  private static final List<List<String>> PREFIXES =
      Stream.of(
              "merge into",
              "create domain",
              "alter domain",
              "drop domain",
              "set session authorization",
              "set local session authorization",
              "set session session authorization")
          .map(prefix -> List.of(prefix.split(" ", -1)))
          .toList();

  /** A statement can follow each. The parenthesis ends a WITH clause. */
  private static final List<String> PRECEDING_TOKENS =
      List.of(";", ")", "begin", "then", "else", "loop");

  private static final String YEARS = "([+-]?\\d+ years? ?)?";
  private static final String MONTHS = YEARS + "([+-]?\\d+ mons? ?)?";
  private static final String DAYS = MONTHS + "([+-]?\\d+ days? ?)?";
  private static final Map<String, String> VERSION_8_LITERALS =
      Map.ofEntries(
          Map.entry("year", YEARS),
          Map.entry("month", MONTHS),
          Map.entry("day", DAYS),
          Map.entry("hour", DAYS + "([+-]?\\d+:00:00)?"),
          Map.entry("minute", DAYS + "([+-]?\\d+:\\d+:00)?"),
          Map.entry("second", DAYS + "([+-]?\\d+:\\d+:[\\d.]+)?"));

  private Version9Statements() {}

  /** Returns whether a text of {@code changed} that {@code original} lacks has one. */
  public static boolean areAdded(Catalog original, Catalog changed) {
    Set<String> originalBodies = streamBodies(original).collect(Collectors.toSet());
    return streamBodies(changed)
        .filter(body -> !originalBodies.contains(body))
        .anyMatch(body -> containsStatement(body, changed));
  }

  private static Stream<String> streamBodies(Catalog catalog) {
    return Stream.concat(
        catalog.listObjects(RoutineDescriptor.class).stream().map(RoutineDescriptor::body),
        catalog.views().values().stream().map(ViewDescriptor::sql));
  }

  private static boolean containsStatement(String body, Catalog catalog) {
    List<Token> tokens;
    try {
      tokens = Lexer.tokenize(body, new LongNames(catalog));
    } catch (MuroException e) {
      if (e.getSqlState() != SqlState.SYNTAX_ERROR) {
        throw e;
      }
      // No version can call this routine, which check_function_bodies = off has admitted.
      return false;
    }
    return IntStream.range(2, tokens.size()).anyMatch(index -> isIntervalRestriction(tokens, index))
        || IntStream.range(0, tokens.size())
            .filter(
                index ->
                    index == 0 || PRECEDING_TOKENS.stream().anyMatch(tokens.get(index - 1)::is))
            .mapToObj(index -> tokens.subList(index, tokens.size()))
            .anyMatch(
                statement -> PREFIXES.stream().anyMatch(prefix -> startsWith(statement, prefix)));
  }

  /**
   * Returns whether the token at {@code index} is the field of a type such as {@code interval day}.
   * Version 8 parses that only for a literal which is a number, or has no smaller field.
   */
  private static boolean isIntervalRestriction(List<Token> tokens, int index) {
    String pattern =
        tokens.get(index).kind() == Token.Kind.WORD
            ? VERSION_8_LITERALS.get(tokens.get(index).text())
            : null;
    boolean isCast = tokens.get(index - 1).is("interval");
    if (pattern == null || !(isCast || tokens.get(index - 2).is("interval"))) {
      return false;
    }
    Token operand = tokens.get(isCast ? Math.max(0, index - 3) : index - 1);
    return operand.kind() == Token.Kind.STRING
        ? !operand.text().strip().matches("[+-]?[0-9]+|00:00:00|" + pattern)
        : isCast;
  }

  private static boolean startsWith(List<Token> tokens, List<String> words) {
    return tokens.size() >= words.size()
        && IntStream.range(0, words.size())
            .allMatch(index -> tokens.get(index).is(words.get(index)));
  }
}
