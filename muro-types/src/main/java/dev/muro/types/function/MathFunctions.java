package dev.muro.types.function;

import static dev.muro.types.TypeKind.FLOAT8;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.INT8;
import static dev.muro.types.TypeKind.NUMERIC;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Numerics;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;

/**
 * Logarithms and exponentials of numeric at PostgreSQL's result scales, and other mathematical
 * functions.
 */
final class MathFunctions {
  private static final int GUARD_DIGITS = 30;
  private static final int MAX_EXPONENT = 6000;
  private static final int MAX_FACTORIAL_ARGUMENT = 32_177;
  private static final BigDecimal SERIES_RADIUS = new BigDecimal("0.01");

  /** With PostgreSQL's digits, which decide the scale of a result that is a power of ten. */
  private static final double LOG10_OF_E = 0.434294481903252;

  private MathFunctions() {}

  static void register(FunctionList functions) {
    functions.addUnary("exp", NUMERIC, NUMERIC, value -> computeExponential((BigDecimal) value));
    functions.addUnary("ln", NUMERIC, NUMERIC, value -> roundLogarithm((BigDecimal) value));
    for (String name : List.of("log", "log10")) {
      functions.addUnary(
          name, NUMERIC, NUMERIC, value -> computeLogarithm(BigDecimal.TEN, (BigDecimal) value));
    }
    functions.addBinary(
        "log",
        NUMERIC,
        NUMERIC,
        NUMERIC,
        (base, value) -> computeLogarithm((BigDecimal) base, (BigDecimal) value));
    functions.addUnary(
        "min_scale",
        NUMERIC,
        INT4,
        value -> Math.max(0L, ((BigDecimal) value).stripTrailingZeros().scale()));
    functions.addUnary("factorial", INT8, NUMERIC, value -> computeFactorial((Long) value));
    for (TypeKind kind : List.of(INT4, INT8)) {
      functions.addBinary(
          "gcd", kind, kind, kind, (left, right) -> toInteger(toBig(left).gcd(toBig(right)), kind));
      functions.addBinary(
          "lcm",
          kind,
          kind,
          kind,
          (left, right) ->
              toInteger(
                  toBig(left)
                      .multiply(toBig(right))
                      .abs()
                      .divide(toBig(left).gcd(toBig(right)).max(BigInteger.ONE)),
                  kind));
    }
    functions.addBinary(
        "gcd",
        NUMERIC,
        NUMERIC,
        NUMERIC,
        (left, right) -> computeCommonDivisor((BigDecimal) left, (BigDecimal) right));
    functions.addBinary(
        "lcm",
        NUMERIC,
        NUMERIC,
        NUMERIC,
        (left, right) -> computeCommonMultiple((BigDecimal) left, (BigDecimal) right));
    functions.addImmutable(
        "width_bucket",
        List.of(NUMERIC, NUMERIC, NUMERIC, INT4),
        INT4,
        (values, _) ->
            findBucket(
                (BigDecimal) values[0],
                (BigDecimal) values[1],
                (BigDecimal) values[2],
                (Long) values[3]));
    functions.addImmutable(
        "width_bucket",
        List.of(FLOAT8, FLOAT8, FLOAT8, INT4),
        INT4,
        (values, _) ->
            findFloatBucket(
                (Double) values[0], (Double) values[1], (Double) values[2], (Long) values[3]));
  }

  /** Returns {@code base} to the power of {@code exponent}, which is no 32-bit integer. */
  static BigDecimal computeFractionalPower(BigDecimal base, BigDecimal exponent) {
    if (base.signum() < 0) {
      throw FloatFunctions.createPowerError(
          "a negative number raised to a non-integer power yields a complex result");
    }
    if (base.signum() == 0) {
      return BigDecimal.ZERO.setScale(Numerics.MIN_SIGNIFICANT_DIGITS, RoundingMode.UNNECESSARY);
    }
    int minScale = Math.max(base.scale(), exponent.scale());
    // PostgreSQL takes the result's scale from a logarithm of about eight digits.
    BigDecimal logarithm = computeNaturalLogarithm(base, MathContext.DECIMAL128);
    int estimateScale = Math.max(0, 8 - estimateLogarithmWeight(base, logarithm));
    double weight =
        estimateWeight(
            logarithm
                .setScale(estimateScale, RoundingMode.HALF_UP)
                .multiply(exponent)
                .setScale(estimateScale, RoundingMode.HALF_UP));
    MathContext precision =
        new MathContext(
            chooseScale((int) weight, minScale) + (int) Math.max(0, weight) + GUARD_DIGITS);
    return roundExponential(
        computeNaturalLogarithm(base, precision).multiply(exponent), (int) weight, minScale);
  }

