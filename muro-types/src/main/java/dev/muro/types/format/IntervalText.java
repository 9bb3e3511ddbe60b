package dev.muro.types.format;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.DateTimeField;
import dev.muro.types.DateTimes;
import dev.muro.types.Interval;
import dev.muro.types.IntervalField;
import dev.muro.types.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses intervals in PostgreSQL's and ISO 8601's syntax, and formats them in PostgreSQL's. */
final class IntervalText {
  private static final String NUMBER = "(?:\\d{1,20}(?:\\.\\d{0,20})?|\\.\\d{1,20})";
  private static final Pattern FIELD =
      Pattern.compile(
          "\\G *(?<sign>[+-]?) *(?:(?<hours>\\d{1,20}):(?<minutes>\\d{1,20})(?:(?<fraction>\\.\\d{0,20})|:(?<seconds>"
              + NUMBER
              + "))?(?![\\d.:])|(?<years>\\d{1,10})-(?<months>\\d{1,9})(?![^ ])|(?<amount>"
              + NUMBER
              + ")(?![\\d.-]) *(?<unit>[a-z]*+)|(?<word>[a-z]++)(?![-/.]))");
  private static final Pattern ISO_FIELD = Pattern.compile("\\G(T?)(-?" + NUMBER + ")([YMWDHS])");

  /** The alternative format without units, an empty time part, or a number with an exponent. */
  private static final Pattern OTHER_ISO_FORM =
      Pattern.compile(
          "P(?=.)(?:#[YMWD]){0,9}(?:#(?:-#){0,2})?(?:T(?:#[HMS]){0,9}(?:#(?::#){0,2})?)?"
              .replace("#", "-?" + NUMBER + "(?:[eE][+-]?\\d{1,3})?"));

  private static final int MONTHS_PER_YEAR = 12;

  private IntervalText() {}

  static String format(Interval interval) {
    StringBuilder text = new StringBuilder();
    long[] amounts = {
      interval.months() / MONTHS_PER_YEAR, interval.months() % MONTHS_PER_YEAR, interval.days()
    };
    String[] units = {" year", " mon", " day"};
    boolean isAfterNegativeField = false;
    for (int index = 0; index < amounts.length; index++) {
      long amount = amounts[index];
      if (amount != 0) {
        text.append(isAfterNegativeField && amount > 0 ? "+" : "").append(amount);
        text.append(units[index]).append(amount == 1 ? " " : "s ");
        isAfterNegativeField = amount < 0;
      }
    }
    if (interval.micros() != 0 || text.isEmpty()) {
      if (interval.micros() < 0 || isAfterNegativeField) {
        text.append(interval.micros() < 0 ? '-' : '+');
      }
      DateTimeText.appendTime(text, interval.micros());
    }
    return text.toString().trim();
  }

  /** A final number without a unit counts in {@code lastField}. */
  static Interval parse(String text, IntervalField lastField) {
    String trimmed = text.trim();
    try {
      return trimmed.startsWith("P") ? parseIso(trimmed) : parseFields(trimmed, lastField);
    } catch (ArithmeticException _) {
      throw new MuroException(
          SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"");
    }
  }

  private static Interval parseFields(String text, IntervalField lastField) {
    String body = text.toLowerCase(Locale.ROOT).replaceAll("[\\s\\p{Punct}&&[^-+.:/]]", " ").trim();
    boolean isNegated = false;
    Matcher matcher = FIELD.matcher(body);
    Interval total = Interval.ZERO;
    int end = 0;
    Set<DateTimeField> usedUnits = EnumSet.noneOf(DateTimeField.class);
    boolean needsHours = false;
    while (end < body.length() && matcher.find()) {
      end = matcher.end();
      if (matcher.group("word") != null) {
        checkWord(matcher, body, text);
        isNegated |= matcher.group("word").equals("ago");
        continue;
      }
      String defaultUnit = end == body.length() ? lastField.getKeyword() : "day";
      Set<DateTimeField> units = listUnits(matcher, defaultUnit, text);
      if (!Collections.disjoint(usedUnits, units)
          || (needsHours && !units.contains(DateTimeField.HOUR))) {
        throw TextFormat.createSyntaxError(text, TypeKind.INTERVAL);
      }
      usedUnits.addAll(units);
      // A number without a unit counts days only before hours.
      needsHours = "".equals(matcher.group("unit"));
      Interval field = readField(matcher, defaultUnit, text);
      total = total.add(matcher.group("sign").equals("-") ? field.negate() : field);
    }
    if (usedUnits.isEmpty() || end != body.length()) {
      throw TextFormat.createSyntaxError(text, TypeKind.INTERVAL);
    }
    return isNegated ? total.negate() : total;
  }

  /** Accepts {@code ago}, and a unit without a number, which PostgreSQL ignores. */
  private static void checkWord(Matcher matcher, String body, String text) {
    String word = matcher.group("word");
    boolean isDelimited =
        matcher.end() == body.length()
            || body.charAt(matcher.end()) == ' '
            || (body.charAt(matcher.end()) != '-' && DateTimeKeywords.isKeyword(word));
    boolean isUnit =
        DateTimeField.findByName(word)
            .filter(
                unit ->
                    unit.compareTo(DateTimeField.MILLENNIUM) <= 0 || word.startsWith("timezone"))
            .isPresent();
    if (!matcher.group("sign").isEmpty() || !isDelimited || !(isUnit || word.equals("ago"))) {
      throw TextFormat.createSyntaxError(text, TypeKind.INTERVAL);
    }
  }

