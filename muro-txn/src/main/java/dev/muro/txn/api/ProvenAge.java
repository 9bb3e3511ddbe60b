package dev.muro.txn.api;

import java.time.Duration;

/**
 * A stale result has every update that was acknowledged more than {@code bound} ago. Wrong wall
 * clocks can only raise the bound.
 *
 * @param coversAllSpans false if the copies of some spans have given no proof yet. A read of those
 *     proves only the requested staleness
 */
public record ProvenAge(Duration bound, boolean coversAllSpans) {
  public static final ProvenAge ZERO = new ProvenAge(Duration.ZERO, true);

  /** Returns the age of a result that also depends on data of {@code otherAge}. */
  public ProvenAge raiseBound(Duration otherAge) {
    return otherAge.compareTo(bound) > 0 ? new ProvenAge(otherAge, coversAllSpans) : this;
  }

  /** Returns the detail of the stale read's notice. */
  public String formatDetail() {
    return "The result is at most "
        + Math.ceilDiv(bound.toNanos(), 1_000_000)
        + " ms old, by monotonic clocks, at the statement's start."
        + (coversAllSpans
            ? ""
            : " For fragments whose copies have not answered, the bound is muro.max_staleness.");
  }
}
