package dev.muro.exec.kernel;

import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.types.expr.ComparisonOperator;
import org.jspecify.annotations.Nullable;

/** The longs from {@code minimum} to {@code maximum}, inclusive. Empty if they are reversed. */
public record LongRange(long minimum, long maximum) {
  private static final LongRange EMPTY = new LongRange(1, 0);

  /**
   * Returns the longs {@code x} of a column with this representation for which {@code x operator
   * constant} is true, or null if they are not known to be one range.
   */
  static @Nullable LongRange findMatches(
      VectorKind kind, int scale, ComparisonOperator operator, Vector constant) {
    if (kind != constant.getKind() || !kind.isOrderedByLong() || constant.getScale() > scale) {
      return null;
    }
    long factor = ArithmeticKernel.getPowerOfTen(scale - constant.getScale());
    long bound = constant.getLongs()[0] * factor;
    if (Math.multiplyHigh(constant.getLongs()[0], factor) != bound >> 63) {
      return null;
    }
    return switch (operator) {
      case EQUAL -> new LongRange(bound, bound);
      case LESS -> bound == Long.MIN_VALUE ? EMPTY : new LongRange(Long.MIN_VALUE, bound - 1);
      case LESS_OR_EQUAL -> new LongRange(Long.MIN_VALUE, bound);
      case GREATER -> bound == Long.MAX_VALUE ? EMPTY : new LongRange(bound + 1, Long.MAX_VALUE);
      case GREATER_OR_EQUAL -> new LongRange(bound, Long.MAX_VALUE);
      case NOT_EQUAL, IS_DISTINCT_FROM, IS_NOT_DISTINCT_FROM -> null;
    };
  }

  boolean overlaps(LongRange other) {
    return Math.max(minimum, other.minimum) <= Math.min(maximum, other.maximum);
  }

  /** Selects the rows whose value is in the range, without a branch that depends on the data. */
  int selectRows(long[] values, int @Nullable [] rows, int count, int[] selected) {
    if (minimum > maximum) {
      return 0;
    }
    long width = maximum - minimum;
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows == null ? index : rows[index];
      long offset = values[row] - minimum;
      // The borrow of the unsigned subtraction width - offset.
      long borrow = (~width & offset) | (~(width ^ offset) & (width - offset));
      selected[selectedCount] = row;
      selectedCount += (int) (~borrow >>> 63);
    }
    return selectedCount;
  }
}
