package dev.muro.types;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/** The exact sums from which the variance of integers or numerics follows. */
public record Moments(BigDecimal count, BigDecimal sumX, BigDecimal sumXx) {
  public static Moments ofValue(BigDecimal x) {
    return new Moments(BigDecimal.ONE, x, x.multiply(x));
  }

  /** Reverses {@link #toRecord}. */
  public static Moments fromRecord(SqlArray fields) {
    IntFunction<BigDecimal> sums = index -> (BigDecimal) Objects.requireNonNull(fields.get(index));
    return new Moments(sums.apply(0), sums.apply(1), sums.apply(2));
  }

  public SqlArray toRecord() {
    return SqlArray.of(List.of(count, sumX, sumXx));
  }

  public Moments add(Moments other) {
    return new Moments(count.add(other.count), sumX.add(other.sumX), sumXx.add(other.sumXx));
  }

  /** Returns {@code count} times the sum of the squared deviations of x. */
  public BigDecimal computeSpreadX() {
    return count.multiply(sumXx).subtract(sumX.multiply(sumX));
  }
}
