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
  static final LinkTiming LONGEST = new LinkTiming(Timing.MAX_LEASE_NANOS - Timing.LEASE_NANOS);

  /** The default lease exceeds this round trip by five heartbeats, and so does each longer one. */
  private static final long MAX_DEFAULT_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(300);

  public static LinkTiming forRoundTrip(long roundTripNanos) {
    return new LinkTiming(
        Math.clamp(roundTripNanos - MAX_DEFAULT_ROUND_TRIP_NANOS, 0, LONGEST.extensionNanos));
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
