package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.ResourceBundle;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Resolves the time zone names that PostgreSQL accepts. */
public final class TimeZones {
  private static final Pattern POSIX_OFFSET =
      Pattern.compile("(?:[a-z]{3,}|<[^>]*>)?([+-]?)(\\d{1,2})(?::(\\d{2}))?");

  /** Also has seconds, any name, and the name, offset and rules of summer time. */
  private static final Pattern POSIX_ZONE =
      Pattern.compile(
          "(?:<[^>]*>|[^\\d,+-]*+)OFFSET(?:(?:<[^>]*>|[^\\d,+:-][^\\d,+-]*+)(?:OFFSET)?(?:(?:,[jm]?\\d[\\d.]*+(?:/OFFSET)?){2})?)?"
              .replace("OFFSET", "[+-]?0*(?:16[0-7]|1[0-5]\\d|\\d\\d?)(?::[0-5]?\\d){0,2}"));

  private static final ResourceBundle ABBREVIATIONS =
      ResourceBundle.getBundle("dev.muro.types.zone-abbreviations", Locale.ROOT);
  private static final int MOSCOW_OFFSET_SECONDS = 3 * 3600;
  private static final Map<String, String> IDS_BY_LOWER_CASE_NAME =
      ZoneId.getAvailableZoneIds().stream()
          .collect(Collectors.toMap(id -> id.toLowerCase(Locale.ROOT), Function.identity()));

  private TimeZones() {}

  public static boolean isAbbreviation(String name) {
    return ABBREVIATIONS.containsKey(name.toLowerCase(Locale.ROOT));
  }

  /**
   * Resolves a zone in a literal or in AT TIME ZONE, where an abbreviation takes precedence.
   *
   * @param time the {@link Instant} or {@link LocalDateTime} to which the zone will be applied
   */
  public static ZoneId resolveAbbreviationOrName(String name, Temporal time) {
    String abbreviation = name.toLowerCase(Locale.ROOT);
    if (ABBREVIATIONS.containsKey(abbreviation)) {
      ZoneId zone = ZoneId.of(ABBREVIATIONS.getString(abbreviation));
      return abbreviation.equals("msk") ? getMoscowStandardOffset(zone, time) : zone;
    }
    return findByName(name)
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized"));
  }

  /**
   * Finds an IANA name in any case, or a POSIX offset such as UTC+3, which is west of Greenwich.
   * Fails with 0A000 for another POSIX zone, such as CET-1CEST.
   */
  public static Optional<ZoneId> findByName(String name) {
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    String id =
        IDS_BY_LOWER_CASE_NAME.get(lowerCaseName.equals("roc") ? "asia/taipei" : lowerCaseName);
    if (id != null) {
      return Optional.of(ZoneHistories.getZone(id));
    }
    if (List.of("est", "mst", "hst").contains(lowerCaseName)) {
      // The JDK omits these IANA names.
      return Optional.of(ZoneId.of(ABBREVIATIONS.getString(lowerCaseName)));
    }
    Optional<ZoneId> offset = findPosixOffset(lowerCaseName);
    if (offset.isEmpty() && POSIX_ZONE.matcher(lowerCaseName).matches()) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED, "the POSIX time zone \"" + name + "\" is not supported");
    }
    return offset;
  }

  private static Optional<ZoneId> findPosixOffset(String lowerCaseName) {
    Matcher matcher = POSIX_OFFSET.matcher(lowerCaseName);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    int sign = matcher.group(1).equals("-") ? 1 : -1;
    int minutes = matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3));
    try {
      return Optional.of(
          ZoneOffset.ofHoursMinutes(sign * Integer.parseInt(matcher.group(2)), sign * minutes));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  /** Unlike the other abbreviations that a zone defines, MSK excludes its zone's summer time. */
  private static ZoneOffset getMoscowStandardOffset(ZoneId zone, Temporal time) {
    Instant instant =
        time instanceof LocalDateTime local
            ? local.atZone(zone).withLaterOffsetAtOverlap().toInstant()
            : (Instant) time;
    return ZoneOffset.ofTotalSeconds(
        Math.max(
            MOSCOW_OFFSET_SECONDS, zone.getRules().getStandardOffset(instant).getTotalSeconds()));
  }
}
