package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** Conversions, range checks and calendar arithmetic for dates and timestamps. */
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
    return instant.getEpochSecond() * MICROS_PER_SECOND + instant.getNano() / NANOS_PER_MICRO;
  }

  /** Returns the microseconds since 1970, reading {@code timestamp} as UTC. */
  public static long toEpochMicros(LocalDateTime timestamp) {
    return toEpochMicros(timestamp.toInstant(ZoneOffset.UTC));
  }

  /** Converts microseconds since 1970. */
  public static Instant toInstant(long epochMicros) {
    return Instant.ofEpochSecond(
        Math.floorDiv(epochMicros, MICROS_PER_SECOND),
        Math.floorMod(epochMicros, MICROS_PER_SECOND) * NANOS_PER_MICRO);
  }

  /** Reads {@code timestamp} in {@code zone}; an ambiguous time takes the later offset. */
  public static Instant toInstant(LocalDateTime timestamp, ZoneId zone) {
    return checkRange(timestamp.atZone(zone).withLaterOffsetAtOverlap().toInstant());
  }

  /** Converts microseconds since 1970. */
  public static LocalDateTime toLocalDateTime(long epochMicros) {
    return LocalDateTime.ofInstant(toInstant(epochMicros), ZoneOffset.UTC);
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

  /** Adds months, then days, then microseconds. */
  public static LocalDateTime add(LocalDateTime timestamp, Interval interval) {
    return checkRange(
        timestamp
            .plusMonths(interval.months())
            .plusDays(interval.days())
            .plus(interval.micros(), ChronoUnit.MICROS));
  }

  /** Adds months and days in the local time of {@code zone}, then elapsed microseconds. */
  public static Instant add(Instant instant, Interval interval, ZoneId zone) {
    Instant result = instant;
    if (interval.months() != 0) {
      result = toInstant(LocalDateTime.ofInstant(result, zone).plusMonths(interval.months()), zone);
    }
    if (interval.days() != 0) {
      result = toInstant(LocalDateTime.ofInstant(result, zone).plusDays(interval.days()), zone);
    }
    return checkRange(result.plus(interval.micros(), ChronoUnit.MICROS));
  }

  /** Creates the error 0A000 for infinite dates and timestamps. */
  public static MuroException createInfinityError() {
    return new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED, "infinite dates and timestamps are not supported");
  }

  private static void checkTimestampDay(long epochDay) {
    if (epochDay < MIN_EPOCH_DAY || epochDay > MAX_TIMESTAMP_EPOCH_DAY) {
      throw new MuroException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
    }
  }
}
