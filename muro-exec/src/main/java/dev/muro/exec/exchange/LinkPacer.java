package dev.muro.exec.exchange;

/**
 * The rate at which this node sends pages to one site, shared by all queries. Not thread-safe.
 *
 * <p>A link is a FIFO, so any queue of pages delays commits. A query is too short to find a link's
 * capacity, so the rate starts just below that of the slowest supported link and outlives queries.
 * It rises until round trips grow, then stays below that point and seldom probes again.
 */
public final class LinkPacer {
  /** Four fifths of a link of 100 Mbit/s. */
  private static final double INITIAL_SITE_BYTES_PER_SECOND = 10e6;

  /** In separate exchanges, more nodes of a site seldom send to one other site at once. */
  private static final int MAX_ASSUMED_SENDERS = 4;

  private static final double MAX_BYTES_PER_SECOND = 100e6;
  private static final long TOLERATED_DELAY_NANOS = 2_000_000;

  /** Credit for the jitter of the timer. More would be sent as a burst. */
  private static final long MAX_CREDIT_NANOS = 500_000;

  private static final long HOLD_NANOS = 10_000_000_000L;

  /** The base round trip is the minimum over one to two such periods, so that it can rise. */
  private static final long BASE_PERIOD_NANOS = 60_000_000_000L;

  /** The minimum of fewer round trips may be a pause of a node instead of a queue. */
  private static final int MIN_ROUND_SAMPLES = 8;

  /** The queue that one increase may build within a round trip, before any feedback arrives. */
  private static final double OVERSHOOT_NANOS = 5_000_000;

  /** The same up to {@link #CAUTIOUS_RANGE} times the rate that last caused a queue. */
  private static final double CAUTIOUS_OVERSHOOT_NANOS = 400_000;

  private static final double CAUTIOUS_RANGE = 1.1;
  private static final double MAX_GROWTH = 0.2;
  private static final double DECREASE_FACTOR = 0.8;

  private final int assumedSenderCount;
  private final double minBytesPerSecond;
  private double bytesPerSecond;
  private double congestedBytesPerSecond;
  private long nextSendNanos;
  private long holdUntilNanos;
  private long previousQueueNanos;

  private long basePeriodStartNanos;
  private long currentBaseNanos = Long.MAX_VALUE;
  private long previousBaseNanos = Long.MAX_VALUE;

  /** A round covers only pages that were sent at the present rate. */
  private long roundStartNanos;

  private long roundMinNanos = Long.MAX_VALUE;
  private int roundSampleCount;
  private int roundDelayedCount;

  /** Creates the pacer of a node that shares its links with {@code siteNodeCount - 1} others. */
  public LinkPacer(int siteNodeCount, long nowNanos) {
    assumedSenderCount = Math.min(siteNodeCount, MAX_ASSUMED_SENDERS);
    bytesPerSecond = INITIAL_SITE_BYTES_PER_SECOND / assumedSenderCount;
    minBytesPerSecond = bytesPerSecond / 2;
    nextSendNanos = nowNanos;
    holdUntilNanos = nowNanos;
    basePeriodStartNanos = nowNanos;
    roundStartNanos = nowNanos;
  }

  /** Returns how long the next page must wait. */
  public long getDelayNanos(long nowNanos) {
    return Math.max(0, nextSendNanos - nowNanos);
  }

  /**
   * Records that {@code byteCount} bytes were sent for an exchange with {@code senderCount} senders
   * in this site. More than the assumed number share the same total rate.
   */
  public void recordSend(long nowNanos, long byteCount, int senderCount) {
    double share = Math.min(1, (double) assumedSenderCount / senderCount);
    nextSendNanos =
        Math.max(nextSendNanos, nowNanos - MAX_CREDIT_NANOS)
            + (long) (byteCount * 1e9 / (share * bytesPerSecond));
  }

  /**
   * Records the acknowledgement of a page.
   *
   * @param wasDelayed whether the page had waited for the pacer, so that the rate was in use
   */
  public void recordAcknowledgement(long sendNanos, long nowNanos, boolean wasDelayed) {
    long roundTripNanos = nowNanos - sendNanos;
    if (nowNanos - basePeriodStartNanos > BASE_PERIOD_NANOS) {
      basePeriodStartNanos = nowNanos;
      previousBaseNanos = currentBaseNanos;
      currentBaseNanos = Long.MAX_VALUE;
    }
    currentBaseNanos = Math.min(currentBaseNanos, roundTripNanos);
    if (sendNanos < roundStartNanos) {
      return;
    }
    roundMinNanos = Math.min(roundMinNanos, roundTripNanos);
    roundDelayedCount += wasDelayed ? 1 : 0;
    if (++roundSampleCount < MIN_ROUND_SAMPLES) {
      return;
    }
    if (2 * roundDelayedCount > roundSampleCount) {
      adjustRate(roundMinNanos - Math.min(currentBaseNanos, previousBaseNanos), nowNanos);
    }
    roundStartNanos = nowNanos;
    roundMinNanos = Long.MAX_VALUE;
    roundSampleCount = 0;
    roundDelayedCount = 0;
  }

  private void adjustRate(long queueNanos, long nowNanos) {
    if (queueNanos > TOLERATED_DELAY_NANOS) {
      // A queue that is shrinking needs no further decrease.
      if (queueNanos > previousQueueNanos) {
        congestedBytesPerSecond = bytesPerSecond;
        bytesPerSecond = Math.max(minBytesPerSecond, bytesPerSecond * DECREASE_FACTOR);
      }
      holdUntilNanos = nowNanos + HOLD_NANOS;
    } else if (nowNanos >= holdUntilNanos && queueNanos < TOLERATED_DELAY_NANOS / 2) {
      boolean isNearCongestion = bytesPerSecond < CAUTIOUS_RANGE * congestedBytesPerSecond;
      double overshootNanos = isNearCongestion ? CAUTIOUS_OVERSHOOT_NANOS : OVERSHOOT_NANOS;
      double growth = Math.min(MAX_GROWTH, overshootNanos / roundMinNanos);
      bytesPerSecond = Math.min(MAX_BYTES_PER_SECOND, bytesPerSecond * (1 + growth));
    }
    previousQueueNanos = queueNanos;
  }
}
