package dev.muro.schema.lease;

import dev.muro.common.Codec;

/**
 * A read at {@code timestamp} that found no catalog above {@code version}.
 *
 * @param uptimeNanos the start of the read, on the clock that {@code bootId} identifies
 * @param epochNanos the wall time that a stale read reports for it
 */
public record CatalogConfirmation(
    long version, long bootId, long uptimeNanos, long timestamp, long epochNanos) {
  public static final Codec<CatalogConfirmation> CODEC = Codec.ofStored(CatalogConfirmation.class);
}
