package dev.muro.raft.core;

/** The leases that this replica must not void by a vote or a campaign. */
final class LeasePromises {
  private final ReplicaContext context;

  /** The leader of this term may count on this replica not voting before the expiry. */
  private long promisedTerm;

  private long promiseExpiryNanos = Long.MIN_VALUE;
  private long lastPromiseNanos = Long.MIN_VALUE;

  /** The latest term whose leader is known to have given up its lease. */
  private long releasedTerm;

  /** Until then this replica does not void the lease that it had as leader. */
  private long reservedUntilNanos = Long.MIN_VALUE;

  LeasePromises(ReplicaContext context) {
    this.context = context;
  }

  /** Promises the leader of {@code term} not to vote. An earlier, longer promise stays in force. */
  void promiseLease(long term, LinkTiming timing) {
    promisedTerm = term;
    lastPromiseNanos = context.getMonotonicNanos();
    promiseExpiryNanos = Math.max(promiseExpiryNanos, lastPromiseNanos + timing.getPromiseNanos());
  }

  /**
   * Returns whether an extended vote must wait, if the leader of {@code knownReleasedTerm} has
   * given up its lease. A restarted voter may have taken the last leader's lease as proof that the
   * campaign in which its previous process voted has failed.
   */
  boolean forbidsExtendedVote(long knownReleasedTerm) {
    return promisedTerm > knownReleasedTerm
        && context.getMonotonicNanos() < lastPromiseNanos + LinkTiming.MAX_PROMISE_NANOS;
  }

  /**
   * Returns whether a lease may be valid, if the leader of {@code knownReleasedTerm} has given up
   * its own.
   */
  boolean isBound(long knownReleasedTerm) {
    return isLeaseReserved()
        || (promisedTerm > Math.max(releasedTerm, knownReleasedTerm)
            && context.getMonotonicNanos() < promiseExpiryNanos);
  }

  void releaseLease(long term) {
    releasedTerm = Math.max(releasedTerm, term);
  }

  long getReleasedTerm() {
    return releasedTerm;
  }

  boolean isLeaseReserved() {
    return context.getMonotonicNanos() < reservedUntilNanos;
  }

  long getReservedUntilNanos() {
    return reservedUntilNanos;
  }

  void setReservedUntilNanos(long nanos) {
    reservedUntilNanos = nanos;
  }
}
