package dev.muro.raft.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The durations of {@link Timing} that must exceed a group's round trip. Only groups with slow
 * links pay for that with a slower failover.
 *
 * @param extensionNanos the addition to {@link Timing#LEASE_NANOS}
 */
public record LinkTiming(long extensionNanos) {
  static final LinkTiming DEFAULT = new LinkTiming(0);

  /** The longest timing that is not {@linkplain #isExtended extended}. */
  static final LinkTiming LONGEST = new LinkTiming(Timing.MAX_LEASE_NANOS - Timing.LEASE_NANOS);

  private static final LinkTiming LONGEST_EXTENDED =
      new LinkTiming(Timing.MAX_EXTENDED_LEASE_NANOS - Timing.LEASE_NANOS);

  /** Outlasts every vote and acknowledgement. */
  static final long MAX_PROMISE_NANOS = LONGEST_EXTENDED.getPromiseNanos();

  /** Up to this round trip, heartbeats renew the lease of {@link #LONGEST} in time. */
  private static final long MAX_UNEXTENDED_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(1520);

  /** The default lease exceeds this round trip by five heartbeats, and so does each longer one. */
  private static final long MAX_DEFAULT_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(300);

  public static LinkTiming forRoundTrip(long roundTripNanos) {
    LinkTiming limit =
        roundTripNanos > MAX_UNEXTENDED_ROUND_TRIP_NANOS ? LONGEST_EXTENDED : LONGEST;
    return new LinkTiming(
        Math.clamp(roundTripNanos - MAX_DEFAULT_ROUND_TRIP_NANOS, 0, limit.extensionNanos));
  }

  /** Returns whether the lease may outlast the delay of a restart; see {@link ExtendedPromises}. */
  boolean isExtended() {
    return extensionNanos > LONGEST.extensionNanos;
  }

  LinkTiming removeExtension() {
    return isExtended() ? LONGEST : this;
  }

  LinkTiming max(LinkTiming other) {
    return extensionNanos >= other.extensionNanos ? this : other;
  }

  /** Returns the lowest round trip for which {@link #forRoundTrip} gives this timing. */
  long getRoundTripNanos() {
    return extensionNanos == 0 ? 0 : MAX_DEFAULT_ROUND_TRIP_NANOS + extensionNanos;
  }

  long getLeaseNanos() {
    return Timing.LEASE_NANOS + extensionNanos;
  }

  long getPromiseNanos() {
    return Timing.PROMISE_NANOS + extensionNanos + extensionNanos / 9;
  }

  long getElectionTimeoutNanos() {
    return Timing.ELECTION_TIMEOUT_NANOS - Timing.PROMISE_NANOS + getPromiseNanos();
  }

  long getCampaignTimeoutNanos() {
    return Timing.CAMPAIGN_TIMEOUT_NANOS + extensionNanos;
  }

  long getQuorumTimeoutNanos() {
    return Timing.QUORUM_TIMEOUT_NANOS + 2 * extensionNanos;
  }

  long getTransferTimeoutNanos() {
    return Timing.TRANSFER_TIMEOUT_NANOS + 2 * extensionNanos;
  }
}
