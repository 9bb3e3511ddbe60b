package dev.muro.raft.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The protocol's durations, on the monotonic clock. {@link LinkTiming} extends some for slow links.
 */
public final class Timing {

  /** The resolution of every timeout. */
  public static final long TICK_NANOS = MILLISECONDS.toNanos(20);

  /** Eight heartbeats per lease, so that a few late ones cost nothing. */
  public static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(100);

  /**
   * How long a vote or an acknowledgement counts, from the send time of its request. This is also
   * the leader lease. A longer one tolerates longer pauses and delays each failover as much.
   */
  public static final long LEASE_NANOS = MILLISECONDS.toNanos(800);

  /**
   * The longest lease that a restart outwaits, and the longest time that any lease lasts after its
   * renewal. A leader that is cut off must stop serving within 2 s.
   */
  static final long MAX_LEASE_NANOS = MILLISECONDS.toNanos(1700);

  /**
   * The longest lease of {@link ExtendedPromises}, for round trips of 5 s. A statement is refused
   * after that time, so a slower majority counts as unreachable.
   */
  static final long MAX_EXTENDED_LEASE_NANOS = MILLISECONDS.toNanos(5500);

  /**
   * How long a follower refuses votes after a leader's message. Exceeds {@link #LEASE_NANOS} even
   * if one clock is 5% fast and one 5% slow.
   */
  static final long PROMISE_NANOS = MILLISECONDS.toNanos(890);

  /**
   * How long a restarted node waits before it recovers: the promise for {@link #MAX_LEASE_NANOS}.
   */
  public static final long RESTART_DELAY_NANOS = MILLISECONDS.toNanos(1890);

  /** Slightly above {@link #PROMISE_NANOS}, so that the first pre-vote usually succeeds. */
  static final long ELECTION_TIMEOUT_NANOS = MILLISECONDS.toNanos(910);

  /** The random addition to election timeouts. Several round trips make split votes rare. */
  static final long ELECTION_JITTER_NANOS = MILLISECONDS.toNanos(300);

  /**
   * The part of the jitter that is reserved for the leader's designated successor. It covers a
   * tick, a one-way trip and one repeated pre-vote request, after which the other voters yield.
   */
  static final long SUCCESSOR_LEAD_NANOS = MILLISECONDS.toNanos(150);

  /** How long a candidate waits for votes, plus jitter. Must stay below {@link #LEASE_NANOS}. */
  static final long CAMPAIGN_TIMEOUT_NANOS = MILLISECONDS.toNanos(480);

  /** The interval between repeated vote requests, log probes and recovery probes. */
  static final long RETRY_NANOS = MILLISECONDS.toNanos(100);

  /** A leader steps down after this long without a quorum, so that its followers can elect. */
  static final long QUORUM_TIMEOUT_NANOS = MILLISECONDS.toNanos(1500);

  /** The time without progress after which a leader checks for lost appends with an empty one. */
  static final long STALL_NANOS = MILLISECONDS.toNanos(250);

  /** How long a leadership transfer may block proposals. */
  static final long TRANSFER_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  /** A voter without a replica may just not have applied a split yet, so its snapshot waits. */
  static final long VOTER_SNAPSHOT_DELAY_NANOS = MILLISECONDS.toNanos(1500);

  /** The pause between two snapshot transfers to one follower. */
  static final long SNAPSHOT_RETRY_NANOS = MILLISECONDS.toNanos(500);

  /** How long a removed member still receives the log, so that it learns of its removal. */
  static final long REMOVAL_GRACE_NANOS = MILLISECONDS.toNanos(2000);

  private Timing() {}
}
