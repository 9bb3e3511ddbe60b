package dev.muro.planner.physical;

import dev.muro.exec.plan.OrderKey;
import dev.muro.exec.plan.RowLimit;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Constant;
import java.util.List;

/**
 * What the consumer of a relation will do with it: sort it by {@code order}, which may be empty,
 * and read only {@code limit}. The column index of an order key is a variable.
 *
 * @param isEstimate whether the consumer may read beyond {@code limit}
 */
record Goal(List<OrderKey> order, RowLimit limit, boolean isEstimate) {
  static final Goal NONE = new Goal(List.of(), RowLimit.NONE);

  /** The value assumed for a LIMIT or OFFSET that is a parameter. */
  private static final double DEFAULT_ROW_COUNT = 100;

  Goal(List<OrderKey> order, RowLimit limit) {
    this(order, limit, false);
  }

  Goal toEstimate() {
    return new Goal(order, limit, true);
  }

  boolean hasLimit() {
    return !limit.count().equals(RowLimit.ABSENT);
  }

  /** Estimates how many rows the consumer reads. */
  double estimateRowCount() {
    return hasLimit() ? estimate(limit.count()) + estimate(limit.offset()) : Double.MAX_VALUE;
  }

  private static double estimate(Expression expression) {
    if (expression instanceof Constant constant) {
      return constant.getValue() instanceof Long value ? Math.max(0, value.doubleValue()) : 0;
    }
    return DEFAULT_ROW_COUNT;
  }
}
