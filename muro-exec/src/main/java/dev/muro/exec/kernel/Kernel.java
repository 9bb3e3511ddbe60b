package dev.muro.exec.kernel;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import org.jspecify.annotations.Nullable;

/**
 * An expression compiled for one execution. Both methods read {@code count} rows of {@code input},
 * at least one: those at {@code rows}, or the first ones if it is null.
 */
interface Kernel {
  /** Returns a vector that starts with the rows' values. It is valid until the next call. */
  Vector evaluate(ColumnBatch input, int @Nullable [] rows, int count);

  /** Writes the rows whose value is true to {@code selected}, which may be {@code rows}. */
  default int selectRows(ColumnBatch input, int @Nullable [] rows, int count, int[] selected) {
    Vector result = evaluate(input, rows, count);
    long[] values = result.getLongs();
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      selected[selectedCount] = rows == null ? index : rows[index];
      selectedCount += result.isNull(index) ? 0 : (int) values[index];
    }
    return selectedCount;
  }
}
