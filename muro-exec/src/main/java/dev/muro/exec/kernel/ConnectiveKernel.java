package dev.muro.exec.kernel;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** AND and OR. An operand sees only the rows that the earlier operands have not decided. */
final class ConnectiveKernel implements Kernel {
  private final Kernel[] operands;

  /** The value that decides the result: 1 for OR and 0 for AND. */
  private final long decisiveValue;

  private final Vector output = new Vector();
  private final PendingRows pending = new PendingRows();

  ConnectiveKernel(Kernel[] operands, boolean isDisjunction) {
    this.operands = operands;
    this.decisiveValue = isDisjunction ? 1 : 0;
  }

  @Override
  public Vector evaluate(ColumnBatch input, int @Nullable [] rows, int count) {
    long[] results = output.reset(VectorKind.BOOLEAN, 0, count);
    Arrays.fill(results, 0, count, 1 - decisiveValue);
    pending.reset(rows, count);
    int pendingCount = count;
    for (int operand = 0; operand < operands.length && pendingCount > 0; operand++) {
      Vector values = operands[operand].evaluate(input, pending.rows, pendingCount);
      int keptCount = 0;
      for (int index = 0; index < pendingCount; index++) {
        int position = pending.positions[index];
        if (values.isNull(index)) {
          output.enableNulls()[position] = true;
        } else if (values.getLongs()[index] == decisiveValue) {
          results[position] = decisiveValue;
          if (output.isNull(position)) {
            output.enableNulls()[position] = false;
          }
          continue;
        }
        pending.moveRow(index, keptCount++);
      }
      pendingCount = keptCount;
    }
    return output;
  }
}
