package dev.muro.engine.batch;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the chunks of one group by the delay of their commits. Other transactions wait in the same
 * queues, at the leader and at its followers, so that delay is also theirs. See journal/batches.md.
 * Thread-safe.
 */
final class ChunkPacer {
  /** The rate falls while commits take this much longer than the fastest one. */
  static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** Even on an overloaded cluster, a batch ends. */
  static final double MIN_CHUNKS_PER_SECOND = 8;

  private static final double INITIAL_CHUNKS_PER_SECOND = 16;
  private static final double MAX_CHUNKS_PER_SECOND = 200;

  /** With {@link #DECREASE_FACTOR}, the rate is steady when a sixth of the commits are delayed. */
  private static final double INCREASE_FACTOR = 1.01;

  private static final double DECREASE_FACTOR = 0.95;

  /** At the lowest rate, a delay probably has another cause, such as a leader that has moved. */
  private static final long BASELINE_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private double chunksPerSecond = INITIAL_CHUNKS_PER_SECOND;
  private long baselineNanos = Long.MAX_VALUE;

  /** Returns the time between the starts of two chunks. */
  synchronized long getIntervalNanos() {
    return (long) (1e9 / chunksPerSecond);
  }

  synchronized void recordCommit(long durationNanos) {
    baselineNanos = Math.min(baselineNanos, durationNanos);
    boolean isDelayed = durationNanos - baselineNanos > TARGET_DELAY_NANOS;
    if (isDelayed && chunksPerSecond <= MIN_CHUNKS_PER_SECOND) {
      baselineNanos += BASELINE_STEP_NANOS;
    }
    chunksPerSecond =
        Math.clamp(
            chunksPerSecond * (isDelayed ? DECREASE_FACTOR : INCREASE_FACTOR),
            MIN_CHUNKS_PER_SECOND,
            MAX_CHUNKS_PER_SECOND);
  }
}
