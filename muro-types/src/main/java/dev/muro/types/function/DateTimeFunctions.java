package dev.muro.types.function;

import static dev.muro.types.TypeKind.DATE;
import static dev.muro.types.TypeKind.FLOAT8;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.INTERVAL;
import static dev.muro.types.TypeKind.NUMERIC;
import static dev.muro.types.TypeKind.TEXT;
import static dev.muro.types.TypeKind.TIME;
import static dev.muro.types.TypeKind.TIMESTAMP;
import static dev.muro.types.TypeKind.TIMESTAMPTZ;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.DateTimes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Infinities;
import dev.muro.types.Interval;
import dev.muro.types.TimeZones;
import dev.muro.types.TypeKind;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Operators and functions of dates, timestamps and intervals. */
final class DateTimeFunctions {
  private DateTimeFunctions() {}

  static void register(FunctionList functions) {
    registerCurrentTime(functions);
    registerDateArithmetic(functions);
    registerTimestampArithmetic(functions);
    registerIntervalArithmetic(functions);
    registerFields(functions);
    registerConversions(functions);
  }

  private static void registerCurrentTime(FunctionList functions) {
    for (String name : List.of("now", "current_timestamp", "transaction_timestamp")) {
      functions.addStable(
          name, List.of(), TIMESTAMPTZ, (_, context) -> context.getTransactionTime());
    }
    functions.addStable(
        "statement_timestamp", List.of(), TIMESTAMPTZ, (_, context) -> context.getStatementTime());
    functions.addStable(
        "localtimestamp",
        List.of(),
        TIMESTAMP,
        (_, context) -> toLocal(context.getTransactionTime(), context));
    functions.addStable(
        "current_date",
        List.of(),
        DATE,
        (_, context) -> toLocal(context.getTransactionTime(), context).toLocalDate());
    functions.addVolatile(
        "clock_timestamp",
        List.of(),
        TIMESTAMPTZ,
        (_, _) -> Instant.now().truncatedTo(ChronoUnit.MICROS));
  }

  private static void registerDateArithmetic(FunctionList functions) {
    functions.addBinary(
        "+", DATE, INT4, DATE, (date, days) -> DateTimes.addDays((LocalDate) date, (Long) days));
    functions.addBinary(
        "+", INT4, DATE, DATE, (days, date) -> DateTimes.addDays((LocalDate) date, (Long) days));
    functions.addBinary(
        "-", DATE, INT4, DATE, (date, days) -> DateTimes.addDays((LocalDate) date, -(Long) days));
    functions.addBinary(
        "-", DATE, DATE, INT4, (left, right) -> subtractDates((LocalDate) left, (LocalDate) right));
    registerIntervalAddition(
        functions, DATE, date -> DateTimes.toLocalDateTime(date, ZoneOffset.UTC));
  }

  private static void registerTimestampArithmetic(FunctionList functions) {
    registerIntervalAddition(functions, TIMESTAMP, LocalDateTime.class::cast);
    functions.addStable(
        "+",
        List.of(TIMESTAMPTZ, INTERVAL),
        TIMESTAMPTZ,
        (values, context) ->
            DateTimes.add((Instant) values[0], (Interval) values[1], context.getTimeZone()));
    functions.addStable(
        "+",
        List.of(INTERVAL, TIMESTAMPTZ),
        TIMESTAMPTZ,
        (values, context) ->
            DateTimes.add((Instant) values[1], (Interval) values[0], context.getTimeZone()));
    functions.addStable(
        "-",
        List.of(TIMESTAMPTZ, INTERVAL),
        TIMESTAMPTZ,
        (values, context) ->
            DateTimes.add(
                (Instant) values[0], ((Interval) values[1]).negate(), context.getTimeZone()));
    functions.addBinary(
        "-",
        TIMESTAMP,
        TIMESTAMP,
        INTERVAL,
        (left, right) ->
            subtractMicros(
                DateTimes.toEpochMicros((LocalDateTime) left),
                DateTimes.toEpochMicros((LocalDateTime) right)));
    functions.addBinary(
        "-",
        TIMESTAMPTZ,
        TIMESTAMPTZ,
        INTERVAL,
        (left, right) ->
            subtractMicros(
                DateTimes.toEpochMicros((Instant) left), DateTimes.toEpochMicros((Instant) right)));
  }

