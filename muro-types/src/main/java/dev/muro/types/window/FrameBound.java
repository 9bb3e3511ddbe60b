package dev.muro.types.window;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Interval;
import dev.muro.types.Values;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.ExpressionCompiler;
import org.jspecify.annotations.Nullable;

/** The compiled form of one end of a {@link WindowFrame}. Thread-safe. */
final class FrameBound {
  private final WindowFrame.Unit unit;
  private final WindowFrame.BoundKind kind;
  private final Evaluator[] operands;
  private final boolean isEnd;
  private final boolean descending;

  FrameBound(WindowFrame frame, boolean isEnd, boolean descending) {
    WindowFrame.Bound bound = isEnd ? frame.end() : frame.start();
    this.unit = frame.unit();
    this.kind = bound.kind();
    this.operands = ExpressionCompiler.compileAll(bound.operands());
    this.isEnd = isEnd;
    this.descending = descending;
  }

  /**
   * Returns the index of the frame's first row, or of the row after its last.
   *
   * @param previous the result for the preceding row, or 0. Bounds never move backwards
   * @param groups is used only for this bound
   */
  int findPosition(
      Partition partition,
      int rowIndex,
      long groupIndex,
      int previous,
      Partition.GroupCursor groups,
      EvaluationContext context) {
    if (kind == WindowFrame.BoundKind.UNBOUNDED_PRECEDING
        || kind == WindowFrame.BoundKind.UNBOUNDED_FOLLOWING) {
      return isEnd ? partition.size() : 0;
    }
    long distance = isEnd ? 1 : 0;
    if (operands.length > 0) {
      @Nullable Object[] row = partition.getRow(rowIndex);
      Object offset = checkOffset(operands[0].evaluate(row, context));
      if (unit != WindowFrame.Unit.RANGE) {
        distance +=
            Math.min((Long) offset, Integer.MAX_VALUE)
                * (kind == WindowFrame.BoundKind.PRECEDING ? -1 : 1);
      } else {
        Object limit = operands[2].evaluate(row, context);
        if (isNaN(limit) && !isNaN(operands[1].evaluate(row, context))) {
          // An infinite offset from an infinite key includes every number.
          limit = isEnd == descending ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
        }
        if (limit != null) {
          return searchRange(partition, rowIndex, previous, limit, context);
        }
      }
    }
    return unit == WindowFrame.Unit.ROWS
        ? Math.clamp(rowIndex + distance, 0, partition.size())
        : groups.findGroupStart(groupIndex + distance);
  }

  private int searchRange(
      Partition partition, int rowIndex, int previous, Object limit, EvaluationContext context) {
    int position = previous;
    for (; position < partition.size(); position++) {
      Object key = operands[1].evaluate(partition.getRow(position), context);
      // A NULL key is outside every range, on the side where the sort put it.
      int order =
          key == null
              ? Integer.compare(position, rowIndex)
              : Integer.signum(Values.compare(key, limit)) * (descending ? -1 : 1);
      if (isEnd ? order > 0 : order >= 0) {
        break;
      }
    }
    return position;
  }

  private static boolean isNaN(@Nullable Object value) {
    return value instanceof Double number && number.isNaN();
  }

  private static Object checkOffset(@Nullable Object offset) {
    if (offset == null) {
      throw new MuroException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
    }
    if (offset instanceof Interval interval
        ? interval.compareTo(Interval.ZERO) < 0
        : !(((Number) offset).doubleValue() >= 0)) {
      throw new MuroException(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative");
    }
    return offset;
  }
}
