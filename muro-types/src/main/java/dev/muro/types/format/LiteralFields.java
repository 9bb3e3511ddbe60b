package dev.muro.types.format;

import dev.muro.types.DateTimes;
import dev.muro.types.TypeKind;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.temporal.ChronoField;
import java.time.temporal.JulianFields;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The fields that the tokens of one date or time literal have set. Each can be set only once. */
final class LiteralFields {
  /** Two-digit years from this one on are in the 20th century. */
  private static final int CENTURY_PIVOT = 70;

  /** As in PostgreSQL, the character after a part is skipped even if it is no delimiter. */
  private static final Pattern DATE_PART = Pattern.compile("(?:(\\d++)|([a-z]++)).?");

  /** A part of a literal. */
  enum Field {
    YEAR,
    MONTH,
    DAY,
    DAY_OF_YEAR,
    HOUR,
    MINUTE,
    SECOND,
    FRACTION,
    MERIDIEM_HOURS,
    ERA_SIGN,
    WEEKDAY,
    SUMMER_TIME,
    SPECIAL_VALUE
  }

  private final String literal;
  private final TypeKind kind;
  private final Supplier<String> dateStyle;
  private final Map<Field, Integer> values = new EnumMap<>(Field.class);
  private long fractionMicros;
  private boolean hasMonthWord;
  private boolean hasTwoDigitYear;
  private boolean hasAstronomicalYear;

  LiteralFields(String literal, TypeKind kind, Supplier<String> dateStyle) {
    this.literal = literal;
    this.kind = kind;
    this.dateStyle = dateStyle;
  }

  /** Fails with 22007 unless {@code isWellFormed}. */
  void checkSyntax(boolean isWellFormed) {
    if (!isWellFormed) {
      throw TextFormat.createSyntaxError(literal, kind);
    }
  }

  private void checkRange(boolean isInRange) {
    if (!isInRange) {
      throw DateTimeParser.createRangeError(literal);
    }
  }

  boolean hasField(Field field) {
    return values.containsKey(field);
  }

  private int getField(Field field) {
    return values.getOrDefault(field, 0);
  }

  void setField(Field field, int value) {
    checkSyntax(values.put(field, value) == null);
  }

  boolean hasDateField() {
    return hasField(Field.YEAR) || hasField(Field.MONTH) || hasField(Field.DAY);
  }

  boolean hasDate() {
    return hasField(Field.YEAR) && hasField(Field.MONTH) && hasField(Field.DAY);
  }

  boolean hasTime() {
    return hasField(Field.HOUR) && hasField(Field.MINUTE) && hasField(Field.FRACTION);
  }

  void setDate(LocalDate date) {
    setField(Field.YEAR, date.getYear());
    setField(Field.MONTH, date.getMonthValue());
    setField(Field.DAY, date.getDayOfMonth());
    hasAstronomicalYear = true;
  }

  void setTime(LocalTime time) {
    setTime(time.getHour(), time.getMinute(), time.getSecond());
    fractionMicros = time.getLong(ChronoField.MICRO_OF_SECOND);
  }

  private void setTime(int hour, int minute, int second) {
    setField(Field.HOUR, hour);
    setField(Field.MINUTE, minute);
    setField(Field.SECOND, second);
    setField(Field.FRACTION, 0);
  }

  /** Sets the month from its name. A number that was taken for the month becomes the day. */
  void setNamedMonth(int month) {
    int number = getField(Field.MONTH);
    if (!hasMonthWord && !hasField(Field.DAY) && number >= 1 && number <= 31) {
      setField(Field.DAY, number);
      values.remove(Field.MONTH);
    }
    setField(Field.MONTH, month);
    hasMonthWord = true;
  }

  /** Reads a date with delimiters. A month's name takes precedence over the numbers. */
  void readDelimitedDate(String text) {
    List<String> numbers = new ArrayList<>();
    boolean hasMonthName = false;
    Matcher part = DATE_PART.matcher(text);
    for (int position = 0; position < text.length(); position = part.end()) {
      checkSyntax(part.find());
      String word = part.group(2);
      if (word == null) {
        numbers.add(part.group(1));
      } else {
        checkSyntax(DateTimeKeywords.findMonth(word) > 0);
        setField(Field.MONTH, DateTimeKeywords.findMonth(word));
        hasMonthName = true;
      }
    }
    for (String number : numbers) {
      readDateField(number, hasMonthName);
    }
    checkSyntax(hasDate() && values.size() == (hasField(Field.DAY_OF_YEAR) ? 4 : 3));
  }

