package dev.muro.exec.operator;

import dev.muro.exec.column.ColumnBatch;
import org.jspecify.annotations.Nullable;

/** Outputs the rows of a large batch in smaller batches. */
public final class BatchSlicer implements ColumnOperator {
  private final ColumnBatch source;
  private final ColumnBatch output;
  private final int[] rows;
  private int position;

  public BatchSlicer(ColumnBatch source) {
    this(source, ColumnBatch.TARGET_ROW_COUNT);
  }

  BatchSlicer(ColumnBatch source, int maxRowCount) {
    this.source = source;
    this.output = new ColumnBatch(source.getWidth());
    this.rows = new int[Math.min(source.getRowCount(), maxRowCount)];
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    int count = Math.min(rows.length, source.getRowCount() - position);
    if (count == 0) {
      return null;
    }
    for (int index = 0; index < count; index++) {
      rows[index] = position++;
    }
    output.gather(source, rows, count);
    return output;
  }
}
