package dev.muro.types.function;

import static dev.muro.types.TypeKind.BOOLEAN;
import static dev.muro.types.TypeKind.DATE;
import static dev.muro.types.TypeKind.FLOAT8;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.INTERVAL;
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
import dev.muro.types.SqlType;
import dev.muro.types.TimeZones;
import dev.muro.types.TypeKind;
import dev.muro.types.UnsupportedUnitException;
import dev.muro.types.format.TextFormat;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Operators of time, and the functions that construct, bin and normalize timestamps and intervals.
 */
final class CalendarFunctions {
  private static final int MONTHS_PER_YEAR = 12;
  private static final Pattern ISO_OFFSET = Pattern.compile("[+-]\\d[\\d:]*");

  /**
   * PostgreSQL 15's {@code age} reads {@code infinity} as 2^63 - 1 microseconds after 2000-01-01.
   */
  private static final Instant AGE_INFINITY = Instant.parse("+294277-01-09T04:00:54.775807Z");

  private CalendarFunctions() {}

  static void register(FunctionList functions) {
    registerTime(functions);
    registerConstructors(functions);
    functions.addBinary(
        "age",
        TIMESTAMP,
        TIMESTAMP,
        INTERVAL,
        (end, start) ->
            computeAge(toAgeOperand(end, ZoneOffset.UTC), toAgeOperand(start, ZoneOffset.UTC)));
    functions.addStable(
        "age",
        List.of(TIMESTAMPTZ, TIMESTAMPTZ),
        INTERVAL,
        (values, context) ->
            computeAge(
                toAgeOperand(values[0], context.getTimeZone()),
                toAgeOperand(values[1], context.getTimeZone())));
    for (TypeKind kind : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      functions.addStable(
          "age",
          List.of(kind),
          INTERVAL,
          (values, context) ->
              computeAge(
                  DateTimes.toLocalDateTime(context.getTransactionTime(), context.getTimeZone())
                      .truncatedTo(ChronoUnit.DAYS),
                  toAgeOperand(values[0], context.getTimeZone())));
      functions.addImmutable(
          "date_bin",
          List.of(INTERVAL, kind, kind),
          kind,
          (values, _) -> findBin((Interval) values[0], values[1], values[2]));
    }
    for (TypeKind kind : List.of(DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      functions.addUnary("isfinite", kind, BOOLEAN, value -> !Infinities.isInfinite(value));
    }
    functions.addUnary(
        "justify_hours", INTERVAL, INTERVAL, interval -> justifyHours((Interval) interval));
    functions.addUnary(
        "justify_days", INTERVAL, INTERVAL, interval -> justifyDays((Interval) interval));
    functions.addUnary(
        "justify_interval",
        INTERVAL,
        INTERVAL,
        interval ->
            justifyDays(
                justifyHours(
                    Interval.ofChecked(
                        0,
                        ((Interval) interval).getWholeDays(),
                        ((Interval) interval).getRemainderMicros()))));
    functions.addBinary(
        "timezone",
        INTERVAL,
        TIMESTAMPTZ,
        TIMESTAMP,
        (offset, instant) ->
            Infinities.isInfinite(instant)
                ? Infinities.convertValue(instant, TIMESTAMP)
                : DateTimes.add(
                    LocalDateTime.ofInstant((Instant) instant, ZoneOffset.UTC),
                    checkOffset(offset)));
    functions.addBinary(
        "timezone",
        INTERVAL,
        TIMESTAMP,
        TIMESTAMPTZ,
        (offset, timestamp) ->
            Infinities.isInfinite(timestamp)
                ? Infinities.convertValue(timestamp, TIMESTAMPTZ)
                : DateTimes.add((LocalDateTime) timestamp, checkOffset(offset).negate())
                    .toInstant(ZoneOffset.UTC));
  }

  private static void registerTime(FunctionList functions) {
    functions.addStable(
        "localtime",
        List.of(),
        TIME,
        (_, context) ->
            DateTimes.toLocalDateTime(context.getTransactionTime(), context.getTimeZone())
                .toLocalTime());
    functions.addBinary("+", TIME, INTERVAL, TIME, CalendarFunctions::addToTime);
    functions.addBinary("+", INTERVAL, TIME, TIME, (interval, time) -> addToTime(time, interval));
    functions.addBinary(
        "-",
        TIME,
        INTERVAL,
        TIME,
        (time, interval) -> addToTime(time, ((Interval) interval).negate()));
    functions.addBinary(
        "-",
        TIME,
        TIME,
        INTERVAL,
        (left, right) ->
            new Interval(0, 0, ChronoUnit.MICROS.between((LocalTime) right, (LocalTime) left)));
    functions.addBinary(
        "+",
        DATE,
        TIME,
        TIMESTAMP,
        (date, time) -> DateTimes.toTimestamp((LocalDate) date, (LocalTime) time));
    functions.addBinary(
        "+",
        TIME,
        DATE,
        TIMESTAMP,
        (time, date) -> DateTimes.toTimestamp((LocalDate) date, (LocalTime) time));
  }

  private static void registerConstructors(FunctionList functions) {
    List<TypeKind> fields = List.of(INT4, INT4, INT4, INT4, INT4, FLOAT8);
    functions.addImmutable(
        "make_time",
        fields.subList(3, 6),
        TIME,
        (values, _) -> DateTimes.toTime(readTimeMicros(values, 0)));
    functions.addImmutable(
        "make_timestamp", fields, TIMESTAMP, (values, _) -> createTimestamp(values));
    functions.addStable(
        "make_timestamptz",
        fields,
        TIMESTAMPTZ,
        (values, context) -> DateTimes.toInstant(createTimestamp(values), context.getTimeZone()));
    functions.addImmutable(
        "make_timestamptz",
        Stream.concat(fields.stream(), Stream.of(TEXT)).toList(),
        TIMESTAMPTZ,
        (values, context) -> applyZone(createTimestamp(values), (String) values[6], context));
    List<Interval> units =
        List.of(
            new Interval(MONTHS_PER_YEAR, 0, 0),
            new Interval(1, 0, 0),
            new Interval(0, 7, 0),
            new Interval(0, 1, 0),
            new Interval(0, 0, DateTimes.MICROS_PER_HOUR),
            new Interval(0, 0, DateTimes.MICROS_PER_MINUTE),
            new Interval(0, 0, DateTimes.MICROS_PER_SECOND));
    List<TypeKind> amounts = Stream.concat(Stream.of(INT4), fields.stream()).toList();
    for (int count = 0; count <= amounts.size(); count++) {
      functions.addImmutable(
          "make_interval",
          amounts.subList(0, count),
          INTERVAL,
          (values, _) ->
              IntStream.range(0, values.length)
                  .mapToObj(
                      index -> units.get(index).multiply(((Number) values[index]).doubleValue()))
                  .reduce(Interval.ZERO, Interval::add));
    }
  }

  private static LocalTime addToTime(Object time, Object interval) {
    return ((LocalTime) time).plus(((Interval) interval).getRemainderMicros(), ChronoUnit.MICROS);
  }

  private static LocalDateTime createTimestamp(Object[] values) {
    LocalDate date =
        DateTimeFunctions.createDate(
            IntegerFunctions.toInt(values[0]),
            IntegerFunctions.toInt(values[1]),
            IntegerFunctions.toInt(values[2]));
    return DateTimes.checkRange(
        date.atStartOfDay().plus(readTimeMicros(values, 3), ChronoUnit.MICROS));
  }

  /** Reads {@code timestamp} in {@code zone}, which is an ISO offset, an abbreviation or a name. */
  private static Object applyZone(LocalDateTime timestamp, String zone, EvaluationContext context) {
    if (ISO_OFFSET.matcher(zone).matches()) {
      return TextFormat.parse(
          TextFormat.format(timestamp, ZoneOffset.UTC) + " " + zone, SqlType.TIMESTAMPTZ, context);
    }
    if (!zone.isEmpty() && Character.isDigit(zone.charAt(0))) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "numeric time zone \"" + zone + "\" must start with a sign");
    }
    return DateTimes.toInstant(timestamp, TimeZones.resolveAbbreviationOrName(zone, timestamp));
  }

  private static long readTimeMicros(Object[] values, int firstIndex) {
    long hour = (Long) values[firstIndex];
    long minute = (Long) values[firstIndex + 1];
    double second = (Double) values[firstIndex + 2];
    long micros =
        hour * DateTimes.MICROS_PER_HOUR
            + minute * DateTimes.MICROS_PER_MINUTE
            + (long) Math.rint(second * 1e6);
    if (hour < 0
        || hour > 24
        || minute < 0
        || minute > 59
        || !(second >= 0 && second <= 60)
        || micros > DateTimes.MICROS_PER_DAY) {
      throw new MuroException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "time field value out of range: " + hour + ":" + minute + ":" + second);
    }
    return micros;
  }

  private static LocalDateTime toAgeOperand(Object value, ZoneId zone) {
    int sign = Infinities.getSign(value);
    if (sign < 0) {
      throw new MuroException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
    }
    return sign == 0
        ? DateTimes.toLocalDateTime(value, zone)
        : LocalDateTime.ofInstant(AGE_INFINITY, value instanceof Instant ? zone : ZoneOffset.UTC);
  }

  /** Subtracts field by field, and borrows the days of the earlier timestamp's month. */
  private static Interval computeAge(LocalDateTime end, LocalDateTime start) {
    if (end.isBefore(start)) {
      return computeAge(/* end= */ start, /* start= */ end).negate();
    }
    long micros = ChronoUnit.MICROS.between(start.toLocalTime(), end.toLocalTime());
    int days = end.getDayOfMonth() - start.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months =
        (end.getYear() - start.getYear()) * MONTHS_PER_YEAR
            + end.getMonthValue()
            - start.getMonthValue();
    return new Interval(
        days < 0 ? months - 1 : months,
        days < 0 ? days + start.toLocalDate().lengthOfMonth() : days,
        Math.floorMod(micros, DateTimes.MICROS_PER_DAY));
  }

  private static Object findBin(Interval stride, Object value, Object origin) {
    if (Infinities.isInfinite(value)) {
      return value;
    }
    if (Infinities.isInfinite(origin)) {
      throw new MuroException(SqlState.DATETIME_FIELD_OVERFLOW, "origin out of range");
    }
    if (stride.months() != 0) {
      throw new UnsupportedUnitException(
          "timestamps cannot be binned into intervals containing months or years");
    }
    if (stride.compareTo(Interval.ZERO) <= 0) {
      throw new MuroException(SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
    }
    try {
      long strideMicros =
          Math.addExact(
              Math.multiplyExact(DateTimes.MICROS_PER_DAY, stride.days()), stride.micros());
      long micros =
          Math.subtractExact(
              toEpochMicros(value),
              Math.floorMod(
                  Math.subtractExact(toEpochMicros(value), toEpochMicros(origin)), strideMicros));
      return value instanceof Instant
          ? DateTimes.checkRange(DateTimes.toInstant(micros))
          : (Object) DateTimes.checkRange(DateTimes.toLocalDateTime(micros));
    } catch (ArithmeticException _) {
      throw Interval.createOverflowError();
    }
  }

  private static Interval justifyHours(Interval interval) {
    long[] parts = carryUnits(interval.days(), interval.micros(), DateTimes.MICROS_PER_DAY);
    return Interval.ofChecked(interval.months(), parts[0], parts[1]);
  }

  private static Interval justifyDays(Interval interval) {
    long[] parts = carryUnits(interval.months(), interval.days(), Interval.DAYS_PER_MONTH);
    return Interval.ofChecked(parts[0], parts[1], interval.micros());
  }

  /**
   * Returns the large and the small units of the same total, with equal signs and a small
   * remainder.
   */
  private static long[] carryUnits(long large, long small, long smallPerLarge) {
    long carried = large + small / smallPerLarge;
    long remainder = small % smallPerLarge;
    int borrowed = Long.signum(carried) * Long.signum(remainder) < 0 ? Long.signum(carried) : 0;
    return new long[] {carried - borrowed, remainder + borrowed * smallPerLarge};
  }

  private static Interval checkOffset(Object offset) {
    Interval interval = (Interval) offset;
    if (interval.months() != 0 || interval.days() != 0) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE, "interval time zone must not include months or days");
    }
    return Interval.ofChecked(
        0, 0, interval.micros() - interval.micros() % DateTimes.MICROS_PER_SECOND);
  }

  private static long toEpochMicros(Object value) {
    return value instanceof Instant instant
        ? DateTimes.toEpochMicros(instant)
        : DateTimes.toEpochMicros((LocalDateTime) value);
  }
}