  private static void registerIntervalAddition(
      FunctionList functions, TypeKind kind, Function<Object, LocalDateTime> converter) {
    functions.addBinary(
        "+",
        kind,
        INTERVAL,
        TIMESTAMP,
        (value, interval) -> DateTimes.add(converter.apply(value), (Interval) interval));
    functions.addBinary(
        "+",
        INTERVAL,
        kind,
        TIMESTAMP,
        (interval, value) -> DateTimes.add(converter.apply(value), (Interval) interval));
    functions.addBinary(
        "-",
        kind,
        INTERVAL,
        TIMESTAMP,
        (value, interval) -> DateTimes.add(converter.apply(value), ((Interval) interval).negate()));
  }

  private static void registerIntervalArithmetic(FunctionList functions) {
    functions.addUnary("-", INTERVAL, INTERVAL, interval -> ((Interval) interval).negate());
    functions.addBinary(
        "+",
        INTERVAL,
        INTERVAL,
        INTERVAL,
        (left, right) -> ((Interval) left).add((Interval) right));
    functions.addBinary(
        "-",
        INTERVAL,
        INTERVAL,
        INTERVAL,
        (left, right) -> ((Interval) left).add(((Interval) right).negate()));
    functions.addBinary(
        "*",
        INTERVAL,
        FLOAT8,
        INTERVAL,
        (interval, factor) -> ((Interval) interval).multiply((Double) factor));
    functions.addBinary(
        "*",
        FLOAT8,
        INTERVAL,
        INTERVAL,
        (factor, interval) -> ((Interval) interval).multiply((Double) factor));
    functions.addBinary(
        "/",
        INTERVAL,
        FLOAT8,
        INTERVAL,
        (interval, divisor) -> ((Interval) interval).divide((Double) divisor));
  }

  private static void registerFields(FunctionList functions) {
    functions.addBinary(
        "date_trunc",
        TEXT,
        TIMESTAMP,
        TIMESTAMP,
        (unit, timestamp) -> DateTimeFields.truncate((String) unit, (LocalDateTime) timestamp));
    functions.addStable(
        "date_trunc",
        List.of(TEXT, TIMESTAMPTZ),
        TIMESTAMPTZ,
        (values, context) ->
            DateTimeFields.truncate(
                (String) values[0], (Instant) values[1], context.getTimeZone()));
    functions.addImmutable(
        "date_trunc",
        List.of(TEXT, TIMESTAMPTZ, TEXT),
        TIMESTAMPTZ,
        (values, _) ->
            Infinities.isInfinite(values[1])
                ? values[1]
                : DateTimeFields.truncate(
                    (String) values[0], (Instant) values[1], resolveZone(values[2], values[1])));
    functions.addBinary(
        "date_trunc",
        TEXT,
        INTERVAL,
        INTERVAL,
        (unit, interval) -> DateTimeFields.truncate((String) unit, (Interval) interval));
    for (TypeKind kind : List.of(DATE, TIME, TIMESTAMP, INTERVAL)) {
      functions.addImmutable(
          "extract", List.of(TEXT, kind), NUMERIC, DateTimeFunctions::extractNumeric);
      functions.addImmutable(
          "date_part", List.of(TEXT, kind), FLOAT8, DateTimeFunctions::extractDouble);
    }
    functions.addStable(
        "extract", List.of(TEXT, TIMESTAMPTZ), NUMERIC, DateTimeFunctions::extractNumeric);
    functions.addStable(
        "date_part", List.of(TEXT, TIMESTAMPTZ), FLOAT8, DateTimeFunctions::extractDouble);
  }

