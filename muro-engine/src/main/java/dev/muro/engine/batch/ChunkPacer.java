package dev.muro.engine.batch;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the chunks of one group by the delay of their commits. Other transactions wait in the same
 * queues, at the leader and at its followers, so that delay is also theirs. See journal/batches.md.
 * Thread-safe.
 */
final class ChunkPacer {
  /** The rate falls when a commit takes this much longer than the baseline. */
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

  /**
   * The baseline is the fastest commit of the last one or two such windows. A longer delay has
   * another cause, such as a leader that has moved, since the rate has fallen meanwhile.
   */
  private static final long BASELINE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A backlog delays consecutive commits. A lock wait or a redirect delays only one. */
  private static final int MIN_DELAYED_COMMIT_COUNT = 2;

  private double chunksPerSecond = INITIAL_CHUNKS_PER_SECOND;
  private long windowEndNanos = Long.MIN_VALUE;
  private long windowMinNanos = Long.MAX_VALUE;
  private long previousWindowMinNanos = Long.MAX_VALUE;
  private int delayedCommitCount;

  /** A commit that started before this time shows the backlog that caused the last decrease. */
  private long decreaseNanos = Long.MIN_VALUE;

  /** Returns the time between the starts of two chunks. */
  synchronized long getIntervalNanos() {
    return (long) (1e9 / chunksPerSecond);
  }

  synchronized void recordCommit(long startNanos, long endNanos) {
    if (endNanos >= windowEndNanos) {
      windowEndNanos = endNanos + BASELINE_WINDOW_NANOS;
      previousWindowMinNanos = windowMinNanos;
      windowMinNanos = Long.MAX_VALUE;
    }
    windowMinNanos = Math.min(windowMinNanos, endNanos - startNanos);
    long baselineNanos = Math.min(windowMinNanos, previousWindowMinNanos);
    if (endNanos - startNanos - baselineNanos <= TARGET_DELAY_NANOS) {
      delayedCommitCount = 0;
      chunksPerSecond =
          Math.min(MAX_CHUNKS_PER_SECOND, chunksPerSecond + INCREASE_CHUNKS_PER_SECOND);
    } else if (++delayedCommitCount >= MIN_DELAYED_COMMIT_COUNT && startNanos >= decreaseNanos) {
      chunksPerSecond = Math.max(MIN_CHUNKS_PER_SECOND, chunksPerSecond * DECREASE_FACTOR);
      decreaseNanos = endNanos;
    }
  }
}
