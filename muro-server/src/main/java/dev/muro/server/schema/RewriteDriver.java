package dev.muro.server.schema;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.RewriteJob.Phase;
import dev.muro.catalog.Rewrites;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.server.schema.CatalogStore.Change;
import dev.muro.server.schema.RewriteProtocol.CountTransactions;
import dev.muro.server.schema.RewriteProtocol.TransactionCounts;
import dev.muro.table.TableBackfill;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one rewrite through its phases. In each, it waits for the transactions of earlier versions,
 * fences those versions, does the phase's work and commits the next phase. Every step is idempotent
 * and conditional on the phase, so several nodes may drive one job at a time.
 */
final class RewriteDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RewriteDriver.class);

  /** A transaction that is open for longer fails with 40001 at its next access to the tables. */
  private static final Duration READ_WRITE_DRAIN_TIMEOUT = Duration.ofSeconds(10);

  /** Enough for a short transaction that has yet to reach the tables. */
  private static final Duration UNRELATED_DRAIN_TIMEOUT = Duration.ofMillis(500);

  /** Longer, because a snapshot holds no lock and an audit is expensive to repeat. */
  private static final Duration READ_ONLY_DRAIN_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(1);

  private final RewriteContext context;
  private final CatalogStore store;
  private final long rewriteId;

  /** Older versions are fenced, so their transactions need not be waited for again. */
  private long fencedVersion;

  private volatile @Nullable MuroException obstacle;

  RewriteDriver(RewriteContext context, long rewriteId) {
    this.context = context;
    this.store = context.store();
    this.rewriteId = rewriteId;
  }

  /** Returns the 57P03 of the last attempt at a step, or null if that attempt had none. */
  @Nullable MuroException getObstacle() {
    return obstacle;
  }

  /** Blocks until the job has finished. */
  void runJob() {
    while (true) {
      StoredCatalog stored = store.getCache().getCurrent();
      RewriteJob job = stored.findRewrite(rewriteId);
      if (job == null || job.isFinished()) {
        // So that no reachable node enforces a dropped constraint once the statement has returned.
        countTransactions(
            new CountTransactions(0, stored.catalog().version(), List.of(), List.of()));
        return;
      }
      try {
        runPhase(stored.catalog(), job);
        obstacle = null;
      } catch (MuroException e) {
        LOG.info("rewrite {} repeats phase {}: {}", rewriteId, job.phase(), e.getMessage());
        obstacle = e.getSqlState() == SqlState.CANNOT_CONNECT_NOW ? e : null;
        context.sleepFor(RETRY_INTERVAL);
      }
    }
  }

  private void runPhase(Catalog catalog, RewriteJob job) {
    long startNanos = context.getNowNanos();
    long drainedNanos = startNanos;
    if (job.phase() != Phase.PLACING && fencedVersion < job.phaseVersion()) {
      List<Span> spans = Rewrites.listUsedSpans(catalog, rewriteId);
      List<Span> clearedSpans =
          job.phase() == Phase.CLEARING ? Rewrites.listShadowSpans(catalog, rewriteId) : List.of();
      drainTransactions(
          new CountTransactions(fencedVersion, job.phaseVersion(), spans, clearedSpans));
      drainedNanos = context.getNowNanos();
      Futures.await(context.client().fenceLaterTimestamps(spans, job.phaseVersion()));
      fencedVersion = job.phaseVersion();
    }
    long fencedNanos = context.getNowNanos();
    PassCoordinator.Result result =
        switch (job.phase()) {
          case PLACING -> {
            new KeySpacePlacer(context, catalog, job).placeKeySpaces();
            yield PassCoordinator.Result.EMPTY;
          }
          case BACKFILLING ->
              new PassCoordinator(context, catalog, job, TableBackfill.Pass.COPY).runPass();
          case RETIRED ->
              new PassCoordinator(context, catalog, job, TableBackfill.Pass.TRIM).runPass();
          case CLEARING -> {
            List<Span> spans = Rewrites.listShadowSpans(catalog, rewriteId);
            Futures.await(context.client().fence(spans, job.phaseVersion()));
            Futures.await(context.client().clearSpans(spans));
            yield PassCoordinator.Result.EMPTY;
          }
          case DELETE_ONLY, BACKFILLED, SWITCHED, FINISHED -> PassCoordinator.Result.EMPTY;
        };
    store.changeCatalogAndKeys(
        (stored, transaction) -> {
          StoredCatalog next = finishPhase(stored, job, result);
          RewriteJob nextJob = next.findRewrite(rewriteId);
          if (nextJob != null && nextJob.isFinished()) {
            transaction.delete(SystemKeys.createSessionKey(rewriteId));
          }
          return new Change(next, List.of());
        });
    LOG.info(
        "rewrite {} of {} ends phase {}: drain {} ms, fence {} ms, work {} ms",
        rewriteId,
        job.tableName(),
        job.phase(),
        (drainedNanos - startNanos) / 1_000_000,
        (fencedNanos - drainedNanos) / 1_000_000,
        (context.getNowNanos() - fencedNanos) / 1_000_000);
  }

  private StoredCatalog finishPhase(
      StoredCatalog stored, RewriteJob driven, PassCoordinator.Result result) {
    RewriteJob job = stored.findRewrite(rewriteId);
    if (job == null || job.phaseVersion() != driven.phaseVersion()) {
      return stored;
    }
    if (job.failure() == null && result.failure() != null) {
      job = job.withFailure(result.failure());
    }
    // A snapshot below the pass's commits would miss rows, or meet those that it has deleted.
    return RewriteSteps.finishPhase(
        stored.raiseMinimumTimestamp(result.timestamp()),
        job.addCopiedBytes(result.writtenBytes()));
  }

  private void drainTransactions(CountTransactions request) {
    long startNanos = context.getNowNanos();
    while (true) {
      List<OpenTransactions.Counts> counts = countTransactions(request);
      Duration elapsed = Duration.ofNanos(context.getNowNanos() - startNanos);
      boolean awaitsWriters =
          elapsed.compareTo(READ_WRITE_DRAIN_TIMEOUT) < 0
              && counts.stream().anyMatch(node -> node.readWriteCount() > 0);
      boolean awaitsReaders =
          elapsed.compareTo(READ_ONLY_DRAIN_TIMEOUT) < 0
              && counts.stream().anyMatch(node -> node.readOnlyCount() > 0);
      boolean awaitsUnrelated =
          elapsed.compareTo(UNRELATED_DRAIN_TIMEOUT) < 0
              && counts.stream().anyMatch(node -> node.unrelatedCount() > 0);
      if (!awaitsWriters && !awaitsReaders && !awaitsUnrelated) {
        return;
      }
      context.sleepFor(
          Collections.min(List.of(RETRY_INTERVAL, MIN_POLL_INTERVAL.plus(elapsed.dividedBy(4)))));
    }
  }

  /** A node that does not answer counts as idle: the fence makes that safe. */
  private List<OpenTransactions.Counts> countTransactions(CountTransactions request) {
    return Futures.await(
        Futures.collectAll(
            context.listReachableNodes().stream()
                .map(
                    node ->
                        context
                            .callNode(node, request, TransactionCounts.class, COUNT_TIMEOUT)
                            .thenApply(
                                answer ->
                                    answer
                                        .map(TransactionCounts::counts)
                                        .orElse(OpenTransactions.Counts.NONE)))
                .toList()));
  }
}
