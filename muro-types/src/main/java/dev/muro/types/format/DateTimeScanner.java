package dev.muro.types.format;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.DateTimes;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the fields of a {@link DateTimeTemplate} from a string. Missing fields are those of 1 BC,
 * January 1.
 */
public final class DateTimeScanner {
  private static final int MAX_DIGIT_COUNT = 9;

  private final String text;
  private int position;
  private int year;
  private int month = 1;
  private int day = 1;
  private int dayOfYear;
  private int hour;
  private int minute;
  private int second;
  private int micros;
  private boolean hasTwelveHours;
  private boolean isAfternoon;
  private boolean isBeforeCommonEra;
  private int offsetSign;
  private int offsetMinutes;

  /** Scans {@code text}, or fails with 22007. */
  public DateTimeScanner(String text, DateTimeTemplate template) {
    this.text = text;
    List<DateTimeTemplate.Item> items = template.items();
    for (int index = 0; index < items.size() && !text.substring(position).isBlank(); index++) {
      DateTimeTemplate.Item item = items.get(index);
      if (item.keyword().isEmpty()) {
        skipLiteral(item.text());
      } else {
        while (text.charAt(position) == ' ') {
          position++;
        }
        boolean isDelimited =
            !item.isPadded()
                || index + 1 == items.size()
                || !items.get(index + 1).keyword().matches("Y+|MM|DDD?|HH.*|MI|SS|MS|US|FF.");
        readField(item.keyword(), isDelimited);
        position = Math.min(text.length(), position + item.ordinalSuffix().length());
      }
    }
  }

  /** Returns the local timestamp, or fails with 22008. */
  public LocalDateTime toTimestamp() {
    if (hasTwelveHours && (hour < 1 || hour > 12)) {
      throw new MuroException(
          SqlState.INVALID_DATETIME_FORMAT,
          "hour \"" + hour + "\" is invalid for the 12-hour clock");
    }
    int isoYear = isBeforeCommonEra ? 1 - year : year;
    try {
      LocalDate date =
          dayOfYear > 0
              ? LocalDate.ofYearDay(isoYear, dayOfYear)
              : LocalDate.of(isoYear, Math.max(1, month), Math.max(1, day));
      return DateTimes.checkRange(
          date.atTime(hasTwelveHours ? hour % 12 + (isAfternoon ? 12 : 0) : hour, minute, second)
              .plus(micros, ChronoUnit.MICROS));
    } catch (DateTimeException _) {
      throw DateTimeParser.createRangeError(text);
    }
  }

  /** Returns the timestamp at its own offset, or else in {@code zone}. */
  public Instant toInstant(ZoneId zone) {
    return offsetSign == 0
        ? DateTimes.toInstant(toTimestamp(), zone)
        : DateTimes.toInstant(
            toTimestamp().minusMinutes((long) offsetSign * offsetMinutes), ZoneOffset.UTC);
  }

  /** A separator skips any separator, and another character skips any character. */
  private void skipLiteral(String literal) {
    for (int index = 0; index < literal.length() && position < text.length(); index++) {
      if (Character.isLetterOrDigit(literal.charAt(index))
          || !Character.isLetterOrDigit(text.charAt(position))) {
        position++;
      }
    }
  }

  private void readField(String keyword, boolean isDelimited) {
    int width = isDelimited ? MAX_DIGIT_COUNT : keyword.replaceAll("[0-9]", "").length();
    switch (keyword) {
      case "YYYY" -> year = Integer.parseInt(readDigits(keyword, width));
      case "YY" -> {
        String digits = readDigits(keyword, width);
        year = Integer.parseInt(digits);
        if (digits.length() < 4 && year < 100) {
          year += year < 70 ? 2000 : 1900;
        }
      }
      case "MM" -> month = Integer.parseInt(readDigits(keyword, width));
      case "DD" -> day = Integer.parseInt(readDigits(keyword, width));
      case "DDD" -> dayOfYear = Integer.parseInt(readDigits(keyword, width));
      case "HH", "HH12", "HH24" -> {
        hour = Integer.parseInt(readDigits(keyword, width));
        hasTwelveHours |= !keyword.equals("HH24");
      }
      case "MI" -> minute = Integer.parseInt(readDigits(keyword, width));
      case "SS" -> second = Integer.parseInt(readDigits(keyword, width));
      case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
          micros +=
              Integer.parseInt(
                  (readDigits(keyword, DateTimeTemplate.getFractionWidth(keyword)) + "00000")
                      .substring(0, 6));
      case "MONTH", "MON" ->
          month = 1 + readName(keyword, listNames(Month.values(), keyword.equals("MON")));
      case "DAY", "DY" -> readName(keyword, listNames(DayOfWeek.values(), keyword.equals("DY")));
      case "AM", "PM", "A.M.", "P.M." -> {
        isAfternoon = readName(keyword, List.of("AM", "A.M.", "PM", "P.M.")) > 1;
        hasTwelveHours = true;
      }
      case "AD", "BC" -> isBeforeCommonEra = readName(keyword, List.of("AD", "BC")) == 1;
      case "TZH" -> {
        position += "+-".indexOf(text.charAt(position)) >= 0 ? 1 : 0;
        offsetSign = text.startsWith("-", position - 1) ? -1 : 1;
        offsetMinutes += 60 * Integer.parseInt(readDigits(keyword, 2));
      }
      case "TZM" -> offsetMinutes += Integer.parseInt(readDigits(keyword, 2));
      default -> throw DateTimeTemplate.createUnsupportedError(keyword);
    }
  }

  private static List<String> listNames(Enum<?>[] constants, boolean isAbbreviated) {
    return Arrays.stream(constants)
        .map(constant -> isAbbreviated ? constant.name().substring(0, 3) : constant.name())
        .toList();
  }

  private String readDigits(String keyword, int maxCount) {
    int start = position;
    while (position < text.length()
        && position - start < maxCount
        && text.charAt(position) >= '0'
        && text.charAt(position) <= '9') {
      position++;
    }
    if (position == start) {
      throw createFieldError(keyword);
    }
    return text.substring(start, position);
  }

  private int readName(String keyword, List<String> names) {
    for (String name : names) {
      if (text.regionMatches(true, position, name, 0, name.length())) {
        position += name.length();
        return names.indexOf(name);
      }
    }
    throw createFieldError(keyword);
  }

  private MuroException createFieldError(String keyword) {
    return new MuroException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value \"" + text.substring(position) + "\" for \"" + keyword + "\"");
  }
}
