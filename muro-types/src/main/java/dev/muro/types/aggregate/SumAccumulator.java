package dev.muro.types.aggregate;

import dev.muro.types.EvaluationContext;
import dev.muro.types.Interval;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import dev.muro.types.function.Casts;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Sums inputs, exactly for integers and numerics. The partial state is the sum. */
final class SumAccumulator implements Accumulator {
  private final TypeKind inputKind;

  /** Integer inputs accumulate here without allocation, and move to {@link #sum} on overflow. */
  private long integerSum;

  /** A BigDecimal, Double or Interval; null until the first input. */
  private @Nullable Object sum;

  SumAccumulator(TypeKind inputKind) {
    this.inputKind = inputKind;
  }

  @Override
  public void add(@Nullable Object value) {
    switch (value) {
      case null -> {}
      case Long number -> addInteger(number);
      case BigDecimal number -> sum = sum == null ? number : number.add((BigDecimal) sum);
      case Double number -> sum = sum == null ? number : addDoubles(number, (Double) sum);
      case Float number -> add(number.doubleValue());
      case Interval interval -> sum = sum == null ? interval : interval.add((Interval) sum);
      default -> throw Values.createUnsupportedClassError(value);
    }
  }

  @Override
  public @Nullable Object getPartialState() {
    return sum instanceof BigDecimal number ? number.add(BigDecimal.valueOf(integerSum)) : sum;
  }

  @Override
  public void mergePartialState(@Nullable Object partialState) {
    add(partialState);
  }

  @Override
  public @Nullable Object getResult() {
    Object total = getPartialState();
    if (total != null && inputKind == TypeKind.FLOAT4) {
      return Casts.castValue(
          total, TypeKind.FLOAT8, SqlType.FLOAT4, false, EvaluationContext.EMPTY);
    }
    if (total == null || (inputKind != TypeKind.INT2 && inputKind != TypeKind.INT4)) {
      return total;
    }
    return Casts.castValue(total, TypeKind.NUMERIC, SqlType.INT8, false, EvaluationContext.EMPTY);
  }

  private void addInteger(long value) {
    if (sum == null) {
      sum = BigDecimal.ZERO;
    }
    try {
      integerSum = Math.addExact(integerSum, value);
    } catch (ArithmeticException _) {
      sum = getPartialState();
      integerSum = value;
    }
  }

  private double addDoubles(double left, double right) {
    double total = inputKind == TypeKind.FLOAT4 ? (float) (left + right) : left + right;
    if (Double.isInfinite(total) && Double.isFinite(left) && Double.isFinite(right)) {
      throw Values.createOutOfRangeError(inputKind);
    }
    return total;
  }
}
