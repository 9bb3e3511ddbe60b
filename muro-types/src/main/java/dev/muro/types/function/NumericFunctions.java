package dev.muro.types.function;

import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.NUMERIC;

import dev.muro.types.Numerics;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/** Operators and functions of type numeric. */
final class NumericFunctions {
  /** The digits with which {@code power} is computed beyond those of its result. */
  private static final int GUARD_DIGITS = 40;

  private NumericFunctions() {}

  static void register(FunctionList functions) {
    registerBinary(functions, "+", BigDecimal::add);
    registerBinary(functions, "-", BigDecimal::subtract);
    registerBinary(functions, "*", Numerics::multiply);
    registerBinary(functions, "/", Numerics::divide);
    registerBinary(functions, "%", Numerics::computeRemainder);
    registerBinary(functions, "mod", Numerics::computeRemainder);
    registerBinary(functions, "div", NumericFunctions::divideToInteger);
    for (String name : List.of("^", "power", "pow")) {
      registerBinary(functions, name, NumericFunctions::computePower);
    }
    registerUnary(functions, "+", value -> value);
    registerUnary(functions, "-", BigDecimal::negate);
    registerUnary(functions, "abs", BigDecimal::abs);
    registerUnary(functions, "sign", value -> BigDecimal.valueOf(value.signum()));
    registerUnary(functions, "floor", value -> value.setScale(0, RoundingMode.FLOOR));
    registerUnary(functions, "ceil", value -> value.setScale(0, RoundingMode.CEILING));
    registerUnary(functions, "ceiling", value -> value.setScale(0, RoundingMode.CEILING));
    registerUnary(functions, "sqrt", NumericFunctions::computeSquareRoot);
    registerUnary(functions, "trim_scale", value -> Numerics.normalize(value.stripTrailingZeros()));
    registerRounding(functions, "round", RoundingMode.HALF_UP);
    registerRounding(functions, "trunc", RoundingMode.DOWN);
    functions.addUnary("scale", NUMERIC, INT4, value -> (long) ((BigDecimal) value).scale());
  }

  private static void registerUnary(
      FunctionList functions, String name, UnaryOperator<BigDecimal> operator) {
    functions.addUnary(name, NUMERIC, NUMERIC, value -> operator.apply((BigDecimal) value));
  }

  private static void registerBinary(
      FunctionList functions, String name, BinaryOperator<BigDecimal> operator) {
    functions.addBinary(
        name,
        NUMERIC,
        NUMERIC,
        NUMERIC,
        (left, right) -> operator.apply((BigDecimal) left, (BigDecimal) right));
  }

  private static void registerRounding(FunctionList functions, String name, RoundingMode mode) {
    registerUnary(functions, name, value -> value.setScale(0, mode));
    functions.addBinary(
        name,
        NUMERIC,
        INT4,
        NUMERIC,
        (value, scale) -> Numerics.round((BigDecimal) value, (Long) scale, mode));
  }

  private static BigDecimal divideToInteger(BigDecimal dividend, BigDecimal divisor) {
    Numerics.checkDivisor(divisor);
    return Numerics.normalize(dividend.divide(divisor, 0, RoundingMode.DOWN));
  }

  private static BigDecimal computeSquareRoot(BigDecimal value) {
    if (value.signum() < 0) {
      throw FloatFunctions.createPowerError("cannot take square root of a negative number");
    }
    int resultWeight = (Numerics.getWeight(value) + 1) * Numerics.DIGITS_PER_GROUP / 2 - 1;
    int scale =
        Math.min(
            Math.max(Numerics.MIN_SIGNIFICANT_DIGITS - resultWeight, value.scale()),
            Numerics.MAX_DISPLAY_SCALE);
    return computeSquareRoot(value, scale);
  }

  static BigDecimal computeSquareRoot(BigDecimal value, int scale) {
    // One digit beyond the scale, truncated, decides the rounding exactly.
    BigInteger root = value.movePointRight(2 * (scale + 1)).toBigInteger().sqrt();
    return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
  }

  private static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {

    if (base.signum() == 0 && exponent.signum() < 0) {
      throw FloatFunctions.createPowerError("zero raised to a negative power is undefined");
    }
    if (exponent.remainder(BigDecimal.ONE).signum() != 0) {
      return MathFunctions.computeFractionalPower(base, exponent);
    }
    BigInteger count = exponent.toBigInteger();
    if (count.bitLength() >= Integer.SIZE) {
      BigDecimal magnitude = MathFunctions.computeFractionalPower(base.abs(), exponent);
      return (base.signum() < 0 && count.testBit(0)) ? magnitude.negate() : magnitude;
    }
    int scale =
        Math.clamp(base.scale(), Numerics.MIN_SIGNIFICANT_DIGITS, Numerics.MAX_DISPLAY_SCALE);
    int baseWeight = base.precision() - base.scale();
    if (base.signum() == 0) {
      return BigDecimal.valueOf(1L - count.signum()).setScale(scale, RoundingMode.UNNECESSARY);
    }
    double weight =
        count.doubleValue()
            * (baseWeight
                + StrictMath.log10(base.abs().scaleByPowerOfTen(-baseWeight).doubleValue()));
    if (weight > Numerics.MAX_INTEGER_DIGITS) {
      throw Numerics.createOverflowError();
    }
    if (weight < -scale - 2) {
      return BigDecimal.valueOf(0, scale);
    }
    MathContext precision = new MathContext((int) weight + scale + GUARD_DIGITS);
    // BigDecimal accepts only exponents of nine digits.
    BigDecimal power =
        base.pow(count.intValue() / 4, precision)
            .pow(4, precision)
            .multiply(base.pow(count.intValue() % 4, precision), precision);
    return Numerics.normalize(power.setScale(scale, RoundingMode.HALF_UP));
  }
}
