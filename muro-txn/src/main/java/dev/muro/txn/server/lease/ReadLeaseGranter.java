package dev.muro.txn.server.lease;

import dev.muro.common.Bytes;
import dev.muro.common.Cancellable;
import dev.muro.common.NodeId;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.commit.PendingKeys;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of read leases. A lease promises that the group has no write beyond the
 * holder's index, except to its excluded keys. So before a write is appended, every lease excludes
 * its keys, is revoked or has expired.
 */
public final class ReadLeaseGranter {
  /** A write revokes whole leases if they would have to exclude more keys than this. */
  static final int MAX_EXCLUDED_KEY_COUNT = 64;

  /** No lease covers a key this soon after a write, so a burst of writes pays one revocation. */
  private static final long QUIET_PERIOD_NANOS = 500 * Timeouts.MILLISECOND;

  private static final long LEASE_NANOS = Timeouts.addDriftMargin(Timeouts.READ_LEASE_NANOS);

  /** All unexpired leases of one holder. */
  private static final class Grant {
    final long incarnation;

    /** The keys that the holder serves under none of its leases. */
    final Set<Bytes> excludedKeys = new HashSet<>();

    /** By key, the number of its unanswered revocation. Each renewal excludes these keys. */
    final Map<Bytes, Long> revocationNumbers = new HashMap<>();

    long expiresNanos;
    long bound;
    boolean revoking;

    Grant(long incarnation) {
      this.incarnation = incarnation;
    }
  }

  private final GroupContext group;
  private final NodeServices node;
  private final PendingKeys pendingKeys;
  private final Runnable wakeListener;
  private final Map<NodeId, Grant> grants = new LinkedHashMap<>();

  /** The keys that a new lease excludes, with the time at which a write last announced each. */
  private final Map<Bytes, Long> writeNanosByKey = new LinkedHashMap<>();

  /** Whether a lease of an earlier leader may still be valid. */
  private boolean inheritedLeases;

  /** Whether a write whose keys are not in {@link #writeNanosByKey} may be pending. */
  private boolean hasUntrackedWrites = true;

  private long untrackedWriteNanos;
  private long revocationCount;

  /** Creates a granter that calls {@code wakeListener} whenever a revocation has ended. */
  public ReadLeaseGranter(GroupContext group, PendingKeys pendingKeys, Runnable wakeListener) {
    this.group = group;
    this.node = group.node();
    this.pendingKeys = pendingKeys;
    this.wakeListener = wakeListener;
    untrackedWriteNanos = node.getMonotonicNanos();
    inheritedLeases = group.getLimits().readLeasesEnabled();
    if (inheritedLeases) {
      node.schedule(
          LEASE_NANOS,
          () -> {
            inheritedLeases = false;
            wakeListener.run();
          });
    }
  }

  /** Returns whether a lease may be valid. */
  public boolean hasLeases() {
    return inheritedLeases || !grants.isEmpty();
  }

  /**
   * Grants or renews the lease of {@code holder}, or returns null. If the group has holders, the
   * leader is one too, for the transactions of its own site.
   *
   * @param isIdle whether the group has no unapplied commit and no unresolved prepare with writes
   */
  public Response.@Nullable ReadLease grantLease(NodeId holder, long incarnation, boolean isIdle) {
    long nowNanos = node.getMonotonicNanos();
    List<NodeId> holders = group.replica().getDescriptor().readLeaseHolders();
    Grant grant = grants.get(holder);
    hasUntrackedWrites &= !isIdle;
    if (hasUntrackedWrites
        || nowNanos - untrackedWriteNanos < QUIET_PERIOD_NANOS
        || (holder.equals(node.getSelf()) ? holders.isEmpty() : !holders.contains(holder))
        || (grant != null && (grant.revoking || grant.incarnation != incarnation))) {
      return null;
    }
    if (grant == null) {
      grant = new Grant(incarnation);
      grant.excludedKeys.addAll(writeNanosByKey.keySet());
      grants.put(holder, grant);
    }
    // A renewal may be lost, so a key that only it excludes still needs a revocation.
    grant.excludedKeys.retainAll(writeNanosByKey.keySet());
    grant.expiresNanos = nowNanos + LEASE_NANOS;
    // The clock is raised to the bound when the lease expires; real time has reached it by then.
    grant.bound =
        Math.min(group.getLimits().ceiling(), node.getClock().getTimestamp() + LEASE_NANOS);
    return new Response.ReadLease(grant.bound, List.copyOf(writeNanosByKey.keySet()));
  }

