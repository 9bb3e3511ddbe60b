package dev.muro.jobs;

import dev.muro.common.Clock;
import java.time.Duration;

/**
 * Lets a computing virtual thread share its carrier, which a node's other background tasks need. A
 * virtual thread is never preempted. Thread-safe.
 */
public final class TimeSlice {
  private static final long DURATION_NANOS = Duration.ofMillis(10).toNanos();

  private static final long PAUSE_NANOS = 50_000;

  private final Clock clock;
  private volatile long startNanos;

  public TimeSlice(Clock clock) {
    this.clock = clock;
    startNanos = clock.getMonotonicNanos();
  }

  public void yieldIfExpired() {
    if (clock.getMonotonicNanos() - startNanos > DURATION_NANOS) {
      // Thread.yield only rotates the carrier's own queue, ahead of threads that others have woken.
      clock.parkThread(PAUSE_NANOS);
      startNanos = clock.getMonotonicNanos();
    }
  }
}
