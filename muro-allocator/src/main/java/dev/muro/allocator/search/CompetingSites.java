package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sites that have recently been a group's busiest, while the clients of its previous leader
 * site continued. The leader follows their spikes among the copies. Only the first spike gets a
 * copy, and later a site that stays the busiest for much longer than any spike.
 */
final class CompetingSites {
  /** Several spikes long. */
  private static final double RETENTION_SECONDS = 900;

  /** Half of the time for which spikes must have lasted before sites compete. */
  private static final double MIN_SPIKE_SECONDS = 20;

  /** Demand that ends sooner counts as a spike, however short the earlier ones were. */
  private static final double MIN_LASTING_SECONDS = 150;

  /** Lasting demand is this many times as long as the longest spike, which bounds the copies. */
  private static final double LASTING_FACTOR = 2;

  private final Map<SiteId, Double> lastBusiestSeconds = new TreeMap<>();
  private @Nullable SiteId homeSite;
  private @Nullable SiteId busiestSite;
  private double spikeStartSeconds;
  private double longestSpikeSeconds;
  private boolean hasCopied;

  void recordBusiestSite(SiteId site, double nowSeconds) {
    if (!site.equals(busiestSite)) {
      if (hasSeveralSites(nowSeconds)) {
        longestSpikeSeconds = Math.max(longestSpikeSeconds, measureSpikeSeconds(nowSeconds));
      } else {
        homeSite = busiestSite;
        longestSpikeSeconds = 0;
        hasCopied = false;
      }
      busiestSite = site;
      spikeStartSeconds = nowSeconds;
    }
    lastBusiestSeconds.put(site, nowSeconds);
  }

  private double measureSpikeSeconds(double nowSeconds) {
    return busiestSite == null || isHomeSite(busiestSite) ? 0 : nowSeconds - spikeStartSeconds;
  }

  /** Returns whether several sites compete at {@code nowSeconds}. */
  boolean hasSeveralSites(double nowSeconds) {
    lastBusiestSeconds.values().removeIf(seconds -> nowSeconds - seconds > RETENTION_SECONDS);
    return lastBusiestSeconds.size() > 1;
  }

  /** Returns whether {@code site} had the leader before the first spike. */
  boolean isHomeSite(SiteId site) {
    return site.equals(homeSite);
  }

  void recordCopy() {
    hasCopied = true;
  }

  /** Returns whether the busiest site may get a copy at {@code nowSeconds}. */
  boolean mayCopy(double nowSeconds) {
    return !hasCopied
        || measureSpikeSeconds(nowSeconds)
            > Math.max(MIN_LASTING_SECONDS, LASTING_FACTOR * longestSpikeSeconds);
  }

  /** Returns how long a new spike is expected to last, or 0 without earlier ones. */
  double getExpectedSpikeSeconds(double nowSeconds) {
    return hasSeveralSites(nowSeconds) ? MIN_SPIKE_SECONDS : 0;
  }
}
