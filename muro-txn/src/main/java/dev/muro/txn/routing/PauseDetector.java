package dev.muro.txn.routing;

import dev.muro.txn.protocol.Timeouts;

/** Detects pauses of this process. Confined to the node loop. */
final class PauseDetector {
  /** A longer gap between two ticks means that this process was paused. */
  private static final long PAUSE_NANOS = 1500 * Timeouts.MILLISECOND;

  /** A resumed process reconnects and learns the new leaders in this time. */
  private static final long RESUMPTION_NANOS = 1600 * Timeouts.MILLISECOND;

  private long lastActiveNanos;

  /** When the last pause ended. */
  private long resumedNanos = Long.MIN_VALUE;

  void start(long nowNanos) {
    lastActiveNanos = nowNanos;
  }

  void recordActivity(long nowNanos) {
    if (nowNanos - lastActiveNanos > PAUSE_NANOS) {
      resumedNanos = nowNanos;
    }
    lastActiveNanos = nowNanos;
  }

  /** Returns whether a recent pause lies within the last {@code ageNanos}. */
  boolean wasJustPaused(long ageNanos, long nowNanos) {
    recordActivity(nowNanos);
    return resumedNanos > nowNanos - Math.min(ageNanos, RESUMPTION_NANOS);
  }
}
