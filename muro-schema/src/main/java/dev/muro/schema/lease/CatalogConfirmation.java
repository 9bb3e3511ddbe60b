package dev.muro.schema.lease;

import dev.muro.common.Clock;
import dev.muro.common.Codec;
import java.time.Duration;
import java.util.Optional;

/**
 * A read at {@code timestamp} that found no catalog above {@code version}.
 *
 * @param uptimeNanos the start of the read, on the clock that {@code bootId} identifies
 * @param epochNanos the wall time that a stale read reports for it
 */
public record CatalogConfirmation(
    long version, long bootId, long uptimeNanos, long timestamp, long epochNanos) {
  public static final Codec<CatalogConfirmation> CODEC = Codec.ofStored(CatalogConfirmation.class);

  /** Returns an upper bound on the age by {@code clock}, unless the machine has rebooted since. */
  Optional<Duration> findAge(Clock clock) {
    if (bootId != clock.getBootId()) {
      return Optional.empty();
    }
    long startNanos = computeMonotonicStartNanos(clock);
    return Optional.of(
        Duration.ofNanos(clock.getMonotonicUpperBoundNanos(startNanos) - startNanos));
  }

  /**
   * Returns {@link #uptimeNanos} on the monotonic scale of {@code clock}, which has the same boot.
   */
  long computeMonotonicStartNanos(Clock clock) {
    return clock.getMonotonicNanos() - (clock.getUptimeNanos() - uptimeNanos);
  }
}
