package dev.muro.exec.operator;

import dev.muro.exec.column.ColumnBatch;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The rows of several inputs in turn. Each input is opened when the previous one has ended. */
public final class ConcatenationOperator implements ColumnOperator {
  private final int inputCount;
  private final IntFunction<ColumnOperator> inputs;
  private int nextInputIndex;
  private @Nullable ColumnOperator current;

  public ConcatenationOperator(int inputCount, IntFunction<ColumnOperator> inputs) {
    this.inputCount = inputCount;
    this.inputs = inputs;
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    while (current != null || nextInputIndex < inputCount) {
      if (current == null) {
        current = inputs.apply(nextInputIndex++);
      }
      ColumnBatch batch = current.nextColumns();
      if (batch != null) {
        return batch;
      }
      current = null;
    }
    return null;
  }
}
