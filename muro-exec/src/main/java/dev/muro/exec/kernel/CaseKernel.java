package dev.muro.exec.kernel;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** CASE. Each condition and each result is evaluated only for the rows that reach it. */
final class CaseKernel implements Kernel {
  private final Kernel[] conditions;

  /** One per condition, then the default. */
  private final Kernel[] results;

  private final Vector[] branchValues;
  private final int[] branchOffsets;
  private final PendingRows pending = new PendingRows();
  private final Vector output = new Vector();
  private int[] branchOfPosition = {};
  private int[] branchRows = {};

  CaseKernel(Kernel[] conditions, Kernel[] results) {
    this.conditions = conditions;
    this.results = results;
    this.branchValues = new Vector[results.length];
    this.branchOffsets = new int[results.length];
  }

  @Override
  public Vector evaluate(ColumnBatch input, int @Nullable [] rows, int count) {
    if (branchRows.length < count) {
      branchRows = new int[count];
      branchOfPosition = new int[count];
    }
    pending.reset(rows, count);
    int pendingCount = count;
    for (int branch = 0; pendingCount > 0; branch++) {
      Vector condition =
          branch < conditions.length
              ? conditions[branch].evaluate(input, pending.rows, pendingCount)
              : null;
      int takenCount = 0;
      int keptCount = 0;
      for (int index = 0; index < pendingCount; index++) {
        if (condition == null || (!condition.isNull(index) && condition.getLongs()[index] != 0)) {
          branchOfPosition[pending.positions[index]] = branch;
          branchRows[takenCount++] = pending.rows[index];
        } else {
          pending.moveRow(index, keptCount++);
        }
      }
      if (takenCount > 0) {
        branchValues[branch] = results[branch].evaluate(input, branchRows, takenCount);
      }
      pendingCount = keptCount;
    }
    Arrays.fill(branchOffsets, 0);
    output.clear();
    for (int position = 0; position < count; position++) {
      int branch = branchOfPosition[position];
      output.appendFrom(branchValues[branch], branchOffsets[branch]++);
    }
    return output;
  }
}
