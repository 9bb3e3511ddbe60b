package dev.muro.schema.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobError;
import dev.muro.jobs.SpanPass;
import dev.muro.jobs.SpanPass.Step;
import dev.muro.schema.rewrite.RewriteProtocol.PassResult;
import dev.muro.schema.rewrite.RewriteProtocol.RunPass;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.table.rewrite.RowChecksums;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.SnapshotRestartException;
import dev.muro.txn.api.StaleSchemaException;
import dev.muro.txn.api.Transactions;
import dev.muro.types.EvaluationContext;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the batches of a pass at the node that leads their rows, and paces them. */
final class BackfillWorker implements SpanPass.Worker<RunPass, PassResult> {
  private static final Logger LOG = LoggerFactory.getLogger(BackfillWorker.class);
  private static final Duration WORK_DURATION = Duration.ofSeconds(1);
  private static final Duration TIME_SLICE = Duration.ofMillis(10);

  /** Each follower receives what a node writes, so this is about half of the slowest link. */
  private static final long MAX_BYTES_PER_SECOND = 6 << 20;

  /** A worker pauses for a batch's duration divided by this, which lets queued tellers finish. */
  private static final int PAUSE_DIVISOR = 4;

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

  /** The suffixes that are left, or null, and the work so far. */
  private record PassProgress(@Nullable Span remainder, PassResult result) {}

  BackfillWorker(RewriteContext context, int maxBatchRows) {
    this.context = context;
    this.maxBatchRows = maxBatchRows;
    this.batchRows = maxBatchRows;
  }

  @Override
  public Step<PassResult> processPrefix(RunPass request, Span span) {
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
  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread is never preempted.
  private CancellationScope createScope(RunPass request) {
    AtomicLong yieldedAtNanos = new AtomicLong(context.getNowNanos());
    return new CancellationScope(
        () -> {
          if (context.getNowNanos() - yieldedAtNanos.get() > TIME_SLICE.toNanos()) {
            // The node's other background tasks share the few carriers of this virtual thread.
            Thread.yield();
            yieldedAtNanos.set(context.getNowNanos());
          }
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
        progress =
            request.pass().isReadOnly()
                ? sumBatch(backfill, request.snapshotTimestamp(), progress)
                : runBatch(backfill, createEvaluation(request), progress);
      } catch (StaleSchemaException e) {
        context.store().awaitVersion(e.getMinimumVersion());
      } catch (MuroException e) {
        // Only the coordinator can replace a snapshot that is no longer readable.
        if (!JobError.isTransient(e)
            || (request.pass().isReadOnly() && e.getSqlState() == SqlState.SERIALIZATION_FAILURE)) {
          return new PassProgress(
              progress.remainder(), progress.result().addResult(PassResult.ofFailure(e)));
        }
        LOG.debug("a batch of rewrite {} failed: {}", request.rewriteId(), e.getMessage());
        if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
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
    long version = backfill.catalog().version();
    Bytes end = findBatchEnd(backfill, suffixes);
    int[] attemptCount = {0};
    Transactions.Committed<TableBackfill.Batch> committed =
        Transactions.runWithRetries(
            context.client(),
            version,
            transaction -> {
              // A second attempt is older than most tellers, and so usually commits.
              batchRows =
                  switch (++attemptCount[0]) {
                    case 1 -> Math.min(maxBatchRows, batchRows + batchRows / 2 + 1);
                    case 2 -> batchRows;
                    default ->
                        Math.max(Math.ceilDiv(maxBatchRows, MIN_BATCH_DIVISOR), batchRows / 2);
                  };
              return backfill.processBatch(
                  transaction, evaluation, new Span(suffixes.start(), end), batchRows + 1);
            });
    TableBackfill.Batch batch = committed.value();
    LOG.debug(
        "a batch of {} wrote {} bytes in {} attempts and {} ms",
        backfill.table().name(),
        batch.writtenBytes(),
        attemptCount[0],
        (context.getNowNanos() - startNanos) / 1_000_000);
    Bytes next = batch.remainder() == null ? end : batch.remainder().start();
    boolean isLast = next.compareTo(suffixes.end()) >= 0;
    if (!isLast) {
      long elapsedNanos = context.getNowNanos() - startNanos;
      long linkNanos =
          Duration.ofSeconds(batch.writtenBytes()).dividedBy(MAX_BYTES_PER_SECOND).toNanos();
      context.sleepFor(
          Duration.ofNanos(Math.max(elapsedNanos / PAUSE_DIVISOR, linkNanos - elapsedNanos)));
    }
    return new PassProgress(
        isLast ? null : new Span(next, suffixes.end()),
        before
            .result()
            .addResult(new PassResult(batch.writtenBytes(), committed.timestamp(), 0, null)));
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
      context.sleepFor(Duration.ofNanos((context.getNowNanos() - startNanos) / PAUSE_DIVISOR));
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
