package dev.muro.schema.rewrite;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps dropped data for the snapshots of nodes that do not answer. Thread-safe. */
public final class OutageRetention {
  /** As long as leaders keep old versions for such a node. */
  private static final Duration MAX_DURATION = Duration.ofMinutes(30);

  private static final long NO_OUTAGE = Long.MIN_VALUE;

  private final AtomicLong outageStartNanos = new AtomicLong(NO_OUTAGE);

  /**
   * Returns whether dropped data must stay, after {@code answerCount} nodes have reported no reader
   * of it. Blocks.
   */
  public boolean shouldRetainData(RewriteContext context, int answerCount) {
    if (answerCount >= context.store().getNodeCount()) {
      outageStartNanos.set(NO_OUTAGE);
      return false;
    }
    long nowNanos = context.getNowNanos();
    long startNanos = outageStartNanos.updateAndGet(nanos -> nanos == NO_OUTAGE ? nowNanos : nanos);
    return nowNanos - startNanos < MAX_DURATION.toNanos()
        // A restore needs a cluster without tables, and waits until their data is cleared.
        && !context.store().getCache().getCatalog().tables().isEmpty()
        && context.haveDisksSpareSpace();
  }
}
