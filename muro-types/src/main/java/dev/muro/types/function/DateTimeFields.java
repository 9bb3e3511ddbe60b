package dev.muro.types.function;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.DateTimeField;
import dev.muro.types.DateTimes;
import dev.muro.types.Infinities;
import dev.muro.types.Interval;
import dev.muro.types.Numerics;
import dev.muro.types.UnsupportedUnitException;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import org.jspecify.annotations.Nullable;

/** Implements {@code date_trunc} and {@code extract}. */
final class DateTimeFields {
  private static final int MICROSECOND_SCALE = 6;
  private static final int MILLISECOND_SCALE = 3;
  private static final long SECONDS_PER_DAY = 86_400;

  /** The length of a Julian year, which PostgreSQL assumes for an interval. */
  private static final long SECONDS_PER_YEAR = 31_557_600;

  private DateTimeFields() {}

  static LocalDateTime truncate(String unit, LocalDateTime timestamp) {
    if (Infinities.isInfinite(timestamp)) {
      return timestamp;
    }
    LocalDate date = timestamp.toLocalDate();
    int year = date.getYear();
    return switch (resolveField(unit)) {
      case MICROSECOND -> timestamp;
      case MILLISECOND -> timestamp.truncatedTo(ChronoUnit.MILLIS);
      case SECOND -> timestamp.truncatedTo(ChronoUnit.SECONDS);
      case MINUTE -> timestamp.truncatedTo(ChronoUnit.MINUTES);
      case HOUR -> timestamp.truncatedTo(ChronoUnit.HOURS);
      case DAY -> date.atStartOfDay();
      case WEEK -> date.with(DayOfWeek.MONDAY).atStartOfDay();
      case MONTH -> date.withDayOfMonth(1).atStartOfDay();
      case QUARTER -> LocalDate.of(year, date.getMonth().firstMonthOfQuarter(), 1).atStartOfDay();
      case YEAR -> getStartOfYear(year);
      case DECADE -> getStartOfYear(year - Math.floorMod(year, 10));
      case CENTURY -> getStartOfYear(year - Math.floorMod(year - 1, 100));
      case MILLENNIUM -> getStartOfYear(year - Math.floorMod(year - 1, 1000));
      case TIME_ZONE, TIME_ZONE_HOUR, TIME_ZONE_MINUTE -> throw createUnsupportedError(unit);
      default -> throw createUnrecognizedError(unit);
    };
  }

  static Instant truncate(String unit, Instant instant, ZoneId zone) {
    if (Infinities.isInfinite(instant)) {
      return instant;
    }
    OffsetDateTime local = OffsetDateTime.ofInstant(instant, zone);
    // Units below a day keep the offset, which matters in the hour that repeats.
    return DateTimes.toInstant(
        truncate(unit, local.toLocalDateTime()),
        isTimeField(resolveField(unit)) ? local.getOffset() : zone);
  }

  static Interval truncate(String unit, Interval interval) {
    return switch (resolveField(unit)) {
      case MICROSECOND -> interval;
      case MILLISECOND -> truncateMicros(interval, 1000);
      case SECOND -> truncateMicros(interval, DateTimes.MICROS_PER_SECOND);
      case MINUTE -> truncateMicros(interval, DateTimes.MICROS_PER_MINUTE);
      case HOUR -> truncateMicros(interval, DateTimes.MICROS_PER_HOUR);
      case DAY -> new Interval(interval.months(), interval.days(), 0);
      case WEEK, TIME_ZONE, TIME_ZONE_HOUR, TIME_ZONE_MINUTE -> throw createUnsupportedError(unit);
      case MONTH -> truncateMonths(interval, 1);
      case QUARTER -> truncateMonths(interval, 3);
      case YEAR -> truncateMonths(interval, 12);
      case DECADE -> truncateMonths(interval, 120);
      case CENTURY -> truncateMonths(interval, 1200);
      case MILLENNIUM -> truncateMonths(interval, 12_000);
      default -> throw createUnrecognizedError(unit);
    };
  }

