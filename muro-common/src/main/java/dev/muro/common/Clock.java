package dev.muro.common;

import java.util.concurrent.locks.LockSupport;

/** A node's clocks. Thread-safe. */
public interface Clock {
  /**
   * Never decreases, is positive, and counts the time in which the operating system is suspended.
   * Comparable only within one run of one node.
   */
  long getMonotonicNanos();

  /**
   * Returns the monotonic time plus any suspension that it may have missed since its reading {@code
   * sinceNanos}. The holder of a lease compares this with the expiry. Whoever waits for another
   * node's lease to expire must use {@link #getMonotonicNanos}, since this bound can be far too
   * high.
   */
  long getMonotonicUpperBoundNanos(long sinceNanos);

  /** Identifies the origin of {@link #getUptimeNanos}. It changes when the machine restarts. */
  long getBootId();

  /**
   * The monotonic clock from an origin that outlasts the process, as long as the boot identifier
   * does.
   */
  long getUptimeNanos();

  /** Suspends the calling thread for about {@code nanos}, so that other threads get to compute. */
  default void parkThread(long nanos) {
    LockSupport.parkNanos(nanos);
  }

  /** Nanoseconds since the epoch. It can jump in either direction. */
  long getWallNanos();

  /** The CPU time of the calling thread. A simulated task takes none. */
  default long getThreadCpuNanos() {
    return 0;
  }
}
