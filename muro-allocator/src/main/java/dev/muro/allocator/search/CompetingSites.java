package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sites that have recently been a group's busiest, while the clients of its previous leader
 * site continued, and what their spikes have cost without the leader.
 */
final class CompetingSites {

  private record Spikes(PaybackRule.Evidence evidence, double lastSeconds, boolean recurs) {}

  private final Map<SiteId, Double> lastBusiestSeconds = new TreeMap<>();
  private final Map<SiteId, Spikes> spikesBySite = new TreeMap<>();
  private @Nullable SiteId homeSite;

  /** What the spikes would have saved so far without the copies that no competing site uses. */
  private double forgoneRemovalScore;

  private final Set<SiteId> removedFollowers = new HashSet<>();
  private int leaderChangeCount;
  private @Nullable SiteId lastBusiestSite;

  /** Records that {@code site} has or gets the leader for being the busiest. */
  void recordBusiestSite(SiteId site, double nowSeconds) {
    removeExpiredSites(nowSeconds);
    if (lastBusiestSeconds.isEmpty()) {
      homeSite = site;
      forgoneRemovalScore = 0;
      leaderChangeCount = 0;
      removedFollowers.clear();
    } else if (!site.equals(lastBusiestSite)) {
      leaderChangeCount++;
    }
    lastBusiestSite = site;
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

  boolean isCompeting(SiteId site) {
    return site.equals(homeSite) || lastBusiestSeconds.containsKey(site);
  }

  @Nullable SiteId getHomeSite() {
    return homeSite;
  }

  /** Returns the chance that no further spike follows, by the rule of succession. */
  double estimateEndProbability() {
    return 1.0 / (1 + leaderChangeCount);
  }

  /** Adds {@code score}, which may be negative, to what fewer copies would have saved. */
  double recordForgoneRemoval(double score) {
    forgoneRemovalScore = Math.max(0, forgoneRemovalScore + score);
    return forgoneRemovalScore;
  }

  void recordRemoval(List<SiteId> followers) {
    removedFollowers.addAll(followers);
  }

  /**
   * Returns how many copies {@code site} must leave unused: those of the removed followers are
   * reserved for sites whose spikes recur.
   */
  int getReservedCopyCount(SiteId site) {
    Spikes spikes = spikesBySite.get(site);
    boolean recurs = spikes != null && spikes.recurs();
    return lastBusiestSeconds.size() > 1 && !recurs ? removedFollowers.size() : 0;
  }

  private void removeExpiredSites(double nowSeconds) {
    lastBusiestSeconds
        .values()
        .removeIf(seconds -> nowSeconds - seconds > TimeScales.RECURRENCE_SECONDS);
  }

  /**
   * Records that a leader at {@code site} would have gained {@code gain} per second in this round,
   * and returns the sum over its recent spikes.
   */
  PaybackRule.Evidence recordForgoneGain(SiteId site, double gain, RoundContext.Times times) {
    spikesBySite
        .values()
        .removeIf(
            spikes -> times.nowSeconds() - spikes.lastSeconds() > TimeScales.RECURRENCE_SECONDS);
    Spikes earlier = spikesBySite.get(site);
    PaybackRule.Evidence sum =
        new PaybackRule.Evidence(
            gain * times.elapsedSeconds()
                + (earlier == null ? 0 : earlier.evidence().forgoneScore()),
            times.elapsedSeconds() + (earlier == null ? 0 : earlier.evidence().seconds()));
    boolean recurs =
        earlier != null
            && (earlier.recurs()
                || times.nowSeconds() - earlier.lastSeconds() > times.windowSeconds());
    spikesBySite.put(site, new Spikes(sum, times.nowSeconds(), recurs));
    return sum;
  }
}
