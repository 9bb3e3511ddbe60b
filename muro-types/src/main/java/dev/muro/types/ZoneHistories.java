package dev.muro.types;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.ResourceBundle;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Gives the zones that the JDK merges with a neighbor their own early history. The later rules
 * remain the JDK's. A provider cannot redefine an identifier, so those of these zones have a
 * prefix.
 */
public final class ZoneHistories extends ZoneRulesProvider {
  private static final String ID_PREFIX = "backzone/";
  private static final Instant HISTORY_END = Instant.parse("1997-01-01T00:00:00Z");
  private static final ResourceBundle HISTORIES =
      ResourceBundle.getBundle("dev.muro.types.zone-history", Locale.ROOT);

  static {
    registerProvider(new ZoneHistories());
  }

  private ZoneHistories() {}

  /** Returns the zone whose {@link #getName} is {@code name}. */
  public static ZoneId getZone(String name) {
    return ZoneId.of(HISTORIES.containsKey(name) ? ID_PREFIX + name : name);
  }

  /** Returns the IANA name or the ISO offset of {@code zone}. */
  public static String getName(ZoneId zone) {
    return zone.getId().replace(ID_PREFIX, "");
  }

  @Override
  protected Set<String> provideZoneIds() {
    return HISTORIES.keySet().stream().map(ID_PREFIX::concat).collect(Collectors.toSet());
  }

  @Override
  protected ZoneRules provideRules(String zoneId, boolean forCaching) {
    String name = zoneId.substring(ID_PREFIX.length());
    List<ZoneOffsetTransition> transitions = parseHistory(HISTORIES.getString(name));
    ZoneRules jdkRules = ZoneId.of(name).getRules();
    jdkRules.getTransitions().stream()
        .filter(transition -> !transition.getInstant().isBefore(HISTORY_END))
        .forEach(transitions::add);
    ZoneOffset firstOffset = transitions.getFirst().getOffsetBefore();
    return ZoneRules.of(
        firstOffset, firstOffset, List.of(), transitions, jdkRules.getTransitionRules());
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
    return new TreeMap<>(Map.of("1", provideRules(zoneId, false)));
  }

  private static List<ZoneOffsetTransition> parseHistory(String history) {
    String[] fields = history.split(" ", -1);
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    for (int index = 1; index < fields.length; index += 2) {
      ZoneOffset before = ZoneOffset.ofTotalSeconds(Integer.parseInt(fields[index - 1]));
      transitions.add(
          ZoneOffsetTransition.of(
              LocalDateTime.ofEpochSecond(Long.parseLong(fields[index]), 0, before),
              before,
              ZoneOffset.ofTotalSeconds(Integer.parseInt(fields[index + 1]))));
    }
    return transitions;
  }
}
