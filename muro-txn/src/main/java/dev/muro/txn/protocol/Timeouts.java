package dev.muro.txn.protocol;

import dev.muro.raft.core.LinkTiming;

/** The durations that gateways and replicas must agree on. All are on the monotonic clock. */
public final class Timeouts {
  public static final long MILLISECOND = 1_000_000;

  /**
   * How long a replica holds a blocked request before it answers {@code Waiting}. It is well below
   * {@link #ATTEMPT_NANOS}, so that a caller can tell a lock wait from a dead node.
   */
  public static final long HOLD_NANOS = 400 * MILLISECOND;

  /** How long a caller waits for the answer to one small request. */
  public static final long ATTEMPT_NANOS = 1000 * MILLISECOND;

  /**
   * How long a caller tries a group without progress. It outlasts a failover (2 s), and leaves
   * 57P03 within the promised 5 s.
   */
  public static final long UNAVAILABLE_NANOS = 3400 * MILLISECOND;

  /** A prepare that is unresolved for this long probably has an unreachable participant. */
  public static final long STUCK_PREPARE_NANOS = 1000 * MILLISECOND;

  /** The period of polls, lock sweeps and ceiling checks. Two polls in a row may be lost. */
  public static final long TICK_NANOS = 300 * MILLISECOND;

  /** The life of a read lease, from the send time of the holder's poll. */
  public static final long READ_LEASE_NANOS = 1000 * MILLISECOND;

  /**
   * The life of a mirror's lease, from the send time of its poll. A group's writes wait this long
   * once when a mirror's node fails.
   */
  public static final long MIRROR_LEASE_NANOS = 250 * MILLISECOND;

  /** How far ahead of the clock a transaction's leased read is valid. A writer waits that out. */
  public static final long LEASED_READ_NANOS = 200 * MILLISECOND;

  /**
   * How long explicit locks outlast the send time of a request that has granted or checked them.
   */
  public static final long EXPLICIT_LOCK_NANOS = 400 * MILLISECOND;

  /** A leader that lacks memory may take the locks of a transaction that is idle for this long. */
  public static final long IDLE_HOLDER_NANOS = 4000 * MILLISECOND;

  /** How long old versions and commit outcomes are kept when nothing pins them. */
  public static final long RETENTION_NANOS = 60_000 * MILLISECOND;

  /** The period at which gateways pin the versions of snapshots that are older than this. */
  public static final long PIN_INTERVAL_NANOS = 10_000 * MILLISECOND;

  private Timeouts() {}

  /** Extends {@code nanos} to cover two monotonic clocks whose rates differ by 5%. */
  public static long addDriftMargin(long nanos) {
    return nanos + nanos / 10;
  }

  /** Shortens {@code nanos} by the same margin. */
  public static long subtractDriftMargin(long nanos) {
    return nanos - nanos / 10;
  }

  /**
   * Returns the extra time for a request over a slow link, and for a commit round at its receiver.
   */
  public static long computeSlowLinkNanos(long roundTripNanos) {
    return 2 * LinkTiming.forRoundTrip(roundTripNanos).extensionNanos();
  }
}
