package dev.muro.replica.host.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The rate at which this node sends snapshots to one site, shared by all transfers to that site.
 *
 * <p>A link is a FIFO without priorities, so any queue that a snapshot builds delays commits. The
 * pacer therefore reacts to delay, not to loss: every 20 ms it raises the rate if the chunks' round
 * trips are near their minimum, and lowers it otherwise. It needs to know neither the link's
 * capacity nor the other senders.
 */
final class SnapshotPacer {
  /** Guarantees progress when delay has another cause. A quarter of the slowest link. */
  static final double MIN_BYTES_PER_SECOND = 3e6;

  /** The same within a site, for a network of 1 Gbit/s. */
  private static final double MIN_LOCAL_BYTES_PER_SECOND = 30e6;

  /** Stays below the fastest link, where a queue could be detected only after it has formed. */
  static final double MAX_BYTES_PER_SECOND = 110e6;

  /** The tolerated queueing delay. Scheduling noise would keep a lower target at the minimum. */
  private static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(2);

  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** Credit for a punctual timer's jitter. More would be sent as a burst. */
  private static final long MAX_CREDIT_NANOS = MILLISECONDS.toNanos(2);

  /** Bounds the lateness that one pause, such as a collection, adds to the estimate. */
  private static final long MAX_LATENESS_NANOS = MILLISECONDS.toNanos(50);

  /** The estimate of the lateness averages about this many timers. */
  private static final int LATENESS_SMOOTHING = 8;

  /** Bounds the queue that senders build if each takes that of the others for external delay. */
  private static final long MAX_EXTERNAL_DELAY_NANOS = MILLISECONDS.toNanos(20);

  private static final int EXTERNAL_DELAY_DECAY_INTERVALS = 1024;

  /** After this long without a chunk, the link's other traffic is unknown again. */
  private static final long IDLE_RESET_NANOS = MILLISECONDS.toNanos(5000);

  /**
   * The queue that a rate increase may build within one round trip, before any feedback arrives. It
   * makes the increase inversely proportional to the square of the round trip.
   */
  private static final double OVERSHOOT_SECONDS = 0.002;

  private static final double MAX_GROWTH_PER_SECOND = 1;

  /** Near the rate that last caused a queue, the rate grows this many times more slowly. */
  private static final double CAUTION_DIVISOR = 10;

  private static final double DECREASE_FACTOR = 0.75;

  private final double minBytesPerSecond;
  private double bytesPerSecond;
  private double congestedBytesPerSecond;

  /** The two rates before the last decrease, which is undone if a pause has caused it. */
  private double undecreasedBytesPerSecond;

  private double earlierCongestedBytesPerSecond;
  private long nextSendNanos;
  private long baseRoundTripNanos = Long.MAX_VALUE;
  private long intervalStartNanos;
  private long intervalMinRoundTripNanos = Long.MAX_VALUE;
  private long intervalBytes;
  private long lastDecreaseNanos;

  /**
   * How late this node's loop runs its tasks. A busy loop also sees acknowledgements late, which is
   * no sign of a queue on the link, and moving data away is often what relieves it.
   */
  private long loopLatenessNanos;

  /**
   * The peak of the delay that remains near the minimum rate, such as that of a busy receiver. A
   * lower rate does not remove it, so it is tolerated.
   */
  private long externalDelayNanos;

  SnapshotPacer(long nowNanos, boolean isWithinSite) {
    minBytesPerSecond = isWithinSite ? MIN_LOCAL_BYTES_PER_SECOND : MIN_BYTES_PER_SECOND;
    bytesPerSecond = minBytesPerSecond;
    nextSendNanos = nowNanos;
    intervalStartNanos = nowNanos;
    lastDecreaseNanos = nowNanos;
  }

  /** Reserves the link for {@code byteCount} bytes, and returns how long to wait before sending. */
  long reserveDelayNanos(long nowNanos, int byteCount) {
    if (nowNanos - nextSendNanos > IDLE_RESET_NANOS) {
      bytesPerSecond = minBytesPerSecond;
      congestedBytesPerSecond = 0;
      baseRoundTripNanos = Long.MAX_VALUE;
    }
    long sendNanos = Math.max(nextSendNanos, nowNanos - MAX_CREDIT_NANOS - 2 * loopLatenessNanos);
    nextSendNanos = sendNanos + (long) (byteCount * 1e9 / bytesPerSecond);
    intervalBytes += byteCount;
    return Math.max(0, sendNanos - nowNanos);
  }

