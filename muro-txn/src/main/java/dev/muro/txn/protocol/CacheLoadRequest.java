package dev.muro.txn.protocol;

import dev.muro.common.Bytes;

/**
 * Tells a standby the {@code weight} of its leader's sampled reads of the span around {@code key}.
 */
public record CacheLoadRequest(Bytes key, double weight) {}