  /** Announces {@code writes} and starts to exclude their keys. Returns whether all leases do. */
  public boolean excludeKeys(List<Write> writes) {
    if (group.replica().getDescriptor().readLeaseHolders().isEmpty()
        || writes.size() > MAX_EXCLUDED_KEY_COUNT) {
      return revokeLeases();
    }
    List<Bytes> keys = writes.stream().map(Write::key).toList();
    long newKeyCount = keys.stream().filter(key -> !writeNanosByKey.containsKey(key)).count();
    if (writeNanosByKey.size() + newKeyCount > MAX_EXCLUDED_KEY_COUNT) {
      return revokeLeases();
    }
    keys.forEach(key -> writeNanosByKey.put(key, node.getMonotonicNanos()));
    grants.forEach((holder, grant) -> revokeKeys(holder, grant, keys));
    return !inheritedLeases
        && grants.values().stream().allMatch(grant -> grant.excludedKeys.containsAll(keys));
  }

  /**
   * Announces a write to any keys and starts to revoke all leases. Returns whether none is left.
   */
  public boolean revokeLeases() {
    hasUntrackedWrites = true;
    untrackedWriteNanos = node.getMonotonicNanos();
    grants.forEach(this::revokeGrant);
    return !hasLeases();
  }

  /** Drops the leases whose holders stopped renewing, and the exclusions that have ended. */
  public void expireLeases() {
    long nowNanos = node.getMonotonicNanos();
    for (NodeId holder : List.copyOf(grants.keySet())) {
      Grant grant = grants.get(holder);
      if (grant != null && nowNanos >= grant.expiresNanos) {
        node.getClock().observeTimestamp(grant.bound);
        grants.remove(holder);
        wakeListener.run();
      }
    }
    writeNanosByKey
        .entrySet()
        .removeIf(
            entry ->
                nowNanos - entry.getValue() >= QUIET_PERIOD_NANOS && !isPending(entry.getKey()));
  }

  private boolean isPending(Bytes key) {
    return pendingKeys.overlapsRange(KeyRange.ofKey(key))
        || grants.values().stream().anyMatch(grant -> grant.revocationNumbers.containsKey(key));
  }

  private void revokeKeys(NodeId holder, Grant grant, List<Bytes> keys) {
    List<Bytes> servedKeys =
        keys.stream()
            .filter(key -> !grant.excludedKeys.contains(key))
            .filter(key -> !grant.revocationNumbers.containsKey(key))
            .toList();
    if (servedKeys.isEmpty() || grant.revoking) {
      return;
    }
    long number = ++revocationCount;
    servedKeys.forEach(key -> grant.revocationNumbers.put(key, number));
    sendRevocation(
        holder,
        grant,
        servedKeys,
        () -> {
          for (Bytes key : servedKeys) {
            if (grant.revocationNumbers.remove(key, number)) {
              grant.excludedKeys.add(key);
            }
          }
        });
  }

  private void revokeGrant(NodeId holder, Grant grant) {
    if (!grant.revoking) {
      grant.revoking = true;
      sendRevocation(holder, grant, List.of(), () -> grants.remove(holder, grant));
    }
  }

  /** Runs {@code onRevoked} at the holder's answer or its leases' expiry, or at both. */
  private void sendRevocation(NodeId holder, Grant grant, List<Bytes> keys, Runnable onRevoked) {
    long bound = grant.bound;
    Cancellable expiry =
        node.schedule(
            Math.max(0, grant.expiresNanos - node.getMonotonicNanos()),
            () -> {
              node.getClock().observeTimestamp(bound);
              onRevoked.run();
              wakeListener.run();
            });
    node.sendRequest(
        holder,
        new Request.RevokeReadLease(group.getGroupId(), keys),
        response -> {
          // The answer carried the holder's clock, which covers its reads unless it has restarted.
          if (response instanceof Response.Revoked(long incarnation)
              && incarnation == grant.incarnation) {
            expiry.cancel();
            onRevoked.run();
            wakeListener.run();
          }
        });
  }
}