  private static Interval truncateMicros(Interval interval, long unitMicros) {
    return new Interval(
        interval.months(), interval.days(), interval.micros() / unitMicros * unitMicros);
  }

  private static Interval truncateMonths(Interval interval, int unitMonths) {
    return new Interval(interval.months() / unitMonths * unitMonths, 0, 0);
  }

  /** Implements {@code extract}. Fails with 0A000 if the result would be an infinite numeric. */
  static @Nullable BigDecimal extractNumeric(String unit, Object source, ZoneId zone) {
    if (!Infinities.isInfinite(source)) {
      return extractFromFinite(unit, source, zone);
    }
    if (isUnbounded(unit, source)) {
      throw Numerics.createNonFiniteError();
    }
    return null;
  }

  /** Implements {@code date_part}, which reads a date as a timestamp. */
  static @Nullable Double extractDouble(String unit, Object value, ZoneId zone) {
    Object source =
        value instanceof LocalDate date ? DateTimes.toTimestamp(date, LocalTime.MIDNIGHT) : value;
    int sign = Infinities.getSign(source);
    if (sign == 0) {
      return extractFromFinite(unit, source, zone).doubleValue();
    }
    return isUnbounded(unit, source) ? sign * Double.POSITIVE_INFINITY : null;
  }

  /**
   * Returns whether {@code unit} of the infinite {@code source} is infinite. Otherwise it is NULL.
   */
  private static boolean isUnbounded(String unit, Object source) {
    return switch (resolveField(unit)) {
      case YEAR, DECADE, CENTURY, MILLENNIUM, ISO_YEAR, JULIAN, EPOCH -> true;
      case DAY, WEEK, MONTH, QUARTER, DAY_OF_WEEK, ISO_DAY_OF_WEEK, DAY_OF_YEAR -> false;
      case MICROSECOND,
          MILLISECOND,
          SECOND,
          MINUTE,
          HOUR,
          TIME_ZONE,
          TIME_ZONE_HOUR,
          TIME_ZONE_MINUTE -> {
        if (source instanceof LocalDate) {
          throw createUnsupportedError(unit);
        }
        yield false;
      }
    };
  }

  private static BigDecimal extractFromFinite(String unit, Object source, ZoneId zone) {
    DateTimeField field = resolveField(unit);
    return switch (source) {
      case Interval interval -> extractFromInterval(field, unit, interval);
      case LocalTime time -> {
        if (!isTimeField(field) && field != DateTimeField.EPOCH) {
          throw createUnsupportedError(unit);
        }
        yield extractFromInterval(field, unit, new Interval(0, 0, DateTimes.toMicros(time)));
      }
      case LocalDate date -> BigDecimal.valueOf(extractFromDate(field, unit, date));
      case LocalDateTime timestamp ->
          field == DateTimeField.EPOCH
              ? BigDecimal.valueOf(DateTimes.toEpochMicros(timestamp), MICROSECOND_SCALE)
              : extractFromTimestamp(field, unit, timestamp);
      default -> {
        Instant instant = (Instant) source;
        int offsetSeconds = zone.getRules().getOffset(instant).getTotalSeconds();
        yield switch (field) {
          case EPOCH -> BigDecimal.valueOf(DateTimes.toEpochMicros(instant), MICROSECOND_SCALE);
          case TIME_ZONE -> BigDecimal.valueOf(offsetSeconds);
          case TIME_ZONE_HOUR -> BigDecimal.valueOf(offsetSeconds / 3600);
          case TIME_ZONE_MINUTE -> BigDecimal.valueOf(offsetSeconds / 60 % 60);
          default -> extractFromTimestamp(field, unit, LocalDateTime.ofInstant(instant, zone));
        };
      }
    };
  }

  private static BigDecimal extractFromTimestamp(
      DateTimeField field, String unit, LocalDateTime timestamp) {
    if (field == DateTimeField.JULIAN) {
      return Numerics.divide(
              BigDecimal.valueOf(DateTimes.toMicros(timestamp.toLocalTime())),
              BigDecimal.valueOf(DateTimes.MICROS_PER_DAY))
          .add(BigDecimal.valueOf(timestamp.getLong(JulianFields.JULIAN_DAY)));
    }
    return isTimeField(field)
        ? extractFromMicros(field, timestamp.toLocalTime().toNanoOfDay() / 1000)
        : BigDecimal.valueOf(extractFromDate(field, unit, timestamp.toLocalDate()));
  }

