package dev.muro.types.format;

import dev.muro.types.ZoneHistories;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.zone.ZoneRules;
import java.util.Locale;
import java.util.ResourceBundle;

/** The abbreviations of the IANA time zone database, which the JDK does not include. */
public final class ZoneNames {
  private static final ResourceBundle NAMES =
      ResourceBundle.getBundle("dev.muro.types.zone-names", Locale.ROOT);
  private static final DateTimeFormatter NUMERIC_NAME =
      DateTimeFormatter.ofPattern("x", Locale.ROOT);

  private ZoneNames() {}

  public static String getAbbreviation(ZonedDateTime time) {
    String zoneId = ZoneHistories.getName(time.getZone());
    if (zoneId.equals("Z")) {
      return "UTC";
    }
    ZoneRules rules = time.getZone().getRules();
    boolean isMeanTime =
        !rules.isFixedOffset() && rules.previousTransition(time.toInstant().plusNanos(1)) == null;
    String name = isMeanTime ? "LMT" : NUMERIC_NAME.format(time);
    if (NAMES.containsKey(zoneId)) {
      for (String entry : NAMES.getString(zoneId).split(",", -1)) {
        String[] fields = entry.split(" ", -1);
        if (Integer.parseInt(fields[1]) == time.getOffset().getTotalSeconds()
            && (fields.length == 2 || Long.parseLong(fields[2]) <= time.toEpochSecond())) {
          name = fields[0];
        }
      }
    }
    return name;
  }
}
