package dev.muro.txn.lock;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * A read whose validation has begun under a lock. Its progress counts only with the same {@code
 * grantId} of the holder and {@code mergeTimestamp} of the group, which show that the lock has
 * protected the range since.
 */
public record ValidatedRead(
    KeyRange range, @Nullable Bytes filter, long timestamp, long grantId, long mergeTimestamp) {}
