package dev.muro.common;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where a lost site's work goes. Placement, elections and the clients' configuration must
 * agree on it, so measurement noise must not decide between equally near sites.
 */
public final class StandbyRule {
  /** Round trips that differ by less count as equal. */
  public static final long TOLERANCE_NANOS = 500_000;

  private StandbyRule() {}

  /** Returns the lowest of the keys with the shortest round trip, or null for an empty map. */
  public static <K extends Comparable<K>> @Nullable K chooseStandby(Map<K, Long> roundTripNanos) {
    long shortestNanos = Long.MAX_VALUE;
    for (long nanos : roundTripNanos.values()) {
      shortestNanos = Math.min(shortestNanos, nanos);
    }
    K standby = null;
    for (Map.Entry<K, Long> entry : roundTripNanos.entrySet()) {
      if (entry.getValue() - shortestNanos < TOLERANCE_NANOS
          && (standby == null || entry.getKey().compareTo(standby) < 0)) {
        standby = entry.getKey();
      }
    }
    return standby;
  }
}
