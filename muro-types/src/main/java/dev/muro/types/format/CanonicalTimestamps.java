package dev.muro.types.format;

import dev.muro.types.DateTimes;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import org.jspecify.annotations.Nullable;

/** Parses the form in which drivers send a timestamptz, without the cost of the general syntax. */
final class CanonicalTimestamps {
  private static final String TEMPLATE = "9999-99-99 99:99:99";
  private static final int MAX_FRACTION_DIGITS = 6;

  private CanonicalTimestamps() {}

  /** Returns null unless {@code text} is like {@code 2027-01-08 04:05:06[.789]+01[:30]}. */
  static @Nullable Instant parseInstant(String text) {
    if (!matchesTemplate(text, 0, TEMPLATE)) {
      return null;
    }
    int position = TEMPLATE.length();
    long micros = 0;
    if (text.startsWith(".", position)) {
      position++;
      for (int index = 0; index < MAX_FRACTION_DIGITS; index++) {
        micros =
            10 * micros
                + (matchesTemplate(text, position, "9") ? text.charAt(position++) - '0' : 0);
      }
    }
    int sign = text.startsWith("+", position) ? 1 : text.startsWith("-", position) ? -1 : 0;
    boolean hasMinutes =
        text.length() == position + 6 && matchesTemplate(text, position + 3, ":99");
    if (sign == 0
        || !matchesTemplate(text, position + 1, "99")
        || !(hasMinutes || text.length() == position + 3)) {
      return null;
    }
    int year = 100 * readPair(text, 0) + readPair(text, 2);
    int month = readPair(text, 5);
    int day = readPair(text, 8);
    int hour = readPair(text, 11);
    int minute = readPair(text, 14);
    int second = readPair(text, 17);
    int offsetHours = readPair(text, position + 1);
    int offsetMinutes = hasMinutes ? readPair(text, position + 4) : 0;
    if (year == 0
        || month < 1
        || month > 12
        || !YearMonth.of(year, month).isValidDay(day)
        || hour > 23
        || minute > 59
        || second > 59
        || offsetHours > DateTimeParser.MAX_OFFSET_HOURS
        || offsetMinutes > 59) {
      return null;
    }
    long hours =
        24 * LocalDate.of(year, month, day).toEpochDay() + hour - (long) sign * offsetHours;
    long minutes = 60 * hours + minute - (long) sign * offsetMinutes;
    return DateTimes.toInstant((60 * minutes + second) * DateTimes.MICROS_PER_SECOND + micros);
  }

  /** Each 9 of {@code template} stands for a digit. */
  private static boolean matchesTemplate(String text, int start, String template) {
    if (start + template.length() > text.length()) {
      return false;
    }
    for (int index = 0; index < template.length(); index++) {
      char actual = text.charAt(start + index);
      char expected = template.charAt(index);
      if (expected == '9' ? actual < '0' || actual > '9' : actual != expected) {
        return false;
      }
    }
    return true;
  }

  private static int readPair(String text, int start) {
    return 10 * (text.charAt(start) - '0') + text.charAt(start + 1) - '0';
  }
}
