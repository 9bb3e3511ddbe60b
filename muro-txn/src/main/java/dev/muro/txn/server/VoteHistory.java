package dev.muro.txn.server;

import dev.muro.txn.protocol.Timeouts;

/** The highest timestamp that a leader had assigned at each recent monotonic time. */
public final class VoteHistory {
  private static final long BUCKET_NANOS = 8 * Timeouts.MILLISECOND;

  /** Covers more than {@link Timeouts#UNAVAILABLE_NANOS}. */
  private static final int BUCKET_COUNT = 512;

  private final long[] highestTimestamps = new long[BUCKET_COUNT];
  private final long startBucket;
  private long newestBucket;

  /** Covers earlier terms, and the buckets that have left {@link #highestTimestamps}. */
  private long baseTimestamp;

  VoteHistory(long startNanos, long baseTimestamp) {
    this.baseTimestamp = baseTimestamp;
    startBucket = Math.floorDiv(startNanos, BUCKET_NANOS);
    newestBucket = startBucket;
  }

  /** Records a {@code timestamp} of which no client knew before {@code nanos}. */
  public void recordTimestamp(long nanos, long timestamp) {
    long bucket = Math.floorDiv(nanos, BUCKET_NANOS);
    for (long reused = Math.max(newestBucket, bucket - BUCKET_COUNT) + 1;
        reused <= bucket;
        reused++) {
      baseTimestamp = Math.max(baseTimestamp, highestTimestamps[getIndex(reused)]);
      highestTimestamps[getIndex(reused)] = 0;
    }
    newestBucket = Math.max(newestBucket, bucket);
    // An earlier leader may have voted for an inherited prepare long before this replica applied
    // it.
    if (bucket <= startBucket || bucket <= newestBucket - BUCKET_COUNT) {
      baseTimestamp = Math.max(baseTimestamp, timestamp);
    } else {
      highestTimestamps[getIndex(bucket)] =
          Math.max(highestTimestamps[getIndex(bucket)], timestamp);
    }
  }

  /** Returns a bound on all timestamps that were recorded for times up to {@code nanos}. */
  public long findBoundAt(long nanos) {
    long bound = baseTimestamp;
    long lastBucket = Math.min(newestBucket, Math.floorDiv(nanos, BUCKET_NANOS));
    for (long bucket = newestBucket - BUCKET_COUNT + 1; bucket <= lastBucket; bucket++) {
      bound = Math.max(bound, highestTimestamps[getIndex(bucket)]);
    }
    return bound;
  }

  private static int getIndex(long bucket) {
    return Math.floorMod(bucket, BUCKET_COUNT);
  }
}
