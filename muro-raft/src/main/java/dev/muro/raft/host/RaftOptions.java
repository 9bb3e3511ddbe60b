package dev.muro.raft.host;

import dev.muro.raft.core.TokenTiming;

/**
 * The size limits of a node's shared log, and the durations of its recovery tokens.
 *
 * @param segmentBytes the size at which a segment file is closed
 * @param flushSegmentCount state machines are asked to flush entries older than this many segments.
 *     Fewer shorten a restart and cause more small flushes
 * @param maxSegmentCount entries older than this many segments are truncated even if a follower
 *     lacks them, which then needs a snapshot
 * @param maxEntryCount the same limit in entries, whose index takes 24 bytes of heap each
 * @param cacheBytes the heap for durable entries that are not yet applied or sent
 */
public record RaftOptions(
    int segmentBytes,
    int flushSegmentCount,
    int maxSegmentCount,
    int maxEntryCount,
    long cacheBytes,
    TokenTiming tokenTiming) {

  /** Keeps 128 MiB of log normally, and up to 2 GiB for a follower that is down. */
  public static final RaftOptions DEFAULT = new RaftOptions(16 << 20, 8, 128, 600_000, 24 << 20);

  /** Creates options with the default {@link TokenTiming}. */
  public RaftOptions(
      int segmentBytes,
      int flushSegmentCount,
      int maxSegmentCount,
      int maxEntryCount,
      long cacheBytes) {
    this(
        segmentBytes,
        flushSegmentCount,
        maxSegmentCount,
        maxEntryCount,
        cacheBytes,
        TokenTiming.DEFAULT);
  }
}
