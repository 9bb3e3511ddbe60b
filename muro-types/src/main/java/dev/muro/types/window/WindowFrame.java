package dev.muro.types.window;

import dev.muro.types.expr.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/** The rows of its partition that a window function reads for one row. */
public record WindowFrame(Unit unit, Bound start, Bound end) {
  /** From the start of the partition to the last peer of the current row. */
  public static final WindowFrame DEFAULT =
      new WindowFrame(
          Unit.RANGE,
          new Bound(BoundKind.UNBOUNDED_PRECEDING, List.of()),
          new Bound(BoundKind.CURRENT_ROW, List.of()));

  /** What an offset counts. */
  public enum Unit {
    ROWS,
    RANGE,
    GROUPS
  }

  /** The kinds of bounds, in the order of the rows that they select. */
  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  /**
   * One end of a frame.
   *
   * @param operands empty without an offset; else the offset, and for RANGE also the sort key and
   *     the value of the key at the bound, which have one Java class
   */
  public record Bound(BoundKind kind, List<Expression> operands) {
    Bound mapExpressions(UnaryOperator<Expression> mapper) {
      return new Bound(kind, operands.stream().map(mapper).toList());
    }
  }
}
