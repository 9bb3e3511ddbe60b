package dev.muro.types.aggregate;

import dev.muro.types.Values;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate function for one group. Not thread-safe. */
public interface Accumulator {
  /** Adds one input. NULL is ignored, except by {@code count(*)}, which counts every call. */
  void add(@Nullable Object value);

  /** Returns the partial state as one SQL value, which {@code RowCodec} can encode in a row. */
  @Nullable Object getPartialState();

  /** Merges the {@link #getPartialState} of another accumulator of the same call. */
  void mergePartialState(@Nullable Object partialState);

  /** Returns the final result. */
  @Nullable Object getResult();

  /** Estimates the heap that the state retains, in constant time. */
  default long estimateHeapBytes() {
    return Values.estimateHeapBytes(getPartialState());
  }

  /** Merges {@code inputCount} inputs whose sum, minimum or maximum is {@code combinedValue}. */
  default void mergeInputs(@Nullable Object combinedValue, long inputCount) {
    mergePartialState(combinedValue);
  }
}
