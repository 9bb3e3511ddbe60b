package dev.muro.types.window;

import dev.muro.types.aggregate.Accumulator;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.aggregate.AggregateFunction;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over a frame whose bounds only move forwards, in amortized constant time per row.
 * The rows before {@code pivot} are held as the states of all their suffixes, and the rest in one
 * accumulator, so no input is ever subtracted.
 */
final class SlidingAggregate {
  /** Frames up to this size are summed in row order, which rounds floats as PostgreSQL does. */
  private static final int MAX_RECOMPUTED_ROW_COUNT = 16;

  private final AggregateCall call;
  private final ValueList inputs;

  /** The shortest suffix is first. */
  private final ValueList suffixStates;

  private Accumulator tail;
  private int pivot;
  private int start;
  private int end;
  private @Nullable Object result;

  /**
   * Creates an empty frame over {@code inputs}, in which NULL is a row to ignore. {@code
   * suffixStates} is an empty list for its own use.
   */
  SlidingAggregate(AggregateCall call, ValueList inputs, ValueList suffixStates) {
    this.call = call;
    this.inputs = inputs;
    this.suffixStates = suffixStates;
    tail = call.createAccumulator();
    result = tail.getResult();
  }

  /** Returns the aggregate of the inputs in {@code [newStart, newEnd)}. */
  @Nullable Object moveFrame(int newStart, int newEnd) {
    if (newStart == start && newEnd == end) {
      return result;
    }
    if (newStart > pivot) {
      tail = call.createAccumulator();
      // The suffixes of a list would take quadratic memory.
      boolean recomputes =
          newEnd - newStart <= MAX_RECOMPUTED_ROW_COUNT
              || call.function() == AggregateFunction.COLLECT;
      pivot = recomputes ? newStart : newEnd;
      end = pivot;
      suffixStates.clearValues();
      Accumulator suffix = call.createAccumulator();
      for (int index = pivot - 1; index >= newStart; index--) {
        addInput(suffix, index);
        suffixStates.addValue(suffix.getPartialState());
      }
    }
    for (start = newStart; end < newEnd; end++) {
      addInput(tail, end);
    }
    Accumulator total = tail;
    if (start < pivot) {
      total = call.createAccumulator();
      total.mergePartialState(suffixStates.getValue(pivot - 1 - start));
      total.mergePartialState(tail.getPartialState());
    }
    result = total.getResult();
    return result;
  }

  private void addInput(Accumulator accumulator, int index) {
    Object input = inputs.getValue(index);
    if (input != null) {
      accumulator.add(input);
    }
  }
}
