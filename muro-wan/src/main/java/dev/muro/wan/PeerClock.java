package dev.muro.wan;

import java.util.concurrent.TimeUnit;

/**
 * Estimates the offset from another emulator's monotonic clock to this one's. A frame's transit,
 * its local arrival time less its remote send time, is the offset plus the network's latency. So
 * the offset is half the difference of the two directions' lowest transits. Both emulators use the
 * same two values, which keeps a round trip exact even if the network is asymmetric. Thread-safe.
 */
final class PeerClock {
  /** The transit before the first frame. */
  static final long UNKNOWN = Long.MAX_VALUE;

  /** A minimum expires after one to two windows, because the clocks drift. */
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(15);

  private long windowEndNanos = Long.MIN_VALUE;
  private long currentMinNanos = UNKNOWN;
  private long previousMinNanos = UNKNOWN;

  /** Returns the lowest recent transit of the frames from the peer. */
  synchronized long getMinTransitNanos() {
    return Math.min(currentMinNanos, previousMinNanos);
  }

  /** Records a frame, and returns what to add to a time on the peer's clock. */
  synchronized long updateOffset(long sendNanos, long arrivalNanos, long peerMinTransitNanos) {
    if (arrivalNanos > windowEndNanos) {
      windowEndNanos = arrivalNanos + WINDOW_NANOS;
      previousMinNanos = currentMinNanos;
      currentMinNanos = UNKNOWN;
    }
    currentMinNanos = Math.min(currentMinNanos, arrivalNanos - sendNanos);
    return peerMinTransitNanos == UNKNOWN
        ? getMinTransitNanos()
        : (getMinTransitNanos() - peerMinTransitNanos) / 2;
  }
}
