package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Exact decimal arithmetic with PostgreSQL's result scales and limits. */
public final class Numerics {
  public static final int MAX_INTEGER_DIGITS = 131_072;
  public static final int MAX_SCALE = 16_383;
  public static final int MIN_SIGNIFICANT_DIGITS = 16;
  public static final int MAX_DISPLAY_SCALE = 1000;

  /** PostgreSQL stores numerics in base 10,000, which shows in the scale of a quotient. */
  public static final int DIGITS_PER_GROUP = 4;

  private Numerics() {}

  /** Returns {@code value} with a scale of at least 0, or fails with 22003 if it is too large. */
  public static BigDecimal normalize(BigDecimal value) {
    if (value.scale() > MAX_SCALE
        || (long) value.precision() - value.scale() > MAX_INTEGER_DIGITS) {
      throw createOverflowError();
    }
    return value.scale() < 0 ? value.setScale(0, RoundingMode.UNNECESSARY) : value;
  }

  /** Rounds {@code value} to the scale of {@code type} and checks its precision. */
  public static BigDecimal applyModifiers(BigDecimal value, SqlType type) {
    BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
    if (rounded.signum() != 0 && rounded.precision() > type.precision()) {
      throw new MuroException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow");
    }
    return normalize(rounded);
  }

  public static BigDecimal multiply(BigDecimal left, BigDecimal right) {
    BigDecimal product = left.multiply(right);
    return normalize(
        product.scale() > MAX_SCALE ? product.setScale(MAX_SCALE, RoundingMode.HALF_UP) : product);
  }

  /** Divides to at least 16 significant digits and at least the scale of each operand. */
  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    checkDivisor(divisor);
    int quotientWeight = getWeight(dividend) - getWeight(divisor);
    if (getLeadingGroup(dividend) <= getLeadingGroup(divisor)) {
      quotientWeight--;
    }
    int scale =
        Math.max(
            MIN_SIGNIFICANT_DIGITS - quotientWeight * DIGITS_PER_GROUP,
            Math.max(dividend.scale(), divisor.scale()));
    return normalize(
        dividend.divide(divisor, Math.min(scale, MAX_DISPLAY_SCALE), RoundingMode.HALF_UP));
  }

  public static BigDecimal computeRemainder(BigDecimal dividend, BigDecimal divisor) {
    checkDivisor(divisor);
    return dividend
        .remainder(divisor)
        .setScale(Math.max(dividend.scale(), divisor.scale()), RoundingMode.UNNECESSARY);
  }

  /** Rounds to {@code scale} fractional digits; a negative scale rounds integer digits. */
  public static BigDecimal round(BigDecimal value, long scale, RoundingMode mode) {
    return normalize(value.setScale(Math.clamp(scale, -MAX_INTEGER_DIGITS, MAX_SCALE), mode));
  }

  /** Returns the power of 10,000 of the leading non-zero digit group, or 0 for zero. */
  public static int getWeight(BigDecimal value) {
    return value.signum() == 0
        ? 0
        : Math.floorDiv(value.precision() - value.scale() - 1, DIGITS_PER_GROUP);
  }

  /** Fails with 22012 if {@code divisor} is zero. */
  public static void checkDivisor(BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw createDivisionByZeroError();
    }
  }

  /** Creates the error 22012. */
  public static MuroException createDivisionByZeroError() {
    return new MuroException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  /** Creates the error 22003. */
  public static MuroException createOverflowError() {
    return new MuroException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
  }

  /** Creates the error 0A000 for NaN and the infinities, which BigDecimal cannot represent. */
  public static MuroException createNonFiniteError() {
    return new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED, "NaN and infinite numeric values are not supported");
  }

  private static int getLeadingGroup(BigDecimal value) {
    return value.abs().scaleByPowerOfTen(-getWeight(value) * DIGITS_PER_GROUP).intValue();
  }
}
