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

  /** Replicating, applying and resolving a commit takes this multiple of the time to admit it. */
  private static final int GAP_FACTOR = 2;

  /** Bounds the gap that follows a pause of the process. */
  private static final long MAX_GAP_NANOS = Timeouts.HOLD_NANOS;

  private long nextStartNanos = Long.MIN_VALUE;

  public boolean mayStart(long nowNanos) {
    return nowNanos >= nextStartNanos;
  }

  /** Records that admitting a large commit took from {@code startNanos} to {@code endNanos}. */
  public void recordCommit(long startNanos, long endNanos) {
    nextStartNanos = endNanos + Math.min(MAX_GAP_NANOS, GAP_FACTOR * (endNanos - startNanos));
  }
}
