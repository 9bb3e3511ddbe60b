package dev.muro.raft.host;

/**
 * Cuts the applying of one group's entries into turns of the node loop. A turn is short, so that
 * reads do not wait for a backlog, and a follower's turns are rare, so that they find their code in
 * the processor's caches.
 */
final class ApplySchedule {
  private static final long MIN_TURN_NANOS = 200_000;

  /** How long a follower that has applied all committed entries collects further ones. */
  private static final long FOLLOWER_PAUSE_NANOS = 8_000_000;

  private long lastTurnEndNanos = Long.MIN_VALUE;
  private boolean hasBacklog;

  boolean isFollowerTurnDue(long nowNanos) {
    return hasBacklog || nowNanos >= lastTurnEndNanos + FOLLOWER_PAUSE_NANOS;
  }

  /** Returns when a turn that starts now ends. A backlog gets half of a busy loop's time. */
  long computeTurnEndNanos(long nowNanos) {
    return nowNanos + Math.max(MIN_TURN_NANOS, hasBacklog ? nowNanos - lastTurnEndNanos : 0);
  }

  void recordTurnEnd(long nowNanos, boolean entriesRemain) {
    lastTurnEndNanos = nowNanos;
    hasBacklog = entriesRemain;
  }
}
