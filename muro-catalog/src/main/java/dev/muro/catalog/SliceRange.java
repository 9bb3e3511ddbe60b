package dev.muro.catalog;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.KeyCodec;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Volatility;
import org.jspecify.annotations.Nullable;

/** The slices with an index in [{@code start}, {@code end}). Either may exceed the slice count. */
public record SliceRange(int start, int end) {
  public static final SliceRange ALL = new SliceRange(0, Integer.MAX_VALUE);

  /**
   * Returns the slices of {@code layout} in which {@code filter}, a condition over the table's row,
   * can be true.
   *
   * @param context the statement's parameters and time; if null, only constants prune
   */
  public static SliceRange pruneSlices(
      TableLayout layout, Expression filter, @Nullable EvaluationContext context) {
    SliceRange range = ALL;
    if (layout.slices().size() > 1) {
      for (Expression conjunct : Expressions.splitConjuncts(filter)) {
        if (conjunct instanceof Expression.Comparison(var operator, var left, var right)) {
          range =
              range
                  .applyComparison(layout, left, operator, right, context)
                  .applyComparison(layout, right, operator.commute(), left, context);
        }
      }
    }
    return range;
  }

  /**
   * Returns {@code filter} without the comparisons that all values of the slice {@code sliceIndex}
   * satisfy.
   */
  public static Expression removeImpliedConjuncts(
      TableLayout layout, int sliceIndex, Expression filter, @Nullable EvaluationContext context) {
    // The last slice has the NULLs.
    if (sliceIndex == layout.slices().size() - 1) {
      return filter;
    }
    return Expressions.combineConjuncts(
        Expressions.splitConjuncts(filter).stream()
            .filter(
                conjunct ->
                    !(conjunct instanceof Expression.Comparison(var operator, var left, var right))
                        || pruneSlices(
                                layout,
                                new Expression.Comparison(operator.negate(), left, right),
                                context)
                            .containsSlice(sliceIndex))
            .toList());
  }

  public boolean containsSlice(int sliceIndex) {
    return start <= sliceIndex && sliceIndex < end;
  }

  private SliceRange applyComparison(
      TableLayout layout,
      Expression operand,
      ComparisonOperator operator,
      Expression bound,
      @Nullable EvaluationContext context) {
    boolean comparesSliceColumn =
        operand instanceof Expression.ColumnReference column
            && column.index() == layout.sliceColumn();
    Object value = comparesSliceColumn ? evaluateBound(bound, context) : null;
    if (value == null || !operator.isStrict()) {
      return this;
    }
    Bytes encoded = KeyCodec.encode(value);
    int slice = layout.findSlice(encoded);
    boolean excludesSlice =
        !operator.acceptsOrder(0) && layout.slices().get(slice).lowerBound().equals(encoded);
    return new SliceRange(
        operator.acceptsOrder(-1) ? start : Math.max(start, slice),
        operator.acceptsOrder(1) ? end : Math.min(end, excludesSlice ? slice : slice + 1));
  }

  /** Returns the value of {@code bound} for all rows, or null if it is NULL or not known here. */
  public static @Nullable Object evaluateBound(
      Expression bound, @Nullable EvaluationContext context) {
    if (context == null) {
      return bound instanceof Expression.Constant constant ? constant.getValue() : null;
    }
    if (!Expressions.getReferencedColumns(bound).isEmpty()
        || Expressions.getVolatility(bound) == Volatility.VOLATILE) {
      return null;
    }
    try {
      return Expressions.evaluate(bound, context);
    } catch (MuroException _) {
      // The filter reports the error if a row needs this value.
      return null;
    }
  }
}
