package dev.muro.types.math;

import java.math.BigDecimal;

/** A number of about 106 bits: the sum of {@code high}, its nearest double, and {@code low}. */
record DoubleDouble(double high, double low) {

  static DoubleDouble of(double value) {
    return new DoubleDouble(value, 0);
  }

  static DoubleDouble of(BigDecimal value) {
    double high = value.doubleValue();
    return new DoubleDouble(high, value.subtract(new BigDecimal(high)).doubleValue());
  }

  /** Returns the exact sum of {@code left} and {@code right}. */
  static DoubleDouble ofSum(double left, double right) {
    double sum = left + right;
    double roundedRight = sum - left;
    return new DoubleDouble(sum, (left - (sum - roundedRight)) + (right - roundedRight));
  }

  DoubleDouble add(DoubleDouble other) {
    DoubleDouble highSum = ofSum(high, other.high);
    DoubleDouble lowSum = ofSum(low, other.low);
    DoubleDouble sum = ofSum(highSum.high, highSum.low + lowSum.high);
    return ofSum(sum.high, sum.low + lowSum.low);
  }

  DoubleDouble negate() {
    return new DoubleDouble(-high, -low);
  }

  DoubleDouble multiply(double factor) {
    return multiply(of(factor));
  }

  DoubleDouble multiply(DoubleDouble other) {
    double product = high * other.high;
    return ofSum(
        product, Math.fma(high, other.high, -product) + (high * other.low + low * other.high));
  }

  DoubleDouble divide(DoubleDouble divisor) {
    double quotient = high / divisor.high;
    return ofSum(quotient, add(divisor.multiply(-quotient)).high / divisor.high);
  }
}
