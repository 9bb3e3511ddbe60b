package dev.muro.types.aggregate;

import dev.muro.types.SqlArray;
import dev.muro.types.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps all inputs in their order. The partial state and the result are a record of them. */
final class CollectAccumulator implements Accumulator {
  private final List<@Nullable Object> inputs = new ArrayList<>();
  private long heapBytes;

  @Override
  public void add(@Nullable Object value) {
    if (value != null) {
      inputs.add(value);
      heapBytes += Values.estimateHeapBytes(value);
      SqlArray.checkLength(inputs.size());
    }
  }

  @Override
  public @Nullable Object getPartialState() {
    return inputs.isEmpty() ? null : SqlArray.of(inputs);
  }

  @Override
  public void mergePartialState(@Nullable Object partialState) {
    if (partialState instanceof SqlArray values) {
      values.getElements().forEach(this::add);
    }
  }

  @Override
  public @Nullable Object getResult() {
    return getPartialState();
  }

  @Override
  public long estimateHeapBytes() {
    return heapBytes;
  }
}
