package dev.muro.types.math;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * Trigonometric functions that round an extended result, for the reasons of {@link Exponentials}.
 */
public final class Trigonometry {
  /** Leaves over 50 digits in the remainder of the largest double. */
  private static final MathContext REDUCTION_PRECISION = new MathContext(380);

  /** By Machin's formula. */
  private static final BigDecimal PRECISE_HALF_PI =
      computeArcCotangent(5)
          .multiply(BigDecimal.valueOf(8))
          .subtract(computeArcCotangent(239).multiply(BigDecimal.TWO));

  private static final double HALF_PI = Math.PI / 2;
  private static final DoubleDouble HALF_PI_REMAINDER =
      DoubleDouble.of(PRECISE_HALF_PI.subtract(new BigDecimal(HALF_PI)));

  /** A larger angle needs {@link #PRECISE_HALF_PI}. */
  private static final double MAX_FAST_REDUCTION_ANGLE = 0x1p20;

  /** A smaller angle equals its sine and its tangent. */
  private static final double MIN_NONLINEAR_ANGLE = 0x1p-60;

  /** The series of sin(x) / x in the negated square of x. */
  private static final PowerSeries SINE =
      new PowerSeries(14, degree -> PowerSeries.computeFactorial(2 * degree + 1));

  /** The series of cos(x) in the negated square of x. */
  private static final PowerSeries COSINE =
      new PowerSeries(14, degree -> PowerSeries.computeFactorial(2 * degree));

  /** An angle of {@code quadrant} right angles plus {@code remainder}. */
  private record Angle(int quadrant, DoubleDouble remainder) {
    static Angle of(double radians) {
      if (Math.abs(radians) <= MAX_FAST_REDUCTION_ANGLE) {
        double quadrant = Math.rint(radians / HALF_PI);
        return new Angle(
            (int) quadrant,
            DoubleDouble.of(radians)
                .add(DoubleDouble.of(HALF_PI).multiply(-quadrant))
                .add(HALF_PI_REMAINDER.multiply(-quadrant)));
      }
      BigDecimal exact = new BigDecimal(radians);
      BigDecimal quadrant = exact.divide(PRECISE_HALF_PI, 0, RoundingMode.HALF_EVEN);
      return new Angle(
          quadrant.intValue(), DoubleDouble.of(exact.subtract(quadrant.multiply(PRECISE_HALF_PI))));
    }

    DoubleDouble computeSine() {
      DoubleDouble negatedSquare = remainder.multiply(remainder).negate();
      DoubleDouble value =
          (quadrant & 1) == 0
              ? SINE.evaluateAt(negatedSquare).multiply(remainder)
              : COSINE.evaluateAt(negatedSquare);
      return (quadrant & 2) == 0 ? value : value.negate();
    }

    DoubleDouble computeCosine() {
      return new Angle(quadrant + 1, remainder).computeSine();
    }
  }

  private Trigonometry() {}

  public static double computeSine(double radians) {
    return isNonlinear(radians) ? Angle.of(radians).computeSine().high() : StrictMath.sin(radians);
  }

  public static double computeCosine(double radians) {
    return isNonlinear(radians)
        ? Angle.of(radians).computeCosine().high()
        : StrictMath.cos(radians);
  }

  public static double computeTangent(double radians) {
    if (!isNonlinear(radians)) {
      return StrictMath.tan(radians);
    }
    Angle angle = Angle.of(radians);
    return angle.computeSine().divide(angle.computeCosine()).high();
  }

  public static double computeArcSine(double sine) {
    double estimate = StrictMath.asin(sine);
    return isNonlinear(estimate)
        ? refineAngle(estimate, DoubleDouble.of(sine), computeOtherCoordinate(sine))
        : estimate;
  }

  public static double computeArcCosine(double cosine) {
    double estimate = StrictMath.acos(cosine);
    return isNonlinear(estimate)
        ? refineAngle(estimate, computeOtherCoordinate(cosine), DoubleDouble.of(cosine))
        : estimate;
  }

  /** Returns the angle of the point with the coordinates {@code x} and {@code y}. */
  public static double computeArcTangent(double y, double x) {
    double estimate = StrictMath.atan2(y, x);
    if (y == 0 || !Double.isFinite(y) || !Double.isFinite(x) || !isNonlinear(estimate)) {
      return estimate;
    }
    int scale = -Math.max(Math.getExponent(y), Math.getExponent(x));
    return refineAngle(
        estimate, DoubleDouble.of(Math.scalb(y, scale)), DoubleDouble.of(Math.scalb(x, scale)));
  }

  private static boolean isNonlinear(double radians) {
    return Double.isFinite(radians) && Math.abs(radians) >= MIN_NONLINEAR_ANGLE;
  }

  /** Adds to {@code estimate} the angle that the point has after a rotation by its negation. */
  private static double refineAngle(double estimate, DoubleDouble y, DoubleDouble x) {
    Angle angle = Angle.of(estimate);
    DoubleDouble sine = angle.computeSine();
    DoubleDouble cosine = angle.computeCosine();
    return estimate
        + y.multiply(cosine).add(x.multiply(sine).negate()).high()
            / x.multiply(cosine).add(y.multiply(sine)).high();
  }

  /** Returns the nonnegative other coordinate of a point on the unit circle. */
  private static DoubleDouble computeOtherCoordinate(double coordinate) {
    DoubleDouble square =
        DoubleDouble.ofSum(1, coordinate).multiply(DoubleDouble.ofSum(1, -coordinate));
    double root = Math.sqrt(square.high());
    return root == 0
        ? square
        : DoubleDouble.ofSum(
            root, square.add(DoubleDouble.of(root).multiply(-root)).high() / (2 * root));
  }

  private static BigDecimal computeArcCotangent(int cotangent) {
    BigDecimal power = BigDecimal.ONE.divide(BigDecimal.valueOf(cotangent), REDUCTION_PRECISION);
    BigDecimal sum = BigDecimal.ZERO;
    for (int degree = 1;
        power.scale() - power.precision() < REDUCTION_PRECISION.getPrecision();
        degree += 2) {
      sum = sum.add(power.divide(BigDecimal.valueOf(degree), REDUCTION_PRECISION));
      power = power.divide(BigDecimal.valueOf(cotangent).pow(2).negate(), REDUCTION_PRECISION);
    }
    return sum.round(REDUCTION_PRECISION);
  }
}
