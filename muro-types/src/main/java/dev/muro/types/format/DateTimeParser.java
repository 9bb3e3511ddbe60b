package dev.muro.types.format;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.DateTimes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.TimeZones;
import dev.muro.types.TypeKind;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses dates and timestamps, and the special values such as {@code now}. */
final class DateTimeParser {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?:(\\d{4,7})[-/](\\d{1,2})[-/](\\d{1,7})|(\\d{4})(\\d{2})(\\d{2}))"
              + "(?:(?:T| +)(\\d{1,2}):(\\d{1,2})(?::(\\d{1,2})(?:\\.(\\d{0,30}))?)?)?"
              + "(?: *(AM|PM)\\b)?(?: +(BC|AD)\\b)?"
              + "(?: *([+-])(\\d{1,2})(?::?(\\d{2})(?::(\\d{2}))?)?| *(?!T\\d)([A-Z][\\w/+:-]*))??"
              + "(?: +(BC|AD))?",
          Pattern.CASE_INSENSITIVE);

  // Capturing groups of SYNTAX.
  private static final int DELIMITED_YEAR = 1;
  private static final int COMPACT_YEAR = 4;
  private static final int HOUR = 7;
  private static final int MINUTE = 8;
  private static final int SECOND = 9;
  private static final int FRACTION = 10;
  private static final int MERIDIEM = 11;
  private static final int ERA_BEFORE_ZONE = 12;
  private static final int OFFSET_SIGN = 13;
  private static final int OFFSET_HOURS = 14;
  private static final int OFFSET_MINUTES = 15;
  private static final int OFFSET_SECONDS = 16;
  private static final int ZONE_NAME = 17;
  private static final int ERA_AFTER_ZONE = 18;

  static final int MAX_OFFSET_HOURS = 15;

  private DateTimeParser() {}

  static Object parse(String text, TypeKind kind, EvaluationContext context) {
    Instant canonical =
        kind == TypeKind.TIMESTAMPTZ ? CanonicalTimestamps.parseInstant(text) : null;
    if (canonical != null) {
      return canonical;
    }
    Matcher matcher = SYNTAX.matcher(text.trim());
    if (!matcher.matches()
        && !matcher.reset(DateSpellings.rewriteYearFirst(text.trim(), context)).matches()) {
      ZonedDateTime value = parseSpecialValue(text, kind, context);
      return switch (kind) {
        case DATE -> value.toLocalDate();
        case TIMESTAMP -> value.toLocalDateTime();
        default -> value.toInstant();
      };
    }
    try {
      LocalDate date = readDate(matcher);
      LocalDateTime timestamp = date.atStartOfDay().plus(readMicros(matcher), ChronoUnit.MICROS);
      ZoneId zone = readZone(matcher, timestamp, text, kind, context);
      return switch (kind) {
        case DATE -> DateTimes.toDate(date.toEpochDay());
        case TIMESTAMP -> DateTimes.checkRange(timestamp);
        default -> DateTimes.toInstant(timestamp, zone);
      };
    } catch (DateTimeException _) {
      throw createRangeError(text);
    }
  }

  /** Parses a time of day. A date before it and a zone after it are ignored. */
  static LocalTime parseTime(String text, EvaluationContext context) {
    String trimmed = text.trim();
    if (trimmed.equalsIgnoreCase("now")) {
      return LocalTime.ofInstant(context.getTransactionTime(), context.getTimeZone());
    }
    Matcher matcher =
        SYNTAX.matcher(trimmed.matches("\\d{1,2}:.*") ? "2000-01-01 " + trimmed : trimmed);
    if (!matcher.matches() || matcher.start(HOUR) < 0) {
      throw TextFormat.createSyntaxError(text, TypeKind.TIME);
    }
    try {
      var _ = readZone(matcher, Instant.EPOCH, text, TypeKind.TIME, context);
      return DateTimes.toTime(readMicros(matcher));
    } catch (DateTimeException _) {
      throw createRangeError(text);
    }
  }

  static boolean isContextIndependent(String text, TypeKind kind) {
    Matcher matcher = SYNTAX.matcher(text.trim());
    return matcher.matches()
        && (kind != TypeKind.TIMESTAMPTZ
            || matcher.start(OFFSET_SIGN) >= 0
            || matcher.start(ZONE_NAME) >= 0);
  }

  private static ZonedDateTime parseSpecialValue(
      String text, TypeKind kind, EvaluationContext context) {
    ZonedDateTime now = context.getTransactionTime().atZone(context.getTimeZone());
    return switch (text.trim().toLowerCase(Locale.ROOT)) {
      case "now" -> now;
      case "today" -> now.truncatedTo(ChronoUnit.DAYS);
      case "tomorrow" -> now.plusDays(1).truncatedTo(ChronoUnit.DAYS);
      case "yesterday" -> now.minusDays(1).truncatedTo(ChronoUnit.DAYS);
      case "epoch" -> Instant.EPOCH.atZone(ZoneOffset.UTC);
      case "infinity", "-infinity" -> throw DateTimes.createInfinityError();
      default -> throw TextFormat.createSyntaxError(text, kind);
    };
  }

  private static LocalDate readDate(Matcher matcher) {
    int yearGroup = matcher.start(DELIMITED_YEAR) >= 0 ? DELIMITED_YEAR : COMPACT_YEAR;
    int year = readInt(matcher, yearGroup);
    if (year == 0) {
      throw new DateTimeException("year 0 does not exist");
    }
    boolean isBeforeCommonEra =
        "BC".equalsIgnoreCase(matcher.group(ERA_BEFORE_ZONE))
            || "BC".equalsIgnoreCase(matcher.group(ERA_AFTER_ZONE));
    return LocalDate.of(
        isBeforeCommonEra ? 1 - year : year,
        readInt(matcher, yearGroup + 1),
        readInt(matcher, yearGroup + 2));
  }

  private static long readMicros(Matcher matcher) {
    int hour = readInt(matcher, HOUR);
    int minute = readInt(matcher, MINUTE);
    int second = readInt(matcher, SECOND);
    String meridiem = matcher.group(MERIDIEM);
    if (minute > 59 || second > 60 || (meridiem != null && hour > 12)) {
      throw new DateTimeException("time field out of range");
    }
    if (meridiem != null) {
      hour = hour % 12 + (meridiem.equalsIgnoreCase("PM") ? 12 : 0);
    }
    long micros = ((hour * 60L + minute) * 60 + second) * DateTimes.MICROS_PER_SECOND;
    String fraction = matcher.group(FRACTION);
    if (fraction != null) {
      micros += (long) Math.rint(Double.parseDouble("0." + fraction) * 1e6);
    }
    if (micros > DateTimes.MICROS_PER_DAY) {
      throw new DateTimeException("time is after 24:00:00");
    }
    return micros;
  }

  private static ZoneId readZone(
      Matcher matcher, Temporal time, String text, TypeKind kind, EvaluationContext context) {
    String zoneName = matcher.group(ZONE_NAME);
    if (zoneName != null) {
      try {
        return TimeZones.resolveAbbreviationOrName(zoneName, time);
      } catch (MuroException unknownZone) {
        throw zoneName.contains("/") ? unknownZone : TextFormat.createSyntaxError(text, kind);
      }
    }
    if (matcher.start(OFFSET_SIGN) < 0) {
      return context.getTimeZone();
    }
    if (readInt(matcher, OFFSET_HOURS) > MAX_OFFSET_HOURS) {
      throw createOffsetError(text);
    }
    int sign = matcher.group(OFFSET_SIGN).equals("-") ? -1 : 1;
    return ZoneOffset.ofHoursMinutesSeconds(
        sign * readInt(matcher, OFFSET_HOURS),
        sign * readInt(matcher, OFFSET_MINUTES),
        sign * readInt(matcher, OFFSET_SECONDS));
  }

  /** Returns 0 for a group that did not match. */
  private static int readInt(Matcher matcher, int group) {
    return matcher.start(group) < 0 ? 0 : Integer.parseInt(matcher.group(group));
  }

  static MuroException createOffsetError(String text) {
    return new MuroException(
        SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
        "time zone displacement out of range: \"" + text + "\"");
  }

  static MuroException createRangeError(String text) {
    return new MuroException(
        SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
  }
}