  /** Reads a time with colons. Two numbers are minutes and seconds if the second has a fraction. */
  void readDelimitedTime(String text) {
    String[] parts = removeFraction(text).split(":", -1);
    checkSyntax(parts.length <= 3);
    int minuteIndex = parts.length == 2 && text.contains(".") ? 0 : 1;
    int hour = minuteIndex == 0 ? 0 : parseInteger(parts[0]);
    int minute = parseInteger(parts[minuteIndex]);
    int second = minuteIndex + 1 < parts.length ? parseInteger(parts[minuteIndex + 1]) : 0;
    // For the type time, an error in a later token takes precedence over an hour out of range.
    var _ = computeMicros(kind == TypeKind.TIME ? 0 : hour, minute, second);
    setTime(hour, minute, second);
  }

  /** Reads a number, whose meaning follows from its length and from the fields before it. */
  void readNumber(String text) {
    int pointIndex = text.indexOf('.');
    if (pointIndex >= 0 && !hasDateField()) {
      readDelimitedDate(text);
    } else if (pointIndex > 2 || (text.length() >= 6 && !(hasDateField() && hasTime()))) {
      readCompactNumber(text);
    } else {
      readDateField(text, hasMonthWord);
    }
  }

  /** Reads a date or, after one, a time without delimiters. */
  void readCompactNumber(String text) {
    int yearLength = text.length() - 4;
    if (hasDate() || yearLength < 2 || text.contains(".")) {
      readCompactTime(text);
      return;
    }
    setField(Field.YEAR, parseInteger(text.substring(0, yearLength)));
    setField(Field.MONTH, parseInteger(text.substring(yearLength, yearLength + 2)));
    setField(Field.DAY, parseInteger(text.substring(yearLength + 2)));
    hasTwoDigitYear = yearLength == 2;
  }

  void readCompactTime(String text) {
    String digits = removeFraction(text);
    checkSyntax(digits.length() == 4 || digits.length() == 6);
    setTime(
        parseInteger(digits.substring(0, 2)),
        parseInteger(digits.substring(2, 4)),
        parseInteger(digits.substring(4)));
  }

  /** Reads the number after {@code label}, one of {@link DateTimeKeywords#LABELS}. */
  void readLabeledNumber(String label, String text) {
    switch (label) {
      case "y" -> setField(Field.YEAR, parseInteger(text));
      case "m" ->
          setField(
              hasField(Field.MONTH) && hasField(Field.HOUR) ? Field.MINUTE : Field.MONTH,
              parseInteger(text));
      case "d" -> setField(Field.DAY, parseInteger(text));
      case "h" -> setField(Field.HOUR, parseInteger(text));
      case "mm" -> setField(Field.MINUTE, parseInteger(text));
      case "s" -> {
        setField(Field.SECOND, parseInteger(removeFraction(text)));
        if (text.contains(".")) {
          setField(Field.FRACTION, 0);
        }
      }
      case "t" -> readCompactTime(text);
      case "j", "jd", "julian" -> {
        String[] parts = text.split("\\.", 2);
        setDate(LocalDate.EPOCH.with(JulianFields.JULIAN_DAY, parseInteger(parts[0])));
        if (parts.length > 1) {
          setTime(
              DateTimes.toTime(
                  (long)
                      (Double.parseDouble("0." + requireDigits(parts[1]))
                          * DateTimes.MICROS_PER_DAY)));
        }
      }
      default -> throw TextFormat.createSyntaxError(literal, kind);
    }
  }

