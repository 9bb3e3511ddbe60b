package dev.muro.txn.routing;

import dev.muro.common.GroupId;
import java.util.HashMap;
import java.util.Map;

/**
 * The leases under which this node's leaders have last told its own gateway to wait. They tell a
 * lost majority from a planned leader change. Confined to the node loop.
 */
public final class LocalLeases {
  private record Lease(long startNanos, long endNanos) {}

  private final Map<GroupId, Lease> leases = new HashMap<>(0);

  /** Records the lease of a wait. Those that ended {@code durationNanos} before it are dropped. */
  public void recordLease(GroupId group, long startNanos, long durationNanos) {
    leases.values().removeIf(lease -> startNanos - lease.endNanos() > durationNanos);
    leases.put(group, new Lease(startNanos, startNanos + durationNanos));
  }

  /** Returns the start of the lease if it has lapsed since {@code sentNanos}, or else now. */
  long findStallStartNanos(GroupId group, long sentNanos, long nowNanos) {
    Lease lease = leases.get(group);
    return lease != null && lease.endNanos() - sentNanos >= 0 && nowNanos - lease.endNanos() >= 0
        ? lease.startNanos()
        : nowNanos;
  }
}
