package dev.muro.exec.operator;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import java.util.Collections;
import dev.muro.types.function.SetFunctions;

/** {@code generate_series}. */
final class SeriesOperator implements Operator {
  private final TaskContext context;
  private final Iterator<Object> values;

  /** Creates a series whose {@code bounds} are its start, stop and step. */
  SeriesOperator(TaskContext context, @Nullable Object[] bounds) {
    this.context = context;
    this.values = (bounds[0] instanceof Object start && bounds[1] instanceof Object stop && bounds[2] instanceof Object step) ? SetFunctions.streamSeries(start, stop, step, context.evaluation().getTimeZone()).iterator() : Collections.emptyIterator();
  }

  @Override public @Nullable RowBatch nextBatch() {
    context.checkpoint();
    RowBatch batch = new RowBatch();
    while (!batch.isFull() && values.hasNext()) { batch.add(new Object[] {values.next()}); }
    return batch.isEmpty() ? null : batch;
  }
}
