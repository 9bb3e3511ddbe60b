package dev.muro.types.format;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.DateTimes;
import dev.muro.types.Interval;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A template of {@code to_char}, {@code to_date} or {@code to_timestamp}. */
public record DateTimeTemplate(List<Item> items) {
  private static final String KEYWORDS =
      "A\\.D\\.|B\\.C\\.|"
          + "A\\.M\\.|P\\.M\\.|AM|PM|AD|BC|CC|DAY|DDD|DD|DY|D|FF[1-6]|FX|HH24|HH12|HH|IDDD|ID|IW|IYYY|IYY|IY|I|J|MI"
          + "|MM|MONTH|MON|MS|OF|Q|RM|SSSSS|SSSS|SS|TZH|TZM|TZ|US|WW|W|Y,YYY|YYYY|YYY|YY|Y";

  /** Group 1 is the text between the quotes. */
  static final String QUOTED_TEXT = "\"((?:[^\"\\\\]|\\\\.?)*+)\"?";

  private static final Pattern ITEM =
      Pattern.compile(
          QUOTED_TEXT
              + "|(?:(FM|fm|TM|tm)?+(Month|Mon|Day|Dy|"
              + KEYWORDS
              + "|"
              + KEYWORDS.toLowerCase(Locale.ROOT)
              + ")(?:(TH|th)|SP)?)|(FM|fm|TM|tm)|\\\\\"|.",
          Pattern.DOTALL);
  private static final int MAX_LENGTH = 4096;
  private static final int NAME_WIDTH = 9;

  /**
   * A field or a literal.
   *
   * @param text the keyword as it is written, or the literal
   * @param keyword in upper case; empty for a literal
   * @param ordinalSuffix TH, th or empty
   */
  public record Item(
      String text, String keyword, boolean isPadded, String ordinalSuffix, boolean isQuoted) {}

  public static DateTimeTemplate parse(String template) {
    checkLength(template);
    List<Item> items = new ArrayList<>();
    for (Matcher matcher = ITEM.matcher(template); matcher.find(); ) {
      String field = matcher.group(3);
      if (field != null) {
        String keyword = field.toUpperCase(Locale.ROOT);
        // TM removes only the padding of names.
        boolean isPadded =
            matcher.group(2) == null
                || (matcher.group(2).equalsIgnoreCase("TM") && !keyword.matches("MONTH|DAY"));
        items.add(
            new Item(field, keyword, isPadded, Objects.toString(matcher.group(4), ""), false));
      } else if (matcher.group(5) == null && !readLiteral(matcher).isEmpty()) {
        items.add(new Item(readLiteral(matcher), "", true, "", matcher.group(1) != null));
      }
    }
    return new DateTimeTemplate(items);
  }

  /** Returns the text of a {@link #QUOTED_TEXT}, of an escaped quote or of another character. */
  static String readLiteral(Matcher matcher) {
    return matcher.group(1) != null
        ? matcher.group(1).replaceAll("(?s)\\\\(.)", "$1")
        : matcher.group().replace("\\\"", "\"");
  }

