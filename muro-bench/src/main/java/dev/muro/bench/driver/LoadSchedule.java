package dev.muro.bench.driver;

import java.time.Duration;
import java.util.SplittableRandom;

/**
 * Each site's share of the traffic over time. Payday is even for a sixth of the run, ramps for
 * another sixth but at most 30 s, and then stays at the peak.
 */
public record LoadSchedule(
    int siteCount, int hotSiteIndex, double peakShare, long rampStartNanos, long peakStartNanos) {
  private static final double PAYDAY_SHARE = 0.6;
  private static final Duration MAX_RAMP = Duration.ofSeconds(30);

  /**
   * Draws the hot site from {@code seed}. It is never the head office, unless that is the only
   * site.
   */
  public static LoadSchedule create(
      Scenario scenario, int siteCount, long seed, Duration duration) {
    int hotSiteIndex = siteCount == 1 ? 0 : new SplittableRandom(seed).nextInt(1, siteCount);
    double evenShare = 1.0 / siteCount;
    long sixthNanos = duration.toNanos() / 6;
    return switch (scenario) {
      case STEADY, REFERENCE, MONTH_END, HOT_KEYS, AUDITS ->
          new LoadSchedule(siteCount, hotSiteIndex, evenShare, 0, 0);
      case SHIFT, SPIKES, EMPLOYER ->
          new LoadSchedule(siteCount, hotSiteIndex, evenShare, sixthNanos, sixthNanos);
      case PAYDAY, OUTAGE ->
          new LoadSchedule(
              siteCount,
              hotSiteIndex,
              Math.max(evenShare, PAYDAY_SHARE),
              sixthNanos,
              sixthNanos + Math.min(sixthNanos, MAX_RAMP.toNanos()));
    };
  }

  /** Returns this schedule with the peak at {@code siteIndex}. */
  public LoadSchedule withHotSite(int siteIndex) {
    return new LoadSchedule(siteCount, siteIndex, peakShare, rampStartNanos, peakStartNanos);
  }

  /** Returns the hot site's share {@code elapsedNanos} after the measurement began. */
  public double getHotShare(long elapsedNanos) {
    double evenShare = 1.0 / siteCount;
    if (elapsedNanos >= peakStartNanos) {
      return peakShare;
    }
    if (elapsedNanos <= rampStartNanos) {
      return evenShare;
    }
    return evenShare
        + (peakShare - evenShare)
            * (elapsedNanos - rampStartNanos)
            / (peakStartNanos - rampStartNanos);
  }

  int drawSite(long elapsedNanos, SplittableRandom random) {
    if (siteCount == 1 || random.nextDouble() < getHotShare(elapsedNanos)) {
      return hotSiteIndex;
    }
    return (hotSiteIndex + random.nextInt(1, siteCount)) % siteCount;
  }
}
