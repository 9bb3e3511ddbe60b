package dev.muro.exec.operator;

import dev.muro.types.function.SetFunctions;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** {@code generate_series}. */
final class SeriesOperator implements Operator {
  private final TaskContext context;
  private final Iterator<Object> values;

  /** Creates a series whose {@code bounds} are its start, stop and step. */
  SeriesOperator(TaskContext context, @Nullable Object[] bounds) {
    this.context = context;
    Object start = bounds[0];
    Object stop = bounds[1];
    Object step = bounds[2];
    this.values =
        (start != null && stop != null && step != null)
            ? SetFunctions.streamSeries(start, stop, step, context.evaluation().getTimeZone())
                .iterator()
            : Collections.emptyIterator();
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    context.checkpoint();
    RowBatch batch = new RowBatch();
    while (!batch.isFull() && values.hasNext()) {
      batch.add(new Object[] {values.next()});
    }
    return batch.isEmpty() ? null : batch;
  }
}
