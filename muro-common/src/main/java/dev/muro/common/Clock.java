package dev.muro.common;

/** A node's clocks. Thread-safe. */
public interface Clock {
  /** Never decreases and is positive. Comparable only within one run of one node. */
  long getMonotonicNanos();

  /** Identifies the origin of {@link #getUptimeNanos}. It changes when the machine restarts. */
  long getBootId();

  /**
   * The monotonic clock from an origin that outlasts the process, as long as the boot identifier
   * does.
   */
  long getUptimeNanos();

  /** Nanoseconds since the epoch. It can jump in either direction. */
  long getWallNanos();
}
