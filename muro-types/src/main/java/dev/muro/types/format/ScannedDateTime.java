package dev.muro.types.format;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.DateTimes;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.TypeModifiers;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.EnumMap;
import java.util.Map;

/**
 * The fields that a {@link DateTimeScanner} has read. As in PostgreSQL, a field of 0 counts as
 * missing, and missing fields are those of 1 BC, January 1.
 */
public final class ScannedDateTime {
  /** The quarter and WEEKDAY_FROM_SUNDAY are read, but select no date. */
  enum Field {
    BEFORE_COMMON_ERA,
    CENTURY,
    YEAR,
    QUARTER,
    MONTH,
    WEEK_OF_YEAR,
    WEEK_OF_MONTH,
    JULIAN_DAY,
    DAY_OF_YEAR,
    DAY,
    WEEKDAY,
    WEEKDAY_FROM_SUNDAY,
    AFTERNOON,
    HOUR,
    MINUTE,
    SECOND_OF_DAY,
    SECOND,
    MILLISECOND,
    MICROSECOND,
    OFFSET_HOURS,
    OFFSET_MINUTES
  }

  private static final int DAYS_PER_4_YEARS = 1461;
  private static final int DAYS_PER_400_YEARS = 146_097;

  boolean isIsoDate;
  boolean isYearOfCentury;
  boolean hasTwelveHours;
  boolean isOffsetNegative;
  int precision = SqlType.UNCONSTRAINED;

  private final String text;
  private final Map<Field, Integer> values = new EnumMap<>(Field.class);

  ScannedDateTime(String text) {
    this.text = text;
  }

  void setField(Field field, int value) {
    if (getField(field, value) != value) {
      throw new MuroException(
          SqlState.INVALID_DATETIME_FORMAT, "conflicting values for one field in \"" + text + "\"");
    }
    values.put(field, value);
  }

  /** Returns the local timestamp, or fails with 22008. */
  public LocalDateTime toTimestamp() {
    try {
      long hour = computeHour();
      LocalDate date = computeDate();
      long seconds = getField(Field.SECOND_OF_DAY, 0);
      LocalDateTime timestamp =
          date.atTime(
              LocalTime.MIDNIGHT
                  .with(ChronoField.HOUR_OF_DAY, hour)
                  .with(ChronoField.MINUTE_OF_HOUR, getField(Field.MINUTE, seconds / 60 % 60))
                  .with(ChronoField.SECOND_OF_MINUTE, getField(Field.SECOND, seconds % 60))
                  .with(
                      ChronoField.MICRO_OF_SECOND,
                      1000 * getField(Field.MILLISECOND, 0) + getField(Field.MICROSECOND, 0)));
      var _ = computeOffset();
      var _ = DateTimes.toDate(date.toEpochDay());
      return timestamp;
    } catch (DateTimeException | ArithmeticException _) {
      throw DateTimeParser.createRangeError(text);
    }
  }

  /** Returns the timestamp at its own offset, or else in {@code zone}. */
  public Instant toInstant(ZoneId zone) {
    boolean hasOffset =
        values.containsKey(Field.OFFSET_HOURS) || values.containsKey(Field.OFFSET_MINUTES);
    return (Instant)
        TypeModifiers.apply(
            DateTimes.toInstant(toTimestamp(), hasOffset ? computeOffset() : zone),
            new SqlType(TypeKind.TIMESTAMPTZ, precision, 0),
            false);
  }

  private long getField(Field field, long defaultValue) {
    return hasField(field) ? values.getOrDefault(field, 0) : defaultValue;
  }

  private boolean hasField(Field field) {
    return values.getOrDefault(field, 0) != 0;
  }

  private ZoneOffset computeOffset() {
    long hours = getField(Field.OFFSET_HOURS, 0);
    long minutes = getField(Field.OFFSET_MINUTES, 0);
    if (hours < 0 || hours > DateTimeParser.MAX_OFFSET_HOURS || minutes < 0 || minutes > 59) {
      throw DateTimeParser.createOffsetError(text);
    }
    return ZoneOffset.ofTotalSeconds((int) (hours * 60 + minutes) * (isOffsetNegative ? -60 : 60));
  }

