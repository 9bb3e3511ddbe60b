package dev.muro.exec.operator;

import dev.muro.exec.column.ColumnBatch;
import org.jspecify.annotations.Nullable;

/** Converts the rows of an operator to column batches. */
public final class RowConverter implements ColumnOperator {
  private final Operator input;
  private @Nullable ColumnBatch output;

  public RowConverter(Operator input) {
    this.input = input;
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    for (RowBatch rows = input.nextBatch(); rows != null; rows = input.nextBatch()) {
      if (!rows.isEmpty()) {
        if (output == null) {
          output = new ColumnBatch(rows.get(0).length);
        }
        output.clear();
        rows.forEach(output::appendRow);
        return output;
      }
    }
    return null;
  }
}