  /** Returns about the decimal exponent of {@code logarithm}, which is that of {@code base}. */
  private static int estimateLogarithmWeight(BigDecimal base, BigDecimal logarithm) {
    BigDecimal distance = base.subtract(BigDecimal.ONE).abs();
    if (distance.compareTo(new BigDecimal("0.1")) > 0) {
      return (int) StrictMath.log10(logarithm.abs().doubleValue());
    }
    return distance.signum() == 0 ? 0 : distance.precision() - distance.scale() - 1;
  }

  /** Returns the decimal logarithm of e to the power of {@code exponent}. */
  private static double estimateWeight(BigDecimal exponent) {
    if (exponent.doubleValue() >= MAX_EXPONENT) {
      throw Numerics.createOverflowError();
    }
    return Math.max(exponent.doubleValue(), -MAX_EXPONENT) * LOG10_OF_E;
  }

  private static int chooseScale(int weight, int minScale) {
    return Math.clamp(
        Math.max(Numerics.MIN_SIGNIFICANT_DIGITS - weight, minScale),
        0,
        Numerics.MAX_DISPLAY_SCALE);
  }

  private static BigDecimal computeExponential(BigDecimal exponent) {
    return roundExponential(exponent, (int) estimateWeight(exponent), exponent.scale());
  }

  private static BigDecimal roundExponential(BigDecimal exponent, int weight, int minScale) {
    int scale = chooseScale(weight, minScale);
    MathContext precision = new MathContext(Math.max(0, scale + weight) + GUARD_DIGITS);
    BigDecimal reduced = exponent.max(BigDecimal.valueOf(-MAX_EXPONENT));
    int halvingCount = 0;
    for (; reduced.abs().compareTo(SERIES_RADIUS) > 0; halvingCount++) {
      reduced = reduced.divide(BigDecimal.TWO, precision);
    }
    BigDecimal sum = BigDecimal.ONE;
    BigDecimal term = BigDecimal.ONE;
    for (int index = 1; index <= precision.getPrecision() / 2; index++) {
      term = term.multiply(reduced).divide(BigDecimal.valueOf(index), precision);
      sum = sum.add(term, precision);
    }
    for (; halvingCount > 0; halvingCount--) {
      sum = sum.multiply(sum, precision);
    }
    return sum.setScale(scale, RoundingMode.HALF_UP);
  }

  private static BigDecimal roundLogarithm(BigDecimal value) {
    int scale = chooseScale(estimateLogarithmWeight(value), value.scale());
    return computeNaturalLogarithm(value, new MathContext(scale + GUARD_DIGITS))
        .setScale(scale, RoundingMode.HALF_UP);
  }

