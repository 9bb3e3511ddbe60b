package dev.muro.common;

/** How much a disk can still store, in ascending order. */
public enum DiskSpace {
  /** Nothing may be written: the remainder is for the store's memtables. */
  EXHAUSTED,
  /** The remainder is for completing accepted work. New user data is refused. */
  LOW,
  AVAILABLE;

  /** Twice the store's memtables. */
  private static final long EXHAUSTED_BELOW_BYTES = 160L << 20;

  /** Scales the thresholds down on a disk of less than 2.4 GiB. */
  private static final int TOTAL_BYTES_DIVISOR = 15;

  private static final int LOW_THRESHOLD_FACTOR = 3;

  /** Classifies a file system that has {@code usableBytes} of {@code totalBytes} left. */
  public static DiskSpace classify(long usableBytes, long totalBytes) {
    long thresholdBytes = computeExhaustedBytes(totalBytes);
    if (usableBytes < thresholdBytes) {
      return EXHAUSTED;
    }
    return usableBytes < LOW_THRESHOLD_FACTOR * thresholdBytes ? LOW : AVAILABLE;
  }

  /** Returns the free space beyond twice the threshold of {@link #LOW}, which can be negative. */
  public static long computeSpareBytes(long usableBytes, long totalBytes) {
    return usableBytes - 2 * LOW_THRESHOLD_FACTOR * computeExhaustedBytes(totalBytes);
  }

  private static long computeExhaustedBytes(long totalBytes) {
    return Math.min(EXHAUSTED_BELOW_BYTES, totalBytes / TOTAL_BYTES_DIVISOR);
  }

  public boolean isAtLeast(DiskSpace other) {
    return compareTo(other) >= 0;
  }
}
