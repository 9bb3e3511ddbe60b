package dev.muro.raft.host;

/** Cuts the applying of one group's backlog into short turns, so that reads do not wait for it. */
final class ApplySchedule {
  private static final long MIN_TURN_NANOS = 300_000;

  private long lastTurnEndNanos;
  private boolean hasBacklog;

  /** Returns when a turn that starts now ends. A backlog gets half of a busy loop's time. */
  long computeTurnEndNanos(long nowNanos) {
    return nowNanos + Math.max(MIN_TURN_NANOS, hasBacklog ? nowNanos - lastTurnEndNanos : 0);
  }

  void recordTurnEnd(long nowNanos, boolean entriesRemain) {
    lastTurnEndNanos = nowNanos;
    hasBacklog = entriesRemain;
  }
}
