package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;

/**
 * Conversions, range checks and calendar arithmetic for dates and timestamps.
 *
 * <p>Conversions and arithmetic preserve the {@link Infinities}, whose microseconds since 1970 are
 * {@code Long.MIN_VALUE} and {@code Long.MAX_VALUE}. That is a stored format. {@code checkRange}
 * and {@link #toDate} accept only finite values.
 */
public final class DateTimes {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

  private static final int NANOS_PER_MICRO = 1000;
  private static final long MIN_EPOCH_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
  private static final long MAX_EPOCH_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();

  /** The end of the last whole year whose microseconds since 1970 fit in a long. */
  private static final long MAX_TIMESTAMP_EPOCH_DAY = LocalDate.of(294_246, 12, 31).toEpochDay();

  private DateTimes() {}

  /** Returns the microseconds since 1970, truncating any finer precision. */
  public static long toEpochMicros(Instant instant) {
    int sign = Infinities.getInstantSign(instant);
    if (sign != 0) {
      return sign > 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
    return instant.getEpochSecond() * MICROS_PER_SECOND + instant.getNano() / NANOS_PER_MICRO;
  }

  /** Returns the microseconds since 1970, reading {@code timestamp} as UTC. */
  public static long toEpochMicros(LocalDateTime timestamp) {
    int sign = Infinities.getDateSign(timestamp.toLocalDate());
    if (sign != 0) {
      return sign > 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
    return timestamp.toEpochSecond(ZoneOffset.UTC) * MICROS_PER_SECOND
        + timestamp.get(ChronoField.MICRO_OF_SECOND);
  }

  /** Converts microseconds since 1970. */
  public static Instant toInstant(long epochMicros) {
    if (isInfiniteMicros(epochMicros)) {
      return epochMicros > 0 ? Instant.MAX : Instant.MIN;
    }
    return Instant.ofEpochSecond(
        Math.floorDiv(epochMicros, MICROS_PER_SECOND),
        Math.floorMod(epochMicros, MICROS_PER_SECOND) * NANOS_PER_MICRO);
  }

  /** Reads {@code timestamp} in {@code zone}; an ambiguous time takes the later offset. */
  public static Instant toInstant(LocalDateTime timestamp, ZoneId zone) {
    if (Infinities.isInfinite(timestamp)) {
      return (Instant) Infinities.convertValue(timestamp, TypeKind.TIMESTAMPTZ);
    }
    return checkRange(timestamp.atZone(zone).withLaterOffsetAtOverlap().toInstant());
  }

  /** Converts microseconds since 1970. */
  public static LocalDateTime toLocalDateTime(long epochMicros) {
    if (isInfiniteMicros(epochMicros)) {
      return epochMicros > 0 ? LocalDateTime.MAX : LocalDateTime.MIN;
    }
    return LocalDateTime.ofEpochSecond(
        Math.floorDiv(epochMicros, MICROS_PER_SECOND),
        (int) Math.floorMod(epochMicros, MICROS_PER_SECOND) * NANOS_PER_MICRO,
        ZoneOffset.UTC);
  }

  /**
   * Returns the local time of a date, timestamp or timestamptz in {@code zone}, without a range
   * check.
   */
  public static LocalDateTime toLocalDateTime(Object value, ZoneId zone) {
    if (Infinities.isInfinite(value)) {
      return (LocalDateTime) Infinities.convertValue(value, TypeKind.TIMESTAMP);
    }
    return switch (value) {
      case LocalDate date -> date.atStartOfDay();
      case Instant instant -> LocalDateTime.ofInstant(instant, zone);
      default -> (LocalDateTime) value;
    };
  }

  /** Returns {@code date} at {@code time}, or fails with 22008 outside the range of timestamp. */
  public static LocalDateTime toTimestamp(LocalDate date, LocalTime time) {
    return Infinities.isInfinite(date)
        ? (LocalDateTime) Infinities.convertValue(date, TypeKind.TIMESTAMP)
        : checkRange(date.atTime(time));
  }

  /** Returns whether {@code micros} encodes an infinite timestamp. */
  public static boolean isInfiniteMicros(long micros) {
    return micros == Long.MAX_VALUE || micros == Long.MIN_VALUE;
  }

  /** Returns the microseconds since midnight. */
  public static long toMicros(LocalTime time) {
    return time.toNanoOfDay() / NANOS_PER_MICRO;
  }

  /** Converts microseconds since midnight, or fails with 0A000 for 24:00:00 and 22008 beyond. */
  public static LocalTime toTime(long micros) {
    if (micros == MICROS_PER_DAY) {
      throw new MuroException(SqlState.FEATURE_NOT_SUPPORTED, "the time 24:00:00 is not supported");
    }
    if (micros < 0 || micros > MICROS_PER_DAY) {
      throw new MuroException(SqlState.DATETIME_FIELD_OVERFLOW, "time out of range");
    }
    return LocalTime.ofNanoOfDay(micros * NANOS_PER_MICRO);
  }

  /** Converts days since 1970, or fails with 22008 outside the range of type date. */
  public static LocalDate toDate(long epochDay) {
    if (epochDay < MIN_EPOCH_DAY || epochDay > MAX_EPOCH_DAY) {
      throw new MuroException(SqlState.DATETIME_FIELD_OVERFLOW, "date out of range");
    }
    return LocalDate.ofEpochDay(epochDay);
  }

  /** Returns {@code timestamp}, or fails with 22008 outside the range of its type. */
  public static LocalDateTime checkRange(LocalDateTime timestamp) {
    checkTimestampDay(timestamp.toLocalDate().toEpochDay());
    return timestamp;
  }

  /** Returns {@code instant}, or fails with 22008 outside the range of its type. */
  public static Instant checkRange(Instant instant) {
    checkTimestampDay(Math.floorDiv(instant.getEpochSecond(), MICROS_PER_DAY / MICROS_PER_SECOND));
    return instant;
  }

  /** Adds {@code dayCount} days, or fails with 22008 outside the range of type date. */
  public static LocalDate addDays(LocalDate date, long dayCount) {
    return Infinities.isInfinite(date) ? date : toDate(date.toEpochDay() + dayCount);
  }

  /** Adds months, then days, then microseconds. */
  public static LocalDateTime add(LocalDateTime timestamp, Interval interval) {
    if (Infinities.isInfinite(timestamp)) {
      return timestamp;
    }
    return checkRange(
        timestamp
            .plusMonths(interval.months())
            .plusDays(interval.days())
            .plus(interval.micros(), ChronoUnit.MICROS));
  }

  /** Adds months and days in the local time of {@code zone}, then elapsed microseconds. */
  public static Instant add(Instant instant, Interval interval, ZoneId zone) {
    if (Infinities.isInfinite(instant)) {
      return instant;
    }
    Instant result = instant;
    if (interval.months() != 0) {
      result = toInstant(LocalDateTime.ofInstant(result, zone).plusMonths(interval.months()), zone);
    }
    if (interval.days() != 0) {
      result = toInstant(LocalDateTime.ofInstant(result, zone).plusDays(interval.days()), zone);
    }
    return checkRange(result.plus(interval.micros(), ChronoUnit.MICROS));
  }

  private static void checkTimestampDay(long epochDay) {
    if (epochDay < MIN_EPOCH_DAY || epochDay > MAX_TIMESTAMP_EPOCH_DAY) {
      throw new MuroException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
    }
  }
}
