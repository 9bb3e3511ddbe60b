package dev.muro.planner.physical;

import dev.muro.exec.plan.OrderKey;
import dev.muro.exec.plan.RowLimit;
import java.util.BitSet;
import java.util.List;

/**
 * What the consumer of a relation will do with it: sort it by {@code order}, which may be empty,
 * and read only {@code limit}. The column index of an order key is a variable.
 *
 * @param isEstimate whether the consumer may read beyond {@code limit}
 * @param rowCount the estimate of how many rows the consumer reads
 */
record Goal(List<OrderKey> order, RowLimit limit, boolean isEstimate, double rowCount) {
  static final Goal NONE = new Goal(List.of(), RowLimit.NONE, false, Double.MAX_VALUE);

  Goal withOrder(List<OrderKey> newOrder) {
    return new Goal(newOrder, limit, isEstimate, rowCount);
  }

  /** Returns the goal of an input that has {@code factor} rows for each row of this relation. */
  Goal scaleEstimate(double factor) {
    return hasLimit() ? new Goal(order, limit, true, rowCount * Math.max(1, factor)) : NONE;
  }

  boolean hasLimit() {
    return !limit.count().equals(RowLimit.ABSENT);
  }

  /** Returns whether the rows beyond {@code limit} may be dropped. */
  boolean hasExactLimit() {
    return hasLimit() && !isEstimate;
  }

  /** Returns whether rows in the order of {@code keys} are in {@code order}. */
  boolean isOrderedBy(List<OrderKey> keys) {
    return keys.size() >= order.size() && keys.subList(0, order.size()).equals(order);
  }

  /** Returns whether {@code order} reads only {@code variables}. */
  boolean isOrderWithin(BitSet variables) {
    return order.stream().allMatch(key -> variables.get(key.columnIndex()));
  }

  /** Returns whether the consumer can stop reading {@code candidate} at the limit. */
  boolean stopsEarly(Candidate candidate) {
    return hasLimit() && (order.isEmpty() ? !candidate.isDistributed() : candidate.isOrdered());
  }
}
