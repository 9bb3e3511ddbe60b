package dev.muro.types.aggregate;

import dev.muro.types.FloatMoments;
import dev.muro.types.Moments;
import dev.muro.types.SqlArray;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Sums the {@link Moments} of records of one numeric, or the {@link FloatMoments} of records of one
 * or two doubles. The partial state is the result.
 */
final class MomentsAccumulator implements Accumulator {
  private static final long HEAP_BYTES = 512;

  private @Nullable Moments total;
  private FloatMoments floatTotal = FloatMoments.EMPTY;

  @Override
  public void add(@Nullable Object value) {
    if (!(value instanceof SqlArray fields)) {
      return;
    }
    if (fields.get(0) instanceof BigDecimal x) {
      addMoments(Moments.ofValue(x));
    } else if (fields.get(0) instanceof Double y
        && fields.get(fields.size() - 1) instanceof Double x) {
      floatTotal = fields.size() == 1 ? floatTotal.addValue(x) : floatTotal.addPoint(y, x);
    }
  }

  @Override
  public @Nullable Object getPartialState() {
    if (floatTotal.count() > 0) {
      return floatTotal.toRecord();
    }
    return total == null ? null : total.toRecord();
  }

  @Override
  public void mergePartialState(@Nullable Object partialState) {
    if (partialState instanceof SqlArray fields && fields.get(0) instanceof Double) {
      floatTotal = floatTotal.mergeWith(FloatMoments.fromRecord(fields));
    } else if (partialState instanceof SqlArray fields) {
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
