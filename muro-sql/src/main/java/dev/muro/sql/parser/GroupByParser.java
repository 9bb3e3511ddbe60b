package dev.muro.sql.parser;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Parses GROUP BY and expands ROLLUP, CUBE and GROUPING SETS into a list of sets. */
final class GroupByParser {
  private static final int MAX_SET_COUNT = 4096;

  private final TokenStream tokens;
  private final ExpressionParser expressions;

  GroupByParser(TokenStream tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  /** Parses the clause if it is next, and otherwise returns no sets. */
  List<List<Expr>> parseGroupingSets() {
    if (!tokens.accept("group", "by")) {
      return List.of();
    }
    if (!tokens.accept("all")) {
      tokens.accept("distinct");
    }
    return multiplySets(tokens.parseList(this::parseElement));
  }

  private List<List<Expr>> parseElement() {
    if (tokens.accept("grouping", "sets")) {
      int previousDepth = tokens.increaseDepth();
      List<List<Expr>> sets = new ArrayList<>();
      tokens.expect("(");
      do {
        sets.addAll(parseElement());
        checkSetCount(sets.size());
      } while (tokens.accept(","));
      tokens.expect(")");
      tokens.restoreDepth(previousDepth);
      return sets;
    }
    if (!tokens.isAt("rollup", "(") && !tokens.isAt("cube", "(")) {
      return List.of(parseKeys());
    }
    boolean isCube = tokens.next().is("cube");
    List<List<Expr>> units = tokens.parseParenthesizedList(this::parseKeys);
    if (isCube) {
      return multiplySets(units.stream().map(unit -> List.of(unit, List.<Expr>of())).toList());
    }
    checkSetCount(units.size() + 1L);
    return IntStream.rangeClosed(0, units.size())
        .mapToObj(
            omitted ->
                units.stream().limit((long) units.size() - omitted).flatMap(List::stream).toList())
        .toList();
  }

  private List<Expr> parseKeys() {
    if (tokens.accept("(", ")")) {
      return List.of();
    }
    Expr key = expressions.parseExpression();
    return key instanceof Expr.Row(List<Expr> fields) ? fields : List.of(key);
  }

  /** Returns every union of one set of each of {@code factors}. */
  private static List<List<Expr>> multiplySets(List<List<List<Expr>>> factors) {
    List<List<Expr>> product = List.of(List.of());
    for (List<List<Expr>> factor : factors) {
      checkSetCount((long) product.size() * factor.size());
      product =
          product.stream()
              .flatMap(
                  left ->
                      factor.stream()
                          .map(right -> Stream.concat(left.stream(), right.stream()).toList()))
              .toList();
      if (product.getFirst().size() > MAX_SET_COUNT) {
        throw SqlErrors.createTooComplex("GROUP BY has more than " + MAX_SET_COUNT + " keys");
      }
    }
    return product;
  }

  private static void checkSetCount(long setCount) {
    if (setCount > MAX_SET_COUNT) {
      throw SqlErrors.createTooComplex(
          "GROUP BY has more than " + MAX_SET_COUNT + " grouping sets");
    }
  }
}
