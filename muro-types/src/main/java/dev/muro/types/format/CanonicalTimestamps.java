package dev.muro.types.format;

import dev.muro.types.DateTimes;
import dev.muro.types.TypeKind;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** Parses the ISO forms that drivers and dumps use, without the cost of the general syntax. */
final class CanonicalTimestamps {
  private static final int DATE_LENGTH = "2027-01-08".length();

  /** The length of a separator and two digits. */
  private static final int FIELD_LENGTH = 3;

  private static final int MAX_FRACTION_DIGITS = 6;
  private static final int INVALID_OFFSET = Integer.MIN_VALUE;

  private CanonicalTimestamps() {}

  /**
   * Returns null unless {@code text} is like {@code 2027-01-08[ 04:05[:06[.789]]][[ ]+01[:30]]}.
   * {@code T} may precede the time, and {@code Z} is an offset.
   *
   * @param sessionZone applies to a timestamptz without an offset; if null, the result for one is
   *     null
   */
  static @Nullable Object parseValue(String text, TypeKind kind, @Nullable ZoneId sessionZone) {
    LocalDate date = parseDate(text);
    int position = DATE_LENGTH;
    // A hyphen directly after the date starts a fourth field, not an offset.
    if (date == null || getChar(text, position) == '-') {
      return null;
    }
    long microsOfDay = 0;
    if ((getChar(text, position) == ' ' || getChar(text, position) == 'T')
        && getChar(text, position + FIELD_LENGTH) == ':') {
      int hour = readPair(text, position + 1);
      int minute = readPair(text, position + FIELD_LENGTH + 1);
      position += 2 * FIELD_LENGTH;
      boolean hasSeconds = getChar(text, position) == ':';
      int second = hasSeconds ? readPair(text, position + 1) : 0;
      position += hasSeconds ? FIELD_LENGTH : 0;
      int micros = 0;
      if (hasSeconds && getChar(text, position) == '.' && isDigit(getChar(text, position + 1))) {
        position++;
        for (int index = 0; index < MAX_FRACTION_DIGITS; index++) {
          micros =
              10 * micros + (isDigit(getChar(text, position)) ? text.charAt(position++) - '0' : 0);
        }
      }
      if (hour < 0 || minute < 0 || second < 0 || hour > 23 || minute > 59 || second > 59) {
        return null;
      }
      microsOfDay = ((hour * 60L + minute) * 60 + second) * DateTimes.MICROS_PER_SECOND + micros;
    }
    boolean hasOffset = position < text.length();
    int offsetMinutes = hasOffset ? parseOffsetMinutes(text, position) : 0;
    if (offsetMinutes == INVALID_OFFSET) {
      return null;
    }
    if (kind == TypeKind.DATE) {
      return date;
    }
    if (kind == TypeKind.TIMESTAMPTZ && hasOffset) {
      return DateTimes.toInstant(
          date.toEpochDay() * DateTimes.MICROS_PER_DAY
              + microsOfDay
              - offsetMinutes * DateTimes.MICROS_PER_MINUTE);
    }
    LocalDateTime timestamp = date.atTime(DateTimes.toTime(microsOfDay));
    if (kind == TypeKind.TIMESTAMP) {
      return timestamp;
    }
    return sessionZone == null ? null : DateTimes.toInstant(timestamp, sessionZone);
  }

  private static @Nullable LocalDate parseDate(String text) {
    if (getChar(text, 4) != '-' || getChar(text, 7) != '-' || readPair(text, 2) < 0) {
      return null;
    }
    int year = 100 * readPair(text, 0) + readPair(text, 2);
    int month = readPair(text, 5);
    int day = readPair(text, 8);
    boolean isValid =
        year > 0
            && month >= 1
            && month <= 12
            && day >= 1
            && (day <= 28 || YearMonth.of(year, month).isValidDay(day));
    return isValid ? LocalDate.of(year, month, day) : null;
  }

  /** Returns INVALID_OFFSET unless all of {@code text} from {@code start} is an offset. */
  private static int parseOffsetMinutes(String text, int start) {
    int position = text.charAt(start) == ' ' ? start + 1 : start;
    int length = text.length() - position;
    if (length == 1 && text.charAt(position) == 'Z') {
      return 0;
    }
    boolean hasMinutes = length == 5 || (length == 6 && text.charAt(position + 3) == ':');
    if (length != 3 && !hasMinutes) {
      return INVALID_OFFSET;
    }
    int sign = text.charAt(position) == '+' ? 1 : text.charAt(position) == '-' ? -1 : 0;
    int hours = readPair(text, position + 1);
    int minutes = hasMinutes ? readPair(text, text.length() - 2) : 0;
    return (sign == 0
            || hours < 0
            || minutes < 0
            || hours > DateTimeParser.MAX_OFFSET_HOURS
            || minutes > 59)
        ? INVALID_OFFSET
        : sign * (60 * hours + minutes);
  }

  /** Returns NUL past the end of {@code text}. */
  private static char getChar(String text, int index) {
    return index < text.length() ? text.charAt(index) : 0;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  /** Returns the value of the two digits at {@code start}, or -1 if there are none. */
  private static int readPair(String text, int start) {
    char tens = getChar(text, start);
    char ones = getChar(text, start + 1);
    return (isDigit(tens) && isDigit(ones)) ? 10 * (tens - '0') + ones - '0' : -1;
  }
}
