package dev.muro.schema.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.replica.Layout;
import dev.muro.schema.rewrite.RewriteProtocol.Chunk;
import dev.muro.schema.rewrite.RewriteProtocol.PassProgress;
import dev.muro.schema.rewrite.RewriteProtocol.RunPass;
import dev.muro.schema.store.SystemKeys;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.types.EvaluationContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one pass of a rewrite over all rows. In each round, every node that leads unprocessed rows
 * works on one chunk of them. A checkpoint in the system group lets another node resume the pass.
 */
final class PassCoordinator {
  /** A worker answers after about a second, unless it waits for a lock. */
  private static final Duration WORK_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(300);
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(3);

  /** The outcome of a pass. One that was cancelled or failed is incomplete. */
  record Result(long writtenBytes, long timestamp, RewriteJob.@Nullable Failure failure) {
    static final Result EMPTY = new Result(0, 0, null);
  }

  private record Checkpoint(
      long phaseVersion, List<Chunk> chunks, long writtenBytes, long timestamp) {
    static final Codec<Checkpoint> CODEC = Codec.ofStored(Checkpoint.class);
  }

  private final RewriteContext context;
  private final RewriteJob job;
  private final TableBackfill.Pass pass;
  private final Bytes checkpointKey;

  /** By table: the key space at whose leaders its rows are processed. */
  private final Map<Integer, Integer> sourceKeySpaces = new LinkedHashMap<>();

  private List<Chunk> chunks = new ArrayList<>();
  private long writtenBytes;
  private long timestamp;
  private long snapshotTimestamp;
  private long checksum;
  private RewriteJob.@Nullable Failure failure;

  PassCoordinator(
      RewriteContext context, Catalog catalog, RewriteJob job, TableBackfill.Pass pass) {
    this.context = context;
    this.job = job;
    this.pass = pass;
    this.checkpointKey = SystemKeys.createCheckpointKey(job.id());
    for (TableDescriptor table : Rewrites.listTables(catalog, job.id())) {
      new TableBackfill(catalog, table, pass)
          .findSourceKeySpace()
          .ifPresent(source -> sourceKeySpaces.put(table.id(), source));
    }
    sourceKeySpaces
        .keySet()
        .forEach(tableId -> chunks.add(new Chunk(tableId, StorageKeys.ALL_SUFFIXES)));
  }

  /** Blocks. The caller deletes the checkpoint when the phase ends. */
  Result runPass() {
    if (chunks.isEmpty()) {
      return Result.EMPTY;
    }
    // Version 0.2.0 started rewrites without this key.
    Bytes evaluationContext =
        context
            .store()
            .readFresh(SystemKeys.createSessionKey(job.id()))
            .value()
            .orElseGet(EvaluationContext.EMPTY::encode);
    loadCheckpoint();
    long checkpointNanos = context.getNowNanos();
    while (!chunks.isEmpty() && failure == null && !isObsolete()) {
      if (context.getNowNanos() - checkpointNanos > CHECKPOINT_INTERVAL.toNanos()) {
        Bytes checkpoint =
            Checkpoint.CODEC.encode(
                new Checkpoint(job.phaseVersion(), chunks, writtenBytes, timestamp));
        context.store().writeSystemKeys(transaction -> transaction.put(checkpointKey, checkpoint));

        checkpointNanos = context.getNowNanos();
      }
      runRound(evaluationContext);
    }

    if (failure != null && pass == TableBackfill.Pass.TRIM) {
      // Without the shadow, readers would no longer skip the rows that are left.
      throw failure.toException();
    }
    return new Result(writtenBytes, timestamp, failure);
  }

  /** Runs a read-only pass at {@code snapshot}, and returns its sum. Blocks. */
  long sumChecksums(KvSnapshot snapshot) {
    snapshotTimestamp = snapshot.getTimestamp();
    while (!chunks.isEmpty()) {
      if (isObsolete()) {
        throw new MuroException(SqlState.QUERY_CANCELED, "the phase ended during pass " + pass);
      }
      runRound(Bytes.EMPTY);
      if (failure != null) {
        throw failure.toException();
      }
    }
    return checksum;
  }

  boolean hasWork() {
    return !chunks.isEmpty();
  }

  private void runRound(Bytes evaluationContext) {
    Layout layout = context.directory().getLayout();
    Map<NodeId, Chunk> assigned = new LinkedHashMap<>();
    List<Chunk> remaining = new ArrayList<>();
    for (Chunk chunk : chunks) {
      int source = requireNonNull(sourceKeySpaces.get(chunk.tableId()));
      for (Layout.Segment segment :
          layout.partitionSpan(StorageKeys.createSpan(source, chunk.suffixes()))) {
        Chunk piece = new Chunk(chunk.tableId(), StorageKeys.getSuffixes(segment.span()));
        if (assigned.putIfAbsent(segment.route().leader(), piece) != null) {
          remaining.add(piece);
        }
      }
    }
    Map<Chunk, CompletableFuture<Optional<PassProgress>>> calls = new LinkedHashMap<>();
    assigned.forEach(
        (node, chunk) ->
            calls.put(
                chunk,
                context.callNode(
                    node,
                    new RunPass(
                        job.id(),
                        job.phaseVersion(),
                        pass,
                        chunk,
                        evaluationContext,
                        snapshotTimestamp),
                    PassProgress.class,
                    WORK_TIMEOUT)));
    CompletableFuture<?> answers = Futures.collectAll(List.copyOf(calls.values()));
    while (!context.awaitSuccess(answers, RETRY_INTERVAL)) {
      if (isObsolete()) {
        return;
      }
    }
    boolean hasAdvanced = calls.isEmpty();
    for (Map.Entry<Chunk, CompletableFuture<Optional<PassProgress>>> call : calls.entrySet()) {
      Chunk chunk = call.getKey();
      PassProgress progress =
          Futures.await(call.getValue()).orElse(PassProgress.createInitial(chunk));
      writtenBytes += progress.writtenBytes();
      checksum += progress.checksum();
      timestamp = Math.max(timestamp, progress.timestamp());
      failure = failure == null ? progress.failure() : failure;
      hasAdvanced |= !chunk.suffixes().equals(progress.remainder());
      if (progress.remainder() != null) {
        remaining.addFirst(new Chunk(chunk.tableId(), progress.remainder()));
      }
    }
    chunks = remaining;
    if (!hasAdvanced && failure == null) {
      context.sleepFor(RETRY_INTERVAL);
      // Fails with 57P03 if the lack of progress is a lost majority, and not a lock wait.
      context
          .store()
          .checkWritable(sourceKeySpaces.values().stream().map(StorageKeys::createSpan).toList());
    }
  }

  /** Returns whether the job has left this phase, or needs no more copies because it is undone. */
  private boolean isObsolete() {
    RewriteJob current = context.store().getCache().getCurrent().findRewrite(job.id());
    return current == null
        || current.phaseVersion() != job.phaseVersion()
        || (pass == TableBackfill.Pass.COPY && current.failure() != null);
  }

  private void loadCheckpoint() {
    Optional<Checkpoint> stored =
        context.store().readFresh(checkpointKey).value().map(Checkpoint.CODEC::decode);
    stored
        .filter(checkpoint -> checkpoint.phaseVersion() == job.phaseVersion())
        .ifPresent(
            checkpoint -> {
              chunks = checkpoint.chunks();
              writtenBytes = checkpoint.writtenBytes();
              timestamp = checkpoint.timestamp();
            });
  }
}
