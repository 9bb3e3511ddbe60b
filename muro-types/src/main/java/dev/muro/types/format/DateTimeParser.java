package dev.muro.types.format;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.DateTimes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Infinities;
import dev.muro.types.SessionValues;
import dev.muro.types.TimeZones;
import dev.muro.types.TypeKind;
import dev.muro.types.format.DateTimeToken.Kind;
import dev.muro.types.format.LiteralFields.Field;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses dates, times and timestamps token by token, as PostgreSQL does. */
final class DateTimeParser {
  static final int MAX_OFFSET_HOURS = 15;

  private static final Pattern OFFSET = Pattern.compile("[+-](\\d++)(?::(\\d*+)(?::(\\d*+))?)?");

  private final String text;
  private final TypeKind kind;
  private final EvaluationContext context;
  private final LiteralFields fields;

  /** The word that gives the unit of the next number, or an empty string. */
  private String label = "";

  /**
   * The word {@code epoch} or that of an infinity, which overrides the fields. A later word such as
   * {@code today}, or a labeled number, cancels it.
   */
  private @Nullable String specialValue;

  /** Gives the literal's zone for its local time. */
  private @Nullable Function<Temporal, ZoneId> zoneResolver;

  private boolean needsDateForZone;
  private boolean dependsOnContext;

  private DateTimeParser(String text, TypeKind kind, EvaluationContext context) {
    this.text = text;
    this.kind = kind;
    this.context = context;
    fields =
        new LiteralFields(
            text,
            kind,
            () -> useContext().getSettings().getOrDefault(SessionValues.DATE_STYLE, ""));
  }

  static Object parse(String text, TypeKind kind, EvaluationContext context) {
    Object canonical = CanonicalTimestamps.parseValue(text, kind, context.getTimeZone());
    return canonical != null ? canonical : new DateTimeParser(text, kind, context).parseDateTime();
  }

  /** Parses a time of day. A date before it and a zone after it are only validated. */
  static LocalTime parseTime(String text, EvaluationContext context) {
    DateTimeParser parser = new DateTimeParser(text, TypeKind.TIME, context);
    parser.readTokens();
    long micros = parser.fields.toMicros();
    if (parser.fields.hasDateField() || parser.needsDateForZone) {
      var _ = parser.fields.toDate();
    }
    parser.fields.checkSyntax(parser.fields.hasTime());
    return DateTimes.toTime(micros);
  }

  /** Returns whether {@code text} has the same value, or the same error, in every session. */
  static boolean isContextIndependent(String text, TypeKind kind) {
    if (CanonicalTimestamps.parseValue(text, kind, null) != null) {
      return true;
    }
    DateTimeParser parser = new DateTimeParser(text, kind, EvaluationContext.EMPTY);
    try {
      var _ = parser.parseDateTime();
    } catch (MuroException _) {
      // The caller gets the error when it parses the text.
    }
    return !parser.dependsOnContext;
  }

  private EvaluationContext useContext() {
    dependsOnContext = true;
    return context;
  }

  private Object parseDateTime() {
    readTokens();
    long micros = fields.toMicros();
    if (specialValue != null) {
      var _ = fields.findDate();
      return specialValue.equals("epoch")
          ? parse("1970-01-01 UTC", kind, context)
          : Infinities.getValue(kind, specialValue.equals("infinity"));
    }
    LocalDate date = fields.toDate();
    LocalDateTime timestamp = date.atStartOfDay().plus(micros, ChronoUnit.MICROS);
    return switch (kind) {
      case DATE -> DateTimes.toDate(date.toEpochDay());
      case TIMESTAMP -> DateTimes.checkRange(timestamp);
      default ->
          DateTimes.toInstant(
              timestamp.minusHours(fields.hasField(Field.SUMMER_TIME) ? 1 : 0),
              zoneResolver == null ? useContext().getTimeZone() : zoneResolver.apply(timestamp));
    };
  }

  private void readTokens() {
    List<DateTimeToken> tokens = DateTimeToken.splitLiteral(text);
    for (int index = 0; index < tokens.size(); index++) {
      String token = tokens.get(index).text();
      boolean allowsDate =
          kind != TypeKind.TIME
              || (index == 0
                  && tokens.size() > 1
                  && (tokens.get(1).kind() == Kind.TIME
                      || tokens.getLast().kind() == Kind.COMPOUND));
      switch (tokens.get(index).kind()) {
        case TIME -> {
          consumeTimeLabel();
          fields.readDelimitedTime(token);
        }
        case COMPOUND -> readCompound(token, allowsDate);
        case NUMBER -> {
          if (kind == TypeKind.TIME && allowsDate && token.contains(".")) {
            fields.readDelimitedDate(token);
          } else {
            readNumber(token);
          }
        }
        case OFFSET -> readOffset(token);
        case WORD -> {
          if (token.equals("t")) {
            fields.checkSyntax(
                (kind == TypeKind.TIME || fields.hasDate())
                    && index + 1 < tokens.size()
                    && Character.isDigit(tokens.get(index + 1).text().charAt(0)));
          }
          readWord(token);
        }
      }
    }
    fields.checkSyntax(
        !fields.hasField(Field.SUMMER_TIME) || (zoneResolver != null && !needsDateForZone));
  }