  private static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
    int weight = estimateLogarithmWeight(value) - estimateLogarithmWeight(base);
    int scale = chooseScale(weight, Math.max(base.scale(), value.scale()));
    MathContext precision =
        new MathContext(scale + Math.clamp(weight, 0, Numerics.MAX_DISPLAY_SCALE) + GUARD_DIGITS);
    BigDecimal divisor = computeNaturalLogarithm(base, precision);
    Numerics.checkDivisor(divisor);
    return computeNaturalLogarithm(value, precision).divide(divisor, scale, RoundingMode.HALF_UP);
  }

  private static int estimateLogarithmWeight(BigDecimal value) {
    BigDecimal distance = value.subtract(BigDecimal.ONE).abs();
    if (distance.compareTo(BigDecimal.ONE.movePointLeft(1)) <= 0) {
      return distance.signum() == 0 ? 0 : distance.precision() - distance.scale() - 1;
    }
    return (int)
        StrictMath.log10(
            Math.abs(computeNaturalLogarithm(value, MathContext.DECIMAL128).doubleValue()));
  }

  /** Takes square roots until the value is near 1, and then sums the series of 2 artanh. */
  private static BigDecimal computeNaturalLogarithm(BigDecimal value, MathContext precision) {
    var _ = FloatFunctions.checkLogarithmArgument(value.signum());
    BigDecimal reduced = value;
    BigDecimal factor = BigDecimal.TWO;
    while (reduced.subtract(BigDecimal.ONE).abs().compareTo(SERIES_RADIUS) > 0) {
      reduced = reduced.round(precision).sqrt(precision);
      factor = factor.add(factor);
    }
    BigDecimal power =
        reduced.subtract(BigDecimal.ONE).divide(reduced.add(BigDecimal.ONE), precision);
    BigDecimal square = power.multiply(power, precision);
    BigDecimal sum = BigDecimal.ZERO;
    for (int index = 1; index <= precision.getPrecision() / 2; index += 2) {
      sum = sum.add(power.divide(BigDecimal.valueOf(index), precision), precision);
      power = power.multiply(square, precision);
    }
    return sum.multiply(factor);
  }

  private static BigDecimal computeFactorial(long value) {
    if (value < 0 || value > MAX_FACTORIAL_ARGUMENT) {
      throw new MuroException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "factorial of " + value + " is out of range");
    }
    BigDecimal product = BigDecimal.ONE;
    for (long factor = 2; factor <= value; factor++) {
      CancellationScope.checkCancellation();
      product = product.multiply(BigDecimal.valueOf(factor));
    }
    return product;
  }

  private static long findBucket(BigDecimal value, BigDecimal low, BigDecimal high, long count) {
    if (count <= 0 || low.compareTo(high) == 0) {
      throw createBucketError();
    }
    BigDecimal index =
        value
            .subtract(low)
            .multiply(BigDecimal.valueOf(count))
            .divide(high.subtract(low), 0, RoundingMode.FLOOR);
    return Values.checkIntegerRange(
        (long) Math.clamp(index.doubleValue(), -1.0, (double) count) + 1, INT4);
  }

  private static long findFloatBucket(double value, double low, double high, long count) {
    if (count <= 0
        || low == high
        || Double.isNaN(value)
        || !Double.isFinite(low)
        || !Double.isFinite(high)) {
      throw createBucketError();
    }
    if (low > high) {
      return findFloatBucket(-value, -low, -high, count);
    }
    if (value < low || value >= high) {
      return Values.checkIntegerRange(value < low ? 0 : count + 1, INT4);
    }
    double bucket = (double) count * (value - low) / (high - low) + 1;
    return (Double.isFinite(bucket) && Double.isFinite(high - low))
        ? Values.checkIntegerRange((long) bucket, INT4)
        : findBucket(new BigDecimal(value), new BigDecimal(low), new BigDecimal(high), count);
  }

  private static MuroException createBucketError() {
    return new MuroException(
        SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
        "count must be greater than zero, the operand a number, and the bounds finite and different");
  }

  private static BigDecimal computeCommonDivisor(BigDecimal left, BigDecimal right) {
    int scale = Math.max(left.scale(), right.scale());
    return new BigDecimal(
        left.movePointRight(scale).toBigInteger().gcd(right.movePointRight(scale).toBigInteger()),
        scale);
  }

  private static BigDecimal computeCommonMultiple(BigDecimal left, BigDecimal right) {
    BigDecimal divisor = computeCommonDivisor(left, right);
    return divisor.signum() == 0
        ? divisor
        : Numerics.normalize(
            left.multiply(right).abs().divide(divisor, divisor.scale(), RoundingMode.UNNECESSARY));
  }

  private static BigInteger toBig(Object value) {
    return BigInteger.valueOf((Long) value);
  }

  private static Object toInteger(BigInteger value, TypeKind kind) {
    return Objects.requireNonNull(
        Casts.castValue(
            new BigDecimal(value), NUMERIC, SqlType.of(kind), false, EvaluationContext.EMPTY));
  }
}
