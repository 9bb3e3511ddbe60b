package dev.muro.types.aggregate;

import dev.muro.common.Bytes;
import dev.muro.types.Interval;
import dev.muro.types.Numerics;
import dev.muro.types.RowCodec;
import dev.muro.types.TypeKind;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Averages inputs. The partial state is the encoded row (sum, count). */
final class AverageAccumulator implements Accumulator {
  private final SumAccumulator sum;
  private long count;

  AverageAccumulator(TypeKind inputKind) {
    this.sum = new SumAccumulator(inputKind.isFloat() ? TypeKind.FLOAT8 : inputKind);
  }

  @Override
  public void add(@Nullable Object value) {
    if (value != null) {
      sum.add(value);
      count++;
    }
  }

  @Override
  public Object getPartialState() {
    return RowCodec.encode(new @Nullable Object[] {sum.getPartialState(), count});
  }

  @Override
  public void mergePartialState(@Nullable Object partialState) {
    @Nullable Object[] fields = RowCodec.decode((Bytes) Objects.requireNonNull(partialState));
    mergeInputs(fields[0], (Long) Objects.requireNonNull(fields[1]));
  }

  @Override
  public void mergeInputs(@Nullable Object combinedValue, long inputCount) {
    sum.mergePartialState(combinedValue);
    count += inputCount;
  }

  @Override
  public @Nullable Object getResult() {
    return switch (sum.getPartialState()) {
      case BigDecimal total -> Numerics.divide(total, BigDecimal.valueOf(count));
      // PostgreSQL starts its sum at 0, so that is never -0.
      case Double total -> (0.0 + total) / (double) count;
      case Interval total -> total.divide((double) count);
      case null, default -> null;
    };
  }
}
