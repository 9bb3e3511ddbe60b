package dev.muro.txn.protocol;

import dev.muro.common.Bytes;

/** Tells a standby the {@code weight} that the span around {@code key} has for a failover. */
public record CacheLoadRequest(Bytes key, double weight) {}
