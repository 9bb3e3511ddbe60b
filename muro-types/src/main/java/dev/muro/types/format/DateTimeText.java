package dev.muro.types.format;

import dev.muro.types.DateTimes;
import dev.muro.types.Infinities;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Formats dates and timestamps in DateStyle ISO. */
final class DateTimeText {
  private DateTimeText() {}

  static String formatDate(LocalDate date) {
    if (Infinities.isInfinite(date)) {
      return formatInfinity(date);
    }
    StringBuilder text = new StringBuilder(16);
    appendDate(text, date);
    return appendEra(text, date.getYear()).toString();
  }

  static String formatTime(LocalTime time) {
    StringBuilder text = new StringBuilder(16);
    appendTime(text, DateTimes.toMicros(time));
    return text.toString();
  }

  static String formatInstant(Instant instant, ZoneId zone) {
    if (Infinities.isInfinite(instant)) {
      return formatInfinity(instant);
    }
    OffsetDateTime local = OffsetDateTime.ofInstant(instant, zone);
    return formatTimestamp(local.toLocalDateTime(), local.getOffset());
  }

  /** Formats {@code timestamp}, followed by {@code offset} unless that is null. */
  static String formatTimestamp(LocalDateTime timestamp, @Nullable ZoneOffset offset) {
    if (Infinities.isInfinite(timestamp)) {
      return formatInfinity(timestamp);
    }
    StringBuilder text = new StringBuilder(32);
    appendDate(text, timestamp.toLocalDate());
    appendTime(text.append(' '), timestamp.toLocalTime().toNanoOfDay() / 1000);
    if (offset != null) {
      int seconds = Math.abs(offset.getTotalSeconds());
      appendPadded(text.append(offset.getTotalSeconds() < 0 ? '-' : '+'), seconds / 3600, 2);
      if (seconds % 3600 != 0) {
        appendPadded(text.append(':'), seconds / 60 % 60, 2);
      }
      if (seconds % 60 != 0) {
        appendPadded(text.append(':'), seconds % 60, 2);
      }
    }
    return appendEra(text, timestamp.getYear()).toString();
  }

  /** Appends the magnitude of {@code micros} as HH:MM:SS with any non-zero fraction. */
  static void appendTime(StringBuilder text, long micros) {
    appendPadded(text, Math.abs(micros / DateTimes.MICROS_PER_HOUR), 2);
    appendPadded(text.append(':'), Math.abs(micros / DateTimes.MICROS_PER_MINUTE % 60), 2);
    appendPadded(text.append(':'), Math.abs(micros / DateTimes.MICROS_PER_SECOND % 60), 2);
    long fraction = Math.abs(micros % DateTimes.MICROS_PER_SECOND);
    if (fraction != 0) {
      int digitCount = 6;
      while (fraction % 10 == 0) {
        fraction /= 10;
        digitCount--;
      }
      appendPadded(text.append('.'), fraction, digitCount);
    }
  }

  private static String formatInfinity(Object value) {
    return Infinities.getSign(value) > 0 ? "infinity" : "-infinity";
  }

  private static void appendDate(StringBuilder text, LocalDate date) {
    appendPadded(text, date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 4);
    appendPadded(text.append('-'), date.getMonthValue(), 2);
    appendPadded(text.append('-'), date.getDayOfMonth(), 2);
  }

  private static StringBuilder appendEra(StringBuilder text, int year) {
    return year > 0 ? text : text.append(" BC");
  }

  private static void appendPadded(StringBuilder text, long value, int minDigitCount) {
    long threshold = 10;
    for (int digitCount = 1; digitCount < minDigitCount; digitCount++) {
      if (value < threshold) {
        text.append('0');
      }
      threshold *= 10;
    }
    text.append(value);
  }
}
