package dev.muro.planner.physical;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.types.expr.CanonicalForms;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Comparison;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expression.InList;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.IndexTerms;
import dev.muro.types.function.PlanFunctions;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct that an index can enforce: a table's column compared with values that are known before
 * the table is read. An IN list, or an OR of equalities, is an equality with several {@code
 * values}. For {@code = ANY} the only value is the array.
 *
 * @param tieBreakers for the bound of a row comparison, the bounds on its further columns
 */
record ColumnCondition(
    Expression conjunct,
    int columnIndex,
    ComparisonOperator operator,
    List<Expression> values,
    List<ColumnCondition> tieBreakers) {
  /** The length assumed for an array that is not a constant. */
  private static final int DEFAULT_ARRAY_LENGTH = 10;

  ColumnCondition(
      Expression conjunct, int columnIndex, ComparisonOperator operator, List<Expression> values) {
    this(conjunct, columnIndex, operator, values, List.of());
  }

  /** Matches {@code conjunct}; its values may read {@code outerVariables}. */
  static @Nullable ColumnCondition match(
      Expression conjunct, Relation.Table table, BitSet outerVariables) {
    return match(conjunct, operand -> findColumn(operand, table), outerVariables);
  }

  /** As above, and also matches the expressions of {@code index}. */
  static @Nullable ColumnCondition match(
      Expression conjunct, Relation.Table table, IndexDescriptor index, BitSet outerVariables) {
    if (index.expressions().isEmpty()) {
      return match(conjunct, table, outerVariables);
    }
    List<Expression> keys =
        index.listKeys(table.descriptor()).stream().map(table::toVariables).toList();
    if (index.isInverted()) {
      // The seek enforces only the term's presence, so the conjunct stays in the filter.
      Expression term = IndexTerms.findRequiredTerm(keys.getFirst(), conjunct);
      return term == null
          ? null
          : new ColumnCondition(
              new Expression.And(
                  List.of(
                      PlanFunctions.compareWithAny(
                          term, ComparisonOperator.EQUAL, keys.getFirst()))),
              index.columns().getFirst(),
              ComparisonOperator.EQUAL,
              List.of(term));
    }
    List<Expression> forms = keys.stream().map(CanonicalForms::normalizeExpression).toList();
    return match(
        conjunct,
        operand -> {
          int position = forms.indexOf(CanonicalForms.normalizeExpression(operand));
          return position < 0 ? -1 : index.columns().get(position);
        },
        outerVariables);
  }

  /** {@code columnFinder} returns -1 for an operand that is no key. */
  private static @Nullable ColumnCondition match(
      Expression conjunct, ToIntFunction<Expression> columnFinder, BitSet outerVariables) {
    if (conjunct instanceof Expression.Or disjunction) {
      return matchDisjunction(disjunction, columnFinder, outerVariables);
    }
    List<ColumnCondition> readings = new ArrayList<>(2);
    if (conjunct instanceof Comparison(var operator, var left, var right)) {
      readings.add(
          new ColumnCondition(conjunct, columnFinder.applyAsInt(left), operator, List.of(right)));
      readings.add(
          new ColumnCondition(
              conjunct, columnFinder.applyAsInt(right), operator.commute(), List.of(left)));
    } else if (conjunct instanceof Expression.Call call && PlanFunctions.isArrayMembership(call)) {
      readings.add(
          new ColumnCondition(
              conjunct,
              columnFinder.applyAsInt(call.arguments().getFirst()),
              ComparisonOperator.EQUAL,
              List.of(call.arguments().getLast())));
    } else if (conjunct instanceof InList(var operand, var elements)) {
      readings.add(
          new ColumnCondition(
              conjunct, columnFinder.applyAsInt(operand), ComparisonOperator.EQUAL, elements));
    }
    for (ColumnCondition reading : readings) {
      if (reading.columnIndex != -1
          && reading.values.stream().allMatch(value -> isKnown(value, outerVariables))) {
        return reading;
      }
    }
    return null;
  }

  private static @Nullable ColumnCondition matchDisjunction(
      Expression.Or conjunct, ToIntFunction<Expression> columnFinder, BitSet outerVariables) {
    List<Expression> values = new ArrayList<>();
    int columnIndex = -1;
    for (Expression operand : conjunct.operands()) {
      ColumnCondition term = match(operand, columnFinder, outerVariables);
      if (term == null
          || !term.isKeyList()
          || term.isArray()
          || (columnIndex != -1 && term.columnIndex != columnIndex)) {
        return null;
      }
      columnIndex = term.columnIndex;
      values.addAll(term.values);
    }
    return columnIndex == -1
        ? null
        : new ColumnCondition(conjunct, columnIndex, ComparisonOperator.EQUAL, values);
  }

  /** Matches IS NULL as a key, and IS NOT NULL as a lower bound without a value. */
  static @Nullable ColumnCondition matchNullTest(Expression conjunct, Relation.Table table) {
    return switch (conjunct) {
      case Expression.IsNull(var operand) when findColumn(operand, table) != -1 ->
          new ColumnCondition(
              conjunct,
              findColumn(operand, table),
              ComparisonOperator.IS_NOT_DISTINCT_FROM,
              List.of(Constant.of(null, operand.type())));
      case Expression.Not(Expression.IsNull(var operand)) when findColumn(operand, table) != -1 ->
          new ColumnCondition(
              conjunct, findColumn(operand, table), ComparisonOperator.GREATER_OR_EQUAL, List.of());
      default -> null;
    };
  }

  ColumnCondition withValues(List<Expression> newValues) {
    return new ColumnCondition(conjunct, columnIndex, operator, newValues);
  }

  boolean isNullTest() {
    return conjunct instanceof Expression.IsNull;
  }

  /** Returns whether all rows that satisfy it have one value in the column. */
  boolean hasSingleValue() {
    return isEquality() || isNullTest();
  }

  boolean isKeyList() {
    return operator == ComparisonOperator.EQUAL;
  }

  boolean isEquality() {
    return isKeyList() && values.size() == 1 && !isArray();
  }

  boolean isArray() {
    return conjunct instanceof Expression.Call;
  }

  /** Returns one expression per compared value. They serve only for estimates. */
  List<Expression> estimateValues() {
    if (!isArray()) {
      return values;
    }
    List<Expression> elements = PlanFunctions.findElements(values.getFirst());
    return elements != null && !elements.isEmpty()
        ? elements
        : Collections.nCopies(DEFAULT_ARRAY_LENGTH, conjunct);
  }

  boolean isLowerBound() {
    return operator == ComparisonOperator.GREATER
        || operator == ComparisonOperator.GREATER_OR_EQUAL;
  }

  boolean isUpperBound() {
    return operator == ComparisonOperator.LESS || operator == ComparisonOperator.LESS_OR_EQUAL;
  }

  boolean readsOuterRow() {
    return values.stream().anyMatch(value -> !Expressions.getReferencedColumns(value).isEmpty());
  }

  private static int findColumn(Expression expression, Relation.Table table) {
    return expression instanceof ColumnReference column
            && column.index() >= table.firstVariable()
            && column.index() < table.getKeyVariable()
        ? column.index() - table.firstVariable()
        : -1;
  }

  private static boolean isKnown(Expression value, BitSet outerVariables) {
    return Variables.readsOnly(value, outerVariables)
        && Expressions.getVolatility(value) != Volatility.VOLATILE;
  }
}