  private static BigDecimal extractFromMicros(DateTimeField field, long micros) {
    long microsOfMinute = micros % DateTimes.MICROS_PER_MINUTE;
    return switch (field) {
      case MICROSECOND -> BigDecimal.valueOf(microsOfMinute);
      case MILLISECOND -> BigDecimal.valueOf(microsOfMinute, MILLISECOND_SCALE);
      case SECOND -> BigDecimal.valueOf(microsOfMinute, MICROSECOND_SCALE);
      case MINUTE -> BigDecimal.valueOf(micros / DateTimes.MICROS_PER_MINUTE % 60);
      default -> BigDecimal.valueOf(micros / DateTimes.MICROS_PER_HOUR);
    };
  }

  private static long extractFromDate(DateTimeField field, String unit, LocalDate date) {
    return switch (field) {
      case DAY -> date.getDayOfMonth();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> date.getMonthValue();
      case QUARTER -> date.get(IsoFields.QUARTER_OF_YEAR);
      case YEAR -> skipZero(date.getYear());
      case DECADE -> Math.floorDiv(date.getYear(), 10);
      case CENTURY -> skipZero(Math.ceilDiv(date.getYear(), 100));
      case MILLENNIUM -> skipZero(Math.ceilDiv(date.getYear(), 1000));
      case DAY_OF_WEEK -> date.getDayOfWeek().getValue() % 7;
      case ISO_DAY_OF_WEEK -> date.getDayOfWeek().getValue();
      case DAY_OF_YEAR -> date.getDayOfYear();
      case ISO_YEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
      case JULIAN -> date.getLong(JulianFields.JULIAN_DAY);
      case EPOCH -> date.toEpochDay() * SECONDS_PER_DAY;
      default -> throw createUnsupportedError(unit);
    };
  }

  private static BigDecimal extractFromInterval(
      DateTimeField field, String unit, Interval interval) {
    if (isTimeField(field)) {
      return extractFromMicros(field, interval.micros());
    }
    long years = interval.months() / 12;
    long months = interval.months() % 12;
    if (field == DateTimeField.EPOCH) {
      long days = months * Interval.DAYS_PER_MONTH + interval.days();
      return BigDecimal.valueOf(years * SECONDS_PER_YEAR + days * SECONDS_PER_DAY)
          .add(BigDecimal.valueOf(interval.micros(), MICROSECOND_SCALE));
    }
    return BigDecimal.valueOf(
        switch (field) {
          case DAY -> (long) interval.days();
          case MONTH -> months;
          case QUARTER -> months / 3 + 1;
          case YEAR -> years;
          case DECADE -> years / 10;
          case CENTURY -> years / 100;
          case MILLENNIUM -> years / 1000;
          default -> throw createUnsupportedError(unit);
        });
  }

  /** Converts a proleptic count to one in which -1 directly precedes 1. */
  private static int skipZero(int count) {
    return count > 0 ? count : count - 1;
  }

  private static boolean isTimeField(DateTimeField field) {
    return field.compareTo(DateTimeField.HOUR) <= 0;
  }

  private static LocalDateTime getStartOfYear(int year) {
    return DateTimes.checkRange(LocalDate.ofYearDay(year, 1).atStartOfDay());
  }

  private static DateTimeField resolveField(String unit) {
    return DateTimeField.findByName(unit).orElseThrow(() -> createUnrecognizedError(unit));
  }

  private static MuroException createUnrecognizedError(String unit) {
    return new MuroException(
        SqlState.INVALID_PARAMETER_VALUE, "unit \"" + unit + "\" not recognized");
  }

  private static MuroException createUnsupportedError(String unit) {
    return new UnsupportedUnitException("unit \"" + unit + "\" is not supported for this type");
  }
}
