package dev.muro.subscription;

import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.Clock;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobContext;
import dev.muro.jobs.JobFence;
import dev.muro.jobs.Timers;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.Transactions;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Copies tables from one snapshot of the source, as concurrent COPY statements of a chunk each. A
 * table that a former attempt has partly copied is truncated first, since its snapshot is gone.
 */
final class TableCopier {
  private static final int CHUNK_BYTES = 4 << 20;
  private static final int WORKER_COUNT = 6;

  /** A failed chunk costs the whole table, so it outlasts an election or a move. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final SubscriptionContext context;
  private final JobContext job;
  private final SourceConnection source;
  private final JobFence fence;
  private final List<TargetSession> sessions = new ArrayList<>();
  private final List<CompletableFuture<Void>> runs = new ArrayList<>();
  private int chunkCount;
  private volatile boolean isStopped;

  /** {@code source} has begun its snapshot. */
  TableCopier(SubscriptionContext context, JobContext job, SourceConnection source) {
    this.context = context;
    this.job = job;
    this.source = source;
    fence = job.getJob().getFence();
    job.addStopListener(_ -> isStopped = true);
    for (int index = 0; index < WORKER_COUNT; index++) {
      sessions.add(new TargetSession(context, job.getJob()));
      runs.add(CompletableFuture.completedFuture(null));
    }
  }

  void copyTables(List<Subscription.Table> tables) {
    emptyTables(tables);
    Subscription subscription = Subscription.of(job.getJob());
    Catalog catalog = context.fetchCatalog();
    for (Subscription.Table table :
        TargetTable.sortParentsFirst(tables, each -> TargetTable.resolve(catalog, each.name()))) {
      try {
        copyTable(
            TargetTable.resolve(catalog, table.name()),
            source.describeRows(table, subscription.publications()));
      } catch (MuroException e) {
        throw SubscriptionJob.isTransient(e)
            ? e
            : SubscriptionJob.describeFailure("the copy of table " + table.name(), e, context);
      }
      SubscriptionProgress progress = SubscriptionProgress.of(job.getJob()).addCopied(table);
      job.saveCheckpoint(
          progress.encode(),
          (double) subscription.tables().stream().filter(progress::isCopied).count()
              / subscription.tables().size(),
          keys ->
              IntStream.range(0, WORKER_COUNT)
                  .forEach(index -> keys.delete(fence.createMarkerKey(index))));
    }
  }

  /** Truncates the started ones of {@code tables}, and fails with 55000 if another has rows. */
  private void emptyTables(List<Subscription.Table> tables) {
    SubscriptionProgress progress = SubscriptionProgress.of(job.getJob());
    // A chunk of a former attempt may have had an unknown outcome.
    IntStream.range(0, WORKER_COUNT).forEach(index -> lockMarker(fence.createMarkerKey(index)));
    TargetSession session = sessions.getFirst();
    session.runTransaction(
        /* isSingleCopy= */ false,
        () -> {
          boolean hasCopiedRows = false;
          for (Subscription.Table table : tables) {
            if (session.executeStatement(
                    "SELECT FROM " + table.name().toSql() + " LIMIT 1", List.of())
                > 0) {
              if (!progress.startedTableIds().contains(table.id())) {
                throw new MuroException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "table "
                        + table.name()
                        + " must be empty before its copy; truncate it, or use copy_data = false");
              }
              hasCopiedRows = true;
            }
          }
          if (hasCopiedRows) {
            session.executeStatement(
                ChangeMerger.formatTruncation(
                    tables.stream().map(Subscription.Table::name).toList()),
                List.of());
          }
          session.accessKeys(keys -> writeMarker(keys, fence.createMarkerKey(0), Bytes.of(0)));
        });
    job.saveCheckpoint(progress.withStarted(tables).encode(), 0);
  }

  private void copyTable(TargetTable target, SourceConnection.PublishedRows rows) {
    rows.columnNames().forEach(target::resolveColumn);
    String sql =
        "COPY %s (%s) FROM STDIN"
            .formatted(
                target.name().toSql(),
                rows.columnNames().stream()
                    .map(SourceConnection::quoteIdentifier)
                    .collect(Collectors.joining(", ")));
    // A row can reference a later one, so such a table is one chunk.
    boolean isDivisible = !target.table().isSelfReferencing();
    ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    try {
      source.copyRows(
          rows,
          line -> {
            chunk.writeBytes(line);
            if (isDivisible && chunk.size() >= CHUNK_BYTES) {
              submitChunk(sql, chunk.toByteArray());
              chunk.reset();
            } else if (chunk.size() > context.services().client().getMaxTransactionBytes()) {
              throw new MuroException(
                  SqlState.PROGRAM_LIMIT_EXCEEDED,
                  "it references itself and exceeds one transaction; add that foreign key after the copy");
            }
          });
      submitChunk(sql, chunk.toByteArray());
      runs.forEach(Futures::await);
    } finally {
      // The next attempt must not meet the chunks of this one.
      runs.forEach(run -> run.exceptionally(_ -> null).join());
    }
  }

  private void submitChunk(String sql, byte[] data) {
    int workerIndex = chunkCount++ % WORKER_COUNT;
    Futures.await(runs.get(workerIndex));
    runs.set(
        workerIndex,
        CompletableFuture.runAsync(() -> commitChunk(workerIndex, sql, data), context.executor()));
  }

  /** The chunk's commit also writes the worker's marker, which decides an unknown outcome. */
  private void commitChunk(int workerIndex, String sql, byte[] data) {
    TargetSession session = sessions.get(workerIndex);
    Bytes markerKey = fence.createMarkerKey(workerIndex);
    Bytes chunkId = Bytes.ofUtf8(UUID.randomUUID().toString());
    Clock clock = context.environment().clock();
    long deadlineNanos = clock.getMonotonicNanos() + RETRY_TIMEOUT.toNanos();
    for (boolean isRetry = false; ; isRetry = true) {
      try {
        if (isRetry && chunkId.equals(lockMarker(markerKey))) {
          return;
        }
        session.runTransaction(
            /* isSingleCopy= */ true,
            () -> {
              session.copyRows(sql, parser -> parser.accept(ByteBuffer.wrap(data)));
              session.accessKeys(keys -> writeMarker(keys, markerKey, chunkId));
            });
        return;
      } catch (MuroException e) {
        if (!SubscriptionJob.isTransient(e)
            || clock.getMonotonicNanos() - deadlineNanos > 0
            || isStopped) {
          throw e;
        }
        Timers.sleepFor(context.environment(), RETRY_INTERVAL);
      }
    }
  }

  private boolean writeMarker(KvTransaction keys, Bytes markerKey, Bytes chunkId) {
    var _ = readMarker(keys, markerKey);
    keys.put(markerKey, chunkId);
    fence.guardTransaction(keys);
    return true;
  }

  /** Returns the marker once no earlier transaction can change it any more. */
  private Bytes lockMarker(Bytes markerKey) {
    return Transactions.runWithRetries(
            context.services().client(),
            KvClient.ANY_SCHEMA_VERSION,
            keys -> {
              Bytes marker = readMarker(keys, markerKey);
              keys.put(markerKey, marker);
              fence.guardTransaction(keys);
              return marker;
            })
        .value();
  }

  private static Bytes readMarker(KvTransaction keys, Bytes markerKey) {
    return Objects.requireNonNullElse(
        Futures.await(keys.readForUpdate(List.of(new ReadRequest.Get(markerKey))))
            .getFirst()
            .getValue(),
        Bytes.of(0));
  }
}
