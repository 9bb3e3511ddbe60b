package dev.muro.types.aggregate;

import dev.muro.types.Moments;
import dev.muro.types.SqlArray;
import org.jspecify.annotations.Nullable;

/** Sums the {@link Moments} of records of one or two numbers. The partial state is the result. */
final class MomentsAccumulator implements Accumulator {
  private static final long HEAP_BYTES = 512;

  private @Nullable Moments total;

  @Override
  public void add(@Nullable Object value) {
    if (value instanceof SqlArray fields
        && fields.get(0) instanceof Number y
        && fields.get(fields.size() - 1) instanceof Number x) {
      addMoments(Moments.ofPoint(y, x));
    }
  }

  @Override
  public @Nullable Object getPartialState() {
    return total == null ? null : total.toRecord();
  }

  @Override
  public void mergePartialState(@Nullable Object partialState) {
    if (partialState instanceof SqlArray fields) {
      addMoments(Moments.fromRecord(fields));
    }
  }

  @Override
  public @Nullable Object getResult() {
    return getPartialState();
  }

  @Override
  public long estimateHeapBytes() {
    return HEAP_BYTES;
  }

  private void addMoments(Moments moments) {
    total = total == null ? moments : total.add(moments);
  }
}
