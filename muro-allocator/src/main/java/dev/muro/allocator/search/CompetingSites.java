package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sites that have recently been a group's busiest, while the clients of its previous leader
 * site continued. All keep their copies, so that the leader can follow the spikes without copying.
 */
final class CompetingSites {
  /** Several spikes long. A further copy costs about 1% of what a spike at its site gains. */
  private static final double RETENTION_SECONDS = 900;

  /** Half of the time for which spikes must have lasted before sites compete. */
  private static final double MIN_SPIKE_SECONDS = 20;

  private final Map<SiteId, Double> lastBusiestSeconds = new TreeMap<>();

  void recordBusiestSite(SiteId site, double nowSeconds) {
    lastBusiestSeconds.put(site, nowSeconds);
  }

  /** Returns whether several sites compete at {@code nowSeconds}. */
  boolean hasSeveralSites(double nowSeconds) {
    lastBusiestSeconds.values().removeIf(seconds -> nowSeconds - seconds > RETENTION_SECONDS);
    return lastBusiestSeconds.size() > 1;
  }

  /** Returns how long a new spike is expected to last, or 0 without earlier ones. */
  double getExpectedSpikeSeconds(double nowSeconds) {
    return hasSeveralSites(nowSeconds) ? MIN_SPIKE_SECONDS : 0;
  }
}
