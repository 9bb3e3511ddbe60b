package dev.muro.pgwire.settings;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.TimeZones;
import dev.muro.types.ZoneHistories;
import dev.muro.types.format.TextFormat;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and normalizes the values of configuration parameters. */
final class SettingValues {
  private static final Pattern DURATION =
      Pattern.compile("(\\d{1,12}(?:\\.\\d{0,9})?) *(ms|s|min|h|d)?");
  private static final Pattern FRACTION = Pattern.compile("0|0?\\.\\d{1,9}|1(?:\\.0{1,9})?");
  private static final Pattern OFFSET_HOURS = Pattern.compile("[+-]?\\d{1,2}(?:\\.\\d{1,3})?");

  /** From the largest unit to the smallest. */
  private static final List<Map.Entry<String, Integer>> MILLIS_BY_UNIT =
      List.of(
          Map.entry("d", 86_400_000),
          Map.entry("h", 3_600_000),
          Map.entry("min", 60_000),
          Map.entry("s", 1000),
          Map.entry("ms", 1));

  private SettingValues() {}

  static int parseMillis(String name, String value) {
    Matcher matcher = DURATION.matcher(value.trim());
    if (!matcher.matches()) {
      throw createInvalidValueError(name, value);
    }
    double millis = Double.parseDouble(matcher.group(1));
    for (Map.Entry<String, Integer> unit : MILLIS_BY_UNIT) {
      if (unit.getKey().equals(matcher.group(2))) {
        millis *= unit.getValue();
      }
    }
    if (millis > Integer.MAX_VALUE) {
      throw createInvalidValueError(name, value);
    }
    return (int) Math.rint(millis);
  }

  /** Shows the duration in the largest unit that divides it. */
  static String normalizeDuration(String name, String value) {
    int millis = parseMillis(name, value);
    return MILLIS_BY_UNIT.stream()
        .filter(unit -> millis != 0 && millis % unit.getValue() == 0)
        .map(unit -> millis / unit.getValue() + unit.getKey())
        .findFirst()
        .orElse("0");
  }

  /** Accepts a decimal number from 0 to 1. */
  static String normalizeFraction(String name, String value) {
    if (!FRACTION.matcher(value).matches()) {
      throw createInvalidValueError(name, value);
    }
    return value;
  }

  static String normalizeBoolean(String name, String value) {
    try {
      return (Boolean) TextFormat.parse(value, SqlType.BOOLEAN, EvaluationContext.EMPTY)
          ? "on"
          : "off";
    } catch (MuroException _) {
      throw createInvalidValueError(name, value);
    }
  }

  /** SQL_ASCII asks for no conversion, so it is UTF-8 too. psql sends it in the C locale. */
  static String normalizeEncoding(String name, String value) {
    return switch (value.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]", "")) {
      case "UTF8", "UNICODE" -> "UTF8";
      case "SQLASCII" -> "SQL_ASCII";
      default -> throw createUnsupportedValueError(name, value);
    };
  }

  /** The last field order in {@code value} applies. */
  static String normalizeDateStyle(String name, String value) {
    String fieldOrder = "MDY";
    for (String word : value.toUpperCase(Locale.ROOT).split(",", -1)) {
      switch (word.trim()) {
        case "ISO" -> {}
        case "MDY", "DMY", "YMD" -> fieldOrder = word.trim();
        default -> throw createUnsupportedValueError(name, value);
      }
    }
    return "ISO, " + fieldOrder;
  }

  static String normalizeSearchPath(String name, String value) {
    var _ = SearchPath.parse(value);
    return value;
  }

  /** Gives a fixed offset in POSIX syntax, in which the sign is reversed. */
  static String normalizeTimeZone(String name, String value) {
    if (!OFFSET_HOURS.matcher(value).matches()) {
      ZoneId zone = parseTimeZone(name, value);
      return zone instanceof ZoneOffset
          ? value.toUpperCase(Locale.ROOT)
          : ZoneHistories.getName(zone);
    }
    long minutes = Math.round(Double.parseDouble(value) * 60);
    String magnitude =
        String.format(Locale.ROOT, "%02d:%02d", Math.abs(minutes / 60), Math.abs(minutes % 60))
            .replace(":00", "");
    return normalizeTimeZone(
        name, (minutes < 0 ? "<-%1$s>+%1$s" : "<+%1$s>-%1$s").formatted(magnitude));
  }

  static ZoneId parseTimeZone(String name, String value) {
    return TimeZones.findByName(value).orElseThrow(() -> createInvalidValueError(name, value));
  }

  static MuroException createInvalidValueError(String name, String value) {
    return new MuroException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid value for parameter \"" + name + "\": \"" + value + "\"");
  }

  static MuroException createUnsupportedValueError(String name, String value) {
    return new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "value \"" + value + "\" for parameter \"" + name + "\" is not supported");
  }
}
