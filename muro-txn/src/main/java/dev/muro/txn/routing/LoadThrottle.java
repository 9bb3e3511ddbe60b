package dev.muro.txn.routing;

import dev.muro.txn.protocol.Timeouts;

/**
 * Spaces the large commits of all groups of a node. Each takes the node loop for tens of
 * milliseconds, so a queue of them would delay heartbeats and resolutions past their timeouts.
 * Confined to the loop.
 */
public final class LoadThrottle {
  /** A commit with more writes is part of a load. */
  public static final int MAX_SMALL_WRITE_COUNT = 512;

  /**
   * The gap after a commit, as a share of the time that admitting it took. The loop needs it for
   * its other work, which includes replicating and applying that commit.
   */
  private static final double GAP_SHARE = 0.5;

  /** Bounds the gap that follows a pause of the process. */
  private static final long MAX_GAP_NANOS = 100 * Timeouts.MILLISECOND;

  /** A pause admits 5,000 writes a second, which delay no split or move. */
  private static final long PAUSED_WRITE_NANOS = Timeouts.MILLISECOND / 5;

  private long nextStartNanos = Long.MIN_VALUE;
  private long nextPausedStartNanos = Long.MIN_VALUE;

  /** Returns whether an overdue commit may start although loads are paused. */
  public boolean mayStartInPause(long nowNanos) {
    return nowNanos >= nextPausedStartNanos;
  }

  public void recordCommitInPause(long nowNanos, int writeCount) {
    nextPausedStartNanos = nowNanos + writeCount * PAUSED_WRITE_NANOS;
  }

  public boolean mayStart(long nowNanos) {
    return nowNanos >= nextStartNanos;
  }

  /** Returns the time from {@code nowNanos} until {@link #mayStart} holds. */
  long getDelayNanos(long nowNanos) {
    return mayStart(nowNanos) ? 0 : nextStartNanos - nowNanos;
  }

  /** Records that admitting a large commit took from {@code startNanos} to {@code endNanos}. */
  public void recordCommit(long startNanos, long endNanos) {
    nextStartNanos =
        endNanos + Math.min(MAX_GAP_NANOS, (long) (GAP_SHARE * (double) (endNanos - startNanos)));
  }
}
