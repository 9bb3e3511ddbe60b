package dev.muro.engine.advisory;

import dev.muro.common.NodeId;
import dev.muro.types.AdvisoryLock;

/**
 * One request of a session for a lock, which is granted or waits.
 *
 * @param number unique among the claims of {@code lease}
 */
public record LockClaim(LeaseId lease, int processId, long number, AdvisoryLock lock) {
  /** One lease of {@code node}. An identifier is never used again after its lease has ended. */
  public record LeaseId(NodeId node, long nonce) {}

  /** Identifies a session. */
  record Owner(LeaseId lease, int processId) {}

  Owner getOwner() {
    return new Owner(lease, processId);
  }

  boolean conflictsWith(LockClaim other) {
    return !getOwner().equals(other.getOwner()) && !(lock.isShared() && other.lock.isShared());
  }
}
