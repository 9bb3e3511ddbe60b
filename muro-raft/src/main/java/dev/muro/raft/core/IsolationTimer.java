package dev.muro.raft.core;

import dev.muro.common.Clock;

/**
 * Expires the {@link RecoveryToken}s that this node holds once it has reached fewer than half of
 * the members for their lifetime.
 *
 * <p>A removal counts only after more than half of the members have not heard from the node for
 * longer than that. So no process redeems a token that an earlier one has bypassed because of the
 * removal.
 */
public final class IsolationTimer {
  private static final long NEVER = Long.MIN_VALUE;

  private final Clock clock;
  private final TokenTiming timing;
  private long lastSampleNanos;

  /** The start of the uninterrupted samples that had half of the members, or {@link #NEVER}. */
  private long connectedSinceNanos = NEVER;

  private long contactNanos = NEVER;
  private long expiryCount;

  public IsolationTimer(Clock clock, TokenTiming timing) {
    this.clock = clock;
    this.timing = timing;
    this.lastSampleNanos = clock.getMonotonicNanos();
  }

  /**
   * Records whether the transport reports half of the members as reachable. After a start or a
   * pause that report is outdated, so it counts only once it has lasted for the detection time.
   */
  public void recordSample(boolean reachesHalfOfMembers) {
    long nowNanos = clock.getMonotonicNanos();
    boolean wasPaused =
        computeMaxAgeNanos(lastSampleNanos)
            > Math.max(timing.getDetectionNanos(), 2 * Timing.HEARTBEAT_NANOS);
    lastSampleNanos = nowNanos;
    if (!reachesHalfOfMembers) {
      connectedSinceNanos = NEVER;
    } else if (wasPaused || connectedSinceNanos == NEVER) {
      connectedSinceNanos = nowNanos;
    } else if (nowNanos - connectedSinceNanos >= timing.getDetectionNanos()) {
      expiryCount += getRemainingNanos() == 0 ? 1 : 0;
      contactNanos = nowNanos;
    }
  }

  /** Returns the time until the tokens expire without further contact, or 0 if they may have. */
  long getRemainingNanos() {
    return contactNanos == NEVER
        ? 0
        : Math.max(0, timing.lifetimeNanos() - computeMaxAgeNanos(contactNanos));
  }

  long getExpiryCount() {
    return expiryCount;
  }

  /**
   * Returns whether the timer may have expired since {@link #getExpiryCount} returned {@code
   * earlierCount}. A later contact revives no token, since members with old disks have forgotten
   * the removal.
   */
  boolean mayHaveExpiredSince(long earlierCount) {
    return earlierCount != expiryCount || getRemainingNanos() == 0;
  }

  private long computeMaxAgeNanos(long sinceNanos) {
    return clock.getMonotonicUpperBoundNanos(sinceNanos) - sinceNanos;
  }
}
