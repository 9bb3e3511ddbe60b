package dev.muro.types;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The units of interval literals, {@code date_trunc} and {@code extract}, with their synonyms. */
public enum DateTimeField {
  MICROSECOND("microsecond", "microseconds", "usec", "usecs", "usecond", "useconds", "us"),
  MILLISECOND("millisecond", "milliseconds", "msec", "msecs", "msecond", "mseconds", "ms"),
  SECOND("second", "seconds", "sec", "secs", "s"),
  MINUTE("minute", "minutes", "min", "mins", "m"),
  HOUR("hour", "hours", "hr", "hrs", "h"),
  DAY("day", "days", "d"),
  WEEK("week", "weeks", "w"),
  MONTH("month", "months", "mon", "mons"),
  QUARTER("quarter", "qtr"),
  YEAR("year", "years", "yr", "yrs", "y"),
  DECADE("decade", "decades", "dec", "decs"),
  CENTURY("century", "centuries", "c", "cent"),
  MILLENNIUM("millennium", "millennia", "millenniums", "mil", "mils"),
  DAY_OF_WEEK("dow"),
  ISO_DAY_OF_WEEK("isodow"),
  DAY_OF_YEAR("doy"),
  ISO_YEAR("isoyear"),
  EPOCH("epoch"),
  TIME_ZONE("timezone"),
  TIME_ZONE_HOUR("timezone_hour"),
  TIME_ZONE_MINUTE("timezone_minute"),
  JULIAN("julian", "j", "jd");

  private static final Map<String, DateTimeField> UNITS_BY_NAME = new HashMap<>();

  static {
    for (DateTimeField unit : values()) {
      for (String name : unit.names.split(" ", -1)) {
        UNITS_BY_NAME.put(name, unit);
      }
    }
  }

  private final String names;

  DateTimeField(String... names) {
    this.names = String.join(" ", names);
  }

  /** Returns the unit that {@code name} denotes, ignoring case. */
  public static Optional<DateTimeField> findByName(String name) {
    return Optional.ofNullable(UNITS_BY_NAME.get(name.toLowerCase(Locale.ROOT)));
  }
}