  /** Returns the units that the matched field sets, and that no other field may set. */
  private static Set<DateTimeField> listUnits(Matcher matcher, String defaultUnit, String text) {
    if (matcher.group("amount") == null) {
      return matcher.group("years") != null
          ? EnumSet.of(DateTimeField.MONTH)
          : EnumSet.range(DateTimeField.MICROSECOND, DateTimeField.HOUR);
    }
    DateTimeField unit =
        DateTimeField.findByName(getUnitName(matcher, defaultUnit))
            .orElseThrow(() -> TextFormat.createSyntaxError(text, TypeKind.INTERVAL));
    boolean hasFraction = Double.parseDouble(matcher.group("amount")) % 1 != 0;
    return EnumSet.range(
        (unit == DateTimeField.SECOND && hasFraction) ? DateTimeField.MICROSECOND : unit, unit);
  }

  private static String getUnitName(Matcher matcher, String defaultUnit) {
    return matcher.group("unit").isEmpty() ? defaultUnit : matcher.group("unit");
  }

  /** Two numbers are minutes and seconds if the second has a fraction. */
  private static Interval readTime(Matcher matcher, String text) {
    String fraction = matcher.group("fraction");
    String hours = fraction == null ? matcher.group("hours") : "0";
    String minutes = matcher.group(fraction == null ? "minutes" : "hours");
    String seconds =
        fraction == null
            ? Objects.requireNonNullElse(matcher.group("seconds"), "0")
            : matcher.group("minutes") + fraction;
    if (Double.parseDouble(minutes) > 59 || Double.parseDouble(seconds) >= 61) {
      throw new ArithmeticException("minutes or seconds out of range");
    }
    return toInterval(hours, "hour", text)
        .add(toInterval(minutes, "minute", text))
        .add(
            new Interval(
                0,
                0,
                multiplyAndRound(
                    new BigDecimal(seconds), DateTimes.MICROS_PER_SECOND, RoundingMode.HALF_EVEN)));
  }

  private static Interval readField(Matcher matcher, String defaultUnit, String text) {
    if (matcher.group("hours") != null) {
      return readTime(matcher, text);
    }
    if (matcher.group("years") != null) {
      if (Integer.parseInt(matcher.group("months")) >= MONTHS_PER_YEAR) {
        throw new ArithmeticException("months out of range");
      }
      return toInterval(matcher.group("years"), "year", text)
          .add(toInterval(matcher.group("months"), "month", text));
    }
    return toInterval(matcher.group("amount"), getUnitName(matcher, defaultUnit), text);
  }

  private static Interval parseIso(String text) {
    Matcher matcher = ISO_FIELD.matcher(text).region(1, text.length());
    Interval total = Interval.ZERO;
    boolean isInTimePart = false;
    int end = 0;
    while (matcher.find()) {
      end = matcher.end();
      isInTimePart |= !matcher.group(1).isEmpty();
      String unit = matcher.group(3).equals("M") && !isInTimePart ? "month" : matcher.group(3);
      total = total.add(toInterval(matcher.group(2), unit, text));
    }
    if (end != text.length() && OTHER_ISO_FORM.matcher(text).matches()) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the ISO 8601 form of the interval \"" + text + "\" is not supported");
    }
    if (end != text.length()) {
      throw TextFormat.createSyntaxError(text, TypeKind.INTERVAL);
    }
    return total;
  }

  private static Interval toInterval(String amountText, String unitName, String text) {
    BigDecimal amount = new BigDecimal(amountText);
    return switch (DateTimeField.findByName(unitName).orElse(null)) {
      case MICROSECOND -> convertMicros(amount, 1);
      case MILLISECOND -> convertMicros(amount, 1000);
      case SECOND -> convertMicros(amount, DateTimes.MICROS_PER_SECOND);
      case MINUTE -> convertMicros(amount, DateTimes.MICROS_PER_MINUTE);
      case HOUR -> convertMicros(amount, DateTimes.MICROS_PER_HOUR);
      case DAY -> convertDays(amount, 1);
      case WEEK -> convertDays(amount, 7);
      case MONTH ->
          new Interval(amount.toBigInteger().intValueExact(), 0, 0)
              .add(convertDays(amount.remainder(BigDecimal.ONE), Interval.DAYS_PER_MONTH));
      case YEAR -> convertYears(amount, 1);
      case DECADE -> convertYears(amount, 10);
      case CENTURY -> convertYears(amount, 100);
      case MILLENNIUM -> convertYears(amount, 1000);
      case null, default -> throw TextFormat.createSyntaxError(text, TypeKind.INTERVAL);
    };
  }

  private static Interval convertMicros(BigDecimal amount, long microsPerUnit) {
    return new Interval(0, 0, multiplyAndRound(amount, microsPerUnit, RoundingMode.HALF_DOWN));
  }

  private static Interval convertDays(BigDecimal amount, int daysPerUnit) {
    BigDecimal days = amount.multiply(BigDecimal.valueOf(daysPerUnit));
    return new Interval(
        0,
        days.toBigInteger().intValueExact(),
        multiplyAndRound(
            days.remainder(BigDecimal.ONE), DateTimes.MICROS_PER_DAY, RoundingMode.HALF_DOWN));
  }

  private static Interval convertYears(BigDecimal amount, long yearsPerUnit) {
    return new Interval(
        Math.toIntExact(
            multiplyAndRound(amount, yearsPerUnit * MONTHS_PER_YEAR, RoundingMode.HALF_EVEN)),
        0,
        0);
  }

  private static long multiplyAndRound(BigDecimal amount, long factor, RoundingMode mode) {
    return amount.multiply(BigDecimal.valueOf(factor)).setScale(0, mode).longValueExact();
  }
}
