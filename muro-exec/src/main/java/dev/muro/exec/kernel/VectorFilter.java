package dev.muro.exec.kernel;

import dev.muro.common.MuroException;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.VectorKind;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the rows that satisfy a condition. It belongs to one execution; not thread-safe. */
public final class VectorFilter {
  private final Kernel[] conjuncts;
  private int[] selectedRows = {};

  /** Compiles {@code condition}. */
  public VectorFilter(Expression condition, EvaluationContext context) {
    conjuncts =
        new KernelCompiler(context)
            .compileAll(
                condition.equals(Expression.Constant.TRUE)
                    ? List.of()
                    : Expressions.splitConjuncts(condition));
  }

  /**
   * Tests {@code count} rows: those at {@code rows}, or the first if it is null. Returns how many
   * pass; {@link #getSelectedRows} then starts with them, in the same order.
   */
  public int selectRows(ColumnBatch input, int @Nullable [] rows, int count) {
    if (selectedRows.length < count) {
      selectedRows = new int[count + count / 4];
    }
    int selectedCount = count;
    for (int index = 0; index < conjuncts.length && selectedCount > 0; index++) {
      selectedCount =
          conjuncts[index].selectRows(
              input, index == 0 ? rows : selectedRows, selectedCount, selectedRows);
    }
    for (int index = 0; conjuncts.length == 0 && index < count; index++) {
      selectedRows[index] = rows == null ? index : rows[index];
    }
    return selectedCount;
  }

  public int[] getSelectedRows() {
    return selectedRows;
  }

  /**
   * Returns whether no row can pass whose column {@code columnIndex} is NULL or in {@code range}.
   */
  public boolean excludesRange(int columnIndex, VectorKind kind, int scale, LongRange range) {
    for (Kernel conjunct : conjuncts) {
      if (conjunct instanceof ComparisonKernel comparison
          && comparison.getRestrictedColumn() == columnIndex) {
        try {
          LongRange matches = comparison.findMatches(kind, scale);
          if (matches != null && !matches.overlaps(range)) {
            return true;
          }
        } catch (MuroException _) {
          // The constant fails again if a row reaches it.
          return false;
        }
      }
    }
    return false;
  }
}
