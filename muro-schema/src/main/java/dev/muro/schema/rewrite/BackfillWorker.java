package dev.muro.schema.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.JobFailures;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.CancellationScope;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.common.resource.BackgroundClass;
import dev.muro.common.resource.ResourceControls;
import dev.muro.jobs.JobError;
import dev.muro.jobs.SpanPass;
import dev.muro.jobs.SpanPass.Step;
import dev.muro.jobs.TimeSlice;
import dev.muro.schema.rewrite.RewriteProtocol.PassResult;
import dev.muro.schema.rewrite.RewriteProtocol.RunPass;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.table.rewrite.RowChecksums;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.table.write.DeferredChecks;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.SnapshotRestartException;
import dev.muro.txn.api.StaleSchemaException;
import dev.muro.txn.api.Transactions;
import dev.muro.types.EvaluationContext;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the batches of a pass at the node that leads their rows, and paces them. */
final class BackfillWorker implements SpanPass.Worker<RunPass, PassResult> {
  private static final Logger LOG = LoggerFactory.getLogger(BackfillWorker.class);
  private static final Duration WORK_DURATION = Duration.ofSeconds(1);

  /** Each follower receives what a node writes, so this is about half of the slowest link. */
  private static final long MAX_BYTES_PER_SECOND = 6 << 20;

  /** Covers a round trip of 80 ms at 20 ms per batch. */
  private static final int MAX_PENDING_COMMITS = 4;

  /** A failure wastes the pending batches, so busy rows get one batch at a time. */
  private static final Duration PIPELINE_SUSPENSION = Duration.ofSeconds(3);

  /**
   * The CPU time of a full batch. Its duration is mostly waits for locks, links and a core, which
   * are not charged to the budget. See journal/bugs/slow-index-after-restart.md.
   */
  private static final long FULL_BATCH_CPU_NANOS = Duration.ofMillis(50).toNanos();

  private final RewriteContext context;

  private final int maxBatchRows;

  /**
   * A batch holds its locks for a few round trips whatever its size, so it shrinks only this far.
   */
  private static final int MIN_BATCH_DIVISOR = 8;

  /**
   * Halved after repeated conflicts, so that a batch can commit between the tellers of busy rows.
   */
  private volatile int batchRows;

  private volatile long nextPipelineNanos = Long.MIN_VALUE;

  /** The suffixes that are left, or null, and the work so far. */
  private record PassProgress(@Nullable Span remainder, PassResult result) {}

  BackfillWorker(RewriteContext context, int maxBatchRows) {
    this.context = context;
    this.maxBatchRows = maxBatchRows;
    this.batchRows = maxBatchRows;
  }

  @Override
  public Step<PassResult> processPrefix(long jobId, RunPass request, Span span) {
    int keySpaceId = StorageKeys.getKeySpaceId(span.start());
    int tableId = requireNonNull(request.tableIds().get(keySpaceId));
    PassProgress progress =
        createScope(request)
            .callCancellable(() -> runBatches(request, tableId, StorageKeys.getSuffixes(span)));
    return new Step<>(
        progress.remainder() == null
            ? null
            : StorageKeys.createSpan(keySpaceId, progress.remainder()),
        progress.result());
  }

  /** Returns a scope that ends a batch once its phase has ended, as after a cancellation. */
  private CancellationScope createScope(RunPass request) {
    TimeSlice timeSlice = new TimeSlice(context.environment().clock());
    return new CancellationScope(
        () -> {
          timeSlice.yieldIfExpired();
          StoredCatalog stored = context.store().getCache().getCurrent();
          RewriteJob job = stored.findRewrite(request.rewriteId());
          if (stored.catalog().version() >= request.phaseVersion()
              && (job == null || job.phaseVersion() != request.phaseVersion())) {
            throw new MuroException(
                SqlState.QUERY_CANCELED,
                "rewrite " + request.rewriteId() + " has left the phase of this batch");
          }
        });
  }

