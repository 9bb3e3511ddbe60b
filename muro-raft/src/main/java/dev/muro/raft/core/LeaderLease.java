package dev.muro.raft.core;

import dev.muro.common.NodeId;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What the unexpired acknowledgements of a leader's followers prove: a lease, and stored entries.
 */
final class LeaderLease {

  /** A single step of the wall clock ends the lease only until the next heartbeat is answered. */
  private static final long MAX_LAPSE_TICKS = Timing.LEASE_NANOS / Timing.TICK_NANOS;

  /** A quorum has acknowledged a message that was sent at {@code startNanos}. */
  private record Lease(long startNanos, long endNanos) {
    static final Lease NONE = new Lease(Long.MIN_VALUE, Long.MIN_VALUE);
  }

  private final RaftReplica replica;
  private final Map<NodeId, Replicator> replicators;
  private volatile Lease lease = Lease.NONE;

  /**
   * When the voters last changed. An earlier extended promise does not count, since its sender may
   * have restarted and recovered from former voters.
   */
  private long voterChangeNanos = Long.MIN_VALUE;

  /**
   * The recent ticks at which only the wall clock had ended the lease, and the time of the last.
   */
  private int lapseTickCount;

  private long lastLapseNanos;

  /** Keeps reading {@code replicators}, which the leader owns. */
  LeaderLease(RaftReplica replica, Map<NodeId, Replicator> replicators) {
    this.replica = replica;
    this.replicators = replicators;
  }

  /** Ends the lease, which needs a quorum of the new configuration. */
  void handleConfigurationChange(boolean haveVotersChanged) {
    lease = Lease.NONE;
    if (haveVotersChanged) {
      voterChangeNanos = replica.getNowNanos();
    }
  }

  /** Returns whether the lease will last for {@code nanos} without a renewal. Thread-safe. */
  boolean isValidFor(long nanos) {
    Lease current = lease;
    return replica.getContext().getMonotonicUpperBoundNanos(current.startNanos()) + nanos
        < current.endNanos();
  }

  long getStartNanos() {
    return lease.startNanos();
  }

  long getEndNanos() {
    return lease.endNanos();
  }

  /**
   * Renews the lease, and returns the latest send time that a quorum has acknowledged. A follower
   * that restarts keeps its promise, since it waits before it recovers.
   */
  long renewLease() {
    LinkTiming timing = replica.grantOwnTiming();
    Lease renewed =
        computeLease(
            Replicator::getCountableEchoNanos,
            Math.min(timing.getLeaseNanos(), Timing.MAX_LEASE_NANOS));
    long contactNanos = renewed.startNanos();
    if (timing.isExtended()) {
      Lease extended =
          computeLease(
              follower ->
                  hasExtendedPromise(follower) ? follower.getCountableEchoNanos() : Long.MIN_VALUE,
              timing.getLeaseNanos());
      // A leader that is cut off stops serving as soon as with any other lease.
      long endNanos = Math.min(extended.endNanos(), replica.getNowNanos() + Timing.MAX_LEASE_NANOS);
      if (endNanos > renewed.endNanos()) {
        renewed = new Lease(extended.startNanos(), endNanos);
      }
    }
    if (renewed.startNanos() > lease.startNanos()) {
      lease = renewed;
    }
    return contactNanos;
  }

  private Lease computeLease(ToLongFunction<Replicator> echoNanosOf, long maxDurationNanos) {
    long startNanos = computeQuorumValue(replica.getNowNanos(), echoNanosOf);
    long durationNanos = maxDurationNanos;
    for (Replicator follower : replicators.values()) {
      if (echoNanosOf.applyAsLong(follower) >= startNanos) {
        durationNanos = Math.min(durationNanos, follower.getLeaseNanos());
      }
    }
    return new Lease(startNanos, startNanos + durationNanos);
  }

  /** Returns the highest index that a quorum has stored, by acknowledgements that still count. */
  long computeStoredIndex() {
    long nowNanos = replica.getNowNanos();
    long durableIndex = replica.getLog().getDurableIndex();
    long index =
        computeQuorumValue(
            durableIndex,
            follower ->
                nowNanos < follower.getCountableEchoNanos() + Timing.MAX_LEASE_NANOS
                    ? follower.getCountableMatchIndex(nowNanos)
                    : 0);
    if (!replica.grantOwnTiming().isExtended()) {
      return index;
    }
    return Math.max(
        index,
        computeQuorumValue(
            durableIndex,
            follower ->
                hasExtendedPromise(follower) ? follower.getCountableMatchIndex(nowNanos) : 0));
  }

  private boolean hasExtendedPromise(Replicator follower) {
    return follower.getLeaseNanos() > Timing.MAX_LEASE_NANOS
        && follower.getCountableEchoNanos() >= voterChangeNanos;
  }

  private long computeQuorumValue(long ownValue, ToLongFunction<Replicator> valueOf) {
    return Quorums.computeQuorumValue(
        replica.getLog().getConfiguration(),
        node -> {
          Replicator follower = replicators.get(node);
          return follower == null ? ownValue : valueOf.applyAsLong(follower);
        });
  }

  /**
   * Runs once per tick, and returns whether a wall clock that runs fast keeps ending the lease,
   * although a quorum answers in time.
   */
  boolean detectLapses(long nowNanos) {
    if (!isValidFor(0) && replica.getNowNanos() < lease.endNanos()) {
      lapseTickCount++;
      lastLapseNanos = nowNanos;
    } else if (nowNanos - lastLapseNanos > Timing.LEASE_NANOS) {
      resetLapses();
    }
    return lapseTickCount > MAX_LAPSE_TICKS;
  }

  void resetLapses() {
    lapseTickCount = 0;
  }
}
