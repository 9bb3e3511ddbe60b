package dev.muro.sql.parser;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.IntervalField;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the statements and types in routines that a node of protocol version 8 cannot parse. */
public final class Version9Statements {
  private static final List<List<String>> PREFIXES =
      Stream.of(
              "merge into",
              "create domain",
              "alter domain",
              "drop domain",
              "set session authorization",
              "set local session authorization")
          .map(prefix -> List.of(prefix.split(" ", -1)))
          .toList();

  /** A statement can follow each. The parenthesis ends a WITH clause. */
  private static final List<String> PRECEDING_TOKENS =
      List.of(";", ")", "begin", "then", "else", "loop");

  private Version9Statements() {}

  /** Returns whether a routine body of {@code changed} that {@code original} lacks has one. */
  public static boolean areAdded(Catalog original, Catalog changed) {
    Set<String> originalBodies = streamBodies(original).collect(Collectors.toSet());
    return streamBodies(changed)
        .filter(body -> !originalBodies.contains(body))
        .anyMatch(body -> containsStatement(body, changed));
  }

  private static Stream<String> streamBodies(Catalog catalog) {
    return catalog.listObjects(RoutineDescriptor.class).stream().map(RoutineDescriptor::body);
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
    return IntStream.range(2, tokens.size() - 1)
            .anyMatch(index -> isRestrictedInterval(tokens, index))
        || IntStream.range(0, tokens.size())
            .filter(
                index ->
                    index == 0 || PRECEDING_TOKENS.stream().anyMatch(tokens.get(index - 1)::is))
            .mapToObj(index -> tokens.subList(index, tokens.size()))
            .anyMatch(
                statement -> PREFIXES.stream().anyMatch(prefix -> startsWith(statement, prefix)));
  }

  /** That version parses a type such as {@code interval day} only as the target of a literal. */
  private static boolean isRestrictedInterval(List<Token> tokens, int index) {
    return tokens.get(index).is("interval")
        && Arrays.stream(IntervalField.values())
            .anyMatch(field -> tokens.get(index + 1).is(field.getKeyword()))
        && tokens.get(index - 2).kind() != Token.Kind.STRING;
  }

  private static boolean startsWith(List<Token> tokens, List<String> words) {
    return tokens.size() >= words.size()
        && IntStream.range(0, words.size())
            .allMatch(index -> tokens.get(index).is(words.get(index)));
  }
}