  private PassProgress runBatches(RunPass request, int tableId, Span suffixes) {
    PassProgress progress = new PassProgress(suffixes, PassResult.EMPTY);
    long deadlineNanos = context.getNowNanos() + WORK_DURATION.toNanos();
    RowSkipper skipper = new RowSkipper(context);
    while (progress.remainder() != null && context.getNowNanos() < deadlineNanos) {
      try {
        context.store().awaitVersion(request.phaseVersion());
        StoredCatalog stored = context.store().getCache().getCurrent();
        RewriteJob job = stored.findRewrite(request.rewriteId());
        if (job == null || job.phaseVersion() != request.phaseVersion()) {
          break;
        }
        Catalog catalog = stored.catalog();
        TableBackfill backfill =
            new TableBackfill(catalog, catalog.getTable(tableId), request.pass());
        if (request.pass().isReadOnly()) {
          progress = sumBatch(backfill, request.snapshotTimestamp(), progress);
        } else if (skipper.maySkipRows(backfill)) {
          long startNanos = context.getNowNanos();
          Span remainder = skipper.skipRows(backfill, requireNonNull(progress.remainder()));
          progress = new PassProgress(remainder, progress.result());
          pauseAfterBatch(backfill, startNanos, 0);
        } else if (skipper.isWorkSparse()) {
          progress = runBatch(backfill, createEvaluation(request), progress);
          skipper.resumeSkipping();
        } else if (context.getNowNanos() >= nextPipelineNanos) {
          progress =
              runPipeline(backfill, () -> createEvaluation(request), progress, deadlineNanos);
        } else {
          progress = runBatch(backfill, createEvaluation(request), progress);
        }
      } catch (StaleSchemaException e) {
        context.store().awaitVersion(e.getMinimumVersion());
      } catch (MuroException e) {
        // Only the coordinator can replace a snapshot that is no longer readable.
        // A copy that waited for disk space would block the DROP TABLE that frees some.
        if (!JobError.isTransient(e)
            || (request.pass() == TableBackfill.Pass.COPY && e.getSqlState() == SqlState.DISK_FULL)
            || (request.pass().isReadOnly() && e.getSqlState() == SqlState.SERIALIZATION_FAILURE)) {
          Catalog newest = context.store().getCache().getCatalog();
          TableDescriptor table = newest.tables().get(tableId);
          MuroException failure = table == null ? e : JobFailures.omitRowValues(e, newest, table);
          return new PassProgress(
              progress.remainder(), progress.result().addResult(PassResult.ofFailure(failure)));
        }
        LOG.debug("a batch of rewrite {} failed: {}", request.rewriteId(), e.getMessage());
        if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
          if (suffixes.equals(progress.remainder())) {
            // The job's owner shows the error, and repeats the request.
            throw e;
          }
          break;
        }
      }
    }
    return progress;
  }

  /** A new check sees the present time, since rows can be newer than the statement. */
  private EvaluationContext createEvaluation(RunPass request) {
    EvaluationContext session = EvaluationContext.decodeStored(request.evaluationContext());
    Instant now =
        Instant.EPOCH
            .plusNanos(context.environment().clock().getWallNanos())
            .truncatedTo(ChronoUnit.MICROS);
    return new EvaluationContext(
        new Object[0], now, now, session.getTimeZone(), session.getSettings());
  }

  private PassProgress runBatch(
      TableBackfill backfill, EvaluationContext evaluation, PassProgress before) {
    long startNanos = context.getNowNanos();
    Span suffixes = requireNonNull(before.remainder());
    Bytes end = findBatchEnd(backfill, suffixes);
    Transactions.Committed<TableBackfill.Batch> committed =
        commitBatch(backfill, evaluation, new Span(suffixes.start(), end));
    TableBackfill.Batch batch = committed.value();
    return new PassProgress(
        finishBatch(backfill, batch, end, suffixes, startNanos),
        before
            .result()
            .addResult(new PassResult(batch.writtenBytes(), committed.timestamp(), 0, null)));
  }

  /**
   * Pauses after {@code batch}, which ends by {@code end}. Returns the rest of {@code suffixes}.
   */
  private @Nullable Span finishBatch(
      TableBackfill backfill,
      TableBackfill.Batch batch,
      Bytes end,
      Span suffixes,
      long startNanos) {
    Bytes next = batch.remainder() == null ? end : batch.remainder().start();
    if (next.compareTo(suffixes.end()) >= 0) {
      return null;
    }
    pauseAfterBatch(backfill, startNanos, batch.writtenBytes());
    return new Span(next, suffixes.end());
  }

  /**
   * Prepares batches while earlier ones commit, and leaves their unique keys to the commits. It
   * returns the progress before the first failure, which {@link #runBatch} then retries or reports.
   */
  private PassProgress runPipeline(
      TableBackfill backfill,
      Supplier<EvaluationContext> evaluations,
      PassProgress before,
      long deadlineNanos) {
    ArrayDeque<CompletableFuture<PassProgress>> commits = new ArrayDeque<>();
    PassProgress progress = before;
    Span unread = before.remainder();
    try {
      do {
        if (unread != null) {
          unread = startBatch(backfill, evaluations.get(), unread, commits);
        }
        if (context.getNowNanos() >= deadlineNanos) {
          unread = null;
        }
        if (unread == null
            || commits.size() >= MAX_PENDING_COMMITS
            || commits.getFirst().isDone()) {
          PassProgress step = Futures.await(commits.removeFirst());
          progress = new PassProgress(step.remainder(), progress.result().addResult(step.result()));
        }
      } while (unread != null || !commits.isEmpty());
    } catch (MuroException e) {
      LOG.debug("a pipelined batch of {} failed: {}", backfill.table().name(), e.getSqlState());
      suspendPipelining();
    }
    return progress;
  }

  /**
   * Adds the commit of the first batch of {@code suffixes} to {@code commits}. Returns the rest.
   */
  private @Nullable Span startBatch(
      TableBackfill backfill,
      EvaluationContext evaluation,
      Span suffixes,
      ArrayDeque<CompletableFuture<PassProgress>> commits) {
    long startNanos = context.getNowNanos();
    Bytes end = findBatchEnd(backfill, suffixes);
    KvTransaction transaction = context.client().begin(backfill.catalog().version(), null);
    CompletableFuture<Long> commit = null;
    try {
      TableBackfill.Batch batch =
          backfill.processBatch(
              transaction,
              evaluation,
              new Span(suffixes.start(), end),
              batchRows + 1,
              DeferredChecks.UNIQUE_KEYS);
      commit = transaction.commit();
      Span remainder = finishBatch(backfill, batch, end, suffixes, startNanos);
      commits.add(
          commit.thenApply(
              timestamp ->
                  new PassProgress(
                      remainder, new PassResult(batch.writtenBytes(), timestamp, 0, null))));
      return remainder;
    } finally {
      if (commit == null) {
        transaction.rollback();
      }
    }
  }

  private void suspendPipelining() {
    nextPipelineNanos = context.getNowNanos() + PIPELINE_SUSPENSION.toNanos();
  }

  private Transactions.Committed<TableBackfill.Batch> commitBatch(
      TableBackfill backfill, EvaluationContext evaluation, Span suffixes) {
    int[] attemptCount = {0};
    return Transactions.runWithRetries(
        context.client(),
        backfill.catalog().version(),
        transaction -> {
          // A second attempt is older than most tellers, and so usually commits.
          batchRows =
              switch (++attemptCount[0]) {
                case 1 -> Math.min(maxBatchRows, batchRows + batchRows / 2 + 1);
                case 2 -> batchRows;
                default -> Math.max(Math.ceilDiv(maxBatchRows, MIN_BATCH_DIVISOR), batchRows / 2);
              };
          if (attemptCount[0] > 1) {
            suspendPipelining();
          }
          return backfill.processBatch(transaction, evaluation, suffixes, batchRows + 1);
        });
  }

  private void pauseAfterBatch(TableBackfill backfill, long startNanos, long writtenBytes) {
    long elapsedNanos = context.getNowNanos() - startNanos;
    boolean hasFollowers =
        context.directory().getLayout().getRoutes().stream()
            .anyMatch(route -> route.descriptor().voters().size() > 1);
    long linkNanos =
        hasFollowers
            ? Duration.ofSeconds(writtenBytes).dividedBy(MAX_BYTES_PER_SECOND).toNanos()
            : 0;
    long cpuNanos =
        backfill.pass().isReadOnly()
            ? FULL_BATCH_CPU_NANOS
            : FULL_BATCH_CPU_NANOS * batchRows / maxBatchRows;
    ResourceControls controls = context.environment().controls();
    // Without clients, the delays that shrink the budget are those of the batches themselves.
    long budgetNanos =
        controls.admission().isIdle() && controls.readAdmission().isIdle()
            ? 0
            : controls
                .background()
                .chargeWork(chooseBackgroundClass(backfill), Math.min(elapsedNanos, cpuNanos));
    context.sleepFor(Duration.ofNanos(Math.max(budgetNanos, linkNanos - elapsedNanos)));
  }

  private BackgroundClass chooseBackgroundClass(TableBackfill backfill) {
    long rewriteId = requireNonNull(backfill.table().shadow()).rewriteId();
    RewriteJob job = context.store().getCache().getCurrent().findRewrite(rewriteId);
    return job == null || job.isAutomatic() ? BackgroundClass.JOBS : BackgroundClass.SCHEMA_CHANGES;
  }

  private PassProgress sumBatch(TableBackfill backfill, long timestamp, PassProgress before) {
    long startNanos = context.getNowNanos();
    LongAdder sum = new LongAdder();
    Span remainder;
    try (KvSnapshot snapshot =
        context.client().openSnapshotAt(backfill.catalog().version(), timestamp)) {
      remainder =
          new RowChecksums(backfill)
              .readBatch(snapshot, requireNonNull(before.remainder()), sum::add);
    }
    if (remainder != null) {
      pauseAfterBatch(backfill, startNanos, 0);
    }
    return new PassProgress(
        remainder, before.result().addResult(new PassResult(0, 0, sum.sum(), null)));
  }

  /**
   * Reads without locks, because a locked scan locks all of its span, however few rows it returns.
   */
  private Bytes findBatchEnd(TableBackfill backfill, Span suffixes) {
    try (KvSnapshot snapshot =
        context.client().beginAdaptiveSnapshot(backfill.catalog().version())) {
      while (true) {
        try {
          return backfill.findBatchEnd(snapshot, suffixes, batchRows);
        } catch (SnapshotRestartException _) {
          // The snapshot bounds the number of restarts.
        }
      }
    }
  }
}
