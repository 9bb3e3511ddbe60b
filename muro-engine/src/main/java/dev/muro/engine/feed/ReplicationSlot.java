package dev.muro.engine.feed;

import dev.muro.common.Codec;
import dev.muro.common.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * The record of a slot in the system group. A backup does not contain it.
 *
 * @param id names its hold on dropped key spaces. It is negative, unlike that of a job
 * @param clusterId that of the cluster at its creation, which a recovery changes
 * @param timestamp its consumer has confirmed every transaction up to this one
 * @param owner the session that last acquired it and has not released it, which may have ended
 * @param lossReason why it can no longer be served, or null
 */
public record ReplicationSlot(
    String name,
    long id,
    long clusterId,
    long timestamp,
    boolean isTemporary,
    @Nullable Owner owner,
    @Nullable String lossReason) {
  static final Codec<ReplicationSlot> CODEC = Codec.ofStored(ReplicationSlot.class);

  /**
   * A session, which is alive while {@code node} has {@code token} among its {@link SessionClaims}.
   */
  public record Owner(NodeId node, long token, int processId) {}

  /** Returns why it can no longer be served in the cluster {@code presentClusterId}, or null. */
  public @Nullable String findLossReason(long presentClusterId) {
    return lossReason == null && clusterId != presentClusterId
        ? "a recovery may have lost transactions that it has sent"
        : lossReason;
  }

  ReplicationSlot withOwner(@Nullable Owner newOwner) {
    return new ReplicationSlot(name, id, clusterId, timestamp, isTemporary, newOwner, lossReason);
  }

  ReplicationSlot withTimestamp(long newTimestamp) {
    return new ReplicationSlot(name, id, clusterId, newTimestamp, isTemporary, owner, lossReason);
  }

  ReplicationSlot makePersistent() {
    return new ReplicationSlot(name, id, clusterId, timestamp, false, null, lossReason);
  }

  ReplicationSlot markLost(String reason) {
    return new ReplicationSlot(name, id, clusterId, timestamp, isTemporary, owner, reason);
  }
}
