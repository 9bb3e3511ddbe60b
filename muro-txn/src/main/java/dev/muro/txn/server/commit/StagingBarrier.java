package dev.muro.txn.server.commit;

import dev.muro.common.Span;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Timeouts;
import java.util.List;
import java.util.OptionalLong;

/**
 * Keeps further transactions from staging writes in the spans of a split that waits for the staged
 * ones. It holds only transactions that are younger than all of those, so the barriers of two
 * groups never wait for each other.
 */
final class StagingBarrier {
  /** The split renews the barrier every 10 ms, so one that has ended needs no cleanup. */
  private static final long LIFETIME_NANOS = 300 * Timeouts.MILLISECOND;

  private final LockTable locks;
  private List<Span> spans = List.of();
  private long youngestAdmittedPriority;
  private long expiryNanos = Long.MIN_VALUE;

  StagingBarrier(LockTable locks) {
    this.locks = locks;
  }

  /** Sets or renews the barrier. Returns whether nothing is staged in {@code movedSpans}. */
  boolean blockSpans(List<Span> movedSpans, long nowNanos) {
    OptionalLong youngestPriority =
        StagedCommits.streamStagedHolders(locks, movedSpans)
            .mapToLong(holder -> holder.getContender().priority())
            .max();
    if (youngestPriority.isEmpty()) {
      expiryNanos = Long.MIN_VALUE;
      return true;
    }
    if (nowNanos >= expiryNanos || !movedSpans.equals(spans)) {
      spans = movedSpans;
      youngestAdmittedPriority = youngestPriority.getAsLong();
    }
    expiryNanos = nowNanos + LIFETIME_NANOS;
    return false;
  }

  boolean blocksRequest(Request.StagePart request, long nowNanos) {
    return nowNanos < expiryNanos
        && request.contender().priority() > youngestAdmittedPriority
        && spans.stream().anyMatch(request.span().span()::overlaps);
  }
}
