package dev.muro.txn.server;

import dev.muro.replica.GroupDescriptor;
import dev.muro.txn.state.SchemaFences;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a leader, or the holder of a read lease, publishes so that other threads can run a {@link
 * DirectRead}. Only the getters are thread-safe.
 */
final class DirectReadPermit {
  /**
   * The conditions of a read.
   *
   * @param epoch changes whenever the keys may have been lost or fenced, even if they are back
   * @param minTimestamp older versions may be collected
   * @param readTimestamp the one to pick: not above the node's clock, and below unapplied commits
   * @param maxTimestamp no other leader will write at or below it
   * @param lease thread-safe; returns whether the lease is valid now
   */
  record Terms(
      long epoch,
      SchemaFences fences,
      long minTimestamp,
      long readTimestamp,
      long maxTimestamp,
      BooleanSupplier lease) {}

  private final GroupContext group;
  private final PendingWrites pendingWrites = new PendingWrites();

  /** The descriptor whose spans lead to this permit; null while it is revoked. */
  private @Nullable GroupDescriptor registered;

  private long epoch;
  private volatile @Nullable Terms terms;

  DirectReadPermit(GroupContext group) {
    this.group = group;
  }

  /** Returns null while reads must go through the node loop. */
  @Nullable Terms getTerms() {
    return terms;
  }

  PendingWrites getPendingWrites() {
    return pendingWrites;
  }

  /** Allows reads of the group's present keys. See {@link Terms} for the parameters. */
  void publishTerms(
      SchemaFences fences, long readTimestamp, long maxTimestamp, BooleanSupplier lease) {
    GroupDescriptor descriptor = group.replica().getDescriptor();
    if (registered == null || registered.generation() != descriptor.generation()) {
      revokeTerms();
      registered = descriptor;
      group.directReads().addPermit(this, epoch, descriptor.spans());
    }
    group.directReads().observeTimestamp(readTimestamp);
    long minTimestamp = group.getLimits().collectionThreshold();
    terms = new Terms(epoch, fences, minTimestamp, readTimestamp, maxTimestamp, lease);
  }

  /** Fails the reads in progress, and refuses others until the next {@link #publishTerms}. */
  void revokeTerms() {
    if (registered != null) {
      terms = null;
      group.directReads().removePermit(this, epoch++, registered.spans());
      registered = null;
    }
  }
}
