package dev.muro.types;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * The sums from which the statistical aggregates follow. They are exact, so they neither cancel nor
 * depend on the order in which nodes merge them.
 *
 * @param isFinite false if an input was NaN or infinite, which makes the sums meaningless
 */
public record Moments(
    BigDecimal count,
    BigDecimal sumY,
    BigDecimal sumX,
    BigDecimal sumYy,
    BigDecimal sumXx,
    BigDecimal sumXy,
    boolean isFinite) {
  public static Moments ofPoint(Number y, Number x) {
    BigDecimal exactY = toDecimal(y);
    BigDecimal exactX = toDecimal(x);
    return new Moments(
        BigDecimal.ONE,
        exactY,
        exactX,
        exactY.multiply(exactY),
        exactX.multiply(exactX),
        exactX.multiply(exactY),
        isFinite(y) && isFinite(x));
  }

  /** Reverses {@link #toRecord}. */
  public static Moments fromRecord(SqlArray fields) {
    IntFunction<BigDecimal> sums = index -> (BigDecimal) Objects.requireNonNull(fields.get(index));
    return new Moments(
        sums.apply(0),
        sums.apply(1),
        sums.apply(2),
        sums.apply(3),
        sums.apply(4),
        sums.apply(5),
        fields.get(6) instanceof Boolean flag && flag);
  }

  public SqlArray toRecord() {
    return SqlArray.of(List.of(count, sumY, sumX, sumYy, sumXx, sumXy, isFinite));
  }

  public Moments add(Moments other) {
    return new Moments(
        count.add(other.count),
        sumY.add(other.sumY),
        sumX.add(other.sumX),
        sumYy.add(other.sumYy),
        sumXx.add(other.sumXx),
        sumXy.add(other.sumXy),
        isFinite && other.isFinite);
  }

  /** Returns {@code count} times the sum of the squared deviations of x. */
  public BigDecimal computeSpreadX() {
    return count.multiply(sumXx).subtract(sumX.multiply(sumX));
  }

  /** Returns {@code count} times the sum of the squared deviations of y. */
  public BigDecimal computeSpreadY() {
    return count.multiply(sumYy).subtract(sumY.multiply(sumY));
  }

  /** Returns {@code count} times the sum of the products of the deviations. */
  public BigDecimal computeJointSpread() {
    return count.multiply(sumXy).subtract(sumX.multiply(sumY));
  }

  private static boolean isFinite(Number value) {
    return value instanceof BigDecimal || Double.isFinite(value.doubleValue());
  }

  private static BigDecimal toDecimal(Number value) {
    if (value instanceof BigDecimal decimal) {
      return decimal;
    }
    return isFinite(value) ? BigDecimal.valueOf(value.doubleValue()) : BigDecimal.ZERO;
  }
}
