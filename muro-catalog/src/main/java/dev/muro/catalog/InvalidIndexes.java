package dev.muro.catalog;

import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionPrinter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Finds and replaces the indexes that are not {@link IndexDescriptor#isValid valid}. */
public final class InvalidIndexes {
  /** Matches the signatures of the functions that had other results in 0.4.0. */
  private static final Pattern CHANGED_SIGNATURE =
      Pattern.compile(
          "(~\\*?|\\$?regexp_\\w+|similar_to_escape|initcap)\\(.*|substring\\(text,text\\)"
              + "|(\\^|pow|power|exp|ln|log|log10|cbrt|a?sin|a?cos|a?tan|atan2)\\(float8.*");

  private static final Pattern REGEX_SIGNATURE =
      Pattern.compile("(~\\*?|\\$?regexp_\\w+)\\(.*|substring\\(text,text(,text)?\\)");
  private static final Pattern BACK_REFERENCE = Pattern.compile("\\\\[1-9]");

  private InvalidIndexes() {}

  public static List<IndexDescriptor> listIndexes(TableDescriptor table) {
    return table.indexes().stream().filter(index -> !index.isValid()).toList();
  }

  /** Makes every secondary index of {@code tables} invalid, in their shadows too. */
  public static Catalog invalidateIndexes(Catalog catalog, Collection<TableDescriptor> tables) {
    Set<IndexDescriptor> indexes = new HashSet<>();
    tables.forEach(table -> indexes.addAll(table.listStoredIndexes()));
    return setValidity(
        catalog,
        index ->
            index.kind() == IndexDescriptor.Kind.CLUSTERED
                || (index.isValid() && !indexes.contains(index)));
  }

  /**
   * Makes the indexes valid that an upgrade does not affect. Earlier releases stored no validity.
   */
  public static Catalog validateReleaseIndependentIndexes(Catalog catalog) {
    return setValidity(catalog, index -> index.isValid() || index.isReleaseIndependent());
  }

  /** Makes the indexes invalid that call a function whose results have changed since 0.4.0. */
  public static Catalog invalidateIndexesOfChangedFunctions(Catalog catalog) {
    return setValidity(
        catalog, index -> index.isValid() && !index.containsNode(InvalidIndexes::isChangedCall));
  }

  private static boolean isChangedCall(Expression node) {
    return node instanceof Expression.Call call
        && (CHANGED_SIGNATURE.matcher(call.signature()).matches() || isQuantifiedMatch(call));
  }

  private static boolean isQuantifiedMatch(Expression.Call call) {
    return call.getName().equals("$any")
        && call.arguments().get(1) instanceof Expression.Constant operator
        && String.valueOf(operator.getValue()).matches("!?~\\*?");
  }

  /** Returns whether {@code node} may have another result than in protocol version 8. */
  public static boolean mayDifferFromVersion8(Expression node) {
    return mayMatchBackReference(node)
        || (node instanceof Expression.Call call
            && call.signature().matches("(\\^|pow|power)\\(numeric,numeric\\)")
            && !(call.arguments().get(1) instanceof Expression.Constant exponent
                && exponent.getValue() instanceof BigDecimal count
                && count.scale() <= 0
                && count.precision() - count.scale() < 10));
  }

  /** Returns whether {@code node} applies a regular expression that may have a back reference. */
  private static boolean mayMatchBackReference(Expression node) {
    if (!(node instanceof Expression.Call call)
        || !(isQuantifiedMatch(call) || REGEX_SIGNATURE.matcher(call.signature()).matches())) {
      return false;
    }
    if (!(call.arguments().get(isQuantifiedMatch(call) ? 2 : 1)
        instanceof Expression.Constant pattern)) {
      return true;
    }
    String text = ExpressionPrinter.printLiteral(pattern.getValue());
    // The pattern of SIMILAR has an escape character of its own.
    return call.signature().equals("substring(text,text,text)")
        ? text.chars().anyMatch(Character::isDigit)
        : BACK_REFERENCE.matcher(text).find();
  }

  private static Catalog setValidity(Catalog catalog, Predicate<IndexDescriptor> validity) {
    Map<Integer, TableDescriptor> tables = new LinkedHashMap<>(catalog.tables());
    tables.replaceAll((_, table) -> setValidity(table, validity));
    return catalog.withTables(Collections.unmodifiableMap(tables));
  }

  private static TableDescriptor setValidity(
      TableDescriptor table, Predicate<IndexDescriptor> validity) {
    Shadow shadow = table.shadow();
    return table
        .withIndexes(
            table.indexes().stream()
                .map(index -> index.withValidity(validity.test(index)))
                .toList())
        .withShadow(
            shadow == null ? null : shadow.withTable(setValidity(shadow.table(), validity)));
  }

  /** Gives {@code indexes} of {@code table} new key spaces, which a rewrite must fill. */
  public static Catalog replaceIndexes(
      Catalog catalog, TableDescriptor table, List<IndexDescriptor> indexes) {
    List<IndexDescriptor> result = new ArrayList<>();
    int keySpaceId = catalog.nextKeySpaceId();
    for (IndexDescriptor index : table.indexes()) {
      result.add(
          indexes.contains(index) ? index.withCurrentMatches().withKeySpace(keySpaceId++) : index);
    }
    return catalog.putTable(
        new TableFactory(catalog, keySpaceId).sliceNewIndexes(table.withIndexes(result)));
  }
}
