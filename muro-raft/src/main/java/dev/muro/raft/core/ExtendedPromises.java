package dev.muro.raft.core;

import dev.muro.common.NodeId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * This replica's votes and acknowledgements with an {@linkplain LinkTiming#isExtended extended}
 * timing, which may outlast the delay of a restart.
 *
 * <p>They count only in a quorum that consists of them, and the replies that end a {@link Recovery}
 * intersect that quorum. So each replica either withholds its reply until those of the restarted
 * node have expired, or replies at once and makes none until then.
 */
final class ExtendedPromises {
  /** The extended promises of the processes before {@code recoveryId} end by the expiry. */
  private record Restart(long recoveryId, long expiryNanos) {}

  private final ReplicaContext context;
  private final Map<NodeId, Restart> restarts = new LinkedHashMap<>();

  /** By leader or candidate, which may be this node. */
  private final Map<NodeId, Long> expiryNanos = new LinkedHashMap<>();

  /** Until then no promise is extended. An earlier replica may have replied to any probe. */
  private long disabledUntilNanos;

  ExtendedPromises(ReplicaContext context) {
    this.context = context;
    disabledUntilNanos = context.getMonotonicNanos() + LinkTiming.MAX_PROMISE_NANOS;
  }

  /** Returns as much of {@code timing} as may be promised to {@code leader} now, and records it. */
  LinkTiming grantTiming(NodeId leader, LinkTiming timing) {
    if (!timing.isExtended()) {
      return timing;
    }
    long nowNanos = context.getMonotonicNanos();
    if (nowNanos < disabledUntilNanos) {
      return timing.removeExtension();
    }
    expiryNanos.merge(leader, nowNanos + timing.getPromiseNanos(), Math::max);
    return timing;
  }

  /** Returns whether the probe of {@code recoveryId} at {@code sender} may be answered now. */
  boolean admitProbe(NodeId sender, long recoveryId) {
    long nowNanos = context.getMonotonicNanos();
    Restart restart = restarts.get(sender);
    if (restart == null || restart.recoveryId() != recoveryId) {
      restart = new Restart(recoveryId, nowNanos + LinkTiming.MAX_PROMISE_NANOS);
      restarts.put(sender, restart);
    }
    if (nowNanos < restart.expiryNanos() && !listLeaders().isEmpty()) {
      return false;
    }
    disabledUntilNanos = Math.max(disabledUntilNanos, restart.expiryNanos());
    return true;
  }

  /** Returns the leaders and candidates that may still count an extended promise. */
  List<NodeId> listLeaders() {
    long nowNanos = context.getMonotonicNanos();
    expiryNanos.values().removeIf(nanos -> nanos <= nowNanos);
    return List.copyOf(expiryNanos.keySet());
  }
}
