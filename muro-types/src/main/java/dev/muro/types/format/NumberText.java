package dev.muro.types.format;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.Numerics;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The text formats of the integer types, numeric and double precision. */
final class NumberText {
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?([0-9]++\\.?[0-9]*+|\\.[0-9]++)(?:[eE][+-]?[0-9]++)?");
  private static final Pattern NON_FINITE =
      Pattern.compile("[+-]?(?:nan|inf(?:inity)?)", Pattern.CASE_INSENSITIVE);
  private static final int MIN_PLAIN_EXPONENT = -4;
  private static final int MAX_PLAIN_EXPONENT = 14;
  private static final int MAX_PLAIN_REAL_EXPONENT = 5;

  /** Bounds the quadratic cost of parsing; leaves room for a sign, a point and an exponent. */
  private static final int MAX_NUMERIC_LENGTH =
      Numerics.MAX_INTEGER_DIGITS + Numerics.MAX_SCALE + 16;

  private NumberText() {}

  static long parseInteger(String text, TypeKind kind) {
    String trimmed = trimAscii(text, kind);
    try {
      return Values.checkIntegerRange(Long.parseLong(trimmed), kind);
    } catch (NumberFormatException | MuroException _) {
      throw INTEGER.matcher(trimmed).matches()
          ? createRangeError(text, kind)
          : TextFormat.createSyntaxError(text, kind);
    }
  }

  static BigDecimal parseNumeric(String text) {
    String trimmed = trimAscii(text, TypeKind.NUMERIC);
    if (trimmed.length() > MAX_NUMERIC_LENGTH) {
      throw Numerics.createOverflowError();
    }
    try {
      return Numerics.normalize(new BigDecimal(trimmed));
    } catch (NumberFormatException _) {
      if (NON_FINITE.matcher(trimmed).matches()) {
        throw trimmed.matches("(?i)[+-]nan")
            ? TextFormat.createSyntaxError(text, TypeKind.NUMERIC)
            : Numerics.createNonFiniteError();
      }
      throw DECIMAL.matcher(trimmed).matches()
          ? Numerics.createOverflowError()
          : TextFormat.createSyntaxError(text, TypeKind.NUMERIC);
    }
  }

  /** Parses a real or a double precision value, according to {@code kind}. */
  static double parseFloat(String text, TypeKind kind) {
    String trimmed = text.trim();
    Matcher matcher = DECIMAL.matcher(trimmed);
    if (matcher.matches()) {
      double value =
          kind == TypeKind.FLOAT4 ? Float.parseFloat(trimmed) : Double.parseDouble(trimmed);
      boolean isUnderflow = value == 0 && matcher.group(1).chars().anyMatch(digit -> digit > '0');
      if (isUnderflow || Double.isInfinite(value)) {
        throw createRangeError(text, kind);
      }
      return value;
    }
    if (trimmed.matches("(?i)[+-]?0x\\.?\\p{XDigit}++\\.?\\p{XDigit}*+(p[+-]?\\d++)?")) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the hexadecimal float \"" + text + "\" is not supported");
    }
    if (!NON_FINITE.matcher(trimmed).matches()) {
      throw TextFormat.createSyntaxError(text, kind);
    }
    if (trimmed.toLowerCase(Locale.ROOT).endsWith("nan")) {
      return Double.NaN;
    }
    return trimmed.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
  }

  /** Returns the shortest digits that parse back to {@code value}. */
  static String formatDouble(double value) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    if (value == 0) {
      return 1 / value < 0 ? "-0" : "0";
    }
    return formatDigits(
        adjustDigits(
            BigDecimal.valueOf(value),
            Math.nextDown(value),
            value,
            Math.nextUp(value),
            Double.MIN_NORMAL),
        MAX_PLAIN_EXPONENT);
  }

  static String formatFloat(float value) {
    return value == 0 || !Float.isFinite(value)
        ? formatDouble(value)
        : formatDigits(
            adjustDigits(
                new BigDecimal(Float.toString(value)),
                Math.nextDown(value),
                value,
                Math.nextUp(value),
                Float.MIN_NORMAL),
            MAX_PLAIN_REAL_EXPONENT);
  }

  /**
   * Turns the JDK's {@code digits} of {@code value} into PostgreSQL's, which are never exactly
   * halfway to a neighbor, and of which a subnormal value may have only one.
   */
  private static BigDecimal adjustDigits(
      BigDecimal digits, double previous, double value, double next, double minNormal) {
    boolean isSubnormal = Math.abs(value) < minNormal;
    if (!isSubnormal && (next - previous < 2 || Double.isInfinite(next - previous))) {
      return digits;
    }
    BigDecimal exact = new BigDecimal(value);
    Predicate<BigDecimal> isNearest =
        candidate ->
            candidate
                    .subtract(exact)
                    .abs()
                    .compareTo(
                        candidate
                            .subtract(new BigDecimal(previous))
                            .min(new BigDecimal(next).subtract(candidate)))
                < 0;
    if (!isSubnormal && isNearest.test(digits)) {
      return digits;
    }
    return IntStream.iterate(1, count -> count + 1)
        .mapToObj(count -> exact.round(new MathContext(count, RoundingMode.HALF_EVEN)))
        .filter(isNearest)
        .findFirst()
        .orElseThrow();
  }

  private static String formatDigits(BigDecimal digits, int maxPlainExponent) {
    BigDecimal decimal = digits.stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    if (exponent >= MIN_PLAIN_EXPONENT && exponent <= maxPlainExponent) {
      return decimal.toPlainString();
    }
    return decimal.scaleByPowerOfTen(-exponent).toPlainString()
        + String.format(Locale.ROOT, "e%+03d", exponent);
  }

  /** Rejects the non-ASCII digits that Java's parsers accept. */
  private static String trimAscii(String text, TypeKind kind) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > Byte.MAX_VALUE) {
        throw TextFormat.createSyntaxError(text, kind);
      }
    }
    return text.trim();
  }

  private static MuroException createRangeError(String text, TypeKind kind) {
    return new MuroException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value \"" + text + "\" is out of range for type " + kind.getSqlName());
  }
}
