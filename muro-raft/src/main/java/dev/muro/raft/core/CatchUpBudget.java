package dev.muro.raft.core;

/**
 * A token bucket for the log that a learner lacks after its snapshot. Unpaced, that backlog is one
 * burst that delays the commits on a slow link. Voters are not paced, since commits may need them.
 */
final class CatchUpBudget {
  /** A quarter of the slowest link, and the lowest rate of a snapshot. */
  private static final long BYTES_PER_TICK = 3_000_000 * Timing.TICK_NANOS / 1_000_000_000;

  /** Negative after an entry that exceeded the budget. */
  private long availableBytes = BYTES_PER_TICK;

  /** What the last refused entry needs. */
  private long requiredBytes;

  /**
   * Adds one tick's share. Unused bytes expire unless an entry waits for them, so that no burst
   * builds up.
   */
  void handleTick() {
    availableBytes = Math.min(availableBytes, requiredBytes) + BYTES_PER_TICK;
    requiredBytes = 0;
  }

  /** Adds more than a new entry's size, so that the learner catches up at any write rate. */
  void recordAppend(long entryBytes) {
    availableBytes += entryBytes + entryBytes / 2;
  }

  void recordSend(long sentBytes) {
    availableBytes -= sentBytes;
  }

  /**
   * Returns the size of a batch that may begin with {@code entryBytes}, or 0. An entry above one
   * tick's share needs only that share.
   */
  long requestBatchBytes(long entryBytes) {
    long neededBytes = Math.min(entryBytes, BYTES_PER_TICK);
    requiredBytes = availableBytes < neededBytes ? neededBytes : 0;
    return availableBytes < neededBytes ? 0 : availableBytes;
  }
}
