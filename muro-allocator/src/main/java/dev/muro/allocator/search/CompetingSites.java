package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sites that have recently been a group's busiest, while the clients of its previous leader
 * site continued, and what their spikes have cost without the leader.
 */
final class CompetingSites {
  /** Several spikes long. The copies of the sites stay as long. */
  static final double RETENTION_SECONDS = 900;

  private record Spikes(PaybackRule.Evidence evidence, double lastSeconds) {}

  private final Map<SiteId, Double> lastBusiestSeconds = new TreeMap<>();
  private final Map<SiteId, Spikes> spikesBySite = new TreeMap<>();
  private @Nullable SiteId homeSite;

  /** Records that {@code site} has or gets the leader for being the busiest. */
  void recordBusiestSite(SiteId site, double nowSeconds) {
    removeExpiredSites(nowSeconds);
    homeSite = lastBusiestSeconds.isEmpty() ? site : homeSite;
    lastBusiestSeconds.put(site, nowSeconds);
    spikesBySite.remove(site);
  }

  /** Continues the competition of {@code other}, whose group this one's was a part of. */
  void copyFrom(CompetingSites other) {
    lastBusiestSeconds.putAll(other.lastBusiestSeconds);
    homeSite = other.homeSite;
  }

  /** Returns whether several sites compete at {@code nowSeconds}. */
  boolean hasSeveralSites(double nowSeconds) {
    removeExpiredSites(nowSeconds);
    return lastBusiestSeconds.size() > 1;
  }

  /**
   * Returns the one of {@code sites} whose last spike is the oldest. The first leader's has none.
   */
  Optional<SiteId> findOldestGuest(List<SiteId> sites) {
    return lastBusiestSeconds.entrySet().stream()
        .filter(entry -> sites.contains(entry.getKey()) && !entry.getKey().equals(homeSite))
        .min(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  private void removeExpiredSites(double nowSeconds) {
    lastBusiestSeconds.values().removeIf(seconds -> nowSeconds - seconds > RETENTION_SECONDS);
  }

  /**
   * Records that a leader at {@code site} would have gained {@code gain} per second in this round,
   * and returns the sum over its recent spikes.
   */
  PaybackRule.Evidence recordForgoneGain(SiteId site, double gain, RoundContext.Times times) {
    spikesBySite
        .values()
        .removeIf(spikes -> times.nowSeconds() - spikes.lastSeconds() > RETENTION_SECONDS);
    Spikes earlier = spikesBySite.get(site);
    PaybackRule.Evidence sum =
        new PaybackRule.Evidence(
            gain * times.elapsedSeconds()
                + (earlier == null ? 0 : earlier.evidence().forgoneScore()),
            times.elapsedSeconds() + (earlier == null ? 0 : earlier.evidence().seconds()));
    spikesBySite.put(site, new Spikes(sum, times.nowSeconds()));
    return sum;
  }
}