  static void checkLength(String template) {
    if (template.length() > MAX_LENGTH) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a template may have at most " + MAX_LENGTH + " characters");
    }
  }

  static MuroException createUnsupportedError(String keyword) {
    return new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED, "template pattern " + keyword + " is not supported here");
  }

  /** Formats a timestamp, a timestamptz in {@code zone}, or an interval. */
  public String formatValue(Object value, ZoneId zone, Supplier<@Nullable String> zoneNames) {
    StringBuilder result = new StringBuilder();
    for (Item item : items) {
      if (item.keyword().equals("FX")) {
        continue;
      }
      result.append(
          item.keyword().isEmpty()
              ? item.text()
              : switch (value) {
                case Interval interval -> formatIntervalField(item, interval);
                case Instant instant -> {
                  String name = item.keyword().equals("TZ") ? zoneNames.get() : null;
                  yield name == null
                      ? formatField(item, instant.atZone(zone))
                      : applyCase(item, name);
                }
                default ->
                    item.keyword().equals("TZ")
                        ? ""
                        : formatField(item, ((LocalDateTime) value).atZone(ZoneOffset.UTC));
              });
    }
    return result.toString();
  }

  private static String formatIntervalField(Item item, Interval interval) {
    return switch (item.keyword()) {
      case "YYYY", "YYY", "YY", "Y" -> formatYear(item, interval.months() / 12);
      case "MM" -> formatNumber(item, interval.months() % 12, 2);
      case "DD" -> formatNumber(item, interval.days(), interval.days() < 0 ? 1 : 2);
      default -> formatTimeField(item, interval.micros());
    };
  }

  private static int toYearOfEra(int prolepticYear) {
    return prolepticYear > 0 ? prolepticYear : 1 - prolepticYear;
  }

  private static String formatField(Item item, ZonedDateTime time) {
    int year = toYearOfEra(time.getYear());
    int offsetMinutes = Math.abs(time.getOffset().getTotalSeconds()) / 60;
    String offsetSign = time.getOffset().getTotalSeconds() < 0 ? "-" : "+";
    return switch (item.keyword()) {
      case "YYYY", "YYY", "YY", "Y" -> formatYear(item, year);
      case "IYYY", "IYY", "IY", "I" ->
          formatYear(item, toYearOfEra(time.get(IsoFields.WEEK_BASED_YEAR)));
      case "A.D.", "B.C." -> applyCase(item, time.getYear() > 0 ? "A.D." : "B.C.");
      case "AD", "BC" -> applyCase(item, time.getYear() > 0 ? "AD" : "BC");
      case "CC" -> formatNumber(item, Math.ceilDiv(year, 100) * (time.getYear() > 0 ? 1L : -1L), 2);
      case "Q" -> formatNumber(item, time.get(IsoFields.QUARTER_OF_YEAR), 1);
      case "MM" -> formatNumber(item, time.getMonthValue(), 2);
      case "MONTH", "MON" -> formatName(item, time.getMonth().name(), item.keyword().equals("MON"));
      case "DAY", "DY" -> formatName(item, time.getDayOfWeek().name(), item.keyword().equals("DY"));
      case "DDD" -> formatNumber(item, time.getDayOfYear(), 3);
      case "DD" -> formatNumber(item, time.getDayOfMonth(), 2);
      case "D" -> formatNumber(item, time.getDayOfWeek().getValue() % 7 + 1L, 1);
      case "ID" -> formatNumber(item, time.getDayOfWeek().getValue(), 1);
      case "W" -> formatNumber(item, Math.ceilDiv(time.getDayOfMonth(), 7), 1);
      case "WW" -> formatNumber(item, Math.ceilDiv(time.getDayOfYear(), 7), 2);
      case "IW" -> formatNumber(item, time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), 2);
      case "J" -> formatNumber(item, time.getLong(JulianFields.JULIAN_DAY), 1);
      case "TZ" -> applyCase(item, ZoneNames.getAbbreviation(time));
      case "TZH" -> offsetSign + padNumber(offsetMinutes / 60, 2);
      case "TZM" -> padNumber(offsetMinutes % 60, 2);
      case "OF" ->
          offsetSign
              + padNumber(offsetMinutes / 60, item.isPadded() ? 2 : 0)
              + (offsetMinutes % 60 == 0 ? "" : ":" + padNumber(offsetMinutes % 60, 2));
      default -> formatTimeField(item, DateTimes.toMicros(time.toLocalTime()));
    };
  }

  private static String formatTimeField(Item item, long micros) {
    long hour = micros / DateTimes.MICROS_PER_HOUR;
    return switch (item.keyword()) {
      case "HH24" -> formatNumber(item, hour, 2);
      case "HH", "HH12" -> formatNumber(item, hour % 12 == 0 ? 12 : hour % 12, 2);
      case "MI" -> formatNumber(item, micros / DateTimes.MICROS_PER_MINUTE % 60, 2);
      case "SS" -> formatNumber(item, micros / DateTimes.MICROS_PER_SECOND % 60, 2);
      case "SSSS", "SSSSS" -> formatNumber(item, micros / DateTimes.MICROS_PER_SECOND, 1);
      case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
          formatFraction(item, micros % DateTimes.MICROS_PER_SECOND);
      case "AM", "PM" -> applyCase(item, hour % 24 < 12 ? "AM" : "PM");
      case "A.M.", "P.M." -> applyCase(item, hour % 24 < 12 ? "A.M." : "P.M.");
      default -> throw createUnsupportedError(item.text());
    };
  }

  static int getFractionWidth(String keyword) {
    return switch (keyword) {
      case "MS" -> 3;
      case "US" -> 6;
      default -> keyword.charAt(2) - '0';
    };
  }

  private static String formatYear(Item item, int year) {
    int width = item.keyword().length();
    return formatNumber(item, width == 4 ? year : year % Math.powExact(10, width), width);
  }

  private static String formatFraction(Item item, long micros) {
    int width = getFractionWidth(item.keyword());
    long value = micros / Math.powExact(10, 6 - width);
    return addOrdinalSuffix(item, value, padNumber(value, value < 0 ? width - 1 : width));
  }

  private static String formatNumber(Item item, long value, int width) {
    return addOrdinalSuffix(item, value, padNumber(value, item.isPadded() ? width : 0));
  }

  private static String padNumber(long value, int digitCount) {
    String digits = Long.toString(Math.abs(value));
    return (value < 0 ? "-" : "") + "0".repeat(Math.max(0, digitCount - digits.length())) + digits;
  }

  private static String addOrdinalSuffix(Item item, long value, String number) {
    if (item.ordinalSuffix().isEmpty()) {
      return number;
    }
    int last = (int) Math.abs(value % 10);
    String suffix =
        List.of("th", "st", "nd", "rd")
            .get((last > 3 || Math.abs(value % 100) / 10 == 1) ? 0 : last);
    return number + (item.ordinalSuffix().equals("TH") ? suffix.toUpperCase(Locale.ROOT) : suffix);
  }

  private static String formatName(Item item, String name, boolean isAbbreviated) {
    return applyCase(
        item,
        isAbbreviated
            ? name.substring(0, 3)
            : name + " ".repeat(item.isPadded() ? NAME_WIDTH - name.length() : 0));
  }

  /** Writes {@code upperCase} in the case of the item's keyword. */
  private static String applyCase(Item item, String upperCase) {
    int keptLength = Character.isUpperCase(item.text().charAt(0)) ? 1 : 0;
    return item.text().equals(item.keyword())
        ? upperCase
        : upperCase.substring(0, keptLength)
            + upperCase.substring(keptLength).toLowerCase(Locale.ROOT);
  }
}
