package dev.muro.bench.driver;

import java.time.Duration;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Each site's share of the traffic over time. Payday is even for a sixth of the run, ramps for
 * another sixth but at most 30 s, and then stays at the peak.
 *
 * @param keepsOtherRates whether the hot site's peak adds to the traffic, instead of moving it
 * @param burst null unless the rates of all sites rise beyond the peak's
 */
public record LoadSchedule(
    int siteCount,
    int hotSiteIndex,
    double peakShare,
    boolean keepsOtherRates,
    long rampStartNanos,
    long peakStartNanos,
    @Nullable Burst burst) {
  private static final double PAYDAY_SHARE = 0.6;
  private static final Duration MAX_RAMP = Duration.ofSeconds(30);

  /** The rates of a burst, as a multiple of payday's. */
  public static final int BURST_FACTOR = 3;

  /** A burst ramps for as long as payday does, and is held for the last third of the run. */
  public record Burst(long rampStartNanos, long holdStartNanos) {}

  /**
   * Draws the hot site from {@code seed}. It is never the head office, unless that is the only
   * site.
   */
  public static LoadSchedule create(
      Scenario scenario, int siteCount, long seed, Duration duration) {
    int hotSiteIndex = siteCount == 1 ? 0 : new SplittableRandom(seed).nextInt(1, siteCount);
    double evenShare = 1.0 / siteCount;
    long sixthNanos = duration.toNanos() / 6;
    long rampNanos = Math.min(sixthNanos, MAX_RAMP.toNanos());
    return switch (scenario) {
      case STEADY, REFERENCE, MONTH_END, HOT_KEYS, AUDITS ->
          new LoadSchedule(siteCount, hotSiteIndex, evenShare, false, 0, 0, null);
      case SHIFT, SPIKES, EMPLOYER ->
          new LoadSchedule(siteCount, hotSiteIndex, evenShare, false, sixthNanos, sixthNanos, null);
      case PAYDAY, BURST, OUTAGE, RESTART, CAPACITY, OVERLOAD, PAYROLL ->
          new LoadSchedule(
              siteCount,
              hotSiteIndex,
              Math.max(evenShare, PAYDAY_SHARE),
              false,
              sixthNanos,
              sixthNanos + rampNanos,
              scenario == Scenario.BURST
                  ? new Burst(4 * sixthNanos - rampNanos, 4 * sixthNanos)
                  : null);
    };
  }

  /** Returns this schedule with the peak at {@code siteIndex}. */
  public LoadSchedule withHotSite(int siteIndex) {
    return new LoadSchedule(
        siteCount, siteIndex, peakShare, keepsOtherRates, rampStartNanos, peakStartNanos, burst);
  }

  /**
   * Returns a schedule in which the other sites keep their rates, and the hot site's peak rate is
   * {@code rateRatio} times {@code --rate}.
   */
  public LoadSchedule withHotRate(double rateRatio) {
    double share = rateRatio / (rateRatio + 1 - 1.0 / siteCount);
    return new LoadSchedule(
        siteCount, hotSiteIndex, share, true, rampStartNanos, peakStartNanos, burst);
  }

  /** Returns the rate over all sites at {@code elapsedNanos}, as a multiple of {@code --rate}. */
  public double getRateFactor(long elapsedNanos) {
    double peakFactor =
        keepsOtherRates ? (1 - 1.0 / siteCount) / (1 - getHotShare(elapsedNanos)) : 1;
    if (burst == null) {
      return peakFactor;
    }
    double progress =
        (double) (elapsedNanos - burst.rampStartNanos())
            / (burst.holdStartNanos() - burst.rampStartNanos());
    return peakFactor * (1 + (BURST_FACTOR - 1) * Math.clamp(progress, 0, 1));
  }

  /** Returns the hot site's rate at payday's peak, as a multiple of {@code --rate}. */
  public double getPeakRateFactor() {
    return getRateFactor(peakStartNanos) * peakShare;
  }

  /** Returns whether {@code elapsedNanos} lies after the ramp to the peak, and before any burst. */
  public boolean isAtPeak(long elapsedNanos) {
    return peakStartNanos > 0
        && elapsedNanos >= peakStartNanos
        && (burst == null || elapsedNanos < burst.rampStartNanos());
  }

  /** Returns whether a burst has its full rate at {@code elapsedNanos}. */
  public boolean isInBurst(long elapsedNanos) {
    return burst != null && elapsedNanos >= burst.holdStartNanos();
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