  private static void registerConversions(FunctionList functions) {
    functions.addBinary(
        "timezone",
        TEXT,
        TIMESTAMPTZ,
        TIMESTAMP,
        (zone, instant) ->
            Infinities.isInfinite(instant)
                ? Infinities.convertValue(instant, TIMESTAMP)
                : DateTimes.checkRange(
                    LocalDateTime.ofInstant((Instant) instant, resolveZone(zone, instant))));
    functions.addBinary(
        "timezone",
        TEXT,
        TIMESTAMP,
        TIMESTAMPTZ,
        (zone, timestamp) ->
            Infinities.isInfinite(timestamp)
                ? Infinities.convertValue(timestamp, TIMESTAMPTZ)
                : DateTimes.toInstant((LocalDateTime) timestamp, resolveZone(zone, timestamp)));
    functions.addUnary(
        "to_timestamp", FLOAT8, TIMESTAMPTZ, seconds -> convertEpochSeconds((Double) seconds));
    functions.addImmutable(
        "make_date",
        List.of(INT4, INT4, INT4),
        DATE,
        (values, _) ->
            createDate(
                IntegerFunctions.toInt(values[0]),
                IntegerFunctions.toInt(values[1]),
                IntegerFunctions.toInt(values[2])));
    functions.addUnary(
        "date", TIMESTAMP, DATE, timestamp -> ((LocalDateTime) timestamp).toLocalDate());
    functions.addStable(
        "date",
        List.of(TIMESTAMPTZ),
        DATE,
        (values, context) -> toLocal((Instant) values[0], context).toLocalDate());
  }

  private static @Nullable BigDecimal extractNumeric(Object[] values, EvaluationContext context) {
    return DateTimeFields.extractNumeric((String) values[0], values[1], context.getTimeZone());
  }

  private static @Nullable Double extractDouble(Object[] values, EvaluationContext context) {
    return DateTimeFields.extractDouble((String) values[0], values[1], context.getTimeZone());
  }

  private static ZoneId resolveZone(Object name, Object time) {
    return TimeZones.resolveAbbreviationOrName((String) name, (Temporal) time);
  }

  private static LocalDateTime toLocal(Instant instant, EvaluationContext context) {
    return DateTimes.toLocalDateTime(instant, context.getTimeZone());
  }

  private static long subtractDates(LocalDate left, LocalDate right) {
    if (Infinities.isInfinite(left) || Infinities.isInfinite(right)) {
      throw new MuroException(SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates");
    }
    return left.toEpochDay() - right.toEpochDay();
  }

  private static Interval subtractMicros(long leftMicros, long rightMicros) {
    if (DateTimes.isInfiniteMicros(leftMicros) || DateTimes.isInfiniteMicros(rightMicros)) {
      throw new MuroException(
          SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite timestamps");
    }
    try {
      long micros = Math.subtractExact(leftMicros, rightMicros);
      return Interval.ofChecked(
          0, micros / DateTimes.MICROS_PER_DAY, micros % DateTimes.MICROS_PER_DAY);
    } catch (ArithmeticException _) {
      throw Interval.createOverflowError();
    }
  }

  private static Instant convertEpochSeconds(double seconds) {
    if (Double.isNaN(seconds)) {
      throw new MuroException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp cannot be NaN");
    }
    if (Double.isInfinite(seconds)) {
      return seconds > 0 ? Instant.MAX : Instant.MIN;
    }
    // The conversion to long saturates at values that the range check rejects.
    return DateTimes.checkRange(DateTimes.toInstant((long) Math.rint(seconds * 1e6)));
  }

  static LocalDate createDate(int year, int month, int day) {
    try {
      if (year == 0) {
        throw new DateTimeException("year 0 does not exist");
      }
      return DateTimes.toDate(LocalDate.of(year < 0 ? year + 1 : year, month, day).toEpochDay());
    } catch (DateTimeException _) {
      throw new MuroException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date field value out of range: " + year + "-" + month + "-" + day);
    }
  }
}
