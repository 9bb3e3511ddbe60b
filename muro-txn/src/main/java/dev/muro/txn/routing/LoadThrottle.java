package dev.muro.txn.routing;

import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.Write;
import java.util.List;

/**
 * Spaces the large commits of all groups of a node. Each takes the node loop for tens of
 * milliseconds, so a queue of them would delay heartbeats and resolutions past their timeouts.
 * Confined to the loop.
 */
public final class LoadThrottle {
  /** A commit with more writes is part of a load. */
  private static final int MAX_SMALL_WRITE_COUNT = 512;

  /** A held commit is tried again after this long, since no event reports the end of a gap. */
  public static final long POLL_NANOS = 10 * Timeouts.MILLISECOND;

  /**
   * The gap after a commit, as a share of the time that admitting it took. The loop needs it for
   * its other work, which includes replicating and applying that commit.
   */
  private static final double GAP_SHARE = 0.5;

  /** Bounds the gap that follows a pause of the process. */
  private static final long MAX_GAP_NANOS = 100 * Timeouts.MILLISECOND;

  /** A pause admits 5,000 writes a second, which delay no split or move. */
  private static final long PAUSED_WRITE_NANOS = Timeouts.MILLISECOND / 5;

  private final long maxDebtNanos;
  private long nextStartNanos = Long.MIN_VALUE;
  private long nextPausedStartNanos = Long.MIN_VALUE;

  /**
   * Commits start back to back until the gaps that they owe reach {@code maxDebtNanos}. That should
   * be the time after which a held commit is tried again, or else short commits would wait too
   * long.
   */
  LoadThrottle(long maxDebtNanos) {
    this.maxDebtNanos = maxDebtNanos;
  }

  /** Returns whether {@code request} is one group's part of a large commit. */
  public static boolean isLoad(Request.Commit request) {
    List<Write> writes = request.part().writes();
    // Only the writes of a large transaction are packed, however many groups share them.
    int groupCount =
        writes instanceof PackedWrites ? Math.max(1, request.participants().size()) : 1;
    return (long) writes.size() * groupCount > MAX_SMALL_WRITE_COUNT;
  }

  /** Returns whether an overdue commit may start although loads are paused. */
  public boolean mayStartInPause(long nowNanos) {
    return nowNanos >= nextPausedStartNanos;
  }

  public void recordCommitInPause(long nowNanos, int writeCount) {
    nextPausedStartNanos = nowNanos + writeCount * PAUSED_WRITE_NANOS;
  }

  public boolean mayStart(long nowNanos) {
    return nowNanos + maxDebtNanos >= nextStartNanos;
  }

  /** Returns the time from {@code nowNanos} until {@link #mayStart} holds. */
  long getDelayNanos(long nowNanos) {
    return mayStart(nowNanos) ? 0 : nextStartNanos - maxDebtNanos - nowNanos;
  }

  /** Records that admitting a large commit took from {@code startNanos} to {@code endNanos}. */
  public void recordCommit(long startNanos, long endNanos) {
    long debtNanos = Math.max(startNanos, nextStartNanos) - startNanos;
    nextStartNanos =
        endNanos
            + Math.min(
                MAX_GAP_NANOS, debtNanos + (long) (GAP_SHARE * (double) (endNanos - startNanos)));
  }
}
