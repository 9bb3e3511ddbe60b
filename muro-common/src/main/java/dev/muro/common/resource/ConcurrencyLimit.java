package dev.muro.common.resource;

import java.time.Duration;

/**
 * How many admitted requests may be in progress. It follows the queueing delay of the node's loops,
 * not the requests' latency, so waits for locks, links and other nodes only raise it.
 */
final class ConcurrencyLimit {
  /** A lower target wastes capacity on small batches; a transfer meets this delay several times. */
  private static final long TARGET_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  /** A mean delay of this much above the target would take the whole limit. */
  private static final double DECREASE_NANOS = Duration.ofMillis(200).toNanos();

  /** One pause, however long, is no proof of overload. */
  private static final long MAX_SAMPLE_NANOS = Duration.ofMillis(80).toNanos();

  /** The limit falls only with the moving mean of about this many samples. */
  private static final int MEAN_SAMPLE_COUNT = 10;

  /**
   * Follows requests that pile up behind a failover, once the delay has been low for a while. The
   * work of one step is about the target delay.
   */
  private static final double FAST_INCREASE = 48;

  /**
   * A saturated node also has moments without delay, after which a large step would overload it.
   */
  private static final double SLOW_INCREASE = 8;

  private static final int MIN_LOW_SAMPLE_COUNT = 20;

  /**
   * Keeps the node working when the delay has another cause, such as direct reads or a busy
   * machine. A permit is held across the wide area, so at 100 ms this allows 3,200 commits a
   * second.
   */
  private static final int MIN_LIMIT = 320;

  private static final int MIN_PREPARE_RESERVE = 128;

  /** The burst that an idle node admits. Its work must take far less than a lease period. */
  private static final int IDLE_LIMIT = 1024;

  private volatile int limit = IDLE_LIMIT;

  /** The consecutive samples at or below the target. */
  private long lowSampleCount;

  private long meanDelayNanos;

  /** Thread-safe. */
  int getLimit() {
    return limit;
  }

  /** Returns the permits beyond the limit for prepares. Near the idle limit, few fit in a burst. */
  int getPrepareReserve() {
    int currentLimit = limit;
    return Math.clamp(IDLE_LIMIT - currentLimit, MIN_PREPARE_RESERVE, currentLimit);
  }

  /** Adapts to one sample of the delay, taken while {@code runningCount} requests ran. */
  void recordDelay(long delayNanos, int runningCount) {
    meanDelayNanos += (Math.min(delayNanos, MAX_SAMPLE_NANOS) - meanDelayNanos) / MEAN_SAMPLE_COUNT;
    double next = limit;
    if (delayNanos > TARGET_DELAY_NANOS) {
      lowSampleCount = 0;
      next *= 1 - Math.max(0, meanDelayNanos - TARGET_DELAY_NANOS) / DECREASE_NANOS;
    } else {
      double slack = 1 - (double) Math.max(0, delayNanos) / TARGET_DELAY_NANOS;
      double increase = ++lowSampleCount > MIN_LOW_SAMPLE_COUNT ? FAST_INCREASE : SLOW_INCREASE;
      next += increase * slack * slack + 1;
    }
    limit = Math.clamp((long) next, MIN_LIMIT, Math.max(IDLE_LIMIT, 2 * runningCount));
  }
}
