package dev.muro.types;

import org.jspecify.annotations.Nullable;

/** Receives decoded values. The frequent types arrive without an object being allocated. */
public interface ValueSink {
  void appendInteger(long value);

  void appendNumeric(long unscaledValue, int scale);

  void appendDate(long epochDay);

  void appendTimestamp(long epochMicros, boolean hasTimeZone);

  /**
   * Appends {@code count} values like the last, which was an integer, numeric, date or timestamp,
   * given as they would be passed for it. Returns false, and appends none, if it cannot.
   */
  default boolean tryAppendLongs(long[] values, int count) {
    return false;
  }

  /** Receives text as a slice of {@code utf8}, which it must not keep. */
  void appendText(byte[] utf8, int offset, int length);

  /** Receives any value as the object that {@link Values} describes. */
  void appendValue(@Nullable Object value);
}