  /** Records that the timer of a reservation fired {@code latenessNanos} after it was due. */
  void recordTimerLateness(long latenessNanos) {
    long sampleNanos = Math.clamp(latenessNanos, 0, MAX_LATENESS_NANOS);
    loopLatenessNanos += (sampleNanos - loopLatenessNanos) / LATENESS_SMOOTHING;
  }

  /** Records the acknowledgement of a chunk that was sent at {@code sendNanos}. */
  void recordAcknowledgement(long sendNanos, long nowNanos) {
    long roundTripNanos = nowNanos - sendNanos;
    baseRoundTripNanos = Math.min(baseRoundTripNanos, roundTripNanos);
    if (sendNanos < lastDecreaseNanos) {
      // This chunk cannot show the effect of the last decrease, but it can show that none was
      // needed.
      if (roundTripNanos - baseRoundTripNanos <= getToleratedDelayNanos()) {
        bytesPerSecond = undecreasedBytesPerSecond;
        congestedBytesPerSecond = earlierCongestedBytesPerSecond;
      }
      startInterval(nowNanos);
      return;
    }
    // The minimum ignores pauses of either node; a standing queue delays every chunk.
    intervalMinRoundTripNanos = Math.min(intervalMinRoundTripNanos, roundTripNanos);
    long elapsedNanos = nowNanos - intervalStartNanos;

    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    long delayNanos = intervalMinRoundTripNanos - baseRoundTripNanos;
    updateExternalDelay(delayNanos);
    if (delayNanos > getToleratedDelayNanos()) {
      undecreasedBytesPerSecond = bytesPerSecond;
      earlierCongestedBytesPerSecond = congestedBytesPerSecond;
      congestedBytesPerSecond = bytesPerSecond;
      bytesPerSecond = Math.max(minBytesPerSecond, bytesPerSecond * DECREASE_FACTOR);
      lastDecreaseNanos = nowNanos;
    } else if (intervalBytes * 1e9 / elapsedNanos > bytesPerSecond / 2) {
      // Only a rate that was really used is known to be harmless.
      double factor = 1 + getGrowthPerSecond() * Math.min(elapsedNanos, 2 * INTERVAL_NANOS) / 1e9;
      bytesPerSecond = Math.min(MAX_BYTES_PER_SECOND, bytesPerSecond * factor);
    }
    startInterval(nowNanos);
  }

  private long getToleratedDelayNanos() {
    return TARGET_DELAY_NANOS + Math.max(2 * loopLatenessNanos, externalDelayNanos);
  }

  private void updateExternalDelay(long delayNanos) {
    long errorNanos = Math.min(delayNanos, MAX_EXTERNAL_DELAY_NANOS) - externalDelayNanos;
    if (errorNanos < 0) {
      externalDelayNanos += errorNanos / EXTERNAL_DELAY_DECAY_INTERVALS;
    } else if (bytesPerSecond < 2 * minBytesPerSecond) {
      // At a higher rate the delay may be this pacer's own.
      externalDelayNanos += errorNanos / 2;
    }
  }

  private double getGrowthPerSecond() {
    double roundTripSeconds = baseRoundTripNanos / 1e9;
    double growth =
        Math.min(MAX_GROWTH_PER_SECOND, OVERSHOOT_SECONDS / (roundTripSeconds * roundTripSeconds));
    boolean nearCongestion =
        bytesPerSecond > 0.8 * congestedBytesPerSecond
            && bytesPerSecond < 1.1 * congestedBytesPerSecond;
    return nearCongestion ? growth / CAUTION_DIVISOR : growth;
  }

  private void startInterval(long nowNanos) {
    intervalStartNanos = nowNanos;
    intervalMinRoundTripNanos = Long.MAX_VALUE;
    intervalBytes = 0;
  }
}
