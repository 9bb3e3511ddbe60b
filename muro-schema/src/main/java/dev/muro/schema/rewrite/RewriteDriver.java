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
import dev.muro.jobs.JobContext;
import dev.muro.jobs.JobError;
import dev.muro.jobs.SpanPass;
import dev.muro.schema.lease.OpenTransactions;
import dev.muro.schema.rewrite.RewriteProtocol.CountTransactions;
import dev.muro.schema.rewrite.RewriteProtocol.PassResult;
import dev.muro.schema.rewrite.RewriteProtocol.RunPass;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.DroppedSpanCollector;
import dev.muro.schema.store.DroppedSpanCollector.DroppedSpans;
import dev.muro.schema.store.StoredCatalog;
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
 * fences those versions, does the phase's work and commits the next phase. Every step is
 * idempotent, and only the owner of the job can commit a phase.
 */
final class RewriteDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RewriteDriver.class);

  /** A transaction that is open for longer fails with 40001 at its next access to the tables. */
  static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

  /** Enough for a short transaction that has yet to reach the tables. */
  private static final Duration UNRELATED_DRAIN_TIMEOUT = Duration.ofMillis(500);

  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final RewriteContext context;
  private final CatalogStore store;
  private final long rewriteId;
  private final JobContext execution;
  private final SpanPass<RunPass, PassResult> backfill;

  /** Older versions are fenced, so their transactions need not be waited for again. */
  private long fencedVersion;

  private boolean hasFinishedJob;

  RewriteDriver(
      RewriteContext context, JobContext execution, SpanPass<RunPass, PassResult> backfill) {
    this.context = context;
    this.store = context.store();
    this.rewriteId = execution.getJob().id();
    this.execution = execution;
    this.backfill = backfill;
  }

  /** Blocks until the rewrite and its job have finished. */
  void runPhases() {
    boolean isResumed = execution.getJob().epoch() > 1;
    if (isResumed) {
      store.refreshCache();
    }
    while (!hasFinishedJob) {
      StoredCatalog stored = store.getCache().getCurrent();
      RewriteJob job = stored.findRewrite(rewriteId);
      if (job == null || hasEnded(job)) {
        store.writeSystemKeys(transaction -> execution.finishJob(transaction, findError(job)));
        return;
      }
      if (isResumed && job.layoutChange() != null && !job.isResumed()) {
        store.changeCatalogAndKeys(
            (newest, transaction) -> {
              execution.getJob().getFence().guardTransaction(transaction);
              return PostponedRewrites.markResumed(newest, rewriteId);
            });
      }
      runPhase(stored.catalog(), job);
      execution.reportProgress();
    }
  }

  private static boolean hasEnded(@Nullable RewriteJob job) {
    return job == null || job.isFinished() || job.isPostponed();
  }

  /** Returns the error of a rewrite that has ended, or null if it has succeeded. */
  private static @Nullable JobError findError(@Nullable RewriteJob job) {
    if (job == null || job.isPostponed()) {
      return new JobError(SqlState.QUERY_CANCELED, "the rewrite was postponed or replaced");
    }
    return job.failure() == null ? null : JobError.of(job.failure().toException());
  }

  private PassResult placeAtAllowedSites(Catalog catalog) {
    try {
      for (TableDescriptor table : Rewrites.listTables(catalog, rewriteId)) {
        List<Span> oldSpans = table.listKeySpaces().stream().map(StorageKeys::createSpan).toList();
        new AllowedSitePlacer(context, catalog)
            .placeKeySpaces(table, span -> !oldSpans.contains(span), /* createsGroup= */ false);
      }
      return PassResult.EMPTY;
    } catch (MuroException e) {
      return PassResult.ofFailure(e);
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
    PassResult result =
        switch (job.phase()) {
          case PLACING -> {
            new KeySpacePlacer(context, catalog, job).placeKeySpaces();
            yield job.failure() == null ? placeAtAllowedSites(catalog) : PassResult.EMPTY;
          }
          case BACKFILLING -> backfillShadows(catalog, job);
          case RETIRED ->
              new RewritePass(
                      store.getCache(), execution, backfill, catalog, job, TableBackfill.Pass.TRIM)
                  .runPass();
          case DELETE_ONLY, BACKFILLED, SWITCHED, CLEARING, FINISHED, POSTPONED -> PassResult.EMPTY;
        };
    DroppedSpans uncleared = job.phase() == Phase.CLEARING ? clearShadow(catalog, job) : null;
    StoredCatalog committed =
        store.changeCatalogAndKeys(
            (stored, transaction) -> {
              StoredCatalog next = finishPhase(stored, job, result);
              RewriteJob nextJob = next.findRewrite(rewriteId);
              if (hasEnded(nextJob)) {
                execution.finishJob(transaction, findError(nextJob));
              } else {
                execution.getJob().getFence().guardTransaction(transaction);
              }
              if (uncleared == null) {
                return next;
              }
              DroppedSpanCollector.recordSpans(transaction, uncleared);
              return hasEnded(nextJob)
                  ? next.withCatalog(
                      store.retainConstraints(stored.catalog(), next.catalog(), uncleared.spans()))
                  : next;
            });
    hasFinishedJob = hasEnded(committed.findRewrite(rewriteId));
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
  private PassResult backfillShadows(Catalog catalog, RewriteJob job) {
    Function<TableBackfill.Pass, RewritePass> passes =
        pass -> new RewritePass(store.getCache(), execution, backfill, catalog, job, pass);
    RewritePass copy = passes.apply(TableBackfill.Pass.COPY);
    PassResult result = copy.runPass();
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
        // The next attempt repeats only the verification. During an outage this commit would delay
        // the error.
        if (store.reachesSystemGroup()) {
          copy.saveProgress(List.of());
        }
        throw e;
      }
      LOG.error("rewrite {} is undone: {}", rewriteId, e.getMessage());
      return result.addResult(PassResult.ofFailure(e));
    }
  }

  /** Returns the shadow's spans if an open snapshot keeps them from being cleared, or else null. */
  private @Nullable DroppedSpans clearShadow(Catalog catalog, RewriteJob job) {
    DroppedSpans dropped =
        new DroppedSpans(job.phaseVersion(), Rewrites.listShadowSpans(catalog, rewriteId));
    return new DroppedSpanCollector(context).tryClearSpans(dropped, execution::isOwner)
        ? null
        : dropped;
  }

  private StoredCatalog finishPhase(StoredCatalog stored, RewriteJob driven, PassResult result) {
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
