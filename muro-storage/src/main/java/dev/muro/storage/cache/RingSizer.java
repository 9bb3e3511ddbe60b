package dev.muro.storage.cache;

/**
 * Decides when a {@link RingTable} that gets few entries gives its memory to resident spans, and
 * when it takes it back. Each change empties the table. Not thread-safe.
 */
final class RingSizer {
  /** About a minute. */
  static final int CALLS_PER_PERIOD = 12;

  static final int MAX_DIVISOR = 8;

  /** A table that only serves hits looks idle, so one that had to grow keeps its size this long. */
  static final int PERIODS_AFTER_GROWTH = 30;

  /** The table is idle if it takes this many periods to replace its entries. */
  private static final int IDLE_LIFETIME_PERIODS = 8;

  private int divisor = 1;
  private int callCount;
  private int remainingHoldPeriods;
  private long lastAppendedBytes;

  /** Returns the divisor of the table's initial capacity. */
  int getDivisor() {
    return divisor;
  }

  /** Returns whether the divisor has changed. {@code appendedBytes} counts from the start. */
  boolean recordUsage(long appendedBytes, long capacityBytes, boolean areSpansShort) {
    if (++callCount < CALLS_PER_PERIOD) {
      return false;
    }
    callCount = 0;
    long periodBytes = appendedBytes - lastAppendedBytes;
    lastAppendedBytes = appendedBytes;
    remainingHoldPeriods = Math.max(0, remainingHoldPeriods - 1);
    int previousDivisor = divisor;
    if (periodBytes > capacityBytes && divisor > 1) {
      divisor /= 2;
      remainingHoldPeriods = PERIODS_AFTER_GROWTH;
    } else if (areSpansShort
        && remainingHoldPeriods == 0
        && periodBytes * IDLE_LIFETIME_PERIODS < capacityBytes) {
      divisor = Math.min(MAX_DIVISOR, 2 * divisor);
    }
    return divisor != previousDivisor;
  }
}
