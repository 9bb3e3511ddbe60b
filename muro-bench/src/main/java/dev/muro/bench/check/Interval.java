package dev.muro.bench.check;

/**
 * The time from before a request was sent until after its answer arrived, on the client's clock.
 */
public record Interval(long startNanos, long endNanos) {
  static final Interval BEFORE_RUN = new Interval(Long.MIN_VALUE, Long.MIN_VALUE);
  static final Interval AFTER_RUN = new Interval(Long.MAX_VALUE, Long.MAX_VALUE);

  boolean endsBefore(Interval other) {
    return endNanos < other.startNanos;
  }

  /** Returns the interval of a request that can take effect at any later time. */
  Interval withoutEnd() {
    return new Interval(startNanos, Long.MAX_VALUE);
  }
}