  private long computeHour() {
    long hour = getField(Field.HOUR, getField(Field.SECOND_OF_DAY, 0) / 3600);
    if (hasTwelveHours && (hour < 1 || hour > 12)) {
      throw new MuroException(
          SqlState.INVALID_DATETIME_FORMAT,
          "hour \"" + hour + "\" is invalid for the 12-hour clock");
    }
    return hasTwelveHours ? hour % 12 + 12 * getField(Field.AFTERNOON, 0) : hour;
  }

  /** Returns the proleptic year, in which 0 is 1 BC. */
  private long computeYear() {
    long year = getField(Field.YEAR, 0);
    long century = getField(Field.CENTURY, 0);
    int sign = hasField(Field.BEFORE_COMMON_ERA) ? -1 : 1;
    if (century != 0 && (year == 0 || isYearOfCentury)) {
      sign *= Long.signum(century);
      long defaultYear = (year == 0 && sign > 0) ? 1 : 100;
      year = (Math.abs(century) - 1) * 100 + (year % 100 == 0 ? defaultYear : year % 100);
    }
    return sign * year < 0 ? sign * year + 1 : sign * year;
  }

  private LocalDate computeDate() {
    LocalDate date =
        hasField(Field.JULIAN_DAY)
            ? convertJulianDay(getField(Field.JULIAN_DAY, 0))
            : LocalDate.ofYearDay(Math.toIntExact(computeYear()), 1);
    long dayOfYear = getField(Field.DAY_OF_YEAR, 0);
    if (hasField(Field.WEEK_OF_YEAR) && isIsoDate) {
      return LocalDate.ofYearDay(date.getYear(), 4)
          .with(DayOfWeek.MONDAY)
          .plusWeeks(getField(Field.WEEK_OF_YEAR, 0) - 1)
          .plusDays(getIsoWeekday() - 1);
    }
    if (hasField(Field.WEEK_OF_YEAR)) {
      dayOfYear = getFirstDay(Field.WEEK_OF_YEAR);
    }
    long month = getField(Field.MONTH, date.getMonthValue());
    long day =
        hasField(Field.WEEK_OF_MONTH)
            ? getFirstDay(Field.WEEK_OF_MONTH)
            : getField(Field.DAY, date.getDayOfMonth());
    if (dayOfYear != 0 && (month <= 1 || day <= 1)) {
      if (date.getYear() == 0 && !hasField(Field.BEFORE_COMMON_ERA)) {
        throw new MuroException(
            SqlState.INVALID_DATETIME_FORMAT,
            "cannot calculate day of year without year information");
      }
      LocalDate ordinalDate = LocalDate.ofYearDay(date.getYear(), Math.toIntExact(dayOfYear));
      month = month <= 1 ? ordinalDate.getMonthValue() : month;
      day = day <= 1 ? ordinalDate.getDayOfMonth() : day;
    }
    return LocalDate.of(date.getYear(), Math.toIntExact(month), Math.toIntExact(day));
  }

  /**
   * Converts in unsigned 32-bit arithmetic, as PostgreSQL does. The overflow maps some values of
   * {@code julianDay} below -32044 to valid dates.
   */
  private static LocalDate convertJulianDay(long julianDay) {
    long daysSinceMarch = Integer.toUnsignedLong((int) (julianDay + 32_044));
    // With the skipped leap days added, every fourth year from 4801 BC is a leap year.
    long skippedLeapDays =
        daysSinceMarch / DAYS_PER_400_YEARS * 3
            + (daysSinceMarch % DAYS_PER_400_YEARS * 4 + 3) / DAYS_PER_400_YEARS;
    long days = Integer.toUnsignedLong((int) (daysSinceMarch + 60 + skippedLeapDays));
    LocalDate firstCycleDate = LocalDate.of(-4800, 1, 1).plusDays(days % DAYS_PER_4_YEARS);
    return LocalDate.of(
        firstCycleDate.getYear() + (int) (days / DAYS_PER_4_YEARS * 4),
        firstCycleDate.getMonth(),
        firstCycleDate.getDayOfMonth());
  }

  private long getFirstDay(Field week) {
    return (getField(week, 0) - 1) * 7 + 1;
  }

  /** PostgreSQL takes -1 for Monday, and any other weekday outside 1 to 6 for Sunday. */
  private long getIsoWeekday() {
    long weekday = getField(Field.WEEKDAY, values.containsKey(Field.WEEKDAY) ? 7 : 1);
    return weekday < -1 ? 7 : Math.min(7, Math.abs(weekday));
  }
}
