package dev.muro.txn.server.read;

import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.StoreReader;
import dev.muro.txn.protocol.ParentKeys;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.commit.PendingKeys;
import dev.muro.txn.server.mirror.Mirror;
import dev.muro.txn.state.SchemaFences;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a leader, the holder of a read lease or a mirror publishes so that other threads can run a
 * {@link DirectRead}. Only the getters are thread-safe.
 */
public final class DirectReadPermit {
  /**
   * The conditions of a read.
   *
   * @param epoch changes whenever the keys may have been lost or fenced, even if they are back
   * @param minTimestamp older versions may be collected
   * @param readTimestamp the one to pick: not above the node's clock, and below unapplied commits
   * @param maxTimestamp no other leader will write at or below it
   * @param lease thread-safe; returns whether the lease is valid now
   */
  public record Terms(
      long epoch,
      GroupDescriptor descriptor,
      SchemaFences fences,
      long minTimestamp,
      long readTimestamp,
      long maxTimestamp,
      BooleanSupplier lease) {}

  private final DirectReads permits;

  private final PendingKeys pendingKeys;
  private final @Nullable Mirror mirror;
  private final GuardTable guards;

  /** The cache that the mirror had when it created this permit. */
  private final @Nullable StoreReader mirroredRows;

  /** The descriptor whose spans lead to this permit; null while it is revoked. */
  private @Nullable GroupDescriptor registered;

  private long epoch;
  private volatile @Nullable Terms terms;

  /** Those of the last tail that was admitted. Any thread may replace it. */
  private @Nullable OwnedParents lastOwnedParents;

  /** Creates a permit to read this node's store. */
  public DirectReadPermit(GroupContext group, PendingKeys pendingKeys) {
    this(group.directReads(), pendingKeys, null);
  }

  public DirectReadPermit(DirectReads permits, PendingKeys pendingKeys, @Nullable Mirror mirror) {
    this.permits = permits;
    mirroredRows = mirror == null ? null : mirror.getCache();

    this.pendingKeys = pendingKeys;
    this.mirror = mirror;
    guards = new GuardTable(permits.getNode(), pendingKeys);
  }

  /** Returns null while reads must go through the node loop. */
  public @Nullable Terms getTerms() {
    return terms;
  }

  /** A mirror has no guards, since it learns of a write only after that has its timestamp. */
  public GuardTable getGuards() {
    return guards;
  }

  PendingKeys getPendingKeys() {
    return pendingKeys;
  }

  /** Returns a reader that throws {@link dev.muro.storage.ColdReadException} instead of waiting. */
  StoreReader getStore() {
    return mirroredRows == null ? permits.getLocalReader() : mirroredRows;
  }

  /** Returns whether {@code present} covers all keys of {@code parent}. Thread-safe. */
  boolean coversTail(Terms present, ParentKeys parent) {
    OwnedParents owned = lastOwnedParents;
    if (owned == null || !owned.coversTail(present, parent)) {
      owned = OwnedParents.find(present, parent);
      lastOwnedParents = owned;
    }
    return owned != null;
  }

  /** Returns null if the keys are in this node's store. */
  @Nullable Mirror getMirror() {
    return mirror;
  }

  /** Allows reads of the keys of {@code descriptor}. See {@link Terms} for the other parameters. */
  public void publishTerms(
      GroupDescriptor descriptor,
      SchemaFences fences,
      long minTimestamp,
      long readTimestamp,
      long maxTimestamp,
      BooleanSupplier lease) {
    if (registered == null || registered.generation() != descriptor.generation()) {
      revokeTerms();
      registered = descriptor;
      epoch = permits.nextEpoch();
      permits.addPermit(this, epoch, descriptor.spans());
    }
    permits.observeTimestamp(readTimestamp);

    terms = new Terms(epoch, descriptor, fences, minTimestamp, readTimestamp, maxTimestamp, lease);
  }

  /** Fails the reads in progress, and refuses others until the next {@link #publishTerms}. */
  public void revokeTerms() {
    if (registered != null) {
      terms = null;
      permits.removePermit(this);
      registered = null;
    }
  }
}
