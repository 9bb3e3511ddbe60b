package dev.muro.types.function;

import dev.muro.types.KeyCodec;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.CanonicalForms;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.json.Json;
import dev.muro.types.json.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The terms of an inverted index: hashes of the keys and scalars of a jsonb value, of the elements
 * of an array, or of the trigrams of a string. A query seeks one term that every matching row has,
 * and then tests its condition. The hashes are a stored format.
 */
public final class IndexTerms {
  /** Every row has this term, for a condition that requires no other. */
  private static final long UNIVERSAL_TERM = 0;

  private static final int TRIGRAM_LENGTH = 3;
  private static final Set<String> OPERATORS = Set.of("@>", "?", "~~", "~~*");

  private IndexTerms() {}

  static void register(FunctionList functions) {
    functions.addVariadic(
        "$index_terms",
        List.of(TypeKind.ANY),
        TypeKind.INT8_ARRAY,
        (values, _) -> listTerms(values));
    functions.addImmutable(
        "$required_term",
        List.of(TypeKind.INT4, TypeKind.TEXT, TypeKind.ANY),
        TypeKind.INT8,
        (values, _) -> chooseRequiredTerm((Long) values[0], (String) values[1], values[2]));
  }

  /** Returns the array of the terms of all {@code keys}. */
  public static Expression buildTerms(List<Expression> keys) {
    return PlanFunctions.call("index_terms", keys, SqlType.INT8.getArrayType());
  }

  /**
   * Returns a value that is among {@code terms}, a result of {@link #buildTerms}, wherever {@code
   * condition} holds; or null.
   */
  public static @Nullable Expression findRequiredTerm(Expression terms, Expression condition) {
    if (!(condition instanceof Expression.Call call)
        || !OPERATORS.contains(call.getName())
        || call.arguments().size() != 2) {
      return null;
    }
    long keyIndex =
        Expressions.getChildren(terms).stream()
            .map(CanonicalForms::normalizeExpression)
            .toList()
            .indexOf(CanonicalForms.normalizeExpression(call.arguments().getFirst()));
    Expression operand = call.arguments().getLast();
    return keyIndex < 0 || !Expressions.isRowIndependent(operand) || Expressions.isVolatile(operand)
        ? null
        : PlanFunctions.call(
            "required_term",
            List.of(
                Expression.Constant.of(keyIndex, SqlType.INT4),
                Expression.Constant.of(call.getName(), SqlType.TEXT),
                operand),
            SqlType.INT8);
  }

  private static SqlArray listTerms(@Nullable Object[] keys) {
    Set<Long> terms = new TreeSet<>(List.of(UNIVERSAL_TERM));
    for (int index = 0; index < keys.length; index++) {
      long keyIndex = index;
      visitTokens(keys[index], token -> terms.add(computeTerm(keyIndex, token)));
    }
    return SqlArray.of(terms);
  }

  /** Without statistics, the longest token is the likeliest to be rare. */
  private static long chooseRequiredTerm(long keyIndex, String operator, Object operand) {
    List<String> tokens = new ArrayList<>();
    switch (operator) {
      case "?" -> tokens.add(operand.toString());
      case "@>" -> visitTokens(operand, tokens::add);
      default ->
          findLongest(Arrays.asList(operand.toString().split("[%_\\\\]", -1)))
              .ifPresent(literal -> visitTokens(literal, tokens::add));
    }
    return findLongest(tokens.reversed())
        .map(token -> computeTerm(keyIndex, token))
        .orElse(UNIVERSAL_TERM);
  }

  private static Optional<String> findLongest(List<String> strings) {
    return strings.stream().max(Comparator.comparingInt(String::length));
  }

  private static long computeTerm(long keyIndex, String token) {
    return (keyIndex << Integer.SIZE) | Integer.toUnsignedLong(token.hashCode());
  }

  private static void visitTokens(@Nullable Object value, Consumer<String> visitor) {
    switch (value) {
      case Json json -> visitDocument(json.parseTree(), null, visitor);
      case SqlArray array ->
          array
              .getElements()
              .forEach(
                  element ->
                      visitor.accept(
                          HexFormat.of()
                              .formatHex(
                                  KeyCodec.encode(new @Nullable Object[] {element})
                                      .toByteArray())));
      case String text -> {
        int[] characters = text.codePoints().map(Character::toLowerCase).toArray();
        for (int start = 0; start + TRIGRAM_LENGTH <= characters.length; start++) {
          visitor.accept(new String(characters, start, TRIGRAM_LENGTH));
        }
      }
      case null, default -> {}
    }
  }

  /** {@code key} is that of the nearest enclosing object member. */
  private static void visitDocument(JsonNode node, @Nullable String key, Consumer<String> visitor) {
    if (node.isScalar()) {
      String text =
          node.kind() == JsonNode.Kind.NUMBER
              ? node.toNumber().stripTrailingZeros().toString()
              : String.valueOf(node.toSqlText());
      // The operator ? also finds a string outside any object.
      visitor.accept(key == null ? text : key + '\0' + text);
    }
    node.keys().forEach(visitor);
    for (int index = 0; index < node.children().size(); index++) {
      visitDocument(
          node.children().get(index),
          node.kind() == JsonNode.Kind.OBJECT ? node.keys().get(index) : key,
          visitor);
    }
  }
}
