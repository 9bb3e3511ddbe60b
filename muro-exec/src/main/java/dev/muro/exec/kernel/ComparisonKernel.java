package dev.muro.exec.kernel;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import org.jspecify.annotations.Nullable;

/** Compares two operands of any type. */
final class ComparisonKernel implements Kernel {
  private final ComparisonOperator operator;
  private final Kernel left;
  private final Kernel right;

  /** The input column that {@code left} is, or -1. */
  private final int leftColumn;

  private final Vector output = new Vector();
  private final Vector rescaled = new Vector();

  ComparisonKernel(
      ComparisonOperator operator,
      Kernel left,
      Kernel right,
      Expression leftExpression,
      Expression rightExpression) {
    boolean isCommuted = left instanceof ConstantKernel;
    this.operator = isCommuted ? operator.commute() : operator;
    this.left = isCommuted ? right : left;
    this.right = isCommuted ? left : right;
    this.leftColumn =
        (isCommuted ? rightExpression : leftExpression) instanceof Expression.ColumnReference column
            ? column.index()
            : -1;
  }

  /** Returns the column that is compared with a constant, or -1. */
  int getRestrictedColumn() {
    return right instanceof ConstantKernel ? leftColumn : -1;
  }

  /** Returns the matching longs of the restricted column, as {@link LongRange#findMatches}. */
  @Nullable LongRange findMatches(VectorKind kind, int scale) {
    return LongRange.findMatches(kind, scale, operator, ((ConstantKernel) right).getValue());
  }

  @Override
  public int selectRows(ColumnBatch input, int @Nullable [] rows, int count, int[] selected) {
    if (getRestrictedColumn() >= 0) {
      Vector column = input.getColumn(leftColumn);
      LongRange range = findMatches(column.getKind(), column.getScale());
      if (range != null && column.getNulls() == null) {
        return range.selectRows(column.getLongs(), rows, count, selected);
      }
    }
    return Kernel.super.selectRows(input, rows, count, selected);
  }

  @Override
  public Vector evaluate(ColumnBatch input, int @Nullable [] rows, int count) {
    Vector first = left.evaluate(input, rows, count);
    Vector second = right.evaluate(input, rows, count);
    if (first.getKind() == VectorKind.NUMERIC && second.getKind() == VectorKind.NUMERIC) {
      first = ArithmeticKernel.raiseScale(first, second.getScale(), count, rescaled);
      second = ArithmeticKernel.raiseScale(second, first.getScale(), count, rescaled);
    }
    long[] results = output.reset(VectorKind.BOOLEAN, 0, count);
    // Bit 0 accepts "less", bit 1 "equal" and bit 2 "greater".
    long accepted = 0;
    for (int order = -1; order <= 1; order++) {
      accepted |= operator.acceptsOrder(order) ? 1L << (order + 1) : 0;
    }
    if (first.isComparableByLong(second) && operator.isStrict()) {
      long[] firstValues = first.getLongs();
      long[] secondValues = second.getLongs();
      for (int index = 0; index < count; index++) {
        int order = Integer.signum(Long.compare(firstValues[index], secondValues[index]));
        results[index] = (accepted >>> (order + 1)) & 1;
      }
    } else {
      for (int index = 0; index < count; index++) {
        results[index] =
            (accepted >>> (Integer.signum(first.compare(index, second, index)) + 1)) & 1;
      }
    }
    if (operator.isStrict()) {
      output.addNullsOf(first);
      output.addNullsOf(second);
    }
    return output;
  }
}
