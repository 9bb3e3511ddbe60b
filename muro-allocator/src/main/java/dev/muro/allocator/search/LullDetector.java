package dev.muro.allocator.search;

import dev.muro.common.Span;
import java.util.List;

/**
 * Tells when a group's request rate has fallen well below its usual one. Its main clients have then
 * paused, and the requests that remain say nothing about where it belongs.
 */
final class LullDetector {
  private static final double MAX_LULL_RATE_FRACTION = 0.6;

  /** The logarithm keeps a peak from raising it much. */
  private double meanLogRate;

  private List<Span> spans = List.of();
  private double observedSeconds;

  /** The fraction of its longest duration that the present lull has lasted. */
  private double lullProgress;

  /** Forgets the usual rate if the group now has other {@code newSpans}. */
  void recordSpans(List<Span> newSpans) {
    observedSeconds = newSpans.equals(spans) ? observedSeconds : 0;
    spans = newSpans;
  }

  /** Records the rate of the last {@code elapsedSeconds}, and returns whether it is a lull. */
  boolean recordRate(double requestsPerSecond, boolean hasLocalClients, double elapsedSeconds) {
    boolean isLow =
        observedSeconds > 0 && requestsPerSecond < MAX_LULL_RATE_FRACTION * Math.expm1(meanLogRate);
    lullProgress =
        isLow
            ? lullProgress
                + elapsedSeconds
                    / (hasLocalClients ? TimeScales.SPIKE_SECONDS : TimeScales.PAUSE_SECONDS)
            : 0;
    if (isLow && lullProgress < 1) {
      return true;
    }
    lullProgress = 0;
    observedSeconds =
        Math.min(TimeScales.PAUSE_SECONDS, (isLow ? 0 : observedSeconds) + elapsedSeconds);
    if (observedSeconds > 0) {
      meanLogRate +=
          (Math.log1p(requestsPerSecond) - meanLogRate) * elapsedSeconds / observedSeconds;
    }
    return false;
  }
}
