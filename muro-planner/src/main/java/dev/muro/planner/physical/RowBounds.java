package dev.muro.planner.physical;

import dev.muro.planner.logical.Relation;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the bound in {@code a > x OR (a = x AND b > y)}, which {@code (a, b) > (x, y)} becomes. */
final class RowBounds {
  private RowBounds() {}

  /** Returns the implied bound on the first column, with those on the others attached; or null. */
  static @Nullable ColumnCondition matchBound(
      Expression conjunct, Relation.Table table, BitSet outerVariables) {
    if (!(conjunct instanceof Expression.Or(List<Expression> alternatives))) {
      return null;
    }
    List<ColumnCondition> bounds = new ArrayList<>();
    for (Expression alternative : alternatives) {
      List<Expression> terms =
          alternative instanceof Expression.And(var operands) ? operands : List.of(alternative);
      ColumnCondition bound =
          terms.size() == bounds.size() + 1
              ? ColumnCondition.match(terms.getLast(), table, outerVariables)
              : null;
      if (bound == null || !(bound.isLowerBound() || bound.isUpperBound())) {
        return null;
      }
      for (int index = 0; index < bounds.size(); index++) {
        ColumnCondition earlier = bounds.get(index);
        ColumnCondition tie = ColumnCondition.match(terms.get(index), table, outerVariables);
        if (tie == null
            || !tie.isEquality()
            || tie.columnIndex() != earlier.columnIndex()
            || !tie.values().equals(earlier.values())
            || earlier.operator().acceptsOrder(0)
            || earlier.isLowerBound() != bound.isLowerBound()) {
          return null;
        }
      }
      bounds.add(
          new ColumnCondition(conjunct, bound.columnIndex(), bound.operator(), bound.values()));
    }
    ColumnCondition first = bounds.getFirst();
    ComparisonOperator operator =
        first.isLowerBound()
            ? ComparisonOperator.GREATER_OR_EQUAL
            : ComparisonOperator.LESS_OR_EQUAL;
    Expression column =
        new Expression.ColumnReference(
            table.firstVariable() + first.columnIndex(),
            table.descriptor().columns().get(first.columnIndex()).type());
    return new ColumnCondition(
        new Expression.Comparison(operator, column, first.values().getFirst()),
        first.columnIndex(),
        operator,
        first.values(),
        bounds.subList(1, bounds.size()));
  }
}
