package dev.muro.raft.host;

/**
 * Decides when one group applies its entries. A backlog is cut into short turns, so that messages
 * do not wait for it. A busy follower applies once per tick, since each start finds cold caches.
 */
final class ApplySchedule {
  /** A follower's acknowledgements wait for its turn, and no commit does for its entries. */
  private static final long MIN_FOLLOWER_TURN_NANOS = 300_000;

  private static final long MIN_LEADER_TURN_NANOS = 1_000_000;

  /**
   * A group is busy if it committed this many entries between the last two ticks. A leader that
   * batches its commands appends about 13.
   */
  private static final int BUSY_ENTRY_COUNT = 10;

  private long lastTurnEndNanos;
  private boolean hasBacklog;
  private long commitIndexAtTick;
  private boolean isBusy;
  private boolean hasCaughtUpSinceTick;

  void handleTick(long commitIndex) {
    isBusy = commitIndex - commitIndexAtTick >= BUSY_ENTRY_COUNT;
    commitIndexAtTick = commitIndex;
    hasCaughtUpSinceTick = false;
  }

  boolean isTurnDue(boolean isLeader) {
    return isLeader || !isBusy || !hasCaughtUpSinceTick;
  }

  /** Returns when a turn that starts now ends. A backlog gets half of a busy loop's time. */
  long computeTurnEndNanos(long nowNanos, boolean isLeader) {
    long minTurnNanos = isLeader ? MIN_LEADER_TURN_NANOS : MIN_FOLLOWER_TURN_NANOS;
    return nowNanos + Math.max(minTurnNanos, hasBacklog ? nowNanos - lastTurnEndNanos : 0);
  }

  void recordTurnEnd(long nowNanos, boolean entriesRemain) {
    lastTurnEndNanos = nowNanos;
    hasBacklog = entriesRemain;
    hasCaughtUpSinceTick = !entriesRemain;
  }
}
