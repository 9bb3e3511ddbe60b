package dev.muro.exec.operator;

import dev.muro.exec.plan.PlanNode;
import dev.muro.types.SqlArray;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Runs a {@link PlanNode.Unnest}. Shorter arrays are padded with NULL. */
final class UnnestOperator implements Operator {
  private final TaskContext context;
  private final RowIterator input;
  private final RowProjector projector;
  private @Nullable Object[] row = Rows.EMPTY;
  private @Nullable Object[] arrays = Rows.EMPTY;
  private int position;
  private int length;

  private UnnestOperator(TaskContext context, Operator input, RowProjector projector) {
    this.context = context;
    this.input = new RowIterator(input);
    this.projector = projector;
  }

  static OperatorFactory compile(PlanNode.Unnest node, OperatorFactory input) {
    RowProjector projector = new RowProjector(node.arrays());
    return context -> new UnnestOperator(context, input.createOperator(context), projector);
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    context.checkpoint();
    return Rows.fillBatch(this::computeNextRow);
  }

  private @Nullable Object @Nullable [] computeNextRow() {
    while (position == length) {
      if (!input.hasRow()) {
        return null;
      }
      row = input.takeRow();
      arrays = projector.project(row, context.evaluation());
      position = 0;
      length = 0;
      for (Object value : arrays) {
        length = Math.max(length, value instanceof SqlArray array ? array.size() : 0);
      }
    }
    @Nullable Object[] output = Arrays.copyOf(row, row.length + arrays.length + 1);
    for (int index = 0; index < arrays.length; index++) {
      if (arrays[index] instanceof SqlArray array && position < array.size()) {
        output[row.length + index] = array.get(position);
      }
    }
    output[output.length - 1] = (long) ++position;
    return output;
  }
}
