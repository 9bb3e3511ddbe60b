package dev.muro.types.math;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A truncated power series. */
final class PowerSeries {
  private final DoubleDouble[] coefficients;

  /** Creates a series whose term of each degree is divided by {@code divisorByDegree} of it. */
  PowerSeries(int termCount, IntFunction<BigDecimal> divisorByDegree) {
    coefficients =
        IntStream.range(0, termCount)
            .mapToObj(divisorByDegree)
            .map(divisor -> DoubleDouble.of(BigDecimal.ONE.divide(divisor, MathContext.DECIMAL128)))
            .toArray(DoubleDouble[]::new);
  }

  static BigDecimal computeFactorial(int value) {
    return IntStream.rangeClosed(1, value)
        .mapToObj(BigDecimal::valueOf)
        .reduce(BigDecimal.ONE, BigDecimal::multiply);
  }

  DoubleDouble evaluateAt(DoubleDouble argument) {
    DoubleDouble sum = DoubleDouble.of(0);
    for (int degree = coefficients.length - 1; degree >= 0; degree--) {
      sum = sum.multiply(argument).add(coefficients[degree]);
    }
    return sum;
  }
}
