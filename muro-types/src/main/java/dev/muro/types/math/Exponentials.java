package dev.muro.types.math;

import java.math.BigDecimal;

/**
 * Powers and logarithms. They use only IEEE 754 arithmetic, since an index stores their results:
 * those of {@link Math} vary with the CPU and the JIT tier. They round a result of over 90 bits,
 * and so almost always equal those of glibc, which PostgreSQL calls. {@link StrictMath}'s often do
 * not.
 */
public final class Exponentials {
  private static final DoubleDouble LN_2 =
      DoubleDouble.of(new BigDecimal("0.6931471805599453094172321214581765680755"));
  private static final double SQRT_2 = Math.sqrt(2);
  private static final double LOG10_E = 0.4342944819032518;
  private static final double LOG10_2_HIGH = 0x1.34413509f6p-2;
  private static final double LOG10_2_LOW = 0x1.9fef311f12b36p-42;

  /** The exponential of an argument of a larger magnitude is 0 or infinite. */
  private static final double MAX_EXPONENT_MAGNITUDE = 750;

  private static final int SIGNIFICAND_BITS = 52;
  private static final PowerSeries EXPONENTIAL = new PowerSeries(23, PowerSeries::computeFactorial);

  /** The series of artanh(x) / x in the square of x. */
  private static final PowerSeries ARTANH =
      new PowerSeries(20, degree -> BigDecimal.valueOf(2L * degree + 1));

  /** Approximates the cube root between 0.5 and 1, highest degree first. */
  private static final double[] CUBE_ROOT_COEFFICIENTS = {
    -0.14526389938548637,
    0.7849323449766392,
    -1.8346927748361308,
    2.4469312256353444,
    -2.114994941673713,
    1.508191937815849,
    0.35489576504391984
  };

  /** The cube roots of 1/4, 1/2, 1, 2 and 4. */
  private static final double[] CUBE_ROOT_FACTORS = {
    1 / 1.5874010519681996, 1 / 1.2599210498948732, 1, 1.2599210498948732, 1.5874010519681996
  };

  private Exponentials() {}

  public static double computeExponential(double exponent) {
    return Math.abs(exponent) < MAX_EXPONENT_MAGNITUDE
        ? roundExponential(DoubleDouble.of(exponent))
        : StrictMath.exp(exponent);
  }

  public static double computeNaturalLogarithm(double value) {
    return value > 0 && Double.isFinite(value)
        ? computeExtendedLogarithm(value).high()
        : StrictMath.log(value);
  }

  /** Returns the logarithm to base 10, with the rounding errors of glibc 2.36's formula. */
  public static double computeDecimalLogarithm(double value) {
    if (value <= 0 || !Double.isFinite(value)) {
      return StrictMath.log10(value);
    }
    int exponent = getBinaryExponent(value) + (value < 1 ? 1 : 0);
    return (exponent * LOG10_2_LOW
            + LOG10_E * computeNaturalLogarithm(Math.scalb(value, -exponent)))
        + exponent * LOG10_2_HIGH;
  }

  /** Returns {@code base} raised to {@code exponent}, with the special cases of C's {@code pow}. */
  public static double computePower(double base, double exponent) {
    if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
      return 1;
    }
    double estimate = StrictMath.pow(base, exponent);
    if (base == 0 || !Double.isFinite(base) || Double.isNaN(estimate)) {
      return estimate;
    }
    DoubleDouble logarithm = computeExtendedLogarithm(Math.abs(base)).multiply(exponent);
    return Math.abs(logarithm.high()) < MAX_EXPONENT_MAGNITUDE
        ? Math.copySign(roundExponential(logarithm), estimate)
        : estimate;
  }

  /**
   * Returns the cube root by one step of Halley's method, with the rounding errors of glibc 2.36.
   */
  public static double computeCubeRoot(double value) {
    if (value == 0 || !Double.isFinite(value)) {
      return value;
    }
    int exponent = getBinaryExponent(value) + 1;
    double fraction = Math.scalb(Math.abs(value), -exponent);
    double estimate = 0;
    for (double coefficient : CUBE_ROOT_COEFFICIENTS) {
      estimate = estimate * fraction + coefficient;
    }
    double cube = estimate * estimate * estimate;
    double root =
        estimate
            * (cube + 2 * fraction)
            / (2 * cube + fraction)
            * CUBE_ROOT_FACTORS[2 + exponent % 3];
    return Math.scalb(Math.copySign(root, value), exponent / 3);
  }

  private static double roundExponential(DoubleDouble exponent) {
    int scale = (int) Math.rint(exponent.high() / LN_2.high());
    DoubleDouble power = EXPONENTIAL.evaluateAt(exponent.add(LN_2.multiply(-scale)));
    // The cast drops the series' error, so that a power midway between two doubles rounds to even.
    double rounded = Math.scalb(power.high() + (float) power.low(), scale);
    if (rounded >= Double.MIN_NORMAL) {
      return rounded;
    }
    // A subnormal result was rounded twice, which the remainder corrects.
    DoubleDouble remainder = power.add(DoubleDouble.of(-Math.scalb(rounded, -scale)));
    return rounded + Math.scalb(remainder.high(), scale);
  }

  private static DoubleDouble computeExtendedLogarithm(double value) {
    int exponent = getBinaryExponent(value);
    if (Math.scalb(value, -exponent) > SQRT_2) {
      exponent++;
    }
    double fraction = Math.scalb(value, -exponent);
    DoubleDouble ratio = DoubleDouble.of(fraction - 1).divide(DoubleDouble.ofSum(fraction, 1));
    return ARTANH
        .evaluateAt(ratio.multiply(ratio))
        .multiply(ratio)
        .multiply(2)
        .add(LN_2.multiply(exponent));
  }

  /** As {@link Math#getExponent(double)}, but also for a subnormal {@code value}. */
  private static int getBinaryExponent(double value) {
    return Math.abs(value) < Double.MIN_NORMAL
        ? Math.getExponent(Math.scalb(value, SIGNIFICAND_BITS)) - SIGNIFICAND_BITS
        : Math.getExponent(value);
  }
}
