package dev.muro.common;

/** Chooses the priority of a set of background threads from the intervals in which it starved. */
final class PriorityEscalation {
  enum Level {
    IDLE,

    /** A quarter of a contended core, which a loop below 75% utilization can spare. */
    BATCH,

    /** Half of a contended core, which saturates a loop above 50% utilization. */
    ORDINARY
  }

  /** The set becomes idle after this many consecutive intervals without starvation. */
  static final int HOLD_INTERVAL_COUNT = 5;

  /** The set becomes ordinary once it has starved in this many intervals since it was idle. */
  static final int ORDINARY_INTERVAL_COUNT = 25;

  private int starvedCount;
  private int remainingHoldCount;
  private int toleratedCount;

  /**
   * An idle set stays idle for {@code graceIntervalCount} starved intervals. It regains one for
   * each interval in which it is idle and does not starve.
   */
  void recordInterval(boolean isStarved, int graceIntervalCount) {
    if (isStarved) {
      if (starvedCount == 0 && toleratedCount < graceIntervalCount) {
        toleratedCount++;
      } else {
        starvedCount = Math.min(starvedCount + 1, ORDINARY_INTERVAL_COUNT);
      }
      remainingHoldCount = HOLD_INTERVAL_COUNT;
    } else if (remainingHoldCount > 0 && --remainingHoldCount == 0) {
      starvedCount = 0;
    } else if (remainingHoldCount == 0) {
      toleratedCount = Math.max(0, toleratedCount - 1);
    }
  }

  Level getLevel() {
    if (starvedCount == 0) {
      return Level.IDLE;
    }
    return starvedCount < ORDINARY_INTERVAL_COUNT ? Level.BATCH : Level.ORDINARY;
  }
}
