package dev.muro.engine.batch;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the chunks of one group by the delay of their commits. Other transactions wait in the same
 * queues, at the leader and at its followers, so that delay is also theirs. See journal/batches.md.
 * Thread-safe.
 */
final class ChunkPacer {
  /** The rate falls when a commit takes this much longer than the fastest one. */
  static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** Even on an overloaded cluster, a batch ends. */
  static final double MIN_CHUNKS_PER_SECOND = 2;

  /** The first chunks run uncompiled code on every copy, at many times their later cost. */
  private static final double INITIAL_CHUNKS_PER_SECOND = 4;

  private static final double MAX_CHUNKS_PER_SECOND = 200;

  /** Added by each commit without a delay, which doubles the rate in under 3 s. */
  private static final double INCREASE_CHUNKS_PER_SECOND = 0.25;

  /** With that increase, any rate is steady at about one backlog per second. */
  private static final double DECREASE_FACTOR = 0.75;

  /** At the lowest rate, a delay probably has another cause, such as a leader that has moved. */
  private static final long BASELINE_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private double chunksPerSecond = INITIAL_CHUNKS_PER_SECOND;
  private long baselineNanos = Long.MAX_VALUE;

  /** A commit that started before this time shows the backlog that caused the last decrease. */
  private long decreaseNanos = Long.MIN_VALUE;

  /** Returns the time between the starts of two chunks. */
  synchronized long getIntervalNanos() {
    return (long) (1e9 / chunksPerSecond);
  }

  synchronized void recordCommit(long startNanos, long endNanos) {
    baselineNanos = Math.min(baselineNanos, endNanos - startNanos);
    if (endNanos - startNanos - baselineNanos <= TARGET_DELAY_NANOS) {
      chunksPerSecond =
          Math.min(MAX_CHUNKS_PER_SECOND, chunksPerSecond + INCREASE_CHUNKS_PER_SECOND);
    } else if (chunksPerSecond <= MIN_CHUNKS_PER_SECOND) {
      baselineNanos += BASELINE_STEP_NANOS;
    } else if (startNanos >= decreaseNanos) {
      chunksPerSecond = Math.max(MIN_CHUNKS_PER_SECOND, chunksPerSecond * DECREASE_FACTOR);
      decreaseNanos = endNanos;
    }
  }
}