  private void readDateField(String text, boolean hasMonthName) {
    checkSyntax(!text.startsWith("."));
    int value = parseInteger(removeFraction(text));
    if (hasDate()) {
      readCompactTime(text);
    } else if (!hasField(Field.YEAR)) {
      Field field = chooseFieldBeforeYear(text.length() > 2, hasMonthName);
      setField(field, value);
      hasTwoDigitYear = field == Field.YEAR && text.length() <= 2;
    } else if (!hasField(Field.MONTH)) {
      checkSyntax(!hasField(Field.DAY));
      boolean isDayOfYear = text.length() == 3 && value >= 1 && value <= 366;
      setField(Field.MONTH, isDayOfYear ? 1 : value);
      if (isDayOfYear) {
        setField(Field.DAY, 1);
        setField(Field.DAY_OF_YEAR, value);
      }
    } else if (hasMonthName && text.length() > 2 && hasTwoDigitYear) {
      setField(Field.DAY, getField(Field.YEAR));
      values.put(Field.YEAR, value);
      hasTwoDigitYear = false;
    } else {
      setField(Field.DAY, value);
    }
  }

  private Field chooseFieldBeforeYear(boolean isLongNumber, boolean hasMonthName) {
    if (hasField(Field.DAY)) {
      return hasField(Field.MONTH) ? Field.YEAR : Field.MONTH;
    }
    if (hasField(Field.MONTH) && !hasMonthName) {
      return Field.DAY;
    }
    if (isLongNumber || dateStyle.get().endsWith("YMD")) {
      return Field.YEAR;
    }
    return hasField(Field.MONTH) || dateStyle.get().endsWith("DMY") ? Field.DAY : Field.MONTH;
  }

  /** Returns {@code text} without its fraction, which becomes that of the seconds. */
  private String removeFraction(String text) {
    int pointIndex = text.indexOf('.');
    if (pointIndex < 0) {
      return text;
    }
    fractionMicros =
        (long)
            Math.rint(
                Double.parseDouble("0." + requireDigits(text.substring(pointIndex + 1))) * 1e6);
    return text.substring(0, pointIndex);
  }

  private String requireDigits(String text) {
    for (int index = 0; index < text.length(); index++) {
      checkSyntax(Character.isDigit(text.charAt(index)));
    }
    return text;
  }

  /** Returns 0 for an empty {@code text}. */
  private int parseInteger(String text) {
    try {
      return text.isEmpty() ? 0 : Integer.parseInt(requireDigits(text));
    } catch (NumberFormatException _) {
      throw DateTimeParser.createRangeError(literal);
    }
  }

  /** Returns the date. A field out of range (22008) takes precedence over a missing one (22007). */
  LocalDate toDate() {
    return findDate().orElseThrow(() -> TextFormat.createSyntaxError(literal, kind));
  }

  /** Returns the date unless a field is missing. Fails with 22008 for a field out of range. */
  Optional<LocalDate> findDate() {
    int year = values.getOrDefault(Field.YEAR, 1);
    int eraSign = values.getOrDefault(Field.ERA_SIGN, 1);
    if (hasTwoDigitYear && eraSign > 0) {
      year += year < CENTURY_PIVOT ? 2000 : 1900;
    } else if (!hasAstronomicalYear) {
      checkRange(year > 0);
      year = eraSign > 0 ? year : 1 - year;
    }
    int month = values.getOrDefault(Field.MONTH, 1);
    int day = values.getOrDefault(Field.DAY, 1);
    checkRange(month >= 1 && month <= 12 && day >= 1 && day <= 31);
    if (!hasDate()) {
      return Optional.empty();
    }
    checkRange(Math.abs(year) < Year.MAX_VALUE && YearMonth.of(year, month).isValidDay(day));
    return Optional.of(
        LocalDate.of(year, month, day).plusDays(values.getOrDefault(Field.DAY_OF_YEAR, 1) - 1L));
  }

  /** Returns the microseconds since midnight, which can amount to a whole day. */
  long toMicros() {
    int hour = getField(Field.HOUR);
    if (hasField(Field.MERIDIEM_HOURS)) {
      checkRange(hour <= 12);
      hour = hour % 12 + getField(Field.MERIDIEM_HOURS);
    }
    return computeMicros(hour, getField(Field.MINUTE), getField(Field.SECOND));
  }

  private long computeMicros(int hour, int minute, int second) {
    long micros =
        ((hour * 60L + minute) * 60 + second) * DateTimes.MICROS_PER_SECOND + fractionMicros;
    checkRange(minute <= 59 && second <= 60 && micros <= DateTimes.MICROS_PER_DAY);
    return micros;
  }
}
