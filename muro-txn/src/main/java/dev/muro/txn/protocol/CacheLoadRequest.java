package dev.muro.txn.protocol;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.storage.cache.TailShape;
import org.jspecify.annotations.Nullable;

/**
 * Tells a standby the {@code weight} that the span around {@code key} has for a failover.
 *
 * @param tailShape set for a span of tails
 * @param isPeak whether the leader is so busy that a successor's site would need mirrors at once
 */
public record CacheLoadRequest(
    Bytes key,
    double weight,
    @AddedField @Nullable TailShape tailShape,
    @AddedField boolean isPeak) {}
