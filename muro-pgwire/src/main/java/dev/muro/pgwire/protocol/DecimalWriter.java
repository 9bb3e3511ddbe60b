package dev.muro.pgwire.protocol;

/**
 * Writes a small decimal number with its length, as {@code TextFormat} and {@code BinaryFormat}
 * encode it, but without an intermediate object.
 */
final class DecimalWriter {
  /** With {@link #MAX_SCALE}, it leaves room for the zeros that complete the last binary group. */
  private static final long MAX_MAGNITUDE = Long.MAX_VALUE / 1000;

  private static final int MAX_SCALE = 16;
  private static final int DIGITS_PER_GROUP = 4;
  private static final int NEGATIVE_SIGN = 0x4000;
  private static final int HEADER_FIELD_COUNT = 4;

  private DecimalWriter() {}

  /** Returns whether the other methods accept {@code unscaledValue} and {@code scale}. */
  static boolean acceptsNumber(long unscaledValue, int scale) {
    return unscaledValue >= -MAX_MAGNITUDE
        && unscaledValue <= MAX_MAGNITUDE
        && scale >= 0
        && scale <= MAX_SCALE;
  }

  static void writeText(MessageBuffer buffer, long unscaledValue, int scale) {
    long magnitude = Math.abs(unscaledValue);
    int digitCount = Math.max(countDigits(magnitude), scale + 1);
    buffer.putInt(digitCount + (unscaledValue < 0 ? 1 : 0) + (scale > 0 ? 1 : 0));
    if (unscaledValue < 0) {
      buffer.putByte('-');
    }
    long divisor = Math.powExact(10L, scale);
    buffer.putDigits(magnitude / divisor, digitCount - scale);
    if (scale > 0) {
      buffer.putByte('.').putDigits(magnitude % divisor, scale);
    }
  }

  /** Groups of four digits align at the decimal point, and trailing zero groups are omitted. */
  static void writeBinary(MessageBuffer buffer, long unscaledValue, int scale) {
    int fractionGroupCount = Math.ceilDiv(scale, DIGITS_PER_GROUP);
    long groups =
        Math.abs(unscaledValue) * Math.powExact(10L, fractionGroupCount * DIGITS_PER_GROUP - scale);
    int groupCount = Math.ceilDiv(countDigits(groups), DIGITS_PER_GROUP);
    int weight = groups == 0 ? 0 : groupCount - fractionGroupCount - 1;
    long base = Math.powExact(10L, DIGITS_PER_GROUP);
    for (; groupCount > 0 && groups % base == 0; groups /= base) {
      groupCount--;
    }
    buffer
        .putInt((HEADER_FIELD_COUNT + groupCount) * Short.BYTES)
        .putShort(groupCount)
        .putShort(weight)
        .putShort(unscaledValue < 0 ? NEGATIVE_SIGN : 0)
        .putShort(scale);
    for (int index = groupCount - 1; index >= 0; index--) {
      buffer.putShort((int) (groups / Math.powExact(base, index) % base));
    }
  }

  /** Returns 0 for 0. */
  private static int countDigits(long magnitude) {
    int count = 0;
    for (long rest = magnitude; rest > 0; rest /= 10) {
      count++;
    }
    return count;
  }
}
