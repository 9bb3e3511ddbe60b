package dev.muro.schema.rewrite;

import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.Rewrites;
import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.schema.lease.OpenTransactions;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.txn.api.KvTransaction;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** The open transactions with locks in tables that are being changed. Thread-safe. */
public final class OpenWriters {
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(200);

  private final RewriteContext context;
  private final OpenTransactions openTransactions;

  OpenWriters(RewriteContext context, OpenTransactions openTransactions) {
    this.context = context;
    this.openTransactions = openTransactions;
  }

  /**
   * Blocks until the present writers of {@code spans} other than {@code waiter} have ended, or
   * fails with 55P03 after {@code lockTimeout}. If {@code waiter} has read anything, it waits no
   * longer than a rewrite does, since no deadlock search covers this wait.
   */
  public void awaitWriters(List<Span> spans, KvTransaction waiter, Duration lockTimeout) {

    long startNanos = context.getNowNanos();
    int ownCount = openTransactions.isWriterOf(waiter, spans) ? 1 : 0;
    while (countWriters(spans, context.getNowNanos() - startNanos) > ownCount) {
      CancellationScope.checkCancellation();
      Duration elapsed = Duration.ofNanos(context.getNowNanos() - startNanos);
      if (elapsed.compareTo(lockTimeout) >= 0) {
        throw new MuroException(
            SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
      }
      if (waiter.getReadCount() > 0 && elapsed.compareTo(RewriteDriver.DRAIN_TIMEOUT) >= 0) {
        return;
      }
      context.sleepFor(
          Collections.min(
              List.of(
                  MAX_POLL_INTERVAL,
                  MIN_POLL_INTERVAL.plus(elapsed.dividedBy(4)),
                  lockTimeout.minus(elapsed))));
    }
  }

  private int countWriters(List<Span> spans, long minAgeNanos) {
    return context.countTransactions(new RewriteProtocol.CountWriters(spans, minAgeNanos)).stream()
        .mapToInt(OpenTransactions.Counts::affectedCount)
        .sum();
  }

  /** Takes the locks from this node's writers that a rewrite of {@code stored} no longer awaits. */
  void releaseOutdatedLocks(StoredCatalog stored) {
    for (RewriteJob job : stored.rewrites()) {
      if (!job.isFinished() && !job.isPostponed() && job.phase() != RewriteJob.Phase.PLACING) {
        openTransactions.releaseOutdatedLocks(
            job.phaseVersion(),
            Rewrites.listTables(stored.catalog(), job.id()).stream()
                .flatMap(table -> table.listSpans().stream())
                .toList(),
            RewriteDriver.DRAIN_TIMEOUT);
      }
    }
  }
}