  private void consumeTimeLabel() {
    fields.checkSyntax(label.isEmpty() || label.equals("t"));
    label = "";
  }

  private void readNumber(String token) {
    if (!label.isEmpty()) {
      fields.readLabeledNumber(label, token);
      specialValue = null;
      label = "";
    } else if (kind == TypeKind.TIME) {
      fields.readCompactTime(token);
    } else {
      fields.readNumber(token);
    }
  }

  /** Reads a date, the name of a zone, or a number with a negative offset. */
  private void readCompound(String token, boolean allowsDate) {
    if (allowsDate
        && label.isEmpty()
        && !(fields.hasField(Field.MONTH) && fields.hasField(Field.DAY))) {
      fields.readDelimitedDate(token);
    } else if (label.isEmpty() && !Character.isDigit(token.charAt(0))) {
      readZoneName(token);
    } else {
      int signIndex = token.indexOf('-');
      fields.checkSyntax(signIndex > 0);
      readOffset(token.substring(signIndex));
      if (label.isEmpty() && kind != TypeKind.TIME) {
        fields.readCompactNumber(token.substring(0, signIndex));
      } else {
        fields.checkSyntax(label.isEmpty() || label.equals("t") || label.startsWith("j"));
        readNumber(token.substring(0, signIndex));
      }
    }
  }

  private void readWord(String word) {
    switch (word) {
      case "at", "on" -> {}
      case "am", "pm" -> fields.setField(Field.MERIDIEM_HOURS, word.equals("pm") ? 12 : 0);
      case "ad", "bc" -> fields.setField(Field.ERA_SIGN, word.equals("bc") ? -1 : 1);
      case "dst" -> fields.setField(Field.SUMMER_TIME, 1);
      case "allballs" -> setTime(Instant.EPOCH.atZone(ZoneOffset.UTC));
      case "now" -> {
        if (kind == TypeKind.TIME) {
          fields.setTime(getCurrentTime().toLocalTime());
        } else {
          setTime(getCurrentTime());
          fields.setDate(getCurrentTime().toLocalDate());
        }
      }
      default -> {
        if (DateTimeKeywords.LABELS.contains(word)) {
          label = word;
        } else if (kind == TypeKind.TIME || !tryReadDateWord(word)) {
          fields.checkSyntax(
              TimeZones.isAbbreviation(word) || TimeZones.findByName(word).isPresent());
          readZoneName(word);
        }
      }
    }
  }

  private boolean tryReadDateWord(String word) {
    int dayIndex = List.of("yesterday", "today", "tomorrow").indexOf(word);
    if (dayIndex >= 0) {
      fields.setDate(getCurrentTime().toLocalDate().plusDays(dayIndex - 1L));
      specialValue = null;
    } else if (List.of("epoch", "infinity", "-infinity").contains(word)) {
      fields.setField(Field.SPECIAL_VALUE, 0);
      specialValue = word;
    } else if (DateTimeKeywords.WEEKDAYS.contains(word)) {
      fields.setField(Field.WEEKDAY, 0);
    } else if (DateTimeKeywords.findMonth(word) > 0) {
      fields.setNamedMonth(DateTimeKeywords.findMonth(word));
    } else {
      return false;
    }
    return true;
  }

  private ZonedDateTime getCurrentTime() {
    return useContext().getTransactionTime().atZone(context.getTimeZone());
  }

  private void setTime(ZonedDateTime time) {
    fields.setTime(time.toLocalTime());
    setZone(_ -> time.getOffset());
    specialValue = null;
  }

  private void setZone(Function<Temporal, ZoneId> resolver) {
    fields.checkSyntax(zoneResolver == null);
    zoneResolver = resolver;
  }

  private void readZoneName(String name) {
    needsDateForZone =
        !TimeZones.isAbbreviation(name)
            && !TimeZones.resolveAbbreviationOrName(name, Instant.EPOCH).getRules().isFixedOffset();
    setZone(time -> TimeZones.resolveAbbreviationOrName(name, time));
  }

  private void readOffset(String token) {
    Matcher matcher = OFFSET.matcher(token);
    fields.checkSyntax(matcher.lookingAt());
    int hours = parseOffsetField(matcher.group(1));
    int minutes = parseOffsetField(matcher.group(2));
    int seconds = parseOffsetField(matcher.group(3));
    if (matcher.end(1) == token.length() && token.length() > 3) {
      minutes = hours % 100;
      hours /= 100;
    }
    if (hours > MAX_OFFSET_HOURS || minutes > 59 || seconds > 59) {
      throw createOffsetError(text);
    }
    fields.checkSyntax(matcher.end() == token.length());
    ZoneOffset offset =
        ZoneOffset.ofTotalSeconds(
            ((hours * 60 + minutes) * 60 + seconds) * (token.startsWith("-") ? -1 : 1));
    setZone(_ -> offset);
  }

  /** Returns 0 for absent {@code digits}, and saturates on overflow. */
  private static int parseOffsetField(@Nullable String digits) {
    return digits == null ? 0 : (int) Double.parseDouble("0" + digits);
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
