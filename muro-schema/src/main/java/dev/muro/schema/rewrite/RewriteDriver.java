package dev.muro.schema.rewrite;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.RewriteJob.Phase;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.schema.lease.OpenTransactions;
import dev.muro.schema.rewrite.RewriteProtocol.CountTransactions;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.DroppedSpanCollector;
import dev.muro.schema.store.DroppedSpanCollector.DroppedSpans;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.SystemKeys;
import dev.muro.table.rewrite.RowChecksums;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.txn.api.KvSnapshot;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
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
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

  /** Enough for a short transaction that has yet to reach the tables. */
  private static final Duration UNRELATED_DRAIN_TIMEOUT = Duration.ofMillis(500);

  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final RewriteContext context;
  private final CatalogStore store;
  private final long rewriteId;
  private final boolean isResumed;

  /** Older versions are fenced, so their transactions need not be waited for again. */
  private long fencedVersion;

  private volatile @Nullable MuroException obstacle;

  /** The result of the finished copy pass, which a repeated verification does not run again. */
  private PassCoordinator.@Nullable Result copyResult;

  RewriteDriver(RewriteContext context, long rewriteId, boolean isResumed) {
    this.isResumed = isResumed;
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
      if (job == null || job.isFinished() || job.isPostponed()) {
        return;
      }
      try {
        if (isResumed && job.layoutChange() != null && !job.isResumed()) {
          store.changeCatalog(newest -> PostponedRewrites.markResumed(newest, rewriteId));
        }
        runPhase(stored.catalog(), job);
        obstacle = null;
      } catch (MuroException e) {
        LOG.info("rewrite {} repeats phase {}: {}", rewriteId, job.phase(), e.getMessage());
        obstacle = e.getSqlState() == SqlState.CANNOT_CONNECT_NOW ? e : null;
        context.sleepFor(RETRY_INTERVAL);
      }
    }
  }

  private PassCoordinator.Result placeAtAllowedSites(Catalog catalog) {
    try {
      for (TableDescriptor table : Rewrites.listTables(catalog, rewriteId)) {
        List<Span> oldSpans = table.listKeySpaces().stream().map(StorageKeys::createSpan).toList();
        new AllowedSitePlacer(context, catalog)
            .placeKeySpaces(table, span -> !oldSpans.contains(span));
      }
      return PassCoordinator.Result.EMPTY;
    } catch (MuroException e) {
      return new PassCoordinator.Result(0, 0, RewriteJob.Failure.of(e));
    }
  }

  private void runPhase(Catalog catalog, RewriteJob job) {
    long startNanos = context.getNowNanos();
    long drainedNanos = startNanos;
    if (job.phase() != Phase.PLACING && fencedVersion < job.phaseVersion()) {
      List<Span> spans = Rewrites.listUsedSpans(catalog, rewriteId);

      drainTransactions(new CountTransactions(fencedVersion, job.phaseVersion(), spans, List.of()));
      drainedNanos = context.getNowNanos();
      Futures.await(context.client().fenceLaterTimestamps(spans, job.phaseVersion()));
      fencedVersion = job.phaseVersion();
    }
    long fencedNanos = context.getNowNanos();
    PassCoordinator.Result result =
        switch (job.phase()) {
          case PLACING -> {
            new KeySpacePlacer(context, catalog, job).placeKeySpaces();
            yield job.failure() == null
                ? placeAtAllowedSites(catalog)
                : PassCoordinator.Result.EMPTY;
          }
          case BACKFILLING -> backfillShadows(catalog, job);
          case RETIRED ->
              new PassCoordinator(context, catalog, job, TableBackfill.Pass.TRIM).runPass();
          case DELETE_ONLY, BACKFILLED, SWITCHED, CLEARING, FINISHED, POSTPONED ->
              PassCoordinator.Result.EMPTY;
        };
    DroppedSpans uncleared = job.phase() == Phase.CLEARING ? clearShadow(catalog, job) : null;
    store.changeCatalogAndKeys(
        (stored, transaction) -> {
          StoredCatalog next = finishPhase(stored, job, result);
          RewriteJob nextJob = next.findRewrite(rewriteId);
          if (nextJob != null && (nextJob.isFinished() || nextJob.isPostponed())) {
            transaction.delete(SystemKeys.createSessionKey(rewriteId));
          }
          if (job.phase() == Phase.BACKFILLING || job.phase() == Phase.RETIRED) {
            transaction.delete(SystemKeys.createCheckpointKey(rewriteId));
          }
          if (uncleared != null) {
            DroppedSpanCollector.recordSpans(transaction, uncleared);
          }
          return next;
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

  /** Copies the rows, and compares the copies with the originals at one snapshot. */
  private PassCoordinator.Result backfillShadows(Catalog catalog, RewriteJob job) {
    Function<TableBackfill.Pass, PassCoordinator> passes =
        pass -> new PassCoordinator(context, catalog, job, pass);
    if (copyResult == null) {
      copyResult = passes.apply(TableBackfill.Pass.COPY).runPass();
    }
    PassCoordinator.Result result = copyResult;
    if (result.failure() != null
        || job.failure() != null
        || !passes.apply(TableBackfill.Pass.CHECKSUM_TABLE).hasWork()) {
      return result;
    }
    List<Span> spans =
        Rewrites.listTables(catalog, rewriteId).stream()
            .flatMap(table -> table.listSpans().stream())
            .toList();
    try (KvSnapshot snapshot =
        Futures.await(context.client().beginFixedSnapshot(catalog.version(), spans))) {
      snapshot.requireConfirmed(spans);
      RowChecksums.checkEqual(job.tableName(), pass -> passes.apply(pass).sumChecksums(snapshot));
      return result;
    } catch (MuroException e) {
      if (e.getSqlState() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      LOG.error("rewrite {} is undone: {}", rewriteId, e.getMessage());
      return new PassCoordinator.Result(
          result.writtenBytes(), result.timestamp(), RewriteJob.Failure.of(e));
    }
  }

  /** Returns the shadow's spans if an open snapshot keeps them from being cleared, or else null. */
  private @Nullable DroppedSpans clearShadow(Catalog catalog, RewriteJob job) {
    DroppedSpans dropped =
        new DroppedSpans(job.phaseVersion(), Rewrites.listShadowSpans(catalog, rewriteId));
    return new DroppedSpanCollector(context).tryClearSpans(dropped) ? null : dropped;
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
      List<OpenTransactions.Counts> counts = context.countTransactions(request);
      Duration elapsed = Duration.ofNanos(context.getNowNanos() - startNanos);
      boolean awaitsAffected =
          elapsed.compareTo(DRAIN_TIMEOUT) < 0
              && counts.stream().anyMatch(node -> node.affectedCount() > 0);
      boolean awaitsUnrelated =
          elapsed.compareTo(UNRELATED_DRAIN_TIMEOUT) < 0
              && counts.stream().anyMatch(node -> node.unrelatedCount() > 0);
      if (!awaitsAffected && !awaitsUnrelated) {
        return;
      }
      context.sleepFor(
          Collections.min(List.of(RETRY_INTERVAL, MIN_POLL_INTERVAL.plus(elapsed.dividedBy(4)))));
    }
  }
}
