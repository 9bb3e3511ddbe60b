package dev.muro.txn.protocol;

import dev.muro.common.Bytes;
import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.cache.CacheChunk;
import dev.muro.storage.cache.CacheEntry;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.state.SchemaFences;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What has changed at a lease holder since its previous batch to one mirror.
 *
 * @param clearsCache whether the store has changed in a way that {@code versions} does not describe
 * @param addedWrites the writes that became pending
 * @param versions the newest versions that were applied, in order, by store key
 * @param removedWriteIds the writes that are no longer pending
 * @param scope replaces the previous scope, unless null
 * @param lease null to revoke the lease
 * @param entries the present results of the reads that missed
 * @param load the answer to the last request for a chunk, or null until it is ready
 */
public record MirrorBatch(
    boolean clearsCache,
    List<PendingWrite> addedWrites,
    List<KeyValue> versions,
    List<Long> removedWriteIds,
    @Nullable Scope scope,
    @Nullable Lease lease,
    List<CacheEntry> entries,
    @Nullable Load load) {
  /** A null {@code chunk} reports a failed read, or keys that have left the group. */
  public record Load(@Nullable CacheChunk chunk) {}

  /**
   * The keys or the spans that one log entry writes, at or above {@code timestamp}. If it has both,
   * the keys are sorted, and the spans only cover them.
   */
  public record PendingWrite(long id, long timestamp, List<Bytes> keys, List<KeyRange> spans) {}

  /** The keys that a lease covers, and the schema versions that may read them. */
  public record Scope(GroupDescriptor descriptor, SchemaFences fences) {}

  /**
   * Allows reads until {@link Timeouts#MIRROR_LEASE_NANOS} after the poll was sent.
   *
   * @param maxTimestamp every write at or below it is in this batch or an earlier one
   */
  public record Lease(long minTimestamp, long readTimestamp, long maxTimestamp) {}
}
