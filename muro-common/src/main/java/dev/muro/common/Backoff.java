package dev.muro.common;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** Retry delays that double from {@code initialDelay} up to {@code maxDelay}. */
public record Backoff(Duration initialDelay, Duration maxDelay) {
  public Backoff {
    Invariants.check(
        initialDelay.isPositive() && initialDelay.compareTo(maxDelay) <= 0,
        "initialDelay %s must be positive and at most maxDelay %s",
        initialDelay,
        maxDelay);
  }

  /**
   * Returns the delay after {@code failureCount} consecutive failures. Jitter shortens it by up to
   * half, so that nodes which fail together do not retry together.
   */
  public Duration computeDelay(int failureCount, RandomGenerator random) {
    double doubledNanos =
        Math.scalb((double) initialDelay.toNanos(), Math.max(0, failureCount - 1));
    long limitNanos = (long) Math.min(doubledNanos, (double) maxDelay.toNanos());
    return Duration.ofNanos(limitNanos - random.nextLong(limitNanos / 2 + 1));
  }
}
