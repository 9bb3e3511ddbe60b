package dev.muro.exec.operator;

import dev.muro.common.Bytes;
import dev.muro.exec.column.ColumnBatch;
import org.jspecify.annotations.Nullable;

/** An operator that produces column batches. A consumer calls only one of its two methods. */
public interface ColumnOperator extends Operator {
  /** Returns {@code operator} itself if it produces columns, and otherwise converts its rows. */
  static ColumnOperator from(Operator operator) {
    return operator instanceof ColumnOperator columns ? columns : new RowConverter(operator);
  }

  /**
   * Returns the next batch, which is never empty, or null from the end of the rows onwards. The
   * batch is read-only, and valid until the next call.
   */
  @Nullable ColumnBatch nextColumns();

  /**
   * Lets a scan whose rows are read in key order omit those whose suffix is below {@code suffix}.
   */
  default void allowSkipTo(Bytes suffix) {}

  /**
   * Lets such a scan omit a row once it outputs another whose suffix has the same first {@code
   * valueCount} values, of which there is at least one.
   */
  default void allowOneRowPerPrefix(int valueCount) {}

  @Override
  default @Nullable RowBatch nextBatch() {
    ColumnBatch batch = nextColumns();
    return batch == null ? null : new RowBatch(batch.toRows());
  }
}
